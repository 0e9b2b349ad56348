//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// The objects:
//
//	hot          put by 300 writers
//	mix/N        every kind of call, skewed; watched and listed
//	{room}/N     likewise, and read and watched as a place
//	cold/N       mostly deletes and expiries, so that tombstones are collected and names come back
//	still/N      written before the faults, and read after them
//	own/N        written by one client, in bursts that it doesn't await
//	counter/T.N  adds, also in bursts; new ones every few seconds, so that old doubts can't hide a double add
const mixKeys, roomKeys, coldKeys, stillKeys, timeout = 40, 12, 2500, 400, 5 * time.Second

type load struct {
	*cluster
	natives  []*native
	guests   []*guest
	sleeper  *native // makes no call until the faults are over
	ids      atomic.Int64
	stopped  atomic.Bool
	workers  sync.WaitGroup
	watching context.Context
	rivals   sync.Map // bounds the calls under way on an object, so that the search for an order ends
	shown    sync.Map // the last event of each watch, by client and key
}

func names(prefix string, n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprint(prefix, i))
	}
	return all
}

func skewed(r *rand.Rand, n int) int { return r.IntN(1 + r.IntN(n)) }

func (l *load) newValue(r *rand.Rand) int64 {
	if l.Large && r.IntN(4) > 0 {
		return l.ids.Add(1) * 10
	}
	return l.ids.Add(1)*10 + r.Int64N(10)
}

func (l *load) anyServer() *server { all := l.all(); return all[rand.IntN(len(all))] }

func (l *load) driver(i int) driver {
	switch i % 5 {
	case 0:
		return &web{l.run, l.anyServer, *guests != "" && *earlier == "" && i/5%2 == 1}
	case 1:
		return &redis{run: l.run, server: l.anyServer}
	case 2:
		if l.guests != nil {
			return l.guests[i/5%len(l.guests)]
		}
	}
	return l.natives[i/5%len(l.natives)]
}

func (l *load) call(d driver, o *op) *op { return l.callWith(context.Background(), d, o) }

func (l *load) callWith(ctx context.Context, d driver, o *op) *op {
	o.Start = l.now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	d.do(ctx, o)
	o.End = l.now()
	l.record(o)
	return o
}

// begin makes a call of one of our clients, behind its earlier ones, and doesn't await it.
func (l *load) begin(d driver, o *op, calls *sync.WaitGroup) {
	if g, is := d.(*guest); is {
		o.Start = l.now()
		wait := g.begin(o)
		calls.Go(func() { wait(); o.End = l.now(); l.record(o) })
		return
	}
	calls.Add(1)
	client.Go(context.Background(), func(ctx context.Context) { defer calls.Done(); l.callWith(ctx, d, o) })
}

// spawn runs n workers, each of which takes a step about so often.
func (l *load) spawn(n int, every time.Duration, step func(r *rand.Rand, d driver, i int)) {
	for i := range n {
		r, d := rand.New(rand.NewPCG(l.Seed, rand.Uint64())), l.driver(i)
		l.workers.Go(func() {
			for !l.stopped.Load() {
				next := time.Now().Add(time.Duration(r.Int64N(int64(2*every))) * time.Duration(l.Slower))
				step(r, d, i)
				for time.Sleep(time.Millisecond); time.Now().Before(next) && !l.stopped.Load(); {
					time.Sleep(min(time.Until(next), time.Second))
				}
			}
		})
	}
}

