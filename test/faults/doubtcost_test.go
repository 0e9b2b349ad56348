package faults

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// addsAt waits until a server takes a plain put of the object, and then tries an add for ten seconds.
func addsAt(t *testing.T, s *cluster.Server, name string) (err error) {
	rdb := redis.NewClient(&redis.Options{Addr: s.RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	defer rdb.Close()
	eventually(t, "a plain put", func() error { return rdb.Set(bounded(t), name, "0", 0).Err() })
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if err = rdb.Incr(bounded(t), name).Err(); err == nil {
			break
		}
	}
	return err
}

// Nine servers stop, and only the three that hold one object come back. Every clock is right.
func TestAShardThatIsWholeTakesUpdatesWhileMostAreDown(t *testing.T) {
	bug := openbug.Expect(t, "clock-doubt-stops-healthy-shards")
	c := start(t, cluster.Options{Servers: 9, Shards: 64})
	time.Sleep(2 * time.Second) // so that every server has saved the time
	var holders []*cluster.Server
	for _, held := range c.inspect(c.Running()[0], "score").Copies {
		holders = append(holders, c.ByID(held.ID))
	}
	for _, s := range c.Running() {
		s.Kill()
	}
	c.boot(holders...)
	if err := addsAt(t, holders[0], "score"); err != nil {
		bug.Errorf("a shard with all its members takes no add: %v", err)
	}
}

// All three servers come back from a power cut, and no two of their clocks are within a second.
func TestAColdStartWithScatteredClocksTakesUpdates(t *testing.T) {
	bug := openbug.Expect(t, "clock-doubt-stops-healthy-shards")
	c := empty(t, cluster.Options{Shards: 4})
	flags := [][]string{{"--emulate-clock-error=0s"}, {"--emulate-clock-error=0s"}, {"--emulate-clock-error=0s"}}
	for i, region := range []string{"a", "b", "c"} {
		_, err := c.AddSpec(bounded(t), cluster.Spec{Region: region, Flags: flags[i]})
		must(t, err)
	}
	must(t, c.Init(bounded(t)))
	time.Sleep(2 * time.Second)
	servers := c.Running()
	for _, s := range servers {
		s.Kill()
	}
	flags[0][0], flags[2][0] = "--emulate-clock-error=-1.5s", "--emulate-clock-error=1.5s"
	c.boot(servers...)
	if err := addsAt(t, servers[1], "score"); err != nil {
		bug.Errorf("with every server up, an add fails: %v", err)
	}
}
