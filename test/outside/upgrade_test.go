package outside

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// These tests found a cluster with the build that -from names, which can run beside the one under test only if -beside says so.

func needOlder(t *testing.T) {
	if *older == "" {
		t.Skip("needs -from")
	}
}

// TestUpgrade upgrades all servers together under load, in each of the ways that docs/operating.md gives. Nobody helps them.
// For odd seeds, faults strike before and after, and the servers are killed as the last fault left them.
func TestUpgrade(t *testing.T) {
	needOlder(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.older = *older
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		l.startAtomics()
		l.watchPlaces()
		storm := newChaos(c, l)
		time.Sleep(5 * time.Second)
		if sh.seed%2 == 0 {
			c.restartTogether()
		} else {
			storm.run(r, weighted(r), *duration)
			c.killAll()
			c.startUpgraded(c.all()...)
			c.await("the upgraded cluster to settle", c.settled)
			storm.run(r, weighted(r), *duration)
		}
		storm.finish(l)
	})
}

// TestAnUpgradeThatLosesTheVoteFiles is an upgrade as on Kubernetes. Nothing vouches for any disk, so each catches up from all the others.
func TestAnUpgradeThatLosesTheVoteFiles(t *testing.T) {
	needOlder(t)
	eachSeed(t, func(t *testing.T, _ *rand.Rand, sh shape) {
		memory := t.TempDir()
		sh.older, sh.env = *older, []string{"RUNTIME_DIRECTORY=" + memory}
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		storm := newChaos(c, l)
		time.Sleep(3 * time.Second)
		c.killAll()
		files, _ := filepath.Glob(filepath.Join(memory, "*")) // the pattern is sound
		for _, file := range files {
			c.all()[0].check(os.Remove(file))
		}
		c.startUpgraded(c.all()...)
		storm.finish(l)
	})
}

// With a lead, the older disks don't say how large that is. So objects may go late by as long as the servers were down.
func TestAnUpgradeKeepsEveryExpiry(t *testing.T) {
	needOlder(t)
	const ttl = 20 * time.Second
	for _, lead := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("lead ", lead), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 4, shards: 8, rtt: "a-b=1,b-c=1,a-c=1"})
			db, err := c.dial(bounded(t))
			if err != nil {
				t.Fatal(err)
			}
			defer db.Close()
			put := func(name string, ttl time.Duration) (began time.Time) {
				c.await("a put of "+name, func() bool {
					began = time.Now()
					_, err := db.Put(bounded(t), name, nil, client.TTL(ttl))
					return err == nil
				})
				return began
			}
			for _, wrong := range slices.Compact([]time.Duration{lead, 0}) {
				c.killAll()
				for _, s := range c.all() {
					s.clockError.Store(int64(wrong))
					s.start()
				}
				put("any", time.Second)
				time.Sleep(3 * time.Second) // in which all save the time
			}
			long, short := put("long", 30*time.Minute), put("short", ttl)
			written := time.Now()
			c.killAll()
			time.Sleep(5 * time.Second)
			c.startUpgraded(c.all()...)
			put("any", time.Second)
			var late time.Duration
			if lead != 0 {
				late = time.Since(written) + time.Second // the saved time is in whole seconds
			}

			c.await("the object to expire", func() bool {
				began := time.Now()
				_, err := db.Get(bounded(t), "short")
				gone := errors.Is(err, client.ErrNotFound)
				if gone && time.Since(short) < ttl-100*time.Millisecond || err == nil && began.Sub(written) > ttl+late+time.Second {
					t.Fatalf("after %v of its %v, a read of the object gives %v", began.Sub(short), ttl, err)
				}
				return gone
			})
			object, err := db.Get(bounded(t), "long")
			if left := 30*time.Minute - time.Since(long); err != nil || object.TTL() < left-time.Second || object.TTL() > left+late+time.Minute {
				t.Errorf("an object that has %v to live has %v: %v", left, object.TTL(), err)
			}
		})
	}
}

