//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// These faults leave one member behind at the step where that matters most. Random cuts seldom do.

// lag replaces a server while the newcomer and all but one of the others sync slowly.
// The two quick disks are a majority of the old members, but of no successor.
func (c *chaos) lag(r *rand.Rand) {
	all := c.all()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	leaving, quick := all[0], all[1]
	if !c.claim(leaving) {
		return
	}
	delay := between(r, 300, 600)
	c.strike("lag", "%s leaves, and all but it and %s sync in %v", leaving.name, quick.name, delay)
	slow := append(all[2:], c.add(leaving.region, false))
	await(*patience, func() bool { return c.status(slow[len(slow)-1]).Cluster != "" })
	parallel(slow, func(s *server) { c.syncIn(s, delay) })
	stop := c.probe(func(key string) {
		if c.load.call(c.through(quick), &op{Key: key, Kind: put, Value: c.load.ids.Add(1)*10 + 2}).Outcome == ok {
			parallel(slow, func(s *server) { c.load.call(c.through(s), &op{Key: key, Kind: get}) })
		}
	})
	c.drain(leaving)
	stop()
	parallel(slow, func(s *server) { c.syncIn(s, 0) })
}

func (c *chaos) syncIn(s *server, delay time.Duration) {
	c.admin(s, http.MethodPost, "/debug/slow-disk?sync="+delay.String())
}

// strand replaces a server while another can reach only that one. The two are a majority of the old members, but of no successor.
func (c *chaos) strand(r *rand.Rand) {
	all := c.all()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	leaving, stranded := all[0], all[1]
	if !c.claim(leaving) {
		return
	}
	all = append(all, c.add(leaving.region, false)) // it is the third, if a wipe has left only two
	time.Sleep(between(r, 1500, 3000))
	others := " != { " + leaving.ip + ", " + stranded.ip + ", " + checkerIP + " } drop"
	in, out := c.block([]rule{{stranded.machine, "ip saddr" + others}}, "input"), c.block([]rule{{stranded.machine, "ip daddr" + others}}, "output")
	stop := c.probe(func(key string) {
		if c.load.call(c.through(stranded), &op{Key: key, Kind: put, Value: c.load.ids.Add(1)*10 + 2}).Outcome == ok {
			time.Sleep(time.Second)
			c.load.call(c.through(all[2]), &op{Key: key, Kind: get})
		}
	})
	defer stop()
	go c.drain(leaving)
	c.during(r, "strand", "%s reaches only %s, which is leaving,", stranded.name, leaving.name)
	in()
	out()
	c.drain(leaving)
}

// sever cuts one server off from the one with the lowest id, which collects tombstones.
func (c *chaos) sever(r *rand.Rand) {
	all, ids := c.all(), map[*server]string{}
	for _, s := range all {
		ids[s] = c.status(s).Self.ID
	}
	slices.SortFunc(all, func(a, b *server) int { return cmp.Compare(ids[a], ids[b]) })
	first, other := all[0], pick(r, all[1:])
	keys := names(fmt.Sprint("probe/", c.load.ids.Add(1), "."), 200)
	parallel(keys, func(key string) {
		c.load.call(c.through(other), &op{Key: key, Kind: put, Value: c.load.ids.Add(1)*10 + 2})
	})
	heal := c.block([]rule{{first.machine, "ip saddr " + other.ip + " drop"}, {other.machine, "ip saddr " + first.ip + " drop"}}, "input")
	parallel(keys, func(key string) { c.load.call(c.through(first), &op{Key: key, Kind: del}) })
	c.during(r, "sever", "%s <-> %s", first.name, other.name)
	parallel(keys, func(key string) { c.load.call(c.through(other), &op{Key: key, Kind: get}) })
	heal()
}

// surge crowds all servers onto one core, and floods them with large puts, some of them chained.
func (c *chaos) surge(r *rand.Rand) {
	var mine unix.CPUSet
	unix.SchedGetaffinity(0, &mine)
	var cores []string
	for i := 0; len(cores) < mine.Count(); i++ {
		if mine.IsSet(i) {
			cores = append(cores, fmt.Sprint(i))
		}
	}
	confine := func(to ...string) {
		for _, s := range c.all() {
			c.locked(func() {
				if s.process != nil {
					exec.Command("taskset", "-apc", strings.Join(to, ","), fmt.Sprint(s.process.Pid)).Run()
				}
			})
		}
	}
	confine(pick(r, cores))
	defer confine(cores...)
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for i, key := range names(fmt.Sprint("flood/", c.load.ids.Add(1), "."), 1000) {
		var d driver = c.load.natives[i%len(c.load.natives)]
		via := map[bool]string{true: "ordered"}[!strings.Contains(d.(*native).name, "unordered")]
		if guests := c.load.guests; guests != nil && i%10 == 0 {
			d, via = guests[i/10%len(guests)], "ordered"
		}
		writers.Go(func() {
			for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
				var calls sync.WaitGroup
				for range 3 { // a fifth are small
					c.load.begin(d, &op{Key: key, Kind: put, Value: c.load.ids.Add(1)*10 + rand.Int64N(5)/4*2, Via: via}, &calls)
				}
				c.load.begin(d, &op{Key: key, Kind: get, Via: via}, &calls)
				calls.Wait()
			}
		})
	}
	c.during(r, "surge", "1,000 writers")
	stopped.Store(true)
	writers.Wait()
}

func (c *chaos) through(s *server) driver {
	return &web{run: c.run, server: func() *server { return s }}
}

// probe calls f on a new object every 5 ms. Nothing else writes those, so nothing covers up a lost write.
func (c *chaos) probe(f func(key string)) (stop func()) {
	var stopped atomic.Bool
	var calls sync.WaitGroup
	calls.Go(func() {
		for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
			calls.Go(func() { f(fmt.Sprint("probe/", c.load.ids.Add(1))) })
		}
	})
	return func() { stopped.Store(true); calls.Wait() }
}
