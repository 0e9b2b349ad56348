package faults

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// awaitLock takes the lock, and returns when the call that got it began and ended.
func (c timedCluster) awaitLock(ttl time.Duration) (began, ended time.Time) {
	rdb := redis.NewClient(&redis.Options{Addr: c.all[0].RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	defer rdb.Close()
	eventually(c.t, "the lock", func() error {
		began = time.Now()
		return rdb.Do(bounded(c.t), "SET", "lock", "", "NX", "PX", ttl.Milliseconds()).Err()
	})
	return began, time.Now()
}

// Every clock is right, and the cluster clock leads them by an hour. Two servers stop, and the third runs on behind a cut.
// The two resume from their saved time and grant a lock. When they start again, the cut has healed.
func TestALockOutlivesTheTimeOfAServerThatRanOnAlone(t *testing.T) {
	const ttl = 20 * time.Second
	c := startTimed(t, "abc")
	pair, survivor := c.all[:2], c.all[2]
	c.killAll()
	c.bootWith(time.Hour, c.all...)
	c.settle()
	time.Sleep(3 * time.Second)
	for _, s := range c.all {
		s.Kill()
		c.bootWith(0, s)
		c.settle()
	}
	stopPair := func() {
		for _, s := range pair {
			s.Kill()
		}
	}
	stopPair()
	must(t, cluster.Isolate(bounded(t), survivor))
	time.Sleep(ttl)
	c.boot(pair...)
	first, _ := c.awaitLock(ttl)
	stopPair()
	must(t, cluster.Heal(bounded(t), survivor))
	c.boot(pair...)
	if _, second := c.awaitLock(ttl); second.Sub(first) < ttl-50*time.Millisecond {
		t.Errorf("a lock of %v had a second holder after %v", ttl, second.Sub(first))
	}
}
