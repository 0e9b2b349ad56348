package room

import (
	"context"
	"math"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// watch follows the place until it has seen every frame of the measured time, or has waited long enough.
func (p *player) watch(ctx context.Context) {
	views := map[record.Audience]*record.View{}
	sights := p.sights(views)
	ctx, cancel := context.WithDeadline(ctx, p.timeline.Time(p.w.Duration+patience))
	defer cancel()
	for changes, err := range p.db.WatchPlace(ctx, p.place, client.AtMost(int(math.Ceil(max(p.room.PoseHz, p.room.BallHz))))) {
		if err != nil {
			if ctx.Err() == nil && p.timeline.Now() < p.w.Duration+patience {
				p.violation("the watch of %s ended: %v", p.place, err)
			}
			break
		}
		now := p.timeline.Now()
		for _, change := range changes {
			if s := sights[change.Name]; s != nil {
				p.see(s, change, now)
			}
		}
		if now >= p.w.Duration && caughtUp(sights) {
			break
		}
	}
	for _, s := range sights {
		s.finish()
	}
	p.addViews(views)
}

func (p *player) see(s *sight, change client.Change, now float64) {
	if s.object == ballObject && s.newest == 0 && len(change.Value) == 0 {
		return // its first owner creates it empty
	}
	if err := s.see(change.Value, now); err != nil {
		p.violation("a watch of %s showed %v", change.Name, err)
	}
}

// sights has the ball and the others' poses, by name.
func (p *player) sights(views map[record.Audience]*record.View) map[string]*sight {
	sights := map[string]*sight{}
	add := func(name, kind string, object uint32, b beat, writer int) {
		audience := record.Audience{Room: p.entry, Kind: kind, Who: record.Headsets}
		if max(writer, p.number) >= p.room.Headsets {
			audience.Who = record.Visitors
		}
		if views[audience] == nil {
			views[audience] = new(record.View)
		}
		sights[name] = &sight{object: object, beat: b, duration: p.w.Duration, view: views[audience]}
	}
	if p.room.BallHz > 0 {
		add(p.ballName(), record.Ball, ballObject, p.ballBeat(), 0)
	}
	for other := range p.room.Players() {
		if p.room.PoseHz > 0 && other != p.number {
			add(p.poseName(other), record.Pose, uint32(other), p.poseBeat(other), other)
		}
	}
	return sights
}

func caughtUp(sights map[string]*sight) bool {
	for _, s := range sights {
		if s.missing() > 0 {
			return false
		}
	}
	return true
}
