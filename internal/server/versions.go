package server

import (
	"context"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// gcAge keeps a shard's floor behind the writes that may still be retried.
	gcAge = timing.RetryWindow + 2*time.Second
	// floorLag is how long ago a floor must be at least, so that it is behind calm writes that are under way.
	floorLag = 500 * time.Millisecond
	// floorLead allows for the clock of the old cluster, which may have given out versions until a moment ago.
	floorLead = time.Second
	// raisedAtOnce is how many shards are asked together. Each then makes a handover to the same members.
	raisedAtOnce = 256
)

// RaiseVersions implements api.Admin. It never raises a floor beyond the cluster clock, as
// clients could then write nothing until the clock had caught up.
func (s *Server) RaiseVersions(ctx context.Context, r api.Raise) (api.Raise, error) {
	if !s.Ready() {
		return r, errNotReady
	}
	sp, err := s.findSpace(ctx, r.Space)
	if err != nil {
		return r, err
	}
	if !s.mesh.ClockConfirmed() {
		return r, fmt.Errorf("%w: the cluster clock is in doubt; see 'theseus status'", api.ErrUnavailable)
	}
	now := s.mesh.Now()
	if r.Now = now; !r.Begun {
		r.Floor, r.Begun = max(r.Floor, now+uint64(floorLead.Microseconds())), true
	}
	if latest := now - uint64(floorLag.Microseconds()); r.Floor > latest {
		r.Left, r.Early = sp.Shards, r.Floor-latest
		return r, nil
	}
	r.Left, r.Early = 0, 0
	for first := sp.First; first < sp.End(); first += raisedAtOnce {
		var answers []chan bool
		s.event(func() {
			for shard := first; shard < min(first+raisedAtOnce, sp.End()); shard++ {
				raised := make(chan bool, 1)
				answers = append(answers, raised)
				s.raiseFloor(quorum.Shard(shard), r.Floor, raised)
			}
		})
		if answers == nil {
			return r, errNotReady
		}
		for _, answer := range answers {
			if raised, err := receive(ctx, s, answer); err != nil {
				return r, errNoQuorum
			} else if !raised {
				r.Left++
			}
		}
	}
	return r, nil
}

// raiseFloor asks every member of a shard, and says whether they all have the floor. It runs in a turn of the engine.
func (s *Server) raiseFloor(shard quorum.Shard, floor uint64, raised chan<- bool) {
	members := s.node.Status().View(shard).Members()
	open, all := len(members), true
	for _, id := range members {
		req := node.Request{Op: node.RaiseFloor, Known: register.Tag{Time: floor}, Timeout: timing.Retry}
		s.node.DoAt(id, shard, req, func(r node.Reply) {
			if open, all = open-1, all && r.Status == register.OK; open == 0 {
				raised <- all
			}
		})
	}
}
