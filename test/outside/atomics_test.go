package outside

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
)

const (
	balls        = 3  // each is a few clients that fight over one object at a time
	stepsPerBall = 30 // before they move to the next, so that Porcupine's search stays small
	counters     = 2
	// expiryLimit is far beyond the promised second, since the machine may be busy.
	expiryLimit = 5 * time.Second
)

// atomics is the part of a load that uses conditional writes, adds and expiry.
type atomics struct {
	*load
	prefix string

	noting sync.Mutex
	steps  map[string][]step
}

// startAtomics adds those clients to a load. They need every server to be of this release.
func (l *load) startAtomics() {
	a := &atomics{load: l, prefix: "atomics/" + l.prefix, steps: map[string][]step{}}
	l.atomics = a
	for ball := range balls {
		var turns atomic.Int64
		current := func() string { return fmt.Sprintf("%sball/%d/%d", a.prefix, ball, turns.Load()/stepsPerBall) }
		for i := range 5 {
			var known step
			a.repeat(i-ball, 15*time.Millisecond, func(d stepper) {
				s := a.take(d, a.draw(current(), known))
				turns.Add(map[outcome]int64{ok: 1, rejected: 1, unknown: 5}[s.outcome])
				if s.outcome == rejected {
					s.value = s.found
				}
				if s.value > 0 && s.outcome != refused && s.outcome != unknown {
					known = s
				}
			})
		}
	}
	for i := range 10 * counters {
		name := fmt.Sprint(a.prefix, "counter/", i%counters)
		a.repeat(i/counters, 20*time.Millisecond, func(d stepper) {
			a.take(d, step{op: op{name: name, kind: anyOf([]kind{add, add, add, get})}, expect: always, delta: 1})
		})
	}
	a.clients.Go(a.pipeline)
	// An object that is rewritten just as it falls due must not be taken by that expiry.
	for i := range 4 {
		a.repeat(i, 20*time.Millisecond, func(d stepper) {
			const ttl = 300 * time.Millisecond
			n := a.numbers.Add(2)
			name := fmt.Sprint(a.prefix, "lease/", n)
			first := a.take(d, step{op: op{name: name, kind: put, value: n - 1}, expect: always, ttl: ttl})
			time.Sleep(first.start + ttl + rand.N(first.end-first.start+1) - a.now() - rand.N(20*time.Millisecond))
			a.take(d, step{op: op{name: name, kind: put, value: n}, expect: anyOf([]int64{always, present})})
		})
	}
	// Nobody reads a visitor until the end, so only the servers can have removed it.
	a.repeat(0, 300*time.Millisecond, func(d stepper) {
		n := l.numbers.Add(1)
		a.take(d, step{op: op{name: fmt.Sprint(a.prefix, "visitor/", n), kind: put, value: n}, expect: always, ttl: 2 * time.Second})
	})
}

// draw chooses a step. A compare-and-swap presents the last version that its client saw.
func (a *atomics) draw(name string, known step) step {
	s := step{op: op{name: name, kind: anyOf([]kind{get, get, put, put, put, put, del, add, add})}, expect: always}
	swaps := known.name == name && known.version != "" && rand.IntN(4) > 0
	switch {
	case s.kind == add:
		s.delta = 1 + rand.Int64N(1<<36) // so that no two states have the same number
	case s.kind != get && swaps:
		s.expect, s.match = known.value, known.version
	case s.kind == put:
		s.expect = anyOf([]int64{always, always, absent, absent, present})
	}
	if s.kind == put {
		s.value = a.numbers.Add(1) << 42
		s.ttl = anyOf([]time.Duration{0, 0, 0, 0, 0, 400 * time.Millisecond})
	}
	return s
}

// repeat starts a client. Its number picks its driver; a negative one picks the command line.
func (a *atomics) repeat(i int, pause time.Duration, act func(stepper)) {
	a.clients.Go(func() {
		var d stepper = &nativeDriver{Client: anyOf(a.natives)}
		switch {
		case i == -2:
			d, pause = commandDriver{a.site}, 200*time.Millisecond
		case i%4 == 1 && len(a.scripts) > 0:
			d = anyOf(a.scripts)
		case i%4 == 2:
			d = &httpDriver{site: a.site}
		case i%4 == 3:
			r := &redisDriver{site: a.site}
			defer r.Close()
			d = r
		}
		for rest(a.running, rand.N(2*pause)) {
			act(d)
		}
	})
}

