package client

import (
	"context"
	"errors"

	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// feed is a series of subscriptions, each on one connection. Each starts with a fresh
// read, so nothing is missed between them.
type feed struct {
	client *Client
	op     pb.Op
	name   string
	rate   uint32
	view   *view             // restarts with each subscription; a log has none
	begin  func(*pb.Request) // is called before each subscription, and says what the watch has already

	stream   *stream // nil between subscriptions
	failures int
	refusal  error // the latest
}

// yieldAll yields what next returns, until that or the loop ends.
func yieldAll[T any](ctx context.Context, f *feed, next func(context.Context) (T, error), yield func(T, error) bool) {
	// Thousands of watches that select on one context's channel queue for its lock.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer f.unsubscribe()
	for {
		if item, err := next(ctx); !yield(item, err) || err != nil {
			return
		}
	}
}

// receive returns the next response that a server pushes. It fails only if trying again can't help.
func (f *feed) receive(ctx context.Context) (pushed, error) {
	for {
		res, err := f.try(ctx)
		switch {
		case ctx.Err() != nil:
			return pushed{}, ctx.Err()
		case f.client.life.Err() != nil:
			return pushed{}, errClosed
		case err == nil:
			f.failures = 0
			f.client.pace.served()
			return res, nil
		case errors.Is(err, ErrInvalid):
			return pushed{}, err
		case errors.Is(err, ErrUnavailable):
			f.refusal = err
		}
		f.unsubscribe()
		if f.failures++; f.failures > 1 {
			wait.Sleep(ctx, jitter(backoff(minWatchPause, f.failures, maxWatchPause)))
		}
	}
}

func (f *feed) try(ctx context.Context) (pushed, error) {
	if f.stream != nil && f.client.router.bypasses(f.name, f.stream.cn) {
		f.unsubscribe()
	}
	if f.stream == nil {
		req := &pb.Request{Op: f.op, Name: []byte(f.name), Limit: f.rate}
		cn, err := f.client.connectionFor(ctx, req, nil)
		if err == nil {
			err = cn.checkSpace(req)
		}
		if err != nil {
			return pushed{}, err
		}
		if f.view != nil {
			f.view.restart()
		}
		f.begin(req)
		f.stream = cn.subscribe(req)
	}
	select {
	case <-ctx.Done():
		return pushed{}, ctx.Err()
	case res, open := <-f.stream.latest:
		if !open {
			return pushed{}, errRetired
		}
		return res, ignoreAbsence(check(pb.Op_OP_GET, res.Response))
	}
}

func (f *feed) unsubscribe() {
	if f.stream != nil {
		f.stream.cancel()
		f.stream = nil
	}
}

func ignoreAbsence(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
