package outside

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"
)

const exitRestart = 75

// chaos makes faults that overlap freely, within the conditions of docs/conditions.md.
type chaos struct {
	*cluster
	clock *record
	// observers is held alone while an old disk starts, which can only be caught
	// if its peers can be asked. All other faults share it.
	observers sync.RWMutex
	// losses has a slot for each disk that may be lost before the cluster has settled again.
	losses chan struct{}
	// power keeps a power cut from restarting a server whose disk is being changed.
	power  sync.Mutex
	counts map[string]int
}

func newChaos(c *cluster, l *load) *chaos {
	return &chaos{cluster: c, clock: l.record, losses: make(chan struct{}, c.replicas/2), counts: map[string]int{}}
}

func (c *chaos) finish(l *load) {
	c.t.Log(c.counts)
	c.await("the healed cluster to settle", c.settled)
	l.finishInto(c.dir)
	c.checkUndamaged()
}

// A fault gets a server to itself, though a power cut may still restart that.
type fault struct {
	name      string
	losesDisk bool
	run       func(c *chaos, s *server, r *rand.Rand)
}

var faults = []fault{
	{"kill", false, shared((*chaos).crash)},
	{"pause", false, shared((*chaos).pause)},
	{"isolate", false, shared((*chaos).isolate)},
	{"slow", false, shared((*chaos).slow)},
	{"drain", false, shared((*chaos).drain)},
	{"mass drain", false, shared((*chaos).massDrain)},
	{"restart", false, shared((*chaos).restart)},
	{"power cut", false, shared((*chaos).powerCut)},
	{"empty disk", true, shared((*chaos).emptyDisk)},
	{"rollback", true, (*chaos).rollBack},
	{"twin", true, (*chaos).twin},
}

func shared(run func(*chaos, *server, *rand.Rand)) func(*chaos, *server, *rand.Rand) {
	return func(c *chaos, s *server, r *rand.Rand) {
		c.observers.RLock()
		defer c.observers.RUnlock()
		run(c, s, r)
	}
}

// weighted repeats some faults and leaves out others, so that a run dwells on a few kinds.
func weighted(r *rand.Rand) (mix []fault) {
	for len(mix) == 0 {
		for _, f := range faults {
			mix = append(mix, slices.Repeat([]fault{f}, r.IntN(4))...)
		}
	}
	return mix
}

// run returns once the last fault has been undone.
func (c *chaos) run(r *rand.Rand, mix []fault, d time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), d)
	defer cancel()
	var running sync.WaitGroup
	slots := make(chan struct{}, 2+r.IntN(2))
	for rest(ctx, between(r, 100, 1500)) && !c.t.Failed() {
		f, own := mix[r.IntN(len(mix))], rand.New(rand.NewPCG(r.Uint64(), 0))
		if len(slots) == cap(slots) || f.losesDisk && len(c.losses) == cap(c.losses) {
			continue
		}
		s := c.claim(own)
		if s == nil {
			continue
		}
		slots <- struct{}{}
		if f.losesDisk {
			c.losses <- struct{}{}
		}
		c.counts[f.name]++
		running.Go(func() {
			c.note("%s: %s", s.name, f.name)
			f.run(c, s, own)
			c.note("%s: %s is over", s.name, f.name)
			s.release()
			<-slots
			if f.losesDisk && until(ctx, c.settled) {
				<-c.losses
			}
		})
	}
	running.Wait()
}

func (c *chaos) note(format string, args ...any) {
	c.t.Logf("%s %.3f %s", time.Now().Format("15:04:05.000"), c.clock.now().Seconds(), fmt.Sprintf(format, args...))
}

func (c *chaos) claim(r *rand.Rand) *server {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.servers[r.IntN(len(c.servers))]
	if s.claimed {
		return nil
	}
	s.claimed = true
	return s
}

func (s *server) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claimed = false
}

func between(r *rand.Rand, fromMS, toMS int) time.Duration {
	return time.Duration(fromMS+r.IntN(toMS-fromMS)) * time.Millisecond
}