// take makes one call, and records it.
func (a *atomics) take(d stepper, s step) step {
	s.outcome, s.found, s.limit = unknown, untold, max(a.timeout, 2*time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), s.limit)
	defer cancel()
	s.start = a.now()
	switch d.(type) {
	case *nativeDriver, *script:
		s.deadline = s.start + s.limit
	}
	err := d.step(ctx, &s)
	if s.end = a.now(); err != nil {
		a.t.Errorf("undocumented answer to %v: %v", s, err)
	}
	if a.wrongClocks {
		s.ttl = min(s.ttl, clockSlack) // so the checker lets it expire from the start of the call
	}
	a.noting.Lock()
	a.steps[s.name] = append(a.steps[s.name], s)
	a.noting.Unlock()
	if s.outcome == refused || s.outcome == unknown {
		rest(a.running, 30*time.Millisecond)
	}
	return s
}

// finish reads everything back from a healed cluster, and checks the record.
func (a *atomics) finish(ctx context.Context) {
	d := &nativeDriver{Client: anyOf(a.natives)}
	if a.wrongClocks {
		a.checkAddsResume(ctx)
	} else {
		a.checkExpiry(ctx, d.Client)
	}
	var readers sync.WaitGroup
	names := slices.Collect(maps.Keys(a.steps))
	for share := range slices.Chunk(names, 1+len(names)/64) {
		readers.Go(func() {
			for _, name := range share {
				if !until(ctx, func() bool { return a.take(d, step{op: op{name: name, kind: get}}).outcome == ok }) {
					a.t.Errorf("%s can't be read", name)
					return
				}
			}
		})
	}
	readers.Wait()

	tally, wrong := map[string]int{}, []violation{}
	for name, steps := range a.steps {
		slices.SortFunc(steps, func(a, b step) int { return int(a.start - b.start) })
		if strings.Contains(name, "/counter/") {
			wrong = append(wrong, checkCounter(steps)...)
		} else {
			wrong = append(wrong, checkSteps(steps)...)
		}
		for _, s := range steps {
			tally[string(s.outcome)]++
			if s.outcome == ok && s.kind != get {
				tally[s.driver]++
				tally[string(s.kind)]++
			}
		}
	}
	a.t.Log("atomics:", tally)
	for _, v := range wrong[:min(len(wrong), 5)] {
		a.t.Error(v)
	}
}

// checkExpiry requires the visitors to go though nobody reads them, and a counter to go
// though it is being added to. A watcher must see that. No listing may show an internal object.
func (a *atomics) checkExpiry(ctx context.Context, c *client.Client) {
	var left []string
	gone := func() bool {
		left = nil
		for name, err := range c.List(ctx, "") {
			if err != nil {
				return false
			} else if strings.HasPrefix(name, a.prefix+"visitor/") || strings.HasPrefix(name, "\x00") {
				left = append(left, name)
			}
		}
		return len(left) == 0
	}
	if !until(ctx, gone) {
		a.t.Errorf("these have not expired: %q", left)
	}

	const ttl = time.Second
	name := a.prefix + "rate"
	if _, err := c.Add(ctx, name, 1, client.TTL(ttl)); err != nil {
		a.t.Errorf("a healed cluster refuses an add: %v", err)
		return
	}
	due := a.now() + ttl
	adding, stop := context.WithTimeout(ctx, ttl+expiryLimit)
	defer stop()
	var adders sync.WaitGroup
	var restarted atomic.Int64
	for _, adder := range a.natives {
		adders.Go(func() {
			for adding.Err() == nil {
				if total, err := adder.Add(adding, name, 1); err == nil && total == 1 {
					restarted.Store(int64(a.now()))
					stop()
				}
			}
		})
	}
	if adders.Wait(); restarted.Load() == 0 {
		a.t.Error("a counter that is being added to has not expired")
	}

	watching, stop := context.WithTimeout(ctx, ttl+expiryLimit)
	defer stop()
	name += "/watched"
	_, err := c.Put(ctx, name, nil, client.TTL(ttl))
	watchDue := a.now() + ttl
	for e, failed := range c.Watch(watching, name) {
		if err = errors.Join(err, failed); err != nil || e.Absent {
			break
		}
	}
	if err != nil || watching.Err() != nil {
		a.t.Errorf("a watcher did not see an object expire: %v", err)
	}
	a.t.Logf("expiry was %v late for a busy counter, and %v for a watcher", time.Duration(restarted.Load())-due, a.now()-watchDue)
}

// calls returns the steps as plain ops, in which a rejection is a success.
func (a *atomics) calls() (ops []op) {
	a.noting.Lock()
	defer a.noting.Unlock()
	for _, steps := range a.steps {
		for _, s := range steps {
			if s.outcome == rejected {
				s.outcome = ok
			}
			ops = append(ops, s.op)
		}
	}
	return ops
}