// An operator installs the new program, and runs `restart --all`. That must stop at the first server, which goes back to the
// older program, and no client of ours may notice. At the next try, one server is left with the older program.
func TestAMixedUpgradeIsRefused(t *testing.T) {
	if needOlder(t); *beside {
		t.Skip("the releases can run beside each other")
	}
	c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 4, shards: 4, rtt: "a-b=4,b-c=8,a-c=12"})
	c.patient.Store(true) // a write may wait longer than its 2 s for its client's last, if that was cut short
	l := startLoad(t, c.site)
	storm, began := newChaos(c, l), l.now()
	before := map[*server]string{}
	for _, s := range c.all() {
		before[s] = s.id()
	}

	roll, said := c.command(t.Context(), "restart", "--all", "--wait", "20s"), new(strings.Builder)
	roll.Stderr = said
	c.all()[0].check(roll.Start())
	var first *server
	if !c.await("a server to exit", func() bool {
		if i := slices.IndexFunc(c.all(), (*server).hasExited); i >= 0 {
			first = c.all()[i]
		}
		return first != nil
	}) {
		return
	}
	first.kill()
	c.startUpgraded(first)
	first.requireRefusal("stop all the servers before you start any")
	if err := roll.Wait(); err == nil || !strings.Contains(said.String(), "stopped at server "+before[first]+", after 0 of 4") {
		t.Errorf("the roll ended with %v:\n%s", err, said)
	}
	first.upgraded.Store(false)
	first.start()
	c.await("the cluster to be whole again", c.settled)
	l.checkUnnoticed(began)
	c.patient.Store(false)

	c.killAll()
	c.startUpgraded(c.all()[1:]...)
	straggler := c.all()[0]
	straggler.start()
	straggler.requireRefusal("no wire version in common")
	if !slices.ContainsFunc(c.all()[1:], func(s *server) bool { return s.hasLogged("stop all the servers, and start them all with one release") }) {
		t.Error("no upgraded server has logged the refusal")
	}
	c.startUpgraded(straggler)
	storm.finish(l)
	for s, id := range before {
		if s.id() != id {
			t.Errorf("%s has lost its disk", s.name)
		}
	}
}

func needBeside(t *testing.T) {
	if needOlder(t); !*beside {
		t.Skip("needs -beside")
	}
}

// An operator installs the new program, and runs `restart --all`. No client of ours may notice.
func TestAnUpgradeOfOneServerAtATime(t *testing.T) {
	needBeside(t)
	c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 4, shards: 4, rtt: "a-b=4,b-c=8,a-c=12"})
	c.patient.Store(true)
	l := startLoad(t, c.site)
	storm, began := newChaos(c, l), l.now()
	c.upgradeAsTheyExit(func() {
		if out, err := c.command(t.Context(), "restart", "--all").CombinedOutput(); err != nil {
			t.Errorf("the roll ended with %v:\n%s", err, out)
		}
	})
	l.checkUnnoticed(began)
	storm.finish(l)
}

// A secured cluster has spaces of every kind. Each server is replaced by an upgraded one, or restarts on its own disk.
func TestAnUpgradeWithSpacesFailsNoCall(t *testing.T) {
	needBeside(t)
	for name, upgrade := range map[string]func(*chaos){
		"by replacements": func(c *chaos) {
			c.addsUpgraded.Store(true)
			for _, s := range c.all() {
				c.replace(s, 0)
				c.await("the cluster to settle", c.settled)
			}
		},
		"by restarts": func(c *chaos) { c.upgradeAsTheyExit(func() { c.must("restart", "--all") }) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 6, shards: 4, secure: true, rtt: "a-b=4,b-c=8,a-c=12"})
			c.timeout = generous
			c.patient.Store(true)
			var loads []*load
			for _, s := range c.createSpaces() {
				loads = append(loads, c.loadSpace(s.space))
			}
			l := startLoad(t, c.site)
			l.startAtomics()
			storm := newChaos(c, l)
			upgrade(storm)
			for _, each := range append(loads, l) {
				each.halt()
				each.checkNoneFailed(0, func(o op) bool { return o.deadline != 0 })
			}
			storm.finish(l)
			for _, each := range loads {
				each.finish()
			}
		})
	}
}

