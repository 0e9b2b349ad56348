package room

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// A gaze is the sights of one watch, or of one follower.
type gaze struct {
	*player
	views  map[record.Audience]*record.View
	sights []*sight
}

func (p *player) newGaze() *gaze { return &gaze{player: p, views: map[record.Audience]*record.View{}} }

func (g *gaze) add(kind string, object uint32, b beat, writer int) *sight {
	audience := record.Audience{Room: g.entry, Kind: kind, Who: record.Headsets}
	if max(writer, g.number) >= g.room.Headsets {
		audience.Who = record.Visitors
	}
	if g.views[audience] == nil {
		g.views[audience] = new(record.View)
	}
	s := &sight{object: object, beat: b, duration: g.w.Duration, view: g.views[audience]}
	g.sights = append(g.sights, s)
	return s
}

func (g *gaze) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, g.timeline.Time(g.w.Duration+patience))
}

// look takes events until the gaze has seen every frame of the measured time, or has reached its limit. An error from take is a violation.
func look[T any](ctx context.Context, g *gaze, what string, events iter.Seq2[T, error], take func(event T, now float64) error) {
	for event, err := range events {
		now := g.timeline.Now()
		if err != nil {
			if ctx.Err() == nil && now < g.w.Duration+patience {
				g.violation("%s ended: %v", what, err)
			}
			break
		}
		if err := take(event, now); err != nil {
			g.violation("%s showed %v", what, err)
		}
		if now >= g.w.Duration && !slices.ContainsFunc(g.sights, func(s *sight) bool { return s.missing() > 0 }) {
			break
		}
	}
	for _, s := range g.sights {
		s.finish()
	}
	g.addViews(g.views)
}

// watch looks at the ball and the others' poses.
func (p *player) watch(ctx context.Context) {
	g, sights := p.newGaze(), map[string]*sight{}
	if p.room.BallHz > 0 {
		sights[p.ballName()] = g.add(record.Ball, ballObject, p.ballBeat(), 0)
	}
	for other := range p.room.Players() {
		if p.room.PoseHz > 0 && other != p.number {
			sights[p.poseName(other)] = g.add(record.Pose, uint32(other), p.poseBeat(other), other)
		}
	}
	ctx, cancel := g.limit(ctx)
	defer cancel()
	rate := client.AtMost(int(math.Ceil(max(p.room.PoseHz, p.room.BallHz))))
	look(ctx, g, "the watch of "+p.place, p.db.WatchPlace(ctx, p.place, rate), func(changes []client.Change, now float64) (all error) {
		for _, change := range changes {
			s := sights[change.Name]
			if s == nil || s.object == ballObject && s.newest == 0 && len(change.Value) == 0 { // its first owner creates it empty
				continue
			}
			if err := s.see(change.Value, now); err != nil {
				all = errors.Join(all, fmt.Errorf("in %s %w", change.Name, err))
			}
		}
		return all
	})
}
