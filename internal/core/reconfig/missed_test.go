package reconfig

import (
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Each floor that the collector's disk has before the last page is that of a snapshot which lacks some tombstone.
func TestNoDiskFromBeforeTheLastPagePassesForWhole(t *testing.T) {
	for name, prepare := range map[string]func(*stage){
		"an earlier round has passed the tombstone's time": func(s *stage) { s.raiseHorizon(register.Horizon{Floor: 9, Collected: 9}) },
		"the first page has the latest tombstone": func(s *stage) {
			for i := range limits.Default.GCBatch + 1 {
				s.Copy().Keep(strconv.Itoa(i), tombstone)
			}
		},
	} {
		s := newStage(1, stable(1, 1, 2, 3), tombstone)
		prepare(s)
		s.runFor(0)
		snapshot := max(s.record.Horizon.Floor, tombstone.Tag.Time+1)
		s.collect(paxos.Ballot{})
		if h := s.record.Horizon; s.Copy().Tombstones() > 0 || h.Collected <= snapshot || h.Floor < h.Collected {
			t.Errorf("if %s, a floor of %d passes, or the honest one doesn't: %+v", name, snapshot, h)
		}
	}
}

// Only server 2 heard of an earlier round.
func TestARoundPassesTheFloorOfEveryMember(t *testing.T) {
	view := stable(1, 1, 2, 3)
	s, ahead := newStage(1, view, tombstone), newStage(2, view, tombstone)
	ahead.raiseHorizon(register.Horizon{Floor: 9})
	s.GC.Collect(1, 0)
	for !s.GC.round.floored {
		s.runFor(0)
		hold := last[*Hold](s.told)
		ahead.hear(1, hold)
		s.hear(2, last[*Holding](ahead.told))
		s.hear(3, &Holding{ID: hold.ID})
	}
	if floor := s.GC.round.floor; floor <= 9 || ahead.record.Horizon.Floor != floor {
		t.Fatalf("the round's floor is %d, and the member's %d", floor, ahead.record.Horizon.Floor)
	}
}

// The disk went back during a round, whose tombstones go before it has pulled them.
func TestACatchUpTakesNoFloorBeforeItsTombstones(t *testing.T) {
	old := recallAll(t, newStage(2, stable(1, 1, 2), tombstone))
	id := last[*List](old.told).ID
	old.hear(2, &Listing{ID: id, More: true, Entries: []register.Entry{{Name: "a"}}, Horizon: register.Horizon{Floor: 9}})
	if !old.missedDeletes(9) {
		t.Fatal("the first page of a listing makes the disk pass for whole")
	}
	if old.hear(2, &Listing{ID: id, Horizon: register.Horizon{Floor: 9}}); old.missedDeletes(9) {
		t.Fatal("the copy has not taken the floor at the end")
	}
}

// The first source had missed the end of a round, and the reclaim is cut short. The next source has dropped the tombstones.
func TestAReclaimTakesNoFloorBeforeItsTombstones(t *testing.T) {
	s := &stage{}
	s.Shard = NewShard(3, willing{s}, Record{View: swapped(), Since: 1})
	s.Wake()
	s.Newcomer.Reclaim(func() {})
	id := last[*List](s.told).ID
	s.hear(1, &Listing{ID: id, More: true, Entries: []register.Entry{{Name: "a"}}, Horizon: register.Horizon{Floor: 9}})
	if !s.missedDeletes(9) {
		t.Fatal("the first page of a listing makes the disk pass for whole")
	}
	if s.hear(1, &Listing{ID: id, Horizon: register.Horizon{Floor: 9}}); s.missedDeletes(9) {
		t.Fatal("the copy has not taken the floor at the end")
	}
}

// A round's floor once travelled as a tombstone, which some disks still have.
func TestTheTombstoneThatOnceCarriedAFloorIsCollected(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3), tombstone)
	s.Copy().Keep(register.InternalPrefix+"round", tombstone)
	s.runFor(0)
	if s.collect(paxos.Ballot{}); s.Copy().Names() > 0 {
		t.Errorf("%d tombstones are left", s.Copy().Names())
	}
}
