package outside

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"
)

// TestTwoOfFiveDyingTogetherFailNoOperation takes away two members of a hot object's shard at one instant.
func TestTwoOfFiveDyingTogetherFailNoOperation(t *testing.T) { killTwoOfFive(t, 0) }

// The same with no two wall clocks alike. The deaths may move their median, and with it the cluster clock.
func TestTwoOfFiveDyingWithClocksAnHourApart(t *testing.T) { killTwoOfFive(t, time.Hour) }

func killTwoOfFive(t *testing.T, clockGap time.Duration) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.replicas, sh.servers, sh.shards, sh.clockGap = 5, 7, 4, clockGap
		sh.env = []string{lazyGC}
		c := startCluster(t, evidence(t), sh)
		c.timeout, c.wrongClocks = generous, clockGap != 0
		l := startLoad(t, c.site)
		l.startAtomics()
		storm := newChaos(c, l)
		time.Sleep(3 * time.Second)
		victims := c.membersOf(l, l.hot(0), r)[:2]
		began := l.now()
		for _, s := range victims {
			how := deaths[r.IntN(len(deaths))]
			storm.note("%s: %s", s.name, how.name)
			s.signal(how.signal)
		}
		time.Sleep(between(r, 3000, 5000))
		for _, s := range victims {
			storm.succeed(s, 0)
		}
		c.await("every shard to have all its copies", c.settled)
		l.halt()
		l.checkNoneFailed(began, func(o op) bool { return o.deadline != 0 })
		storm.finish(l)
	})
}

// TestRestartsCloseTogetherFailNoOperation kills and starts every member of a hot object's shard within a second or two.
func TestRestartsCloseTogetherFailNoOperation(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.env = []string{lazyGC, "RUNTIME_DIRECTORY=" + t.TempDir()} // /dev/shm may be too small for the vote files
		c := startCluster(t, evidence(t), sh)
		c.timeout = generous
		l := startLoad(t, c.site)
		l.startAtomics()
		storm := newChaos(c, l)
		time.Sleep(3 * time.Second)
		began := l.now()
		var restarts sync.WaitGroup
		for _, s := range c.membersOf(l, l.hot(0), r) {
			storm.note("%s: killed, and started", s.name)
			s.kill()
			restarts.Go(s.start)
			time.Sleep(between(r, 0, 500))
		}
		restarts.Wait()
		storm.awaitReady()
		c.await("the cluster to settle", c.settled)
		l.halt()
		l.checkNoneFailed(began, func(o op) bool { return o.deadline != 0 })
		storm.finish(l)
	})
}

// TestAServerThatStartsAloneFailsNoRetry kills every server under load, and starts one a second before the others.
// The clients bring it their writes in doubt. All is over well within the retry window, so every write must succeed.
// With -long, that server's clock may be wrong, and until it meets a peer it tells its clients so.
func TestAServerThatStartsAloneFailsNoRetry(t *testing.T) {
	for _, wrong := range []time.Duration{0, 240 * time.Hour, -240 * time.Hour} {
		if wrong == 0 || *long {
			t.Run(wrong.String(), func(t *testing.T) { startAlone(t, wrong) })
		}
	}
}

func startAlone(t *testing.T, wrong time.Duration) {
	c := startCluster(t, evidence(t), shape{replicas: 3, servers: 3, shards: 4, rtt: "a-b=40,b-c=80,a-c=120"})
	c.timeout = generous
	l := newLoad(t, c.site)
	for i := range 27 {
		l.repeat(0, time.Millisecond, func(d driver) { l.do(d, put, l.hot(hotObjects+i)) })
	}
	time.Sleep(time.Second)
	c.all()[0].clockError.Store(int64(wrong))
	for _, s := range c.all() {
		s.signal(syscall.SIGKILL)
	}
	for i, s := range c.all() {
		s.kill()
		if s.start(); i == 0 {
			time.Sleep(time.Second)
		}
	}
	l.halt()
	l.checkNoneFailed(0, func(op) bool { return true })
	l.finishInto(c.dir)
}