// loadSpace has Go clients write, delete and add in a space, with a record of their own.
func (c *cluster) loadSpace(name string) *load {
	l := newLoad(c.t, c.site)
	for i, db := range l.natives {
		l.natives[i] = db.Space(name)
	}
	l.atomics = &atomics{load: l, prefix: "atomics/" + l.prefix, steps: map[string][]step{}}
	var turns atomic.Int64
	for _, db := range l.natives[:len(c.regions)] {
		l.every(30*time.Millisecond, func() {
			l.do(&nativeDriver{Client: db}, anyOf([]kind{get, get, put, put, del}), fmt.Sprint(l.prefix, "room/", turns.Add(1)/opsPerRoom))
			l.atomics.take(&nativeDriver{Client: db}, step{op: op{name: l.atomics.prefix + "counter/0", kind: add}, expect: always, delta: 1})
		})
	}
	return l
}

// Faults strike while every second server has been upgraded.
func TestAnUpgradeThatStopsHalfWay(t *testing.T) {
	needBeside(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.older = *older
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		l.startAtomics()
		l.watchPlaces()
		storm := newChaos(c, l)
		for pair := range slices.Chunk(c.all(), 2) {
			pair[0].kill()
			c.startUpgraded(pair[0])
			c.await("the cluster to settle", c.settled)
		}
		storm.run(r, weighted(r), *duration)
		storm.finish(l)
	})
}

func (s *server) program() string {
	if s.older == "" || s.upgraded.Load() {
		return *binary
	}
	return s.older
}

func (c *cluster) killAll() {
	for _, s := range c.all() {
		s.signal(syscall.SIGKILL)
	}
	for _, s := range c.all() {
		s.kill()
	}
}

// startUpgraded also has any server that is added later run the newer build.
func (c *cluster) startUpgraded(servers ...*server) {
	c.addsUpgraded.Store(true)
	for _, s := range servers {
		s.upgraded.Store(true)
		s.start()
	}
}

// restartTogether is `systemctl restart` on every machine. A server that comes back before the others have gone is refused, and tries again.
func (c *cluster) restartTogether() {
	c.upgradeAsTheyExit(func() {
		for _, s := range c.all() {
			s.signal(syscall.SIGUSR1)
		}
	})
}

// upgradeAsTheyExit stands in for systemd, on machines where the new program has been installed.
func (c *cluster) upgradeAsTheyExit(restart func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var supervisors sync.WaitGroup
	for _, s := range c.all() {
		supervisors.Go(func() {
			for until(ctx, s.hasExited) {
				if code := s.reap(); code != exitRestart && (code != 1 || !s.hasLogged("no wire version in common")) {
					c.t.Errorf("%s exited with status %d", s.name, code)
				}
				c.startUpgraded(s)
			}
		})
	}
	restart()
	c.await("all to be upgraded", func() bool {
		return !slices.ContainsFunc(c.all(), func(s *server) bool { return !s.upgraded.Load() }) && c.settled()
	})
	cancel()
	supervisors.Wait()
}

func (s *server) hasExited() bool {
	select {
	case <-s.current().exited:
		return true
	default:
		return false
	}
}

// reap returns the status of a process that has exited.
func (s *server) reap() int {
	s.life.Lock()
	defer s.life.Unlock()
	p := s.process
	s.process = nil
	return p.ProcessState.ExitCode()
}

func (s *server) hasLogged(words string) bool {
	log, err := os.ReadFile(s.disk() + ".log")
	s.check(err)
	return strings.Contains(string(log), words)
}

func (s *server) requireRefusal(words string) {
	if !s.await(s.name+" to give up", s.hasExited) {
		s.t.FailNow()
	}
	if code := s.reap(); code != 1 || !s.hasLogged(words) {
		s.t.Errorf("%s exited with status %d, and should have said %q", s.name, code, words)
	}
}

// checkUnnoticed finds a failed call of Theseus's own clients.
func (l *load) checkUnnoticed(since time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ops := range l.objects {
		for _, o := range ops {
			if o.start > since && o.outcome != ok && o.deadline != 0 {
				l.t.Errorf("a client noticed the restart: %v", o)
			}
		}
	}
}
