package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func unretryingRedis(t *testing.T, s *cluster.Server) *redis.Client {
	rdb := redis.NewClient(&redis.Options{Addr: s.RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	t.Cleanup(func() { _ = rdb.Close() })
	return rdb
}

// addsAt waits until a server takes a plain put of the object, and then tries an add for ten seconds.
func addsAt(t *testing.T, s *cluster.Server, name string) (err error) {
	rdb := unretryingRedis(t, s)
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
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 9, Shards: 64})
	rdb := unretryingRedis(t, c.Running()[0])
	must(t, rdb.Set(bounded(t), "{score}/lease", "5", time.Hour).Err())
	time.Sleep(2 * time.Second) // so that every server has saved the time
	var holders []*cluster.Server
	for _, held := range c.inspect(c.Running()[0], "{score}").Copies {
		holders = append(holders, c.ByID(held.ID))
	}
	for _, s := range c.Running() {
		s.Kill()
	}
	c.boot(holders...)
	if err := addsAt(t, holders[0], "{score}"); err != nil {
		t.Errorf("a shard with all its members takes no add: %v", err)
	}

	// What has a time to live waits for an operator's word.
	rdb = unretryingRedis(t, holders[1])
	if total, err := rdb.Incr(bounded(t), "{score}/lease").Result(); err == nil {
		t.Fatalf("with the time in doubt, an add to an object with a time to live made %d", total)
	}
	if out, code := theseus(t, "", "confirm-time", "--addr", holders[0].Address); code != 0 {
		t.Fatal(out)
	}
	eventually(t, "a lock", func() error { return rdb.SetNX(bounded(t), "{score}/lock", "", time.Minute).Err() })
	if total, err := rdb.Incr(bounded(t), "{score}/lease").Result(); err != nil || total != 6 {
		t.Errorf("an add of 1 to 5 made %d: %v", total, err)
	}
}

// All three servers come back from a power cut, and no two of their clocks are within a second.
func TestAColdStartWithScatteredClocksTakesUpdates(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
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
		t.Errorf("with every server up, an add fails: %v", err)
	}
	if out, code := theseus(t, "", "confirm-time", "--addr", servers[2].Address); code == 0 || !strings.Contains(out, "over a second apart") {
		t.Errorf("a server that is fast had its time confirmed: %s", out)
	}
}

// Two servers of three are gone for good, and the third has restarted, so it has no time either.
func TestARecoveryEndsWithAConfirmedTime(t *testing.T) {
	c := startTimed(t, "abc")
	leasesAreThere := c.putLeases()
	survivor, lost := c.all[0], []string{c.all[1].ID(), c.all[2].ID()}
	for i := range 50 { // so that the survivor has them all
		_, err := c.pinned(survivor).Get(bounded(t), fmt.Sprint("lease/", i))
		must(t, err)
	}
	c.killAll()
	c.boot(survivor)
	_, err := c.AddSpec(bounded(t), cluster.Spec{Region: "b"}) // as the runbook says
	must(t, err)
	eventually(t, "the recovery", func() error { _, err := c.pinned(survivor).Recover(bounded(t), lost); return err })
	leasesAreThere()
}