// outage is mostly brief, and sometimes long enough to be taken for a death.
func outage(r *rand.Rand) time.Duration {
	if r.IntN(5) == 0 {
		return between(r, 4000, 12000)
	}
	return between(r, 0, 2500)
}

func (c *chaos) crash(s *server, r *rand.Rand) {
	s.kill()
	time.Sleep(outage(r))
	s.start()
}

func (c *chaos) pause(s *server, r *rand.Rand) {
	s.signal(syscall.SIGSTOP)
	time.Sleep(outage(r))
	s.signal(syscall.SIGCONT)
}

// isolate cuts a server off from all the others, or from about half of them.
func (c *chaos) isolate(s *server, r *rand.Rand) {
	var except []string
	if r.IntN(2) == 0 {
		for _, row := range s.status().Servers {
			if r.IntN(2) == 0 {
				except = append(except, row.ID)
			}
		}
	}
	c.impair(s, map[string]any{"isolated": true, "except": except}, outage(r))
}

func (c *chaos) slow(s *server, r *rand.Rand) {
	c.impair(s, map[string]any{"delay_ms": 20 + r.IntN(1500)}, outage(r))
}

func (c *chaos) impair(s *server, how map[string]any, d time.Duration) {
	body, _ := json.Marshal(how) // plain values always encode
	set := func(body string) {
		c.await(s.name+" to take "+body, func() bool { return s.ask(http.MethodPost, "/debug/faults", body, nil) })
	}
	set(string(body))
	time.Sleep(d)
	set("{}")
}

// powerCut kills everything at once. The page cache survives that, unlike a real one.
func (c *chaos) powerCut(_ *server, r *rand.Rand) {
	c.power.Lock()
	defer c.power.Unlock()
	all := c.all()
	for _, s := range all {
		s.signal(syscall.SIGKILL)
	}
	all = slices.DeleteFunc(all, func(s *server) bool { return !s.kill() })
	for _, i := range r.Perm(len(all)) {
		time.Sleep(between(r, 0, 200))
		all[i].start()
	}
}

// exits signals a server, again if a power cut intervenes, until it exits by itself.
func (c *chaos) exits(s *server, sig syscall.Signal, want int) bool {
	var asked *process
	code := -1
	c.await(fmt.Sprintf("%s to exit on %v", s.name, sig), func() bool {
		if asked != nil {
			select {
			case <-asked.exited:
				code, asked = asked.ProcessState.ExitCode(), nil
			case <-time.After(time.Second):
			}
		} else if p := s.current(); p != nil && s.ask(http.MethodGet, "/readyz", "", nil) {
			asked = p
			_ = p.Process.Signal(sig) // it may just have been killed
		}
		return code >= 0
	})
	if code != want {
		c.t.Errorf("%s exited %d on %v, not %d", s.name, code, sig, want)
	}
	return code == want
}

func (c *chaos) drain(s *server, r *rand.Rand) { c.replace(s, between(r, 0, 1000)) }

// massDrain leaves shards with nowhere to go for a while. An early exit then loses data.
func (c *chaos) massDrain(s *server, r *rand.Rand) {
	var drains sync.WaitGroup
	for range 3 * len(c.all()) {
		if other, late := c.claim(r), between(r, 0, 6000); other != nil {
			drains.Go(func() { c.replace(other, late) })
		}
	}
	c.replace(s, between(r, 0, 6000))
	drains.Wait()
}

// replace wipes a server as soon as it exits 0. Its successor starts so late.
func (c *chaos) replace(s *server, late time.Duration) {
	var starting sync.WaitGroup
	defer starting.Wait()
	successor := c.add(s.region)
	starting.Go(func() {
		time.Sleep(late)
		successor.start()
		successor.release()
	})
	if c.exits(s, syscall.SIGTERM, 0) {
		s.retire()
	}
}

func (c *chaos) restart(s *server, _ *rand.Rand) {
	if c.exits(s, syscall.SIGUSR1, exitRestart) {
		s.kill()
		s.start()
	}
}
