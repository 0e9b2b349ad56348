package faults

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

const (
	steps       = "theseus_handover_steps_total"
	standingIn  = `step="standing in"`
	copiedBytes = "theseus_copied_bytes_total"
)

func (c testCluster) total(name string, labels ...string) (sum float64) {
	c.t.Helper()
	for _, s := range c.Running() {
		if !s.Paused() {
			sum += c.metric(s, name, labels...)
		}
	}
	return sum
}

// awaitVotesRestored waits until the observer says that no shard names the server,
// and that every shard can lose another. It reports whether the copies were complete by then.
func (c testCluster) awaitVotesRestored(observer *cluster.Server, id string) (complete bool) {
	c.t.Helper()
	took := eventually(c.t, "stand-ins for "+id, func() error {
		status, err := observer.Status(bounded(c.t))
		for _, row := range status.Servers {
			if row.ID == id && row.Shards > 0 {
				return fmt.Errorf("%d shards name it", row.Shards)
			}
		}
		if err == nil && !status.CanLoseAnother {
			return fmt.Errorf("%d shards are exposed", len(status.Exposed))
		}
		complete = status.CopiesComplete
		return err
	})
	c.t.Logf("every shard could lose another server after %v", took)
	return complete
}

// Each server is unplugged the moment that status says that another can be lost,
// which is before the previous one's stand-ins have their copies.
func TestDeathsBeforeTheCopiesAreCompleteLoseNothing(t *testing.T) {
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: 9, Replicas: copies, Shards: 64, RTT: nearRegions})
			l := startLoad(t, c.Target(), everyday())
			l.insist(l.clients[0], history.Put, span(firstOwn, 300)...)
			observer, early := c.in("c")[0], 0
			for _, victim := range []*cluster.Server{c.in("a")[0], c.in("b")[0], c.in("c")[1]} {
				id := victim.ID()
				must(t, victim.Unplug())
				if !c.awaitVotesRestored(observer, id) {
					early++
				}
			}
			if early == 0 || c.total(steps, standingIn) == 0 {
				t.Errorf("the votes never came back before the copies")
			}
			c.settle()
			c.awaitEqualCopies(l.names(span(firstOwn, 300)))
			l.finish()
		})
	}
}

func TestAFalseAlarmIsCountedAndCopiesLittle(t *testing.T) {
	t.Parallel()
	const objects, size = 400, 32 << 10
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: nearRegions})
	l := startLoad(t, c.Target(), traffic{clients: 3, size: size, hotWrites: 10, mixed: 10})
	l.insist(l.clients[0], history.Put, span(firstOwn, objects)...)
	c.settle()
	sleeper := c.in("a")[0]
	id, held := sleeper.ID(), c.metric(sleeper, "theseus_live_bytes")
	before := c.metric(sleeper, copiedBytes)

	sleeper.Pause()
	c.awaitVotesRestored(c.in("b")[0], id)
	sleeper.Resume()
	eventually(t, "the seats to be taken back", func() error {
		if c.metric(sleeper, steps, `step="reclaiming"`) == 0 {
			return fmt.Errorf("it has reclaimed none")
		}
		return nil
	})
	must(t, c.WaitAllSettled(bounded(t)))

	if alarms := c.metric(sleeper, "theseus_false_alarms_total"); alarms < 1 {
		t.Errorf("%v false alarms were counted", alarms)
	}
	copied := c.metric(sleeper, copiedBytes) - before
	if t.Logf("it held %.0f bytes, and copied %.0f on its return", held, copied); copied > held/2 {
		t.Errorf("that is more than had changed")
	}
	l.finish()
}

// The stand-in is killed before its backfill, and must still know that it has no copy.
//
// A candidate that is slow to answer rightly gets its seats by plain handovers, and has nothing to backfill.
// Its log shows whether that happened before it died. Such a run is checked too, but another must follow.
func TestAStandInRemembersThatItsCopyIsIncomplete(t *testing.T) {
	t.Parallel()
	for range 3 {
		var stoodIn bool
		if !t.Run("", func(t *testing.T) { stoodIn = killAStandIn(t) }) || stoodIn {
			return
		}
		t.Log("the victim's neighbour did not stand in for it")
	}
	t.Error("in three clusters, the victim's neighbour never stood in for it")
}

func killAStandIn(t *testing.T) (stoodIn bool) {
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: nearRegions, Flags: []string{"--log-level", "debug"}})
	l := startLoad(t, c.Target(), everyday())
	l.insist(l.clients[0], history.Put, span(firstOwn, 300)...)
	victim, standIn := c.in("a")[0], c.in("a")[1]
	shard := c.inspect(victim, l.name(firstOwn))
	if !slices.Contains(shard.Current, victim.ID()) {
		victim, standIn = standIn, victim
	}
	must(t, standIn.DieAt(bounded(t), shard.Shard, "installed"))
	must(t, victim.Unplug())
	c.awaitExit(standIn)
	logged := func(step string) int {
		log, err := os.ReadFile(standIn.Log)
		must(t, err)
		return strings.LastIndex(string(log), fmt.Sprintf(" shard=%d step=%s\n", shard.Shard, step))
	}
	stoodIn = logged(`"standing in"`) > max(logged("warming"), logged("backfilled"))
	c.boot(standIn)
	c.settle()
	if stoodIn && c.metric(standIn, steps, `step="backfilled"`) == 0 {
		t.Errorf("it backfilled nothing after its restart")
	}
	c.awaitEqualCopies(l.names(span(firstOwn, 300)))
	l.finish()
	return stoodIn
}

// The leaver is the last server of its region, so its drain waits for a replacement,
// and the replacement doesn't come within the notice. Another server dies at the
// moment that the leaver is killed, and the two had shards in common.
func TestAMissedNoticeIsNoDeath(t *testing.T) {
	t.Parallel()
	const notice = 6 * time.Second
	c := start(t, cluster.Options{Servers: 5, Shards: 64, RTT: nearRegions, Flags: []string{"--notice", notice.String()}})
	l := startLoad(t, c.Target(), everyday())
	l.insist(l.clients[0], history.Put, span(firstOwn, 300)...)
	leaver := c.in("c")[0]
	leaver.Terminate(notice)
	must(t, c.in("b")[0].Unplug())
	must(t, leaver.Remove())
	if c.total(steps, standingIn) == 0 {
		t.Errorf("the drain found no stand-in")
	}
	l.finish()
}
