package outside

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// TestUpgrade founds a cluster with an older build. For odd seeds, faults then
// strike while servers come up as either build, and the operator vouches for their disks. Last, the rest are upgraded as
// docs/operating.md says, which Theseus's own clients must not notice.
func TestUpgrade(t *testing.T) {
	if *older == "" {
		t.Skip("needs -from")
	}
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.older = *older
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		storm := newChaos(c, l)
		time.Sleep(5 * time.Second)
		if sh.seed%2 == 1 {
			c.upgrading.Store(40)
			storm.run(r, weighted(r), *duration)
			c.await("the mixed cluster to settle", c.settled)
			time.Sleep(10 * time.Second) // clients shun a server for a while
		}
		for _, s := range c.all() {
			if !s.upgraded.Load() {
				storm.counts["left to upgrade"]++
			}
		}
		c.upgrading.Store(100)
		began := l.now()
		storm.restartAll()
		l.checkUnnoticed(began)
		storm.finish(l)
	})
}

// program never goes back to the older build on a disk that the newer has had.
func (s *server) program() string {
	if s.older == "" || s.upgraded.Load() || rand.Int32N(100) < s.upgrading.Load() {
		s.upgraded.Store(true)
		return *binary
	}
	return s.older
}

// vouches is for an upgrade among faults. A member may be gone for good, and without the operator's word the others would wait for it.
func (s *server) vouches() bool { return s.older != "" && s.upgrading.Load() < 100 }

// restartAll stands in for systemd.
func (c *chaos) restartAll() {
	var supervisors sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	for _, s := range c.all() {
		p := s.current()
		supervisors.Go(func() {
			select {
			case <-p.exited:
				c.note("%s: exited %d", s.name, p.ProcessState.ExitCode())
				s.kill()
				s.start()
			case <-ctx.Done():
				c.t.Errorf("%s was not restarted", s.name)
			}
		})
	}
	c.must("restart", "--all")
	cancel()
	supervisors.Wait()
}

// checkUnnoticed finds a failed call of Theseus's own clients, other than those with a tiny deadline.
func (l *load) checkUnnoticed(since time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ops := range l.objects {
		for _, o := range ops {
			if o.start > since && o.outcome != ok && o.deadline-o.start > time.Second {
				l.t.Errorf("a client noticed the restart: %v", o)
			}
		}
	}
}
