package outside

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/theseus-mem/theseus/client"
)

const (
	places   = 3
	headsets = 4
)

// place is the prefix of the names in one place.
func (l *load) place(i int) string { return fmt.Sprintf("%splace/{%d}/", l.prefix, i) }

// wander adds the clients that choose their server by what they use: application
// servers that route by the shard map, and headsets that walk from place to place.
func (l *load) wander() {
	turns := &l.turns
	visit := func(d driver, i int) {
		name := fmt.Sprint(l.place(i), turns[i].Load()/opsPerRoom)
		if l.do(d, anyOf([]kind{get, get, get, put, put, del}), name).outcome != refused {
			turns[i].Add(1)
		}
	}
	for i := range l.regions {
		router := &nativeDriver{Client: l.connectWith(client.WithRegion(l.regions[i]), client.WithRouting())}
		l.every(10*time.Millisecond, func() {
			l.do(router, anyOf([]kind{get, put}), l.hot(rand.IntN(hotObjects)))
			l.do(router, get, l.cargo(rand.IntN(*cargo)))
			visit(router, rand.IntN(places))
		})
	}
	for i := range headsets {
		headset := &nativeDriver{Client: l.connectWith(client.WithRegion(l.regions[i%len(l.regions)]))}
		l.every(10*time.Millisecond, func() { visit(headset, (i+int(l.now()/(6*time.Second)))%places) })
	}
	l.every(300*time.Millisecond, func() { l.list(l.place(rand.IntN(places))) })
}

func (l *load) every(pause time.Duration, step func()) {
	l.clients.Go(func() {
		for rest(l.running, rand.N(2*pause)) {
			step()
		}
	})
}

func (l *load) connectWith(opts ...client.Option) *client.Client {
	ctx, cancel := context.WithTimeout(l.t.Context(), *waitLimit)
	defer cancel()
	c, err := l.dial(ctx, opts...)
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { c.Close() })
	return c
}

// checkPlaces requires the names of a place to share a shard.
func (l *load) checkPlaces(ctx context.Context) {
	c := anyOf(l.natives)
	shards := map[int]bool{}
	for i := range 16 {
		if found, err := c.Inspect(ctx, fmt.Sprint(i, "{0}", i)); err == nil {
			shards[found.Shard] = true
		}
	}
	if len(shards) > 1 {
		l.t.Errorf("one place is in shards %v", shards)
	}
}