func startLoad(watching context.Context, c *cluster) *load {
	l := &load{cluster: c, watching: watching, sleeper: c.dial("sleeper", "a")}
	for _, region := range regions {
		l.natives = append(l.natives, c.dial("ordered", region), c.dial("routed", region, client.WithRouting(), client.WithCache(1<<20)),
			c.dial("unordered", region, client.WithRouting(), client.Unordered()))
	}
	if *guests != "" {
		l.guests = []*guest{c.invite(watching, "ts", "a"), c.invite(watching, "cs", "b"), c.invite(watching, "ts", "c"), c.invite(watching, "cs", "a")}
	}
	for i, g := range l.guests {
		l.watchThrough(g, fmt.Sprint("mix/", i))
		l.watchThrough(g, fmt.Sprint("mix/", 20+i))
	}
	parallel(names("still/", stillKeys), func(key string) { l.call(l.natives[2], &op{Key: key, Kind: put, Value: l.ids.Add(1) * 10}) })
	for i, n := range l.natives {
		go l.watch(n, fmt.Sprint("mix/", i))
		go l.watch(n, fmt.Sprint("mix/", 10+3*i))
	}
	for _, region := range regions {
		go l.watchPlace(c.dial("room", region))
	}
	l.spawn(300, 300*time.Second/time.Duration(c.HotRate), func(r *rand.Rand, d driver, i int) {
		if i >= 30 {
			d = l.natives[i%3*3+2] // unordered, so that no put is merged away
		}
		value := l.newValue(r)
		if value%10 == 0 && !l.Large {
			value++
		}
		l.call(d, &op{Key: "hot", Kind: put, Value: value})
	})
	l.spawn(25, 60*time.Millisecond, func(_ *rand.Rand, d driver, _ int) { l.call(d, &op{Key: "hot", Kind: get}) })
	l.spawn(45, 150*time.Millisecond, func(r *rand.Rand, d driver, _ int) { l.mixed(r, d, fmt.Sprint("mix/", skewed(r, mixKeys))) })
	l.spawn(15, 150*time.Millisecond, func(r *rand.Rand, d driver, _ int) { l.mixed(r, d, fmt.Sprint("{room}/", r.IntN(roomKeys))) })
	l.spawn(45, 100*time.Millisecond, func(r *rand.Rand, d driver, _ int) {
		key := fmt.Sprint("cold/", r.IntN(coldKeys))
		if l.mixed(r, d, key); r.IntN(2) == 0 {
			l.call(d, &op{Key: key, Kind: del})
		}
	})
	l.spawn(20, 100*time.Millisecond, l.counters)
	l.spawn(10, 500*time.Millisecond, l.inOrder)
	l.readMany()
	l.changeExpiry()
	l.own()
	if slices.Contains(l.Faults, "ban") {
		l.intrude()
	}
	if l.Transactions {
		l.openBanks()
	}
	l.spawn(3, time.Second, func(r *rand.Rand, _ driver, _ int) {
		n := pick(r, l.natives)
		l.list(n, "mix/", names("mix/", mixKeys))
		l.list(n, "{room}/", names("{room}/", roomKeys))
		l.list(n, "cold/7", slices.DeleteFunc(names("cold/", coldKeys), func(key string) bool { return key[5] != '7' }))
		if l.getPlace(n); l.guests != nil {
			l.surveyThrough(pick(r, l.guests))
		}
	})
	return l
}

func (l *load) mixed(r *rand.Rand, d driver, key string) {
	rivals, _ := l.rivals.LoadOrStore(key, make(chan struct{}, 7))
	if !take(rivals.(chan struct{})) {
		return
	}
	defer func() { <-rivals.(chan struct{}) }()
	o := &op{Key: key, Kind: pick(r, []kind{get, get, get, get, put, put, del, swap, swap, create, remove})}
	if _, is := d.(*redis); is && o.Kind == remove {
		o.Kind = del
	}
	if o.Kind == swap || o.Kind == remove {
		found := l.call(d, &op{Key: key, Kind: get})
		if o.If, o.ifVersion = found.Seen, found.Version; found.Outcome != ok || found.Seen <= 0 {
			return
		}
	}
	if o.Kind == put || o.Kind == swap || o.Kind == create {
		if o.Value = l.newValue(r); r.IntN(3) == 0 {
			o.TTL = between(r, 20, pick(r, []int{300, 3000, 15000}))
		} else if o.Kind == put && r.IntN(10) == 0 {
			o.Value = empty
		}
	}
	l.call(d, o)
}

