package outside

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// watch records events until ctx ends, and reads between them with the same
// client. An event is as good as a read that began with the last of those.
func (l *load) watch(ctx context.Context, c *client.Client, name string, delivered func(op)) {
	id, since := l.numbers.Add(1), l.now()
	for e, err := range c.Watch(ctx, name, client.AtMost(100)) {
		if err != nil {
			if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
				l.t.Errorf("the watch of %s didn't ride out a fault: %v", name, err)
			}
			return
		}
		o := op{name: name, kind: event, version: string(e.Version), outcome: ok, start: since, end: l.now(), driver: "watch", watch: id}
		if !e.Absent {
			o.value = decode(name, e.Value)
		}
		l.add(o)
		delivered(o)
		if rand.IntN(2) == 0 {
			read := l.attempt(&nativeDriver{Client: c}, get, name)
			if read.watch = id; read.outcome == ok {
				since = read.start
			}
			l.add(read)
		}
	}
}

type watcher func(ctx context.Context, name string, delivered func(op))

// watchers are a new Go client and every scripted one.
func (l *load) watchers(i int) []watcher {
	c := l.connect(i)
	all := []watcher{func(ctx context.Context, name string, delivered func(op)) { l.watch(ctx, c, name, delivered) }}
	for _, s := range l.scripts {
		all = append(all, s.watch)
	}
	return all
}

func (l *load) follow(watch watcher, current func() string) {
	for l.running.Err() == nil {
		ctx, cancel := context.WithTimeout(l.running, 3*time.Second)
		name := current()
		watch(ctx, name, func(op) {
			if current() != name {
				cancel()
			}
		})
		cancel()
	}
}

type lastingWatch struct {
	name string
	last atomic.Pointer[op]
}

// startLastingWatches starts watches that outlast the writers: of the hot
// objects, and of some whose tombstones get dropped.
func (l *load) startLastingWatches() {
	for i := range hotObjects + 6 {
		name := l.swept(i, 0)
		if i < hotObjects {
			name = l.hot(i)
		}
		for _, watch := range l.watchers(i) {
			w, done := &lastingWatch{name: name}, make(chan struct{})
			l.lasting = append(l.lasting, w)
			l.t.Cleanup(func() { <-done })
			go func() {
				defer close(done)
				watch(l.t.Context(), name, func(o op) { w.last.Store(&o) })
			}()
		}
	}
}

// checkLastingWatches requires each to give the state that the load left, and then one more.
func (l *load) checkLastingWatches(ctx context.Context) {
	d := &nativeDriver{Client: anyOf(l.natives)}
	for _, w := range l.lasting {
		name, last := w.name, &w.last
		current := func() bool { return caughtUp(l.do(d, get, name), last.Load()) }
		written := func() bool { return l.do(d, put, name).outcome == ok }
		if !until(ctx, current) || !until(ctx, written) || !until(ctx, current) {
			l.t.Errorf("%s can't be written, or its watch has stopped at %v", name, last.Load())
		}
	}
}
