package rescue

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// besideAKeeper is a lastMember whose one keeper stays.
type besideAKeeper struct{ lastMember }

func (besideAKeeper) Leavers() []quorum.ServerID   { return nil }
func (besideAKeeper) Gone(id quorum.ServerID) bool { return id != 1 && id != 4 }

// busyLeaver is a last member whose copies keep changing.
type busyLeaver struct {
	Handoff
	stages  []diskStage
	changes uint64
}

func newBusyLeaver(shards int) *busyLeaver {
	l := &busyLeaver{Handoff: Handoff{Self: 1, Fleet: besideAKeeper{}}}
	for range shards {
		s := newDiskStage(stable(1, 1, 2, 3), false)
		l.stages, l.Shards = append(l.stages, s), append(l.Shards, s.rescue)
	}
	return l
}

// tick lets a Merge fall due, and returns those that are sent, by shard.
func (l *busyLeaver) tick() map[int]*reconfig.Merge {
	for _, s := range l.stages {
		s.now, s.told = s.now+time.Second, nil
	}
	l.Tick(l.Shards, true)
	sent := map[int]*reconfig.Merge{}
	for i, s := range l.stages {
		if m := last[*reconfig.Merge](s.told); m != nil {
			sent[i] = m
		}
	}
	return sent
}

func (l *busyLeaver) change() {
	l.changes++
	for _, s := range l.stages {
		s.Copy().Keep("changing", version(l.changes))
	}
}

func (l *busyLeaver) answerMerged(shard int, m *reconfig.Merge) {
	l.Shards[shard].Receive(4, &reconfig.Merged{ID: m.ID, Source: m.Source})
}

func TestAHandoffRunsToItsEndThoughItsCopyChanges(t *testing.T) {
	l := newBusyLeaver(1)
	first := l.tick()[0]
	l.Shards[0].Receive(4, &reconfig.Merging{ID: first.ID, Source: first.Source})
	l.change()
	if l.tick()[0].ID != first.ID {
		t.Fatal("the handoff has begun again from its first page")
	}
	l.answerMerged(0, first)
	if _, handedOn := l.Outstanding(l.Shards); handedOn != 0 {
		t.Fatal("the copy counts as safe without its change")
	}
	second := l.tick()[0]
	if second == nil || second.ID == first.ID {
		t.Fatal("the change is not handed on")
	}
	l.answerMerged(0, second)
	if _, handedOn := l.Outstanding(l.Shards); handedOn != 1 {
		t.Fatal("the copy doesn't count as safe")
	}
}

func TestCopiesThatKeepChangingAreHandedOnInTurn(t *testing.T) {
	l := newBusyLeaver(2 * maxSalvages)
	times := make([]int, len(l.Shards))
	for round := 1; slices.Min(times) < 3; round++ {
		for shard, m := range l.tick() {
			times[shard]++
			l.answerMerged(shard, m)
		}
		if l.change(); slices.Max(times) > slices.Min(times)+1 || round > 3*len(times) {
			t.Fatalf("after %d rounds, the shards have been handed on %v times", round, times)
		}
	}
}

// Server 4, the only other one, is a member of the later shards, and so can keep no orphan of them.
func TestShardsWithoutAKeeperHoldUpNoOtherHandoff(t *testing.T) {
	l := newBusyLeaver(1)
	for range maxSalvages {
		l.Shards = append(l.Shards, newDiskStage(stable(1, 1, 2, 3, 4, 5), false).rescue)
	}
	for _, what := range []string{"the copy", "its change"} {
		m := l.tick()[0]
		if m == nil {
			t.Fatalf("%s is not handed on", what)
		}
		l.answerMerged(0, m)
		l.change()
	}
}

func TestFailingUpdatesLeaveAHandoffSafe(t *testing.T) {
	for proposer, safe := range map[uint64]int{1: 1, 2: 0} {
		l := newBusyLeaver(1)
		first, proposal := l.tick()[0], version(1)
		proposal.Tag.Boot = proposer
		l.stages[0].Copy().Keep(update.ProposalRecord("counter"), proposal)
		l.answerMerged(0, first)
		if _, handedOn := l.Outstanding(l.Shards); handedOn != safe {
			t.Errorf("after a proposal of server %d, %d copies count as safe", proposer, handedOn)
		}
	}
}