// Our clients add 1, and the others, whose adds are more often in doubt, add 1<<32.
func (l *load) counters(r *rand.Rand, d driver, _ int) {
	key := fmt.Sprintf("counter/%d.%d", l.now()/(4*time.Second), skewed(r, 3))
	_, isNative := d.(*native)
	if _, isGuest := d.(*guest); r.IntN(4) == 0 {
		l.call(d, &op{Key: key, Kind: get})
	} else if !isNative && !isGuest {
		l.call(d, &op{Key: key, Kind: add, Value: 1 << 32})
	} else if r.IntN(40) > 0 {
		l.call(d, &op{Key: key, Kind: add, Value: 1})
	} else {
		parallel(make([]int, 200), func(int) { l.call(d, &op{Key: key, Kind: add, Value: 1}) })
	}
}

// inOrder makes calls on an object that nobody else writes, without awaiting them.
func (l *load) inOrder(r *rand.Rand, d driver, i int) {
	var ops []*op
	for range 2 + r.IntN(8) {
		o := &op{Key: fmt.Sprint("own/", i), Kind: pick(r, []kind{get, get, put, put, put, del}), Via: "ordered"}
		if ops = append(ops, o); o.Kind == put {
			o.Value = l.newValue(r)
		}
	}
	if d, is := d.(*redis); is {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		start := l.now()
		for j, o := range ops {
			o.Start = start - time.Duration(len(ops)-j)
		}
		d.pipeline(ctx, ops)
		l.record(ops...)
		return
	}
	if _, is := d.(*guest); !is {
		d = l.natives[i%3*3+i%2]
	}
	var calls sync.WaitGroup
	for _, o := range ops {
		l.begin(d, o, &calls)
		time.Sleep(between(r, 0, 30))
	}
	calls.Wait()
}

func (l *load) list(n *native, prefix string, keys []string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	defer cancel()
	start, found := l.now(), map[string]bool{}
	for key, err := range n.List(ctx, prefix) {
		if err != nil {
			return false
		} else if found[key] || !slices.Contains(keys, key) {
			l.broken("listing", "%q was listed twice, or was never written", key)
		}
		found[key] = true
	}
	l.count("listing", 1)
	for _, key := range keys {
		l.record(&op{Client: n.name, Key: key, Kind: map[bool]kind{false: get, true: listed}[found[key]], Via: "list", Start: start, End: l.now(), Outcome: ok})
	}
	return true
}

func (l *load) state(n *native, key string, k kind, via string, start time.Duration, object client.Object, present bool) *op {
	o := &op{Client: n.name, Key: key, Kind: k, Via: via, Start: start, End: l.now(), Outcome: ok}
	if present {
		o.Version = hex.EncodeToString(object.Version)
		o.saw(object.Value)
	}
	if k == event {
		l.shown.Store([2]string{n.name, key}, o)
	}
	return o
}

func (l *load) getPlace(n *native) bool {
	start := l.now()
	objects, err := n.GetPlace(context.Background(), "{room}/")
	for _, key := range names("{room}/", roomKeys) {
		if object, present := objects[key]; err == nil {
			l.record(l.state(n, key, get, "place", start, object, present))
		}
	}
	return err == nil
}

func (l *load) watch(n *native, key string) {
	opened := l.now()
	waited := opened
	for e, err := range n.Watch(l.watching, key) {
		if err == nil {
			o := l.state(n, key, event, "watch", opened, e.Object, !e.Absent)
			o.Waited = waited
			l.record(o)
		} else if l.watching.Err() == nil {
			l.broken("watch", "%s's watch of %s ended: %v", n.name, key, err)
		}
		waited = l.now()
	}
}

