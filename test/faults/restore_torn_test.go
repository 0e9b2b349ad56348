package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestNoSnapshotShowsPartOfARestoredTransaction(t *testing.T) {
	from, to := startGameSpace(t), startGameSpace(t)
	steps := make([]client.Step, 128)
	for i := range steps {
		steps[i] = client.Put(fmt.Sprint("{bank}/", i), nil)
	}
	from.commit(steps...)
	b, opts := backedUp(t, from.db), restoreOptions
	opts.Parallel = 1
	ctx, ended := bounded(t), make(chan error, 1)
	go func() {
		_, err := b.Restore(ctx, to.db, backup.Refuse, opts)
		ended <- err
	}()
	torn, found := 0, 0
	for last := false; !last; {
		last = len(ended) > 0
		objects, err := to.game.SnapshotPlace(ctx, "{bank}", "")
		must(t, err)
		if found = len(objects); found != 0 && found != len(steps) {
			torn++
		}
	}
	if must(t, <-ended); found != len(steps) {
		t.Errorf("after the restore, the place has %d objects", found)
	}
	if torn > 0 {
		t.Errorf("%d snapshots had only a part of the transaction", torn)
	}
}

// interruptedRestore stops a restore as soon as it has written a part of the place.
func interruptedRestore(t *testing.T, to gameSpace, b *backup.Backup, existing backup.Existing) {
	ctx, interrupt := context.WithCancel(bounded(t))
	defer interrupt()
	go func() {
		for ctx.Err() == nil {
			if mark, _ := to.game.Get(ctx, space.RestoreMark("{bank}")); len(mark.Value) > 0 {
				interrupt()
			}
		}
	}()
	if _, err := b.Restore(ctx, to.db, existing, restoreOptions); err == nil {
		t.Fatal("the restore has ended before it was interrupted")
	}
}

func TestAHalfRestoredPlaceIsClosedUntilItIsFinished(t *testing.T) {
	t.Parallel()
	const small, large = 12_000, 3
	from, to := startGameSpace(t), startGameSpace(t)
	for first := 0; first < small; first += 100 {
		var steps []client.Step
		for i := range 100 {
			steps = append(steps, client.Put(fmt.Sprint("{bank}/", first+i), []byte("1"), client.TTL(time.Hour)))
		}
		from.commit(steps...)
	}
	for i := range large {
		_, err := from.game.Put(bounded(t), fmt.Sprint("{bank}/large/", i), make([]byte, client.MaxValue))
		must(t, err)
	}
	b, other := backedUp(t, from.db), backedUp(t, from.db)
	interruptedRestore(t, to, b, backup.Refuse)
	var calls sync.WaitGroup
	for name, call := range map[string]func(context.Context, *client.Client) (any, error){
		"a read": func(ctx context.Context, c *client.Client) (any, error) { return c.Get(ctx, "{bank}/9999") },
		"an add": func(ctx context.Context, c *client.Client) (any, error) { return c.Add(ctx, "{bank}/0", 1) },
		"a snapshot": func(ctx context.Context, c *client.Client) (any, error) {
			return c.Snapshot(ctx, "{bank}/0", "{bank}/9999")
		},
		"the place": func(ctx context.Context, c *client.Client) (any, error) { return c.SnapshotPlace(ctx, "{bank}", "") },
		"a creation": func(ctx context.Context, c *client.Client) (any, error) {
			return c.Put(ctx, "{bank}/9999", nil, client.IfAbsent())
		},
		"a move": func(ctx context.Context, c *client.Client) (any, error) {
			return c.Commit(ctx, client.Delete("{bank}/9999"), client.Put("{bank}/moved", nil))
		},
		"a check": func(ctx context.Context, c *client.Client) (any, error) {
			return c.Commit(ctx, client.Check("{bank}/9999", client.IfAbsent()))
		},
	} {
		calls.Go(func() {
			// A client retries until its deadline, and knows nothing of a write whose last attempt is under way then.
			_, err := call(t.Context(), dial(t, to.Target()).Space("game"))
			for ctx := bounded(t); errors.Is(err, client.ErrUnknown) && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; {
				_, err = call(t.Context(), dial(t, to.Target()).Space("game"))
			}
			if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "a restore has written only a part") {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	calls.Wait()
	if _, err := other.Restore(bounded(t), to.db, backup.Keep, restoreOptions); !errors.Is(err, backup.ErrOtherRestore) {
		t.Errorf("the restore of another backup: %v", err)
	}
	for _, existing := range []backup.Existing{backup.Keep, backup.Overwrite} {
		if existing == backup.Overwrite {
			interruptedRestore(t, to, b, existing)
		}
		out, err := b.Restore(bounded(t), to.db, backup.Keep, restoreOptions)
		must(t, err)
		objects, err := to.game.SnapshotPlace(bounded(t), "{bank}", "")
		if must(t, err); len(objects) != small+large || out.Written+out.Kept != small+large || string(objects["{bank}/0"].Value) != "1" || objects["{bank}/0"].TTL() == 0 {
			t.Errorf("after %s, the place has %d objects, and the first is %v: %+v", existing, len(objects), objects["{bank}/0"], out)
		}
	}
}
