package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/store"
)

// orders is what an operator has asked of the process. It outlives each Server,
// so that trouble with the disk can't make the process forget a drain or a restart.
type orders struct {
	drain      context.Context // done once a drain has been asked for
	askDrain   context.CancelFunc
	killed     chan struct{} // closed once a signal has asked for it, after which the platform kills the process
	killAt     time.Time     // set before that
	restarting atomic.Bool
}

func newOrders() *orders {
	o := &orders{killed: make(chan struct{})}
	o.drain, o.askDrain = context.WithCancel(context.Background())
	return o
}

// awaitSignal notes a signal to drain, whatever the process is doing by then. `theseus drain` has no such deadline.
func (o *orders) awaitSignal(ctx context.Context, signal <-chan struct{}, notice time.Duration) {
	select {
	case <-signal:
		o.killAt = time.Now().Add(notice)
		close(o.killed)
		o.askDrain()
	case <-ctx.Done():
	}
}

// noticeLeft is the time until the kill. If that is overdue the notice was wrong, and all of it is allowed again.
func (o *orders) noticeLeft(notice time.Duration) time.Duration {
	if left := time.Until(o.killAt); left > 0 {
		return left
	}
	return notice
}

// Run serves until it is told to drain and nothing depends on its disk any more,
// which is the only way in which it returns nil. Ending ctx stops it at once, like
// a crash. After an announced restart it returns ErrRestart, unless it
// has been told to drain meanwhile: nothing might start it again, so it does that itself.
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go asked.awaitSignal(ctx, drain, cfg.notice())
	for {
		err := runOnce(ctx, cfg, asked)
		if untrusted(err) {
			if err := setAside(cfg, err); err != nil {
				return err
			}
		} else if !errors.Is(err, ErrRestart) {
			return err
		}
		if asked.restarting.Swap(false) && asked.drain.Err() == nil {
			return ErrRestart
		}
	}
}

// untrusted reports whether err calls for the disk to be set aside.
func untrusted(err error) bool {
	return errors.Is(err, mesh.ErrForgotten) || errors.Is(err, store.ErrDamaged)
}

func runOnce(ctx context.Context, cfg Config, asked *orders) (err error) {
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
	case <-asked.drain.Done():
	case <-cfg.Restart:
	case <-s.restartAsked:
	case <-s.life.Done():
		return context.Cause(s.life)
	}
	if asked.drain.Err() == nil {
		asked.restarting.Store(true)
		s.awaitTurn()
	}
	if asked.drain.Err() == nil {
		return s.restart()
	}
	return s.drain()
}