func (l *load) watchPlace(n *native) {
	opened := l.now()
	for changes, err := range n.WatchPlace(l.watching, "{room}/") {
		if err != nil && l.watching.Err() == nil {
			l.broken("watch", "%s's watch of a place ended: %v", n.name, err)
		}
		for _, c := range changes {
			l.record(l.state(n, c.Name, event, "placewatch", opened, c.Object, !c.Absent))
		}
	}
}

// insist repeats a call until it is answered, which must be soon now that the faults are over.
func (l *load) insist(d driver, make func() *op) (o *op) {
	if l.count("resumes", 1); !await(4*timeout, func() bool { o = l.call(d, make()); return o.Outcome == ok || o.Outcome == conflict }) {
		l.broken("resumes", "%s still fails in a settled cluster: %v", o.Key, o)
	}
	return o
}

// checkService makes every kind of call through every client, and through every server's Redis and HTTP port.
func (l *load) checkService() {
	drivers := []driver{l.sleeper}
	for _, n := range l.natives {
		drivers = append(drivers, n)
	}
	for _, g := range l.guests {
		drivers = append(drivers, g)
	}
	for _, s := range l.all() {
		only := func() *server { return s }
		drivers = append(drivers, &web{run: l.run, server: only}, &redis{run: l.run, server: only})
	}
	counters := slices.DeleteFunc(l.keys(), func(key string) bool { return !isCounter(key) })
	parallel(drivers, func(d driver) {
		r := rand.New(rand.NewPCG(rand.Uint64(), 0))
		for _, k := range []kind{get, put, create, del, create} {
			key := fmt.Sprint(pick(r, []string{"mix/", "cold/"}), r.IntN(mixKeys))
			l.insist(d, func() *op {
				if k == get || k == del {
					return &op{Key: key, Kind: k}
				}
				return &op{Key: key, Kind: k, Value: l.newValue(r)}
			})
		}
	})
	parallel(counters, func(key string) { l.insist(l.natives[2], func() *op { return &op{Key: key, Kind: add, Value: 1} }) })
	parallel(l.natives, func(n *native) {
		if !await(4*timeout, func() bool { return l.list(n, "mix/", names("mix/", mixKeys)) && l.getPlace(n) }) {
			l.broken("resumes", "%s can't list, or read a place, in a settled cluster", n.name)
		}
	})
	// Whatever the clocks did, a time to live must work again, also on the objects that were written then.
	parallel(names("mix/", mixKeys/2), func(key string) {
		read := func() *op { return l.insist(l.natives[5], func() *op { return &op{Key: key, Kind: get} }) }
		w := l.insist(l.natives[2], func() *op { return &op{Key: key, Kind: put, Value: l.ids.Add(1)*10 + 2, TTL: 3 * time.Second} })
		if o := read(); o.Seen == absent && o.End < w.Start+w.TTL-slack {
			l.broken("ttl", "%s expired early in a healed cluster:\n    %v\n    %v", key, w, o)
		}
		time.Sleep(w.TTL + time.Second)
		if o := read(); o.Seen == w.Value {
			l.broken("ttl", "%s outlived its time in a healed cluster:\n    %v\n    %v", key, w, o)
		}
		l.count("ttl", 1)
	})
}

// checkWatches requires each watch to end up at the object's last state.
func (l *load) checkWatches() {
	var watches [][2]string
	l.shown.Range(func(k, _ any) bool { watches = append(watches, k.([2]string)); return true })
	parallel(watches, func(w [2]string) {
		var last any
		var read *op
		if !await(4*timeout, func() bool {
			read = l.call(l.natives[2], &op{Key: w[1], Kind: get})
			last, _ = l.shown.Load(w)
			return read.Outcome == ok && last.(*op).Seen == read.Seen
		}) {
			l.broken("watch", "%s: a watch never got the last state:\n    %v\n    %v", w[1], last, read)
		}
	})
}

func (l *load) readBack(d *native) {
	parallel(l.keys(), func(key string) {
		if !l.isBroken("resumes") {
			l.insist(d, func() *op { return &op{Key: key, Kind: get} })
		}
	})
}
