package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// These races between stand-ins and tombstone GC are too rare for the simulator's seeds.

// willing is a stage that accepts invitations, and is linked to everyone.
type willing struct{ *stage }

func (willing) MayStandIn() bool   { return true }
func (willing) Linked() quorum.Set { return quorum.Set{1, 2, 3, 4} }
func (willing) LoadMany(names []string, done func([]register.Version)) {
	done(make([]register.Version, len(names)))
}

// swapped is configuration 3, in which server 4 stands in for server 3.
func swapped() quorum.View {
	view := stable(3, 1, 2, 4)
	view.Current.StandIns = []quorum.StandIn{{ID: 4, For: 3}}
	return view
}

// newStandIn is server 4, invited by a member that has a floor and has yet to raise its fence.
func newStandIn() *stage {
	s := &stage{}
	s.Shard = NewShard(4, willing{s}, Record{View: stable(2, 1, 2, 3)})
	s.Wake()
	s.hear(1, &Invite{Out: 3, Horizon: register.Horizon{Floor: tombstone.Tag.Time + 1}})
	s.Learn(swapped())
	return s
}

func TestAStandInHasAFenceThoughItsInviterHadNone(t *testing.T) {
	standIn := newStandIn()
	restarted := &stage{}
	restarted.Shard = NewShard(4, restarted, standIn.record)
	restarted.Wake()
	for _, s := range []*stage{standIn, restarted} {
		newStage(3, stable(1, 1, 2, 3), ghost).haunt(s)()
		if !s.Serves() || s.Copy().Entry("k").Tag == ghost.Tag {
			t.Fatal("the stand-in has no vote, or the deleted value is back")
		}
	}
}

// warmer is willing, and copies at once.
type warmer struct{ willing }

func (warmer) Pace(f func() background.Work) { f() }
func (warmer) DropObjects()                  {}

func TestANewcomerThatStandsInKeepsWhatItHasWarmed(t *testing.T) {
	s := &stage{}
	s.Shard = NewShard(4, warmer{willing{s}}, Record{View: stable(2, 1, 2, 3)})
	s.Wake()
	s.Newcomer.Join(3)
	source, id := s.Puller.pulls[0].from, s.Puller.pulls[0].id
	s.hear(source, &Listing{ID: id, More: true, Entries: []register.Entry{{Name: "k", Tag: ghost.Tag}}})
	s.hear(source, &Values{ID: id, Objects: []Object{{"k", ghost}}})
	s.hear(1, &Invite{Out: 3})
	s.hear(source, &Listing{ID: id}) // the last page, which must not end a warm-up any more
	if s.Complete() || s.Warming() || len(s.Puller.pulls)+len(s.Puller.gathers) > 0 {
		t.Fatal("the newcomer has not turned into a stand-in")
	}
	if s.Learn(swapped()); !s.Newcomer.NeedsBackfill() || s.Copy().Entry("k").Tag != ghost.Tag {
		t.Fatal("the stand-in has no backfill to do, or must begin it from nothing")
	}
}

// Its backfill may draw on the leaver's copy, which takes no part in a GC.
func TestAStandInBlocksTombstoneGC(t *testing.T) {
	s := newStandIn()
	s.hear(1, &Hold{ID: 7, Entries: []register.Entry{{Name: "k", Tag: tombstone.Tag, Deleted: true}}})
	if last[*Holding](s.told) != nil {
		t.Fatal("a stand-in took part in a GC")
	}
}

func TestAKeptCopyThatMissedATombstoneGCStaysOut(t *testing.T) {
	for _, fence := range []uint64{0, 3} {
		s := &stage{}
		s.Shard = NewShard(3, willing{s}, Record{View: swapped(), Since: 1})
		s.Wake()
		s.Copy().Keep("k", ghost)
		s.Newcomer.Reclaim(func() {})
		s.hear(1, &Listing{ID: last[*List](s.told).ID, Horizon: register.Horizon{Fence: fence}})
		if consented := s.record.Consent != nil; consented != (fence == 0) {
			t.Fatalf("with the source's fence at %d, consent is %v", fence, consented)
		}
	}
}

// Server 3 consented in configuration 2 and crashed. It was chosen, and voted out, while it was down.
func TestAKeptCopyMayRejoinThoughItNeverSawItselfAMember(t *testing.T) {
	view := swapped()
	view.Current.Number = 4
	s := &stage{}
	s.Shard = NewShard(3, willing{s}, Record{View: view, Since: 3})
	s.Wake()
	s.Newcomer.Reclaim(func() {})
	s.hear(1, &Listing{ID: last[*List](s.told).ID, Horizon: register.Horizon{Fence: 2}})
	if s.record.Consent == nil {
		t.Fatal("a GC from before its warm-up kept it out")
	}
}

// A change of view ends one reclaim, and the next begins at once.
func TestAnInterruptedReclaimLeavesTheNextItsChecks(t *testing.T) {
	s, next := &stage{}, swapped()
	s.Shard = NewShard(3, willing{s}, Record{View: swapped(), Since: 1})
	s.Wake()
	s.Copy().Keep("k", ghost)
	s.Newcomer.Reclaim(func() {})
	next.Current.Number++
	s.Learn(next)
	s.Newcomer.Reclaim(func() {})
	s.runFor(2 * timing.Resend)
	if s.Role() != roleReclaiming {
		t.Fatalf("the copy is %v, while its reclaim is under way", s.Role())
	}
	s.hear(1, &Listing{ID: last[*List](s.told).ID, Horizon: register.Horizon{Fence: 3}})
	if s.record.Consent != nil {
		t.Fatal("a copy that missed a tombstone GC rejoins")
	}
}
