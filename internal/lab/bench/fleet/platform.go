package fleet

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

const (
	forgetEvery   = 0.5 // seconds
	forgetTimeout = 30 * time.Second
)

// Forgetter is a system that waits for a server until it is told that the server is destroyed.
type Forgetter interface {
	// Awaited lists the ids of the servers that it is waiting for.
	Awaited(ctx context.Context) ([]string, error)
	Forget(ctx context.Context, ids []string) error
}

// playsPlatform is false if no server ever starts again, since only such a one waits.
func (f *Fleet) playsPlatform() bool {
	return f.Forgetter != nil && slices.ContainsFunc(f.Workload.Events, workload.Event.ComesBack)
}

func (f *Fleet) noteDestroyed(id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.destroyed = append(f.destroyed, id)
}

// forgetDestroyed does what a provider's controller would, for the servers that this fleet has wiped.
// A refusal is no problem: the next turn tries again.
func (f *Fleet) forgetDestroyed(ctx context.Context) {
	f.mu.Lock()
	ids := slices.Clone(f.destroyed)
	f.mu.Unlock()
	if len(ids) == 0 {
		return
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	awaited, err := f.Forgetter.Awaited(asking)
	if ids = slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(awaited, id) }); err != nil || len(ids) == 0 {
		return
	}
	telling, cancel := context.WithTimeout(ctx, forgetTimeout)
	defer cancel()
	call := record.Forget{At: f.timeline.Now(), Servers: ids}
	if err := f.Forgetter.Forget(telling, ids); err != nil {
		call.Refusal = err.Error()
		f.Log("the platform can't yet have %s forgotten: %v", strings.Join(ids, " and "), err)
	} else {
		f.Log("the platform has had %s forgotten", strings.Join(ids, " and "))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.host.Forgets = append(f.host.Forgets, call)
}
