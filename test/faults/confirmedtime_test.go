package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// timedCluster is a cluster whose servers' wall clocks can be made wrong. Tombstones are kept as in production.
type timedCluster struct {
	testCluster
	all   []*cluster.Server
	flags map[*cluster.Server][]string
	wrong map[*cluster.Server]time.Duration
}

// startTimed starts one server for each letter, which is its region.
func startTimed(t *testing.T, regions string) timedCluster {
	if !*full {
		t.Skip("needs -full; package mesh and the simulator have quick tests of the same rules")
	}
	t.Parallel()
	return newTimed(t, regions)
}

func newTimed(t *testing.T, regions string) timedCluster {
	c := timedCluster{
		testCluster: empty(t, cluster.Options{Shards: 16, RTT: nearRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}),
		flags:       map[*cluster.Server][]string{}, wrong: map[*cluster.Server]time.Duration{},
	}
	for _, region := range regions {
		flags := []string{"--emulate-clock-error=0s"}
		s, err := c.AddSpec(bounded(t), cluster.Spec{Region: string(region), Flags: flags})
		must(t, err)
		c.all, c.flags[s] = append(c.all, s), flags
	}
	must(t, c.Init(bounded(t)))
	c.awaitRightTime()
	time.Sleep(2 * time.Second) // so that every server has saved it
	return c
}

// bootWith starts servers whose wall clocks are out by so much.
func (c timedCluster) bootWith(wrong time.Duration, servers ...*cluster.Server) {
	for _, s := range servers {
		c.flags[s][0], c.wrong[s] = "--emulate-clock-error="+wrong.String(), wrong
	}
	c.boot(servers...)
}

// restartWith does so one server at a time.
func (c timedCluster) restartWith(wrong time.Duration, servers ...*cluster.Server) {
	for _, s := range servers {
		s.Kill()
		c.bootWith(wrong, s)
		c.settle()
		c.awaitRightTime()
	}
}

func (c timedCluster) killAll() {
	for _, s := range c.Running() {
		s.Kill()
	}
}

func (c timedCluster) lead(s *cluster.Server) float64 {
	return c.wrong[s].Seconds() - c.metric(s, "theseus_clock_error_seconds")
}

func (c timedCluster) awaitRightTime() time.Duration {
	return eventually(c.t, "every server to have the right time", func() error {
		for _, s := range c.Running() {
			if doubt, lead := c.metric(s, "theseus_clock_in_doubt"), c.lead(s); doubt != 0 || math.Abs(lead) > 1 {
				return fmt.Errorf("the cluster clock of %s leads by %.1f s; in doubt: %v", s.Name, lead, doubt)
			}
		}
		return nil
	})
}

// putLeases writes objects with an hour to live. It returns a check that they are all still there.
func (c timedCluster) putLeases() (check func()) {
	db := c.pinned(c.all[0])
	eachLease := func(do func(name string) error) {
		must(c.t, errors.Join(each(span(0, 50), func(i uint64) error { return do(fmt.Sprint("lease/", i)) })...))
	}
	eachLease(func(name string) error {
		_, err := db.Put(bounded(c.t), name, nil, client.TTL(time.Hour))
		return err
	})
	return func() {
		c.awaitRightTime()
		db := c.pinned(c.all[0])
		eachLease(func(name string) error {
			if o, err := db.Get(bounded(c.t), name); err != nil || o.TTL() < 50*time.Minute || o.TTL() > time.Hour {
				return fmt.Errorf("%s was given an hour, and has %v to live: %v", name, o.TTL(), err)
			}
			return nil
		})
	}
}

// One region is ten days fast, and is cut off while its clients go on adding.
func TestAFastRegionBehindACutLeavesNothingBehind(t *testing.T) {
	c := startTimed(t, "abcabc")
	fast := c.in("c")
	c.restartWith(240*time.Hour, fast...)
	leasesAreThere := c.putLeases()
	add := func(s *cluster.Server, limit time.Duration) []error {
		db := c.pinned(s)
		return each(span(0, 50), func(i uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			_, err := db.Add(ctx, fmt.Sprint("score/", i), 1)
			return err
		})
	}
	for _, s := range fast {
		must(t, errors.Join(add(s, waitLimit)...))
	}
	must(t, cluster.Isolate(bounded(t), fast...))
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		for _, s := range fast {
			if add(s, 100*time.Millisecond); c.lead(s) > 1 {
				t.Fatalf("in the cut, the cluster clock of %s leads by %.0f s", s.Name, c.lead(s))
			}
		}
	}
	must(t, cluster.Heal(bounded(t), fast...))
	c.settle()
	leasesAreThere()
	c.restartWith(0, fast...)
	must(t, errors.Join(add(c.all[0], waitLimit)...))
	db := c.pinned(fast[0])
	_, err := db.Put(bounded(t), "visitor", nil, client.TTL(time.Second))
	must(t, err)
	time.Sleep(time.Second + expirySlack)
	if o, err := db.Get(bounded(t), "visitor"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an object whose time is over has %v to live: %v", o.TTL(), err)
	}
}

