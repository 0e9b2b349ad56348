package faults

import (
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

// requireWait requires that a server which has started with a lead takes puts, and grants no lock.
func (c timedCluster) requireWait(s *cluster.Server) {
	db := c.pinned(s)
	eventually(c.t, "a plain put", func() error { _, err := db.Put(bounded(c.t), "plain", nil); return err })
	if err := unretryingRedis(c.t, s).SetNX(bounded(c.t), "early", "", time.Hour).Err(); err == nil {
		c.t.Fatal("with a lead, a cold start granted a lock without waiting")
	}
}

// Every clock is right, and the cluster clock leads them by an hour. Two servers stop, and the third runs on behind a cut.
// The two start and wait, until the cut heals and they grant a lock. Then they restart.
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
	c.requireWait(pair[0])
	must(t, cluster.Heal(bounded(t), survivor))
	first, _ := c.awaitLock(ttl)
	stopPair()
	c.boot(pair...)
	if _, second := c.awaitLock(ttl); second.Sub(first) < ttl-50*time.Millisecond {
		t.Errorf("a lock of %v had a second holder after %v", ttl, second.Sub(first))
	}
}

// With a lead, every server stops, and two come back. They grant a lock on an operator's word, and then all three start.
func TestAnOperatorsWordEndsAColdStartsWaitWithALead(t *testing.T) {
	const ttl = 10 * time.Second
	c := startTimed(t, "abc")
	c.gainALead()
	time.Sleep(2 * time.Second) // so that every server has saved it
	c.killAll()
	c.boot(c.all[:2]...)
	c.requireWait(c.all[0])
	if out, code := theseus(t, "", "confirm-time", "--addr", c.all[0].Address); code != 0 {
		t.Fatal(out)
	}
	first, _ := c.awaitLock(ttl)
	c.killAll()
	c.boot(c.all...)
	if _, second := c.awaitLock(ttl); second.Sub(first) < ttl-50*time.Millisecond {
		t.Errorf("a lock of %v had a second holder after %v", ttl, second.Sub(first))
	}
}

// With a lead, two servers grant a lock on an operator's word, while the third runs on behind a cut. They restart beside it.
func TestALockOutlivesAnOperatorsWordBesideAServerThatIsCutOff(t *testing.T) {
	const ttl = 15 * time.Second
	c := startTimed(t, "abc")
	pair, survivor := c.all[:2], c.all[2]
	stopPair := func() {
		for _, s := range pair {
			s.Kill()
		}
	}
	confirm := func() error { return c.pinned(pair[0]).ConfirmTime(bounded(t)) }
	c.gainALead()
	time.Sleep(2 * time.Second) // so that every server has saved it
	stopPair()
	must(t, cluster.Isolate(bounded(t), survivor))
	time.Sleep(ttl) // the outage that is left out
	c.boot(pair...)
	c.requireWait(pair[0])
	eventually(t, "the word", confirm)
	first, _ := c.awaitLock(ttl)
	stopPair()
	must(t, cluster.Heal(bounded(t), survivor))
	c.boot(pair...)
	db := c.pinned(survivor)
	eventually(t, "a plain put", func() error { _, err := db.Put(bounded(t), "plain", nil); return err })
	if !unretryingRedis(t, survivor).SetNX(bounded(t), "lock", "", ttl).Val() {
		eventually(t, "the second word", confirm)
		c.awaitLock(ttl)
	}
	if held := time.Since(first); held < ttl-50*time.Millisecond {
		t.Errorf("a lock of %v had a second holder after %v", ttl, held)
	}
}

// With a lead, every server stops, and two of six that share a shard stay down.
func TestAnOperatorMustNameAShardsMissingMajority(t *testing.T) {
	c := startTimed(t, "abcabc")
	c.killAll()
	c.bootWith(time.Hour, c.all...)
	c.settle()
	c.awaitLock(time.Second)
	time.Sleep(2 * time.Second) // so that every server has saved the time
	copies := c.inspect(c.all[0], "plain").Copies
	missing := []string{copies[0].ID, copies[1].ID}
	slices.Sort(missing)
	rest := slices.DeleteFunc(slices.Clone(c.all), func(s *cluster.Server) bool { return slices.Contains(missing, s.ID()) })
	c.killAll()
	c.bootWith(0, rest...)
	eventually(t, "a refusal that names the two", func() error {
		out, code := theseus(t, "", "confirm-time", "--addr", rest[0].Address)
		if code == 0 {
			t.Fatal("the time was confirmed, though a shard may be running by a later one")
		}
		if !strings.HasSuffix(strings.TrimSpace(out), "confirm-time "+strings.Join(missing, " ")) {
			return errors.New(out)
		}
		return nil
	})
	eventually(t, "the word", func() error {
		if out, code := theseus(t, "", "confirm-time", "--addr", rest[0].Address, missing[0], missing[1]); code != 0 {
			return errors.New(out)
		}
		return nil
	})
}

