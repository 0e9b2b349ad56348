package outside

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

const (
	rooms      = 4  // each is four clients and a watcher on one object at a time
	opsPerRoom = 40 // before they move to the next, so that Porcupine's search stays small
	hotObjects = 2
	hotClients = 12 // for each hot object
	sweepers   = 24
	sweptNames = 20 // by each sweeper: together enough to make a few shards drop their tombstones
)

// load is all the clients of one run.
type load struct {
	t *testing.T
	*site
	*record
	prefix    string
	natives   []*client.Client
	scripts   []*script
	numbers   atomic.Int64
	issued    sync.Map // when the put of each value began
	collected atomic.Int64
	running   context.Context
	stop      func()
	clients   sync.WaitGroup
	lasting   []*lastingWatch
	amend     func() // if set, allows in the record for what the operator gave up

	atomics *atomics             // if they have been started
	turns   [places]atomic.Int64 // calls made in each place
	mirrors []*mirror
}

// newLoad connects the Go clients, which do nothing yet.
func newLoad(t *testing.T, s *site) *load {
	l := &load{t: t, site: s, record: newRecord(), prefix: fmt.Sprintf("outside/%08x/", rand.Uint32())}
	l.running, l.stop = context.WithCancel(t.Context())
	for i := range 9 {
		l.natives = append(l.natives, l.connect(i))
	}
	t.Cleanup(l.halt)
	return l
}

func startLoad(t *testing.T, s *site) *load {
	l := newLoad(t, s)
	l.scripts = l.startScripts()
	for room := range rooms {
		var turns atomic.Int64
		current := func() string { return fmt.Sprintf("%sroom/%d/%d", l.prefix, room, turns.Load()/opsPerRoom) }
		for i := range 4 {
			l.repeat(i+room, 10*time.Millisecond, func(d driver) {
				if l.do(d, anyOf([]kind{get, get, get, put, put, del}), current()).outcome != refused {
					turns.Add(1)
				}
			})
		}
		for _, w := range l.watchers(room) {
			l.clients.Go(func() { l.follow(w, current) })
		}
		if room == 0 {
			l.repeat(-1, 200*time.Millisecond, func(d driver) { l.do(d, anyOf([]kind{get, put, del}), current()) })
		}
	}
	for h := range hotObjects {
		for i := range hotClients {
			l.repeat(i, 10*time.Millisecond, func(d driver) { l.do(d, anyOf([]kind{get, put}), l.hot(h)) })
		}
	}
	l.sweep()
	l.haul()
	l.wander()
	l.clients.Go(l.countCollected)
	l.clients.Go(func() {
		for rest(l.running, 300*time.Millisecond) {
			l.list(l.prefix + anyOf([]string{"swept/", "room/"}))
		}
	})
	l.startLastingWatches()
	t.Cleanup(l.halt)
	return l
}

func (l *load) hot(h int) string { return fmt.Sprintf("%shot/%d", l.prefix, h) }

func (l *load) swept(sweeper, i int) string {
	return fmt.Sprintf("%sswept/%d/%d", l.prefix, sweeper, i)
}

func (l *load) connect(i int) *client.Client {
	ctx, cancel := context.WithTimeout(l.t.Context(), *waitLimit)
	defer cancel()
	opts := []client.Option{client.WithRegion(l.regions[i%len(l.regions)])}
	if i%2 == 1 {
		opts = append(opts, client.WithCache(1<<20))
	}
	c, err := l.dial(ctx, opts...)
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { c.Close() })
	return c
}

// repeat starts a client. Its number picks its driver; a negative one picks the command line.
func (l *load) repeat(i int, pause time.Duration, step func(driver)) {
	l.clients.Go(func() {
		var d driver = &nativeDriver{Client: anyOf(l.natives)}
		switch {
		case i < 0:
			d = commandDriver{l.site}
		case i%4 == 0 && len(l.scripts) > 0:
			d = anyOf(l.scripts)
		case i%4 == 2 && len(l.http()) > 0:
			d = &httpDriver{site: l.site}
		case i%8 == 1 && len(l.http()) > 0:
			s := &socketDriver{site: l.site}
			defer s.Close()
			d = s
		case i%4 == 3 && len(l.resp()) > 0:
			r := &redisDriver{site: l.site}
			defer r.Close()
			d = r
		}
		for rest(l.running, rand.N(2*pause)) {
			step(d)
		}
	})
}

// attempt makes one call. A few get deadlines that are likely to fall in mid-flight.
func (l *load) attempt(d driver, k kind, name string) op {
	o := op{name: name, kind: k, outcome: unknown}
	if k == put {
		o.value = l.numbers.Add(1)
	}
	limit := 2 * time.Second
	if l.timeout != 0 {
		limit = l.timeout
	}
	if k != del && !l.patient.Load() && rand.IntN(30) == 0 {
		limit = rand.N(100 * time.Millisecond)
	}
	o.limit = limit
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	if o.start = l.now(); k == put {
		l.issued.Store(o.value, o.start)
	}
	switch d.(type) {
	case *nativeDriver, *script:
		o.deadline = o.start + limit
	}
	err := d.call(ctx, &o)
	o.end = cmp.Or(o.end, l.now())
	if l.mayFill && o.writes() && isFull(err) {
		o.outcome, err = refused, nil
	}
	if err != nil {
		l.t.Errorf("undocumented answer to %v: %v", o, err)
	}
	return o
}