func TestTwoFastServersThatStartFirstSetNoClock(t *testing.T) {
	c := startTimed(t, "abcabcabc")
	leasesAreThere := c.putLeases()
	copies := c.inspect(c.all[0], "lease/0").Copies
	fast := []*cluster.Server{c.ByID(copies[0].ID), c.ByID(copies[1].ID)} // a majority of that shard
	c.killAll()
	c.bootWith(2*time.Hour, fast...)
	time.Sleep(3 * time.Second)
	for _, s := range c.all {
		if !slices.Contains(fast, s) {
			c.boot(s)
			time.Sleep(time.Second)
		}
	}
	c.settle()
	leasesAreThere()
}

// A server is retired, and the fast region then has two of every shard's three seats. Then all are frozen.
func TestAFastRegionThatGainsSeatsMovesNoClock(t *testing.T) {
	c := startTimed(t, "abcc")
	c.restartWith(2*time.Hour, c.in("c")...)
	leasesAreThere := c.putLeases()
	c.retire(c.all[1])
	time.Sleep(5 * time.Second)
	leasesAreThere()
	servers := c.Running()
	for _, s := range servers {
		s.Pause()
	}
	time.Sleep(4 * time.Second)
	for _, s := range slices.Backward(servers) {
		s.Resume()
		time.Sleep(time.Second)
	}
	leasesAreThere()
}

// A fast server dies in silence, its replacement is as fast, and a right one is down for a moment.
func TestADeadServerAndItsSuccessorAreNoMajorityOfClocks(t *testing.T) {
	c := startTimed(t, "abc")
	c.restartWith(2*time.Hour, c.all[2])
	leasesAreThere := c.putLeases()
	must(t, c.all[2].Unplug())
	successor, err := c.AddSpec(bounded(t), cluster.Spec{Region: "c", Flags: c.flags[c.all[2]]})
	must(t, err)
	c.wrong[successor] = 2 * time.Hour
	time.Sleep(3 * time.Second)
	c.all[1].Kill()
	time.Sleep(3 * time.Second)
	c.boot(c.all[1])
	c.settle()
	leasesAreThere()
}

// addOneInDoubt is for a server that has taken a plain put, and so has been in doubt for a while. Updates are promised after 4 s.
// Only adds of 0 are repeated, because one that fails may have been applied.
func addOneInDoubt(t *testing.T, rdb *redis.Client, name string, was int64) {
	t.Helper()
	for end := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		late := time.Now().After(end)
		if err := rdb.IncrBy(bounded(t), name, 0).Err(); err == nil {
			break
		} else if late {
			t.Fatalf("an add that needs no time still fails after 10 s: %v", err)
		}
	}
	if total, err := rdb.Incr(bounded(t), name).Result(); err != nil || total != was+1 {
		t.Errorf("with the time in doubt, an add of 1 to %d made %d: %v", was, total, err)
	}
}

func requireAbsent(t *testing.T, db *client.Client, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := db.Get(bounded(t), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the put of %s was refused, but a read gives %v", name, err)
		}
	}
}

