package server

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/store"
)

// orders is what an operator has asked of the process. It outlives each Server,
// so that trouble with the disk can't make the process forget a drain or a restart.
type orders struct {
	drain      context.Context // done once a drain has been asked for
	askDrain   context.CancelFunc
	restarting atomic.Bool
}

func newOrders() *orders {
	o := &orders{}
	o.drain, o.askDrain = context.WithCancel(context.Background())
	return o
}

// Run serves until it is told to drain and nothing depends on its disk any more,
// which is the only way in which it returns nil. Ending ctx stops it at once, like
// a crash. After an announced restart it returns ErrRestart.
//
// Trouble with the disk costs as little as is safe:
//
//   - A damaged value is fetched from a peer, and the server keeps running.
//   - If the store can't prove some shards complete, the server gives up its votes
//     in those, and keeps the rest (reconfig/amnesia.go).
//   - If any shard may have lost something, or a peer has seen the disk further on, the
//     server can keep no promise. The disk is set aside, and the process carries on
//     as a new server.
//   - A refusal by the system says nothing against the data. Run returns the error,
//     and leaves the disk as it is.
func Run(ctx context.Context, cfg Config, drain <-chan struct{}) error {
	if err := cfg.validate(); err != nil {
		return err
	}
	asked := newOrders()
	defer asked.askDrain()
	for {
		err := runOnce(ctx, cfg, asked, drain)
		if !untrusted(err) {
			return err
		}
		if err := setAside(cfg, err); err != nil {
			return err
		}
		if asked.restarting.Load() {
			return ErrRestart
		}
	}
}

// untrusted reports whether err calls for the disk to be set aside.
func untrusted(err error) bool {
	return errors.Is(err, mesh.ErrForgotten) || errors.Is(err, store.ErrDamaged)
}

func runOnce(ctx context.Context, cfg Config, asked *orders, drain <-chan struct{}) (err error) {
	// The ports come first, so that a wrong flag leaves no folder behind.
	socks, err := listen(cfg)
	if err != nil {
		return err
	}
	defer socks.close()
	s, err := open(ctx, cfg, asked, socks)
	if err != nil {
		return err
	}
	defer func() {
		s.retired = err == nil || untrusted(err)
		s.close()
	}()
	s.start(socks)

	select {
	case <-drain:
		asked.askDrain()
	case <-asked.drain.Done():
	case <-cfg.Restart:
		return s.restart()
	case <-s.restartAsked:
		return s.restart()
	case <-s.life.Done():
		return context.Cause(s.life)
	}
	select {
	case <-drain: // a signal, after which the platform kills the process; `theseus drain` has no deadline
		s.event(func() { s.node.ExpectKill(cmp.Or(cfg.Notice, timing.Notice)) })
	default:
	}
	return s.drain()
}
