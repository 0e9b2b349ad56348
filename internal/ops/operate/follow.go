package operate

import (
	"context"
	"errors"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// staysDown is how long a drained server must have been gone. Whatever runs it may start it
	// again at once, and it then takes shards.
	staysDown = 2 * time.Second
	// beginsWithin is how long a server may take to say that it is draining.
	beginsWithin = 10 * time.Second
)

// Follow tells of each change in a member that has been asked to drain. It ends when the server
// has stopped, and its disk can be wiped or is only a spare; or when it has started again.
// It also ends when the server has been Stuck for a whole notice, since that lasts for as long as a majority is away.
func (o Operator) Follow(ctx context.Context, id string, tell func(Verdict)) (v Verdict, err error) {
	f := follower{Operator: o, id: id, began: time.Now(), upAt: time.Now(), workingAt: time.Now()}
	err = await(ctx, func(string) { tell(v) }, func() error {
		var over bool
		if v, over = f.look(ctx); over {
			return nil
		}
		return errors.New(v.Reason)
	})
	return v, err
}

type follower struct {
	Operator
	id          string
	began, upAt time.Time
	workingAt   time.Time // when it last had something to hand over
	last        Verdict   // on the server's own word
	wasGone     bool
}

func (f *follower) look(ctx context.Context) (v Verdict, over bool) {
	v, err := f.wipe(ctx, f.id, true)
	if v = v.unseen(); err != nil {
		v = Verdict{ID: f.id, Reason: err.Error(), stopped: f.last.CanBe}
	}
	if v.Self == nil && f.last.Self != nil {
		// Gossip is slow to list a server that is back, or that has set its disk aside and has another id.
		if own, err := f.statusAt(ctx, f.last.Self.Address); err == nil && (own.Self.ID == f.id || own.Self.SetAside > 0) {
			v = judgeRunning(own)
		}
	}
	if v.Self != nil {
		wasLeaving := f.last.Self != nil && f.last.Self.State == api.Leaving
		if v.Self.State != api.Leaving && (wasLeaving || f.wasGone || time.Since(f.began) > beginsWithin) {
			return Verdict{ID: f.id, Self: v.Self, Reason: "it has started again, and is no longer draining"}, true
		}
		f.last, f.upAt = v, time.Now()
		if v.Self.HandedOn == 0 || v.Self.HandedOn < v.Self.Copies {
			f.workingAt = time.Now()
		}
		v.Stuck = time.Since(f.workingAt) >= timing.Notice
		return v, v.Stuck
	}
	if f.wasGone = f.wasGone || v.stopped; !v.stopped {
		f.upAt = time.Now()
	} else if f.last.CanBe && !v.CanBe {
		v = Verdict{ID: f.id, CanBe: true, Reason: "it has handed everything over, and stopped"}
	}
	return v, (v.CanBe || v.Spare) && time.Since(f.upAt) >= staysDown
}
