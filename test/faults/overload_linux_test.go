package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

// mix is one kind of work, and the memory that a server may take for it.
type mix struct {
	name          string
	size, objects int
	reads         float64
	memoryLimit   int64
}

// A server is meant to run in 2 GB, and to leave room for the page cache.
var mixes = []mix{
	{"large writes, few objects", 64 << 10, 4096, 0.3, 1536 << 20},
	{"large writes, many objects", 64 << 10, 12_000, 0.3, 1536 << 20},
	{"small reads", 1 << 10, 12_000, 0.85, 1536 << 20},
}

// stress is a cluster of two-core servers, and one kind of work for it.
type stress struct {
	testCluster
	*load
	mix mix
}

// The overload tests run alone, as they would starve any other.
func eachStress(t *testing.T, test func(t *testing.T, s stress, capacity int)) {
	for _, mix := range sized(mixes[:1], mixes) {
		underStress(t, mix, test)
	}
}

func underStress(t *testing.T, mix mix, test func(t *testing.T, s stress, capacity int)) {
	mix.objects = sized(256, mix.objects)
	t.Run(mix.name, func(t *testing.T) {
		c := start(t, cluster.Options{Shards: 64, RTT: nearRegions})
		c.pin(sized(1, 6))
		l := &load{record: newRecord(t, mix.size), target: c.Target(), clients: dialMany(t, c.Target(), sized(60, 300))}
		l.timeout = 5 * time.Second
		s := stress{c, l, mix}
		s.insist(l.clients[0], history.Put, span(0, mix.objects)...)
		capacity := s.capacity()
		t.Logf("capacity: %d operations a second", capacity)
		test(t, s, capacity)
		s.readBack(l.clients[0])
		s.check()
	})
}

// pin gives each server two of the last so many cores, as far as they go round.
func (c testCluster) pin(cores int) {
	var allowed unix.CPUSet
	must(c.t, unix.SchedGetaffinity(0, &allowed))
	var cpus []int
	for cpu := 1023; cpu >= 0 && len(cpus) < cores; cpu-- {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	for i, s := range c.Servers() {
		pair := fmt.Sprintf("%d,%d", cpus[2*i%len(cpus)], cpus[(2*i+1)%len(cpus)])
		if out, err := exec.Command("taskset", "-apc", pair, fmt.Sprint(s.Process().Pid())).CombinedOutput(); err != nil {
			c.t.Logf("%s is not pinned: %v: %s", s.Name, err, out)
		}
	}
}

func (s stress) next() (history.Kind, uint64) {
	object := rand.Uint64N(uint64(s.mix.objects))
	if rand.Float64() < s.mix.reads {
		return history.Get, object
	}
	return history.Put, object
}

// capacity is what the cluster carries for callers who wait for each answer.
func (s stress) capacity() int {
	period := sized(2*time.Second, 6*time.Second)
	var all sync.WaitGroup
	var answered atomic.Int64
	began := time.Now()
	for i := range 4 * len(s.clients) {
		all.Go(func() {
			for time.Since(began) < period {
				if kind, object := s.next(); s.do(s.clients[i%len(s.clients)], kind, object) == nil {
					answered.Add(1)
				}
			}
		})
	}
	all.Wait()
	return 1 + int(float64(answered.Load())/time.Since(began).Seconds())
}

// hold lets time pass, and fails the test if a server's memory outgrows its limit.
func (s stress) hold(d time.Duration) (peak int64) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(100 * time.Millisecond) {
		for _, each := range s.Servers() {
			peak = max(peak, resident(each))
		}
	}
	if peak > s.mix.memoryLimit {
		s.testCluster.t.Errorf("a server took %d MB", peak>>20)
	}
	return peak
}

// burst offers all of a period's operations, even if the generator falls behind.
func (s stress) burst(rate int, period time.Duration) (ended time.Time, peak int64) {
	var offered atomic.Int64
	stop := s.offer(rate, func() (history.Kind, uint64) {
		offered.Add(1)
		return s.next()
	})
	defer stop()
	for float64(offered.Load()) < float64(rate)*period.Seconds() {
		peak = max(peak, s.hold(100*time.Millisecond))
	}
	return time.Now(), peak
}

