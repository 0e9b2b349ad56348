package outside

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// tenure is one successful call of Own, which reads the object, and the puts that were made through it.
type tenure struct {
	taken op
	puts  []op
}

type owners struct {
	*load
	players []player
	noting  sync.Mutex
	tenures map[string][]tenure
	reads   map[string][]op
}

// startOwners has rivals take objects and write them at frame rate. A thief keeps deleting their locks,
// which to an owner is the same as being frozen beyond its time to live.
func (l *load) startOwners(players []player) *owners {
	o := &owners{load: l, players: players, tenures: map[string][]tenure{}, reads: map[string][]op{}}
	for object := range 4 {
		name := fmt.Sprint("owned/", l.prefix, object)
		for range 3 {
			l.repeat(0, 30*time.Millisecond, func(driver) { o.own(name) })
		}
		for i := range 2 {
			l.repeat(2*i, 5*time.Millisecond, func(d driver) {
				read := l.attempt(d, get, name)
				o.noting.Lock()
				defer o.noting.Unlock()
				if read.outcome == ok && read.value != garbled { // it is empty until the first put
					o.reads[name] = append(o.reads[name], read)
				}
			})
		}
		l.repeat(0, 100*time.Millisecond<<object, func(d driver) { l.attempt(d, del, name+client.OwnerSuffix) })
	}
	return o
}

const ownerLimit = 3 * time.Second

func (p goPlayer) own(t *tenure, ttl time.Duration) (func(*op) func(), func()) {
	t.taken.driver = "native"
	owner, err := p.c.Own(soon(p.t, ownerLimit), t.taken.name, "", ttl)
	if t.taken.outcome = p.outcomeOf(err); err == nil && len(owner.Value) > 0 {
		t.taken.value = decode(t.taken.name, owner.Value)
	}
	write := func(o *op) func() {
		return started(ownerLimit, func(ctx context.Context) { o.outcome = p.outcomeOf(owner.Put(ctx, encode(o.name, o.value))) })
	}
	return write, func() { _ = owner.Release() } // or else the lock expires
}

func (s *script) own(t *tenure, ttl time.Duration) (func(*op) func(), func()) {
	id := s.numbers.Add(1)
	a := s.ask(id, map[string]any{"kind": "own", "name": t.taken.name, "ms": ownerLimit.Milliseconds(), "options": map[string]any{"ttlMs": ttl.Milliseconds()}})()
	if t.taken.driver, t.taken.outcome = s.language, s.outcomeOfAnswer(a); t.taken.outcome == ok && a.Value != "" {
		t.taken.value = decode(t.taken.name, []byte(a.Value))
	}
	write := func(o *op) func() {
		wait := s.ask(s.numbers.Add(1), map[string]any{"kind": "owner put", "owner": id, "value": string(encode(o.name, o.value)), "ms": 1})
		return func() { o.outcome = s.outcomeOfAnswer(wait()) }
	}
	return write, func() { s.ask(s.numbers.Add(1), map[string]any{"kind": "release", "owner": id, "ms": 1})() }
}

func (s *script) outcomeOfAnswer(a answer) outcome {
	switch code := outcome(a.Code); {
	case a.Error == "":
		return ok
	case code == refused, code == "condition_failed":
		return refused
	case code != unknown:
		s.t.Errorf("undocumented answer to a %s owner: %s", s.language, a.Error)
	}
	return unknown
}

func (o *owners) own(name string) {
	t := tenure{taken: op{name: name, kind: get, start: o.now()}}
	write, release := anyOf(o.players).own(&t, anyOf([]time.Duration{400 * time.Millisecond, 10 * time.Second, 10 * time.Second}))
	if t.taken.end = o.now(); t.taken.outcome != ok {
		return
	}
	t.puts = make([]op, rand.IntN(60))
	var puts sync.WaitGroup
	for i := range t.puts {
		p := &t.puts[i]
		*p = op{name: name, kind: put, value: o.numbers.Add(1), driver: t.taken.driver, start: o.now()}
		wait := write(p)
		puts.Go(func() {
			wait()
			p.end = o.now()
		})
		time.Sleep(16 * time.Millisecond)
	}
	release()
	puts.Wait()
	o.noting.Lock()
	defer o.noting.Unlock()
	o.tenures[name] = append(o.tenures[name], t)
}

func (o *owners) check() {
	tally := map[outcome]int{}
	for name, tenures := range o.tenures {
		for _, t := range tenures {
			tally[outcome(t.taken.driver+" tenures")]++
			for _, p := range t.puts {
				tally[p.outcome]++
			}
		}
		for _, v := range checkTenures(tenures, o.reads[name]) {
			o.t.Error(v)
		}
	}
	if o.t.Log("owners:", tally); tally[ok] == 0 {
		o.t.Error("no owner wrote anything, which shows nothing")
	}
}

// checkTenures requires the object to be atomic, and no former owner's put to land once a later Own has returned.
func checkTenures(tenures []tenure, reads []op) []violation {
	var puts []op
	for _, t := range tenures {
		reads, puts = append(reads, t.taken), append(puts, t.puts...)
	}
	lastRead := map[int64]op{}
	for _, r := range reads {
		if r.start >= lastRead[r.value].start {
			lastRead[r.value] = r
		}
	}
	for _, later := range tenures {
		for _, former := range tenures {
			if former.taken.end >= later.taken.start {
				continue
			}
			for _, p := range former.puts {
				if r := lastRead[p.value]; p.outcome == ok && p.start > later.taken.end || p.value != later.taken.value && r.start > later.taken.end {
					return violated("a former owner's put landed", former.taken, later.taken, p, r)
				}
			}
		}
	}
	all := slices.Concat(puts, reads)
	return append(checkSources(all), checkZones(slices.DeleteFunc(all, func(o op) bool { return o.outcome == refused }))...)
}

func TestTheCheckOfOwnersCanFail(t *testing.T) {
	tenures := []tenure{{at(1, 2, get, absent), []op{at(3, 9, put, 1)}}, {taken: at(4, 5, get, absent)}}
	if len(checkTenures(tenures, []op{at(6, 7, get, 1)})) == 0 {
		t.Error("a former owner's put was read, and that was let pass")
	}
}
