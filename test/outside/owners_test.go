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
	noting  sync.Mutex
	tenures map[string][]tenure
	reads   map[string][]op
}

// startOwners has rivals take objects and write them at frame rate. A thief keeps deleting their locks,
// which to an owner is the same as being frozen beyond its time to live.
func (l *load) startOwners() *owners {
	o := &owners{load: l, tenures: map[string][]tenure{}, reads: map[string][]op{}}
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

func (o *owners) own(name string) {
	t := tenure{taken: op{name: name, kind: get, outcome: ok, driver: "own", start: o.now()}}
	owner, err := anyOf(o.natives).Own(soon(o.t, 3*time.Second), name, "", anyOf([]time.Duration{400 * time.Millisecond, 10 * time.Second, 10 * time.Second}))
	if t.taken.end = o.now(); err != nil {
		o.outcomeOf(err)
		return
	}
	if len(owner.Value) > 0 {
		t.taken.value = decode(name, owner.Value)
	}
	t.puts = make([]op, rand.IntN(60))
	var puts sync.WaitGroup
	for i := range t.puts {
		p := &t.puts[i]
		*p = op{name: name, kind: put, value: o.numbers.Add(1), driver: "owner", start: o.now()}
		puts.Add(1)
		client.Go(soon(o.t, 3*time.Second), func(ctx context.Context) {
			defer puts.Done()
			p.outcome = o.outcomeOf(owner.Put(ctx, encode(name, p.value)))
			p.end = o.now()
		})
		time.Sleep(16 * time.Millisecond)
	}
	_ = owner.Release() // or else the lock expires
	puts.Wait()
	o.noting.Lock()
	defer o.noting.Unlock()
	o.tenures[name] = append(o.tenures[name], t)
}

func (o *owners) check() {
	tally := map[outcome]int{}
	for name, tenures := range o.tenures {
		for _, t := range tenures {
			tally["tenures"]++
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
