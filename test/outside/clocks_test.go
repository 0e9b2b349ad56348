package outside

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// TestAWrongClockLeavesNothingBehind restarts servers with clocks that are hours or days
// out, and then sets the clocks right. Every operation must work again soon afterwards,
// whatever times the wrong clocks have put into tags, tag ranges and records of updates.
func TestAWrongClockLeavesNothingBehind(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		c.timeout = generous
		l := startLoad(t, c.site)
		l.startAtomics()
		storm := newChaos(c, l)
		setClock := func(s *server, wrong time.Duration) {
			storm.note("%s: its clock is out by %v", s.name, wrong)
			s.clockError.Store(int64(wrong))
			storm.restart(s, r)
			storm.awaitReady()
			time.Sleep(3 * time.Second)
		}
		servers := c.all()[:1+r.IntN(2)]
		for _, s := range servers {
			setClock(s, []time.Duration{time.Hour, 240 * time.Hour, -time.Hour}[r.IntN(3)])
		}
		for _, s := range servers {
			setClock(s, 0)
		}
		c.await("the cluster to settle", c.settled)
		time.Sleep(generous)
		healed := l.now()
		time.Sleep(5 * time.Second)
		l.halt()
		l.checkNoneFailed(healed, func(op) bool { return true })
		storm.finish(l)
	})
}

// TestOneWrongClockAtATimeExpiresNothing gives each server in turn a clock that is days ahead, and sets
// it right before the next one's goes wrong. The server starts alone after a power cut, or beside the others.
func TestOneWrongClockAtATimeExpiresNothing(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		l := newLoad(t, c.site)
		if _, err := l.natives[0].Put(bounded(t), "lease", nil, client.TTL(time.Hour)); err != nil {
			t.Fatal(err)
		}
		for i := range 8 {
			l.repeat(i, 10*time.Millisecond, func(d driver) { l.do(d, anyOf([]kind{get, put}), l.hot(0)) })
		}
		storm := newChaos(c, l)
		for _, s := range c.all() {
			for _, wrong := range []time.Duration{240 * time.Hour, 0} {
				storm.note("%s: its clock is out by %v", s.name, wrong)
				s.clockError.Store(int64(wrong))
				for _, other := range c.all() {
					if other == s || wrong != 0 && sh.seed%2 == 0 {
						other.kill()
					}
				}
				s.start()
				time.Sleep(between(r, 0, 4000))
				if wrong != 0 && r.IntN(2) == 0 {
					s.signal(syscall.SIGUSR1) // so that it saves what it believes
					time.Sleep(time.Second)
					s.kill()
				}
				for _, other := range c.all() {
					other.start()
				}
				storm.awaitReady()
			}
			if err := worksAsUsual(t, anyOf(l.natives), "brief"); err != nil {
				t.Error(err)
			}
			if got, err := l.natives[0].Get(bounded(t), "lease"); err != nil || (time.Hour-l.now()-got.TTL()).Abs() > 5*time.Second {
				t.Fatalf("after %v, a lease of an hour has %v left: %v", l.now(), got.TTL(), err)
			}
		}
		storm.finish(l)
	})
}

// TestExpiryWorksAfterEveryClockWasWrong writes while all the clocks are days ahead, and then sets them right.
func TestExpiryWorksAfterEveryClockWasWrong(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		l := newLoad(t, c.site)
		storm := newChaos(c, l)
		for _, wrong := range []time.Duration{240 * time.Hour, 0} {
			for _, s := range c.all() {
				s.clockError.Store(int64(wrong))
			}
			storm.powerCut(nil, r)
			storm.awaitReady()
			for _, name := range []string{"old", fmt.Sprint("new/", wrong)} {
				if err := worksAsUsual(t, anyOf(l.natives), name); err != nil {
					t.Errorf("%s, with clocks out by %v: %v", name, wrong, err)
				}
			}
		}
		for _, s := range c.all() { // their successors have never known the wrong time
			storm.replace(s, 0)
		}
		if err := worksAsUsual(t, anyOf(l.natives), "old"); err != nil {
			t.Errorf("on new servers: %v", err)
		}
		storm.powerCut(nil, r)
		storm.awaitReady()
		if err := worksAsUsual(t, anyOf(l.natives), "old"); err != nil {
			t.Errorf("on new servers, after a power cut: %v", err)
		}
	})
}
