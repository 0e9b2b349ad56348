package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var (
	unseatSeeds  = flag.Int("unseat-seeds", 120, "how many seeds TestTheDeadLoseTheirSeatsWhateverCameBefore runs")
	unseatReplay = flag.Uint64("unseat-replay", 0, "the one seed that it traces")
)

// The invariant of node/holds.go. A storm ends with a death, and no fault follows.
func TestTheDeadLoseTheirSeatsWhateverCameBefore(t *testing.T) {
	if *unseatReplay != 0 {
		t.Fatal(unseatAfterAStorm(*unseatReplay, os.Stdout))
	}
	for seed := range uint64(*unseatSeeds) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			if err := unseatAfterAStorm(seed+1, nil); err != nil {
				t.Error(err)
			}
		})
	}
}

// unseatFaults leave every disk honest, and most servers established.
var unseatFaults = []string{"pause", "stalled disk", "one-way cut", "one-way isolation", "partition", "join", "drain", "late drain", "brief silence", "death"}

func unseatMix(d dice) mix {
	m := withHeartbeats(oneOf(d, 12, 18, 30), 3)
	m.Replicas, m.Shards, m.Objects = oneOf(d, 3, 3, 5), oneOf(d, 1, 3), 3
	m.Latency, m.Sync, m.Pace = oneOf(d, 5*ms, 60*ms, 200*ms), oneOf(d, 2*ms, 60*ms), 16
	m.Loss, m.Straggle = oneOf[perMille](d, 0, 0, 50), oneOf[perMille](d, 0, 150)
	m.Storm, m.FaultGap = oneOf(d, 2*time.Second, 8*time.Second, 20*time.Second), oneOf(d, 300*ms, 1500*ms)
	for _, f := range faults {
		if m.Faults = append(m.Faults, 0); slices.Contains(unseatFaults, f.name) {
			m.Faults[len(m.Faults)-1] = oneOf(d, 0, 0, 1, 3)
		}
	}
	return m
}

func unseatAfterAStorm(seed uint64, trace io.Writer) error {
	w := newWorld(seed, trace)
	w.mix = unseatMix(w.dice)
	return w.try(func() {
		w.bootstrap()
		w.runFor(5 * time.Second)
		w.stormy = true
		w.repeat(w.mix.FaultGap, func(*process) { w.atOneOf(w.involved(), w.strike) })
		if w.chance(500) {
			w.repeat(w.mix.Storm/3, func(p *process) {
				w.divide(w.upTo(w.mix.Storm), func(m *machine) bool { return m.region == p.region })
			})
		}
		w.runFor(w.mix.Storm)
		w.atOneOf(w.involved(), w.kill)
		w.stormy = false
		for _, m := range w.machines {
			w.heal(m)
		}
		if w.chance(700) {
			w.listTheDead()
		}
		for calm, end := w.now, w.now+timing.Unseat; w.deadSeat() != ""; w.runFor(100 * ms) {
			if w.now-calm <= timing.Spare && strings.Contains(w.deadSeat(), string(node.HoldNoCandidate)) {
				end = w.now + timing.Unseat // the storm may have left only servers that are too new to stand in
			}
			if w.now >= end {
				w.failf("%v after the last fault, %s", w.now-calm, w.deadSeat())
			}
		}
	})
}

// involved lists the servers that have a copy of some shard, or are making one.
func (w *world) involved() []*process {
	return slices.DeleteFunc(w.running(), func(p *process) bool { copies, _ := p.node.Status().Holding(); return copies == 0 })
}

// listTheDead has gossip give nobody up from now on. The plan then stays out of it, as when its copies take minutes.
// A server that has restarted is told the truth, since its copies wait for each member that gossip lists.
func (w *world) listTheDead() {
	for _, p := range w.running() {
		members := w.reachableMembers(nil, p)
		for _, c := range w.chains {
			for _, config := range c.active() {
				for _, id := range config.Members {
					if w.disks[id].lost && len(p.lineage) == 1 && !slices.ContainsFunc(members, func(m node.Member) bool { return m.ID == id }) {
						members = append(members, node.Member{ID: id, Region: w.disks[id].region, Cluster: w.clusterConfig.ID, State: placement.Live})
					}
				}
			}
		}
		if p.liedUntil = w.now + time.Second; !slices.Equal(members, p.members) {
			p.tell(members)
		}
	}
	w.after(100*ms, w.listTheDead)
}

// deadSeat names a wiped server that is still in some shard's view. A member that has rebooted beside it has no vote, and needs an operator.
func (w *world) deadSeat() string {
	for s, c := range w.chains {
		members := slices.Concat(c.installed.Members, c.configs[len(c.configs)-1].Members)
		rebooted := slices.ContainsFunc(w.running(), func(p *process) bool { return slices.Contains(members, p.id) && !p.node.Status().DiskProven() })
		for _, id := range members {
			if !w.disks[id].lost || rebooted {
				continue
			}
			var holds []node.SilentMember
			for _, p := range w.involved() {
				holds = append(holds, p.node.Status().SilentMembers()...)
			}
			return fmt.Sprintf("s%x is wiped, and keeps its seat in shard %d: %v", uint64(id), s, holds)
		}
	}
	return ""
}

// From outside, the dead server looks like one whose links have yet to heal. Only its neighbours can tell.
func TestAServerThatDiedBehindACutLosesItsSeatOnItsNeighboursWord(t *testing.T) {
	playWith(t, withHeartbeats(9, 3), func(s scene) {
		const cut = 30 * time.Second
		member := s.member(0)
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Hour // gossip lists everyone, so the plan stays out of it
		}
		s.cutOffFor(cut, func(m *machine) bool { return m.region == member.region })
		member.pause(time.Hour)
		s.runFor(cut)
		s.require(s.standIns() == 0, "the cut was taken for a death")
		s.awaitDone(timing.Unseat, "the dead server's replacement", func() bool { return !s.installed().Has(member.id) })
	})
}
