package rescue

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

func newKeeper() heirStage { return merged(reconfig.Record{View: stable(1, 2, 3, 4)}) }

// asksForAPage reports whether a request to merge server 2's copy makes the stage ask for a page.
func (s heirStage) asksForAPage(purpose reconfig.Purpose, id uint64) bool {
	told := len(s.told)
	s.rescue.merge(2, &reconfig.Merge{ID: id, Purpose: purpose, Source: reconfig.Source{Server: 2}})
	return len(s.told) > told && last[*reconfig.ReadPage](s.told[told:told+1]) != nil
}

// untilItAsksAgain repeats handoff 1, as a leaver does.
func (s heirStage) untilItAsksAgain() time.Duration {
	began := s.now
	for !s.asksForAPage(reconfig.ForHandoff, 1) {
		s.now += timing.SlowPoll
	}
	return s.now - began
}

func TestAPageThatStaysAwayIsAskedForLessAndLessOften(t *testing.T) {
	s := newKeeper()
	for i, want := range []time.Duration{0, 2, 6, 10, 10} {
		if got := s.untilItAsksAgain(); got != want*time.Second {
			t.Errorf("request %d comes after %v", i, got)
		}
	}
}

func TestAFirstPageMayTakeAsLongAsOtherShardsPagesLatelyHave(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{0: 5 * time.Second, time.Minute: timing.Stall} {
		other, s := newKeeper(), newKeeper()
		other.asksForAPage(reconfig.ForHandoff, 1)
		other.now += 4250 * time.Millisecond
		other.rescue.mergePage(2, &reconfig.Page{ID: last[*reconfig.ReadPage](other.told).ID})

		s.pages, s.now = other.pages, other.now+pause
		s.asksForAPage(reconfig.ForHandoff, 1)
		if got := s.untilItAsksAgain(); got != want {
			t.Errorf("%v after a slow page, it asks again after %v, want %v", pause, got, want)
		}
	}
}

func TestARecoveryWaitsOnlyForAHandoffsFirstAttempt(t *testing.T) {
	s := newKeeper()
	s.asksForAPage(reconfig.ForHandoff, 1)
	if s.asksForAPage(reconfig.ForRecovery, 9) {
		t.Fatal("the recovery has thrown the handoff's progress away")
	}
	s.asksForAPage(reconfig.ForHandoff, 2)
	if !s.asksForAPage(reconfig.ForRecovery, 9) {
		t.Fatal("the recovery waits for a handoff that may never end")
	}
}

// lastMember is the fleet of server 1, whose fellow members are gone.
type lastMember struct{ Fleet }

func (lastMember) Live() []quorum.ServerID           { return []quorum.ServerID{4} }
func (lastMember) Up(id quorum.ServerID) bool        { return id == 1 }
func (lastMember) Region(quorum.ServerID) string     { return "" }
func (lastMember) LastRegion(quorum.ServerID) string { return "" }
func (lastMember) Full(quorum.ServerID) bool         { return false }

func TestAHandoffBeginsWithTheShardsThatARecoveryReachesLast(t *testing.T) {
	h := Handoff{Self: 1, Fleet: lastMember{}}
	for range 2 * maxSalvages {
		h.Shards = append(h.Shards, newDiskStage(stable(1, 1, 2, 3), false).rescue)
	}
	h.Tick(h.Shards, true)
	for i, s := range h.Shards {
		if _, state := s.salvageOf(reconfig.ForHandoff, reconfig.Source{Server: 1}); (state == underWay) != (i >= maxSalvages) {
			t.Fatalf("the handoff of shard %d is in state %d", i, state)
		}
	}
}