func resident(s *cluster.Server) int64 {
	var size, pages int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", s.Process().Pid()))
	_, _ = fmt.Sscan(string(statm), &size, &pages) // a server that has crashed is reported elsewhere
	return pages * int64(os.Getpagesize())
}

func (s stress) refusals() (n int) {
	for _, each := range s.Servers() {
		n += int(s.metric(each, "theseus_refused_total"))
	}
	return n
}

func TestThreeTimesCapacityIsRefusedAndThenForgotten(t *testing.T) {
	eachStress(t, func(t *testing.T, s stress, capacity int) {
		const recovery = 5 * time.Second
		period, calm := sized(6*time.Second, 20*time.Second), capacity/4
		stopCalm := s.offer(calm, s.next)
		defer stopCalm()
		warm := time.Now()
		s.hold(sized(time.Second, 3*time.Second))

		refusals := s.refusals()
		began := time.Now()
		ended, peak := s.burst(3*capacity-calm, period)
		s.hold(time.Until(ended.Add(sized(recovery+time.Second, 2*recovery))))
		s.flow()
		stopCalm()

		before, during, after := s.between(warm, began.Add(-time.Second/2)), s.between(began, ended), s.between(ended.Add(recovery), time.Now())
		goodput := int(float64(s.answeredBetween(began, ended)) / ended.Sub(began).Seconds())
		times := float64(during.answered+during.failed()) / ended.Sub(began).Seconds() / float64(capacity)
		refusals = s.refusals() - refusals
		t.Logf("before: %v", before)
		t.Logf("at %.1f times capacity: %v; %d a second; %d refused by servers; peak memory %d MB", times, during, goodput, refusals, peak>>20)
		for second := range recovery / time.Second {
			t.Logf("second %d after: %v", second+1, s.between(ended.Add(second*time.Second), ended.Add((second+1)*time.Second)))
		}
		t.Logf("later: %v", after)
		if refusals == 0 {
			t.Error("no server refused anything, so the run shows nothing about overload")
		}
		if after.failed() > 0 || after.answered == 0 {
			t.Errorf("the cluster had not recovered after %v", recovery)
		}
		if !*full {
			return
		}
		// These depend on the servers' getting the same CPU as when capacity was measured.
		speed.AtLeast(t, "load offered, in times capacity", times, 2.5)
		speed.AtMost(t, "failures that left their outcome unknown", during.unknown, during.failed()/100)
		speed.AtLeast(t, "goodput, a second", goodput, capacity/2)
		speed.AtMost(t, "median latency after the overload", after.p50, 2*before.p50+10*time.Millisecond)
	})
}

func TestHiccupsAtHighLoadRefuseNothing(t *testing.T) {
	if !*full {
		t.Skip("needs -full, and a machine that can keep up")
	}
	eachStress(t, func(t *testing.T, s stress, capacity int) {
		const hiccup = 300 * time.Millisecond
		refusals, began, stop := s.refusals(), time.Now(), s.offer(capacity/2, s.next)
		defer stop()
		for _, servers := range [][]*cluster.Server{s.Servers()[:1], s.Servers()} {
			s.hold(3 * time.Second)
			for _, each := range servers {
				each.Pause()
				time.AfterFunc(hiccup, each.Resume)
			}
			s.hold(3 * time.Second)
			must(t, cluster.Slow(t.Context(), hiccup, servers...))
			s.hold(hiccup)
			must(t, cluster.Heal(t.Context(), servers...))
		}
		s.hold(3 * time.Second)
		due := time.Since(began).Seconds() * float64(capacity/2)
		stop()
		all := s.between(began, time.Now())
		if t.Log(all); all.answered == 0 {
			t.Error("no call was answered")
		}
		speed.AtLeast(t, "share of the load offered", float64(all.answered+all.failed())/due, 0.95)
		if refusals = s.refusals() - refusals; refusals > 0 || all.failed() > 0 {
			t.Errorf("at half of capacity, servers refused %d requests, and %d calls failed", refusals, all.failed())
		}
	})
}