// With a lead, two servers are given up. They start behind a cut all the same, and wait for the time. Then the cut heals.
func TestServersThatWereGivenUpTurnNoClockBack(t *testing.T) {
	c := startTimed(t, "abc")
	pair, survivor := c.all[:2], c.all[2]
	lost := []string{pair[0].ID(), pair[1].ID()}
	c.killAll()
	c.bootWith(time.Hour, c.all...)
	c.settle()
	for _, s := range c.all {
		s.Kill()
		c.bootWith(0, s)
		c.settle()
	}
	for _, s := range pair {
		s.Kill()
	}
	eventually(t, "the recovery", func() error { _, err := c.pinned(survivor).Recover(bounded(t), lost); return err })
	must(t, cluster.Isolate(bounded(t), survivor))
	time.Sleep(5 * time.Second) // the least by which their saved time will be behind
	was := c.lead(survivor)
	c.boot(pair...)
	c.requireWait(pair[0])
	must(t, cluster.Heal(bounded(t), survivor))
	eventually(t, "every server to have the survivor's time", func() error {
		for _, s := range c.all {
			if doubt, back := c.metric(s, "theseus_clock_in_doubt"), was-c.lead(s); doubt != 0 || math.Abs(back) > 2 {
				return fmt.Errorf("the cluster clock of %s is %.1f s behind it; in doubt: %v", s.Name, back, doubt)
			}
		}
		return nil
	})
}

// With a lead, one server dies, and `recover` is run at the other two, twice. They die later, the first comes back, and a
// recovery gives them up. One of them is there at the next cold start.
func TestAServerWithAnEarlierRecoveryTakesNoClockForward(t *testing.T) {
	c := startTimed(t, "abc")
	pair, survivor := c.all[:2], c.all[2]
	first, lost := []string{survivor.ID()}, []string{pair[0].ID(), pair[1].ID()}
	c.gainALead()
	survivor.Kill()
	for range 2 {
		eventually(t, "an earlier recovery", func() error { _, err := c.pinned(pair[0]).Recover(bounded(t), first); return err })
	}
	time.Sleep(25 * time.Second) // the least by which the two get ahead
	c.killAll()

	var newcomer *cluster.Server // a restarted server must reach one other before it can run a recovery
	joined := make(chan error)
	go func() {
		var err error
		newcomer, err = c.AddSpec(bounded(t), cluster.Spec{Region: "a", Flags: []string{"--join=" + survivor.Address}})
		joined <- err
	}()
	c.boot(survivor)
	must(t, <-joined)
	eventually(t, "the recovery", func() error { _, err := c.pinned(survivor).Recover(bounded(t), lost); return err })
	lease := func() error {
		_, err := c.pinned(survivor).Put(bounded(t), "lease", nil, client.TTL(time.Hour))
		return err
	}
	eventually(t, "the survivor's time", lease)
	was := c.lead(survivor)

	c.killAll()
	c.boot(pair[0], survivor, newcomer)
	eventually(t, "the time after a cold start", lease)
	if gain := c.lead(survivor) - was; gain > 2 {
		t.Errorf("the cluster clock has gained %.1f s", gain)
	}
}

// gainALead leaves the cluster clock an hour ahead of wall clocks that are right.
func (c timedCluster) gainALead() {
	c.killAll()
	c.bootWith(time.Hour, c.all...)
	c.settle()
	for _, s := range c.all {
		s.Kill()
		c.bootWith(0, s)
		c.settle()
	}
}

// With a lead, a word counts only once a quorum has saved it. That takes longer here than the operator's clock may differ.
func TestAWordThatIsSlowToBeSavedIsNotRefused(t *testing.T) {
	c := startTimed(t, "abc")
	c.gainALead()
	time.Sleep(2 * time.Second) // so that every server has saved it
	c.killAll()
	c.boot(c.all[:2]...)
	c.requireWait(c.all[0])
	must(t, c.all[1].SlowDisk(bounded(t), 3*time.Second))
	must(t, c.pinned(c.all[0]).ConfirmTime(bounded(t)))
}

func TestALockOutlivesTheCorrectionOfSlowClocks(t *testing.T) {
	requireLockOutlivesCorrection(t, func(c timedCluster) {
		for _, s := range c.all {
			c.settle()
			s.Kill()
			c.bootWith(0, s)
		}
	})
}

func TestALockOutlivesACorrectionInASecondOutage(t *testing.T) {
	requireLockOutlivesCorrection(t, func(c timedCluster) {
		c.killAll()
		c.bootWith(0, c.all...)
	})
}

// Every clock is an hour slow when the cluster stops, so the outage is left out. It grants a lock, and the clocks are set right.
func requireLockOutlivesCorrection(t *testing.T, setRight func(timedCluster)) {
	const outage, ttl = 5 * time.Second, time.Hour
	c := startTimed(t, "abc")
	c.restartWith(-time.Hour, c.all...)
	time.Sleep(2 * time.Second) // so that every server has saved the lead
	c.killAll()
	time.Sleep(outage)
	c.boot(c.all...)
	c.awaitLock(ttl)
	was := c.lead(c.all[0])
	setRight(c)
	awaitDoubt := func() {
		for _, s := range c.all {
			eventually(t, "the doubt", func() error {
				if gain := c.lead(s) - was; gain > 2 {
					t.Fatalf("the lock ends %.1f s early", gain)
				}
				status, err := c.pinned(s).Status(bounded(t))
				if row, _ := client.FindServer(status, s.ID()); row.ClockDoubt != api.ClocksStepped {
					return fmt.Errorf("%s gives the reason %q: %v", s.Name, row.ClockDoubt, err)
				}
				return nil
			})
		}
		eventually(t, "an add", func() error { _, err := c.pinned(c.all[0]).Add(bounded(t), "count", 1); return err })
	}
	awaitDoubt()
	c.killAll()
	c.boot(c.all...)
	awaitDoubt()
	eventually(t, "the word", func() error { return c.pinned(c.all[1]).ConfirmTime(bounded(t)) })
	c.awaitRightTime()
}
