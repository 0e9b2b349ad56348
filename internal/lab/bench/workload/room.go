package workload

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// maxHz is the most writes a second that one player may make of one kind.
const maxHz = 1000

// Room is some live rooms that are alike. Its figures are for one of them.
type Room struct {
	Count     int           `json:"count"`
	Home      string        `json:"home"`
	Survive   space.Survive `json:"survive,omitempty"`  // empty for a room in the default space
	Headsets  int           `json:"headsets"`           // stand in Home
	Visitors  int           `json:"visitors,omitempty"` // stand in the other regions
	PoseHz    float64       `json:"pose_hz,omitempty"`
	PoseBytes int           `json:"pose_bytes,omitempty"`
	BallHz    float64       `json:"ball_hz,omitempty"`
	Trades    float64       `json:"trades_per_s,omitempty"` // shared evenly by all the players, as the appends are
	Appends   float64       `json:"appends_per_s,omitempty"`
}

// Moves reports whether the room has poses or a ball.
func (r Room) Moves() bool { return r.PoseHz+r.BallHz > 0 }

// Players counts everybody in one room. The headsets are numbered first.
func (r Room) Players() int { return r.Headsets + r.Visitors }

// RegionOf is where a player of the nth room stands. Visitors are dealt to the other regions in turn.
func (w *Workload) RegionOf(r Room, n, player int) string {
	if player < r.Headsets {
		return r.Home
	}
	others := slices.DeleteFunc(w.RegionNames(), func(region string) bool { return region == r.Home })
	return others[(n*r.Visitors+player-r.Headsets)%len(others)]
}

// OnlyRooms reports whether the workload has no traffic but its rooms.
func (w *Workload) OnlyRooms() bool {
	return len(w.Rooms) > 0 && w.Clients == 0 && w.Objects == 0 && w.Rate == 0 && len(w.Hot) == 0
}

func (w *Workload) faultsOfRoom(r Room) (c complaints) {
	_, known := w.Regions[r.Home]
	c.unless(known, "home must be one of the regions, not %q", r.Home)
	c.unless(r.Survive == "" || w.canSurvive(r.Survive), badSurvive, r.Survive)
	c.unless(r.Count > 0 && r.Headsets > 0, "count and headsets must be positive")
	c.unless(r.Visitors == 0 || r.Visitors > 0 && len(w.Regions) > 1, "visitors can't be negative, and need a second region")
	c.unless(min(r.PoseHz, r.BallHz) >= 0 && max(r.PoseHz, r.BallHz) <= maxHz, "pose_hz and ball_hz must be from 0 to %d", maxHz)
	c.unless(min(r.Trades, r.Appends) >= 0 && max(r.Trades, r.Appends) <= float64(maxHz*r.Players()), "trades_per_s and appends_per_s must be from 0 to %d for each player", maxHz)
	c.unless(r.Moves() || r.Trades+r.Appends > 0, "one of pose_hz, ball_hz, trades_per_s and appends_per_s must be positive")
	c.unless(r.Trades == 0 || r.Players() > 1, "a trade needs two players")
	c.unless(r.PoseHz == 0 || MinValue <= r.PoseBytes && r.PoseBytes <= api.MaxValue, "pose_bytes must be from %d to %d", MinValue, api.MaxValue)
	c.unless(!w.Routing, "a room's players are headsets, so it doesn't go with routing")
	return c
}
