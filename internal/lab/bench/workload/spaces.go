package workload

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// Home keeps each place in the space of one region.
type Home struct {
	Survive      space.Survive `json:"survive"`
	VisitorShare float64       `json:"visitor_share"` // the chance that a client stands in a place of another region
}

// Space is one that a run needs. The zero Space is the default space.
type Space struct {
	Home         string
	Survive      space.Survive
	Transactions bool
}

// Name says all that the space was made with, so runs on one cluster can share it.
func (s Space) Name() string {
	if s == (Space{}) {
		return ""
	}
	name := "bench"
	if s.Home != "" {
		name += "-" + strings.ToLower(s.Home) + "-" + string(s.Survive)
	}
	if s.Transactions {
		name += "-tx"
	}
	return name
}

// Space is where the room's poses and ball are.
func (r Room) Space() Space {
	if r.Survive == "" {
		return Space{}
	}
	return Space{Home: r.Home, Survive: r.Survive}
}

// Market is where the room's bags and log are. It is the zero Space if the room has neither.
func (r Room) Market() (s Space) {
	if r.Trades+r.Appends > 0 {
		s = r.Space()
		s.Transactions = true
	}
	return s
}

// HasHomes reports whether the places have homes.
func (w *Workload) HasHomes() bool { return w.Places != nil && w.Places.Home != nil }

// Spaces lists those that must be made before the run.
func (w *Workload) Spaces() (spaces []Space) {
	if w.HasHomes() {
		for _, region := range w.RegionNames() {
			spaces = append(spaces, Space{Home: region, Survive: w.Places.Home.Survive})
		}
	}
	for _, room := range w.Rooms {
		for _, s := range []Space{room.Space(), room.Market()} {
			if used := s.Transactions || s.Home != "" && room.Moves(); used && !slices.Contains(spaces, s) {
				spaces = append(spaces, s)
			}
		}
	}
	return spaces
}

// Homes gives each place's region, drawn by the regions' shares. It is nil if they have none.
func (w *Workload) Homes() []string {
	if !w.HasHomes() {
		return nil
	}
	homes := make([]string, 0, w.PlaceCount())
	for _, region := range w.RegionNames() {
		first, last := w.Slice(Part{Region: region, Of: 1}, w.PlaceCount())
		homes = append(homes, slices.Repeat([]string{region}, last-first)...)
	}
	rand.New(rand.NewPCG(w.Seed, uint64(len(homes)))).Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	return homes
}

// RegionList is an array of names, or one string with commas, as in init --regions.
type RegionList []string

// UnmarshalJSON implements json.Unmarshaler.
func (l *RegionList) UnmarshalJSON(b []byte) error {
	var joined space.Regions
	if json.Unmarshal(b, &joined) != nil {
		return json.Unmarshal(b, (*[]string)(l))
	}
	*l = joined.Names()
	return nil
}

// Regions is the list as a space has it.
func (l RegionList) Regions() space.Regions { return space.RegionsOf(l...) }

// HasRegions reports whether the workload has each region of a list.
func (w *Workload) HasRegions(list RegionList) bool {
	return !slices.ContainsFunc(list, func(name string) bool { return w.Regions[name] == 0 })
}

// Abroad is the round trips in milliseconds from a region to the nearest other one, and to the furthest.
func (w *Workload) Abroad(region string) (nearest, furthest float64) {
	var trips []float64
	for other := range w.Regions {
		if other != region {
			trips = append(trips, w.RoundTrip(region, other))
		}
	}
	if len(trips) == 0 {
		return 0, 0
	}
	return slices.Min(trips), slices.Max(trips)
}

func (w *Workload) canSurvive(what space.Survive) bool {
	return what == space.Zone || what == space.Region && len(w.Regions) > 1
}