func (l *load) do(d driver, k kind, name string) op {
	o := l.attempt(d, k, name)
	l.add(o)
	if o.outcome != ok {
		rest(l.running, 30*time.Millisecond)
	}
	return o
}

// getMany records a read of each name. After an error, one that is left out may exist.
func (l *load) getMany(names ...string) {
	const limit = 2 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	start := l.now()
	found, err := anyOf(l.natives).GetMany(ctx, names...)
	end := l.now()
	for _, name := range names {
		o := op{name: name, kind: get, outcome: ok, start: start, end: end, deadline: start + limit, driver: "get many"}
		if object, exists := found[name]; exists {
			o.value, o.version = decode(name, object.Value), string(object.Version)
		} else if err != nil {
			o.outcome = refused
		}
		l.add(o)
	}
}

// sweep writes, deletes and rewrites the same names, while others read them.
func (l *load) sweep() {
	for s := range sweepers {
		step := 0
		l.repeat(s, 5*time.Millisecond, func(d driver) {
			l.do(d, []kind{put, del, get}[step/sweptNames%3], l.swept(s, step%sweptNames))
			if step++; step%(3*sweptNames) == 0 {
				rest(l.running, rand.N(6*time.Second)) // a tombstone is dropped only if it lasts
			}
		})
	}
	for i := range 8 {
		l.repeat(i, 15*time.Millisecond, func(d driver) { l.do(d, get, l.swept(rand.IntN(sweepers), rand.IntN(sweptNames))) })
	}
}

// countCollected shows that the run has reached what sweep is for: names that were
// written, of which no copy now has any record.
func (l *load) countCollected() {
	for rest(l.running, 100*time.Millisecond) {
		name := l.swept(rand.IntN(sweepers), rand.IntN(sweptNames))
		l.mu.Lock()
		deleted := slices.ContainsFunc(l.objects[name], func(o op) bool { return o.kind == del && o.outcome == ok })
		l.mu.Unlock()
		found, err := anyOf(l.natives).Inspect(l.running, name)
		if deleted && err == nil && len(found.Copies) > 0 &&
			!slices.ContainsFunc(found.Copies, func(c client.Copy) bool { return !c.Answered || c.Version != "" }) {
			l.collected.Add(1)
		}
	}
}

func (l *load) list(prefix string) bool {
	found := listing{prefix: prefix, start: l.now(), names: map[string]int{}}
	for cursor := ""; ; {
		page, err := anyOf(l.natives).ListPage(l.t.Context(), prefix, cursor, 20+rand.IntN(200))
		if err != nil {
			return false
		}
		for _, name := range page.Names {
			found.names[name]++
		}
		if cursor = page.Cursor; cursor == "" {
			found.end = l.now()
			l.addListing(found)
			return true
		}
	}
}

func (l *load) halt() {
	l.stop()
	l.clients.Wait()
}

// finish requires a healed cluster to serve everything again, and checks the record.
func (l *load) finish() {
	l.halt()
	ctx, cancel := context.WithTimeout(l.t.Context(), *waitLimit)
	defer cancel()
	l.readBack(ctx)
	if !until(ctx, func() bool { return l.list(l.prefix) }) {
		l.t.Error("no listing finishes")
	}
	l.checkLastingWatches(ctx)
	l.checkPlaces(ctx)
	l.checkMirrors(ctx)
	if l.atomics != nil {
		l.atomics.finish(ctx)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.t.Log(l.tally(), "collected:", l.collected.Load())
	if l.amend != nil {
		l.amend()
	}
	for _, v := range checkPutVersions(l.record) {
		l.t.Error(v)
	}
	for _, v := range check(l.record) {
		l.t.Error(v)
	}
}

func (l *load) readBack(ctx context.Context) {
	l.mu.Lock()
	names := slices.Collect(maps.Keys(l.objects))
	l.mu.Unlock()
	var readers sync.WaitGroup
	for share := range slices.Chunk(names, 1+len(names)/64) {
		readers.Go(func() {
			for _, name := range share {
				through := []*client.Client{anyOf(l.natives)}
				if isCargo(name) { // each region reads a copy of its own
					through = l.natives[:len(l.regions)]
				}
				for _, c := range through {
					if !until(ctx, func() bool { return l.do(&nativeDriver{Client: c}, get, name).outcome == ok }) {
						l.t.Errorf("%s can't be read", name)
						return
					}
				}
			}
		})
	}
	readers.Wait()
}

// rest sleeps, and reports whether ctx is still alive.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func until(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !rest(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}
