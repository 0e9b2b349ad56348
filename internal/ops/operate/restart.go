package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

// Skipped ends a Roll that has restarted all servers but these.
type Skipped struct {
	Draining []string
	Gone     []string // unlisted, which a server that is only paused soon is
}

func (s Skipped) Error() string {
	return "not restarted: " + strings.Join(slices.Concat(s.Gone, s.Draining), ", ")
}

// Stopped ends a Roll that has failed after it asked some server to restart.
type Stopped struct{ error }

func (s Stopped) Unwrap() error { return s.error }

var errGone, errDraining = errors.New("gone"), errors.New("draining")

// Roll restarts servers in place, one at a time, and gives each up to timeout. It stops
// at the first that doesn't come back, so a bad release costs one server.
//
// A server that seems to have left may only have been paused, so it gets a second turn at the end.
func (o Operator) Roll(ctx context.Context, ids []string, timeout time.Duration, tell func(string)) error {
	skipped, done := Skipped{Gone: ids}, 0
	for range 2 {
		left := skipped.Gone
		skipped.Gone = nil
		for _, id := range left {
			step, cancel := context.WithTimeout(ctx, timeout)
			err := o.restart(step, id, func(news string) { tell(fmt.Sprintf("[%d/%d] %s: %s", done+1, len(ids), id, news)) })
			switch cancel(); {
			case errors.Is(err, errGone):
				skipped.Gone = append(skipped.Gone, id)
			case errors.Is(err, errDraining):
				skipped.Draining = append(skipped.Draining, id)
			case err != nil:
				if done > 0 {
					err = Stopped{err}
				}
				return fmt.Errorf("stopped at server %s, after %d of %d: %w", id, done, len(ids), err)
			default:
				done++
			}
		}
	}
	if done == len(ids) {
		return nil
	}
	return skipped
}

func (o Operator) restart(ctx context.Context, id string, tell func(string)) error {
	if err := await(ctx, tell, func() error { return o.requireAllCopies(ctx) }); err != nil {
		return err
	}
	known, err := o.Status(ctx)
	if err != nil {
		return err
	}
	server, err := client.FindServer(known, id)
	if err != nil {
		tell("it has left the cluster meanwhile")
		return errGone
	}
	before, err := o.ask(ctx, server.Member)
	if err != nil {
		return err
	}
	if before.Self.State == api.Leaving {
		tell("it is draining, and is left to finish")
		return errDraining
	}
	began := time.Now()
	asking, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	if err := o.Cluster.Restart(asking, id); errors.Is(err, client.ErrUnknown) {
		return Stopped{err}
	} else if err != nil {
		return err
	}
	var after api.Report
	err = await(ctx, tell, func() (err error) {
		after, err = o.requireRestarted(ctx, before.Self)
		return err
	})
	if err != nil {
		return Stopped{err}
	}
	tell(fmt.Sprintf("back and caught up after %v, on release %s", time.Since(began).Round(100*time.Millisecond), after.Release))
	return nil
}

// requireAllCopies passes once every server reports that no shard is short of a copy, so
// that a restart can't cost a quorum. Shards that are only moving don't count, because
// in a cluster with steady churn some always are.
func (o Operator) requireAllCopies(ctx context.Context) error {
	known, err := o.Status(ctx)
	if err != nil {
		return err
	}
	statuses, err := o.askAll(ctx, known)
	for _, status := range append(statuses, known) {
		if len(status.Lost)+len(status.Degraded) > 0 && !status.CompleteButForDarkHomes() {
			return errors.New("waiting for every shard to have all its copies")
		}
	}
	return err
}

// requireRestarted passes once the server runs with a new boot number, and has caught up.
// It looks the server up afresh each time, since the server may return at another address.
func (o Operator) requireRestarted(ctx context.Context, before api.Report) (api.Report, error) {
	errDown := errors.New("waiting for it to be started again; if it exits, its log says why")
	known, err := o.Status(ctx)
	if err != nil {
		return before, errDown
	}
	server, err := client.FindServer(known, before.ID)
	if err != nil || server.Address == "" {
		return before, errDown
	}
	own, err := o.ask(ctx, server.Member)
	switch {
	case err != nil:
		return before, errDown
	case own.Self.Boot == before.Boot:
		return before, errors.New("moving its clients")
	case own.Self.State == api.Waiting || own.Self.Behind > 0:
		return before, errors.New("catching up")
	}
	return own.Self, nil
}