// After a power cut two servers come back, and one has lost its time. Nothing can say how long the outage was.
func TestTwoClocksThatDisagreeAtAColdStartDateNothing(t *testing.T) {
	c := startTimed(t, "abc")
	a, b, slow := c.all[0], c.all[1], c.all[2]
	leasesAreThere := c.putLeases()
	c.killAll()
	time.Sleep(12 * time.Second)
	c.boot(a)
	c.bootWith(-24*time.Hour, slow)
	db := c.pinned(a)
	eventually(t, "a plain put", func() error { _, err := db.Put(bounded(t), "plain/0", nil); return err })
	eventually(t, "status and the log to say why", func() error {
		status, err := db.Status(bounded(t))
		for _, s := range c.Running() {
			if row, _ := client.FindServer(status, s.ID()); row.ClockDoubt != api.ClocksDisagree || !strings.Contains(s.LogTail(), "clocks disagree") {
				return fmt.Errorf("%s is in doubt as %q: %v", s.Name, row.ClockDoubt, err)
			}
		}
		return nil
	})
	_, err := db.Get(bounded(t), "plain/0")
	must(t, err)
	for _, err := range db.List(bounded(t), "plain/") {
		must(t, err)
	}
	rdb := redis.NewClient(&redis.Options{Addr: a.RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	defer rdb.Close()
	for _, command := range [][]any{{"SET", "lock", "", "NX", "EX", 3600}, {"SET", "session", "", "EX", 3600}, {"INCR", "lease/1"}, {"EXPIRE", "plain/0", 10}, {"GET", "lease/0"}} {
		if err := rdb.Do(bounded(t), command...).Err(); err == nil || !strings.Contains(err.Error(), "agree on the time") {
			t.Errorf("with the time in doubt, %v gives %v", command, err)
		}
	}
	addOneInDoubt(t, rdb, "score", 0)

	c.boot(b)
	t.Logf("the third server ended the doubt in %v", c.awaitRightTime())
	leasesAreThere()
	requireAbsent(t, db, "lock", "session")
	if o, err := db.Get(bounded(t), "plain/0"); err != nil || o.TTL() != 0 {
		t.Errorf("after an EXPIRE that was refused, the object has %v to live: %v", o.TTL(), err)
	}
	must(t, rdb.Set(bounded(t), "session", "", 10*time.Minute).Err())
	if total, err := db.Add(bounded(t), "score", 1); err != nil || total != 2 {
		t.Errorf("the second add of 1 made %d: %v", total, err)
	}
}

// The slow server was down for longer, so the time that it has saved is the earlier.
func TestAnEarlierSavedTimeTurnsNoClockBack(t *testing.T) {
	c := startTimed(t, "abc")
	a, slow := c.all[0], c.all[2]
	slow.Kill()
	time.Sleep(15 * time.Second)
	c.killAll()
	stopped := time.Now()
	c.bootWith(-24*time.Hour, slow)
	c.boot(a)
	db := c.pinned(a)
	eventually(t, "a plain put", func() error { _, err := db.Put(bounded(t), "plain", nil); return err })
	for _, s := range c.Running() {
		if behind := -c.lead(s); behind > time.Since(stopped).Seconds()+5 {
			t.Errorf("the cluster clock of %s is %.0f s behind", s.Name, behind)
		}
	}
	_, err := db.Put(bounded(t), "count", []byte("100"))
	must(t, err)
	rdb := redis.NewClient(&redis.Options{Addr: a.RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	defer rdb.Close()
	addOneInDoubt(t, rdb, "count", 100)
	if err := rdb.SetNX(bounded(t), "lock", "", time.Minute).Err(); err == nil {
		t.Error("with the time in doubt, a lock was granted")
	}
	slow.Kill()
	c.bootWith(0, slow) // which must be enough
	c.awaitRightTime()
	requireAbsent(t, db, "lock")
	_, err = db.Put(bounded(t), "visitors", []byte("101"), client.TTL(10*time.Minute))
	must(t, err)
	for _, name := range []string{"count", "visitors"} {
		if total, err := db.Add(bounded(t), name, 1); err != nil || total != 102 {
			t.Errorf("an add of 1 to 101 made %d: %v", total, err)
		}
		if _, err := db.Put(bounded(t), name, nil, client.IfAbsent()); !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("a create of an object that exists: %v", err)
		}
	}
}

// The largest region stays dark, so no majority of the servers returns. Every shard has one.
func TestAColdStartWithARegionDarkHasTheTime(t *testing.T) {
	c := startTimed(t, "aaabc")
	c.killAll()
	c.boot(c.all[3:]...)
	t.Logf("the time was confirmed after %v", c.awaitRightTime())
}

// A Redis client has no retries to hide a refusal behind. Its calls wait in the socket while its server is frozen.
func TestAServerThatWakesRefusesNoCallAndDatesNoneEarly(t *testing.T) {
	c := startTimed(t, "abc")
	s := c.all[0]
	rdb := redis.NewClient(&redis.Options{Addr: s.RESP, ReadTimeout: waitLimit, MaxRetries: -1})
	defer rdb.Close()
	must(t, rdb.Ping(bounded(t)).Err())
	s.Pause()
	time.Sleep(4 * time.Second)
	time.AfterFunc(100*time.Millisecond, s.Resume)
	due := time.Now().Add(10 * time.Minute)
	must(t, rdb.Do(bounded(t), "SET", "lease", "", "PXAT", due.UnixMilli()).Err())
	took := time.Since(due) + 10*time.Minute
	most := time.Until(due)
	o, err := c.pinned(c.all[1]).Get(bounded(t), "lease")
	if least := time.Until(due); err != nil || o.TTL() < least-time.Second || o.TTL() > most+took+time.Second {
		t.Errorf("an object that has %v to live is given %v: %v", least, o.TTL(), err)
	}
	t.Logf("the call took %v", took)
}
