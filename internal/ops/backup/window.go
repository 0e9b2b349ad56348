package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/wait"
)

// window bounds the reads under way to what the link carries well within callTimeout. A listing
// has no sizes, so it goes by how long reads take. The answer to one that times out crosses the link for nothing.
type window struct {
	mu                sync.Mutex
	freed             sync.Cond
	limit, most, used int
	size              int       // the mean of recent answers, in bytes
	readAt            time.Time // when any reader last got on
	wary              bool      // a read has timed out, so a few small values must not open the window wide again
}

const (
	firstWindow = 8
	sizeMemory  = 64 // answers
	quickRead   = callTimeout / 10
	slowRead    = callTimeout / 4
)

func newWindow(most int) *window {
	w := &window{limit: min(firstWindow, most), most: most, readAt: time.Now()}
	w.freed.L = &w.mu
	return w
}

// take waits for room, and returns how many names may be read. Every read ends, so it needs no context.
func (w *window) take(wanted int) (n, limit int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.used >= w.width() {
		w.freed.Wait()
	}
	n = min(wanted, w.width()-w.used)
	w.used += n
	return n, w.width()
}

// width is the limit, unless so many answers would be more than a server holds for a connection.
func (w *window) width() int { return min(w.limit, mostBytes/(w.size+frontend.RequestCost)) }

func (w *window) noteSize(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size += (min(bytes, client.MaxValue) - w.size) / sizeMemory
}

// give ends what take began, and returns for how long no reader has got on.
func (w *window) give(n, limit int, took time.Duration, gotOn bool) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch w.used -= n; {
	case took >= callTimeout: // that says only that the link needs longer, and its late answers are still to come
		w.limit, w.wary = max(1, min(w.limit, firstWindow, limit/int(2*took/slowRead))), true
	case took > slowRead:
		w.limit = max(1, min(w.limit, limit/int(2*took/slowRead)))
	case took < quickRead && gotOn && w.wary:
		w.limit = min(w.most, w.limit+1)
	case took < quickRead && gotOn:
		w.limit = min(w.most, w.limit+n)
	}
	if gotOn {
		w.readAt = time.Now()
	}
	w.freed.Broadcast()
	return time.Since(w.readAt)
}

// A getter is Cluster.GetMany, or another read that brings values over the link.
type getter func(ctx context.Context, names ...string) (map[string]client.Object, error)

// readWithin is like read, but every attempt waits for room in the window. That wait counts
// towards Timeout only while no other reader gets on either.
func (o Options) readWithin(ctx context.Context, get getter, w *window, names []string, add func(map[string]client.Object) error) error {
	names = slices.Clone(names)
	for failed, pause := time.Duration(0), firstPause; len(names) > 0; {
		n, limit := w.take(len(names))
		began, timeout := time.Now(), callTimeout
		if limit == 1 { // the window can't get smaller, and one value may need longer still
			timeout = max(timeout, o.Timeout-failed)
		}
		limited, cancel := context.WithTimeout(ctx, timeout)
		found, err := get(limited, names[:n]...)
		cancel()
		took, gotOn := time.Since(began), err == nil || len(found) > 0
		for _, object := range found {
			w.noteSize(len(object.Value))
		}
		stalled := w.give(n, limit, took, gotOn)
		if gotOn {
			failed, pause = 0, firstPause
		} else {
			failed += took
		}
		if err != nil && (!errors.Is(err, client.ErrUnavailable) || failed > o.Timeout || failed > took && stalled > o.Timeout) {
			return err
		}
		if err := add(found); err != nil {
			return err
		}
		if err == nil {
			names = names[n:]
			continue
		}
		names = slices.DeleteFunc(names, func(name string) bool { _, ok := found[name]; return ok })
		if !wait.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
		failed, pause = failed+pause, min(2*pause, maxPause)
	}
	return nil
}

// look repeats a read of one object, or of one page of a place. A caller that expects values gives a window. Otherwise w is nil.
func (o Options) look(ctx context.Context, w *window, name string, read func(context.Context) error) error {
	if w == nil {
		return o.retry(ctx, read)
	}
	get := func(ctx context.Context, _ ...string) (map[string]client.Object, error) { return nil, read(ctx) }
	return o.readWithin(ctx, get, w, []string{name}, func(map[string]client.Object) error { return nil })
}
