package reconfig

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// These are ways for a deleted value to come back that the simulator's seeds
// reach too seldom to guard. Each is played by hand.

// stage is one server. Its disk is instant, and its timers run when told to.
type stage struct {
	Host // what no script needs is left nil
	*Shard
	told   []Message
	sent   []*register.Message
	now    time.Duration
	timers []timer
	seq    uint64

	space space.Space
}

type timer struct {
	at  time.Duration
	run func()
}

func (s *stage) Send(_ quorum.ServerID, m register.Message) bool {
	s.sent = append(s.sent, &m)
	return true
}
func (s *stage) Tell(_ quorum.ServerID, m Message)           { s.told = append(s.told, m) }
func (s *stage) Peer(quorum.ServerID) health.Peer            { return health.Peer{} }
func (s *stage) Save(_ string, _ register.Version, f func()) { s.After(0, f) }
func (s *stage) AfterSync(f func())                          { s.After(0, f) }
func (s *stage) After(d time.Duration, f func())             { s.timers = append(s.timers, timer{s.now + d, f}) }
func (s *stage) Now() time.Duration                          { return s.now }
func (s *stage) Jitter(d time.Duration) time.Duration        { return d }
func (s *stage) Unique() (boot, seq uint64)                  { s.seq++; return 1, s.seq }
func (s *stage) SinceClockJump() time.Duration               { return time.Hour }
func (s *stage) TimeConfirmed() bool                         { return true }
func (s *stage) Space() *space.Space                         { return &s.space }
func (s *stage) HedgeBudget() *register.HedgeBudget          { return new(register.HedgeBudget) }
func (s *stage) KeepLogRecord(votelog.Record)                {}
func (s *stage) Limits() *limits.Limits                      { return &limits.Default }
func (s *stage) SaveRecord(Record)                           {}
func (s *stage) Remove(string)                               {}
func (s *stage) Failing(quorum.ServerID) bool                { return false }
func (s *stage) Opened()                                     {}
func (s *stage) Entered()                                    {}
func (s *stage) Reached(Step)                                {}

func (s *stage) runFor(d time.Duration) {
	for end := s.now + d; s.now <= end; {
		i := slices.IndexFunc(s.timers, func(t timer) bool { return t.at <= s.now })
		if i < 0 {
			s.now += time.Millisecond
			continue
		}
		run := s.timers[i].run
		s.timers = slices.Delete(s.timers, i, i+1)
		run()
	}
}

func (s *stage) hear(from quorum.ServerID, m Message) {
	s.Receive(from, s.View().Epoch(), m)
	s.runFor(0)
}

// last returns the latest M that was told, or nil.
func last[M Message](told []Message) (found M) {
	for _, m := range told {
		if m, ok := m.(M); ok {
			found = m
		}
	}
	return found
}

func stable(number uint64, members ...quorum.ServerID) quorum.View {
	return quorum.View{Current: quorum.Config{Number: number, Members: members}}
}

var (
	// ghost was made by an update, so that only the fence keeps it out. A plain write is also missed by the GC.
	ghost     = register.Version{Tag: register.Tag{Time: 1, RMW: 1}, Value: register.Value{Data: []byte("deleted")}}
	tombstone = register.Version{Tag: register.Tag{Time: 2}, Value: register.Value{Deleted: true}}
)

func newStage(self quorum.ServerID, view quorum.View, v register.Version) *stage {
	s := &stage{}
	s.Shard = NewShard(self, s, Record{View: view, Since: 1})
	s.Wake()
	s.Copy().Keep("k", v)
	s.runFor(0)
	return s
}

// collect plays the other two members' parts in a tombstone GC by server 1. Server 2 may
// have accepted the same members already, under an earlier ballot.
func (s *stage) collect(earlier paxos.Ballot) {
	c := s.View().Current
	s.GC.Collect(1, 0)
	for !s.GC.round.floored {
		s.othersHold()
	}
	s.othersHold()
	for _, id := range c.Members[1:] {
		s.hear(id, &Listing{ID: s.Puller.pulls[0].id})
	}
	ballot := last[*Prepare](s.told).Ballot
	s.hear(2, &Promise{Ballot: ballot, Accepted: earlier, Members: c.Members})
	s.hear(2, &Accepted{Ballot: ballot})
	s.Learn(stable(c.Number+1, c.Members...))
	s.runFor(3 * timing.Retire)
}

// othersHold has the other members answer the latest round of step 1.
func (s *stage) othersHold() {
	s.runFor(0)
	round := last[*Hold](s.told).ID
	for _, id := range s.View().Current.Members[1:] {
		s.hear(id, &Holding{ID: round})
	}
}

// haunt has a copy that missed the delete answer an old read of server 1's.
func (s *stage) haunt(victim *stage) (deliver func()) {
	s.ReceiveRegister(1, 2, &register.Message{Kind: register.Query, Name: "k", Flags: register.WantValue, ConfigRange: quorum.ConfigRange{From: 1, To: 2}})
	store := s.sent[slices.IndexFunc(s.sent, func(m *register.Message) bool { return m.Kind == register.Store })]
	epoch := s.View().Epoch()
	return func() { victim.ReceiveRegister(s.self, epoch, store) }
}

// Server 3 missed the delete and was removed, so the GC goes ahead without
// it. It still has its copy when it hears of the GC's configuration.
func TestRemovedCopyCannotPassTheFence(t *testing.T) {
	member, removed := newStage(1, stable(2, 1, 2, 4), tombstone), newStage(3, stable(1, 1, 2, 3), ghost)
	member.collect(paxos.Ballot{})
	if member.Copy().Tombstones() != 0 {
		t.Fatal("the tombstone was not dropped")
	}
	removed.Learn(member.View())
	removed.haunt(member)()
	if member.Copy().Entry("k").Tag == ghost.Tag {
		t.Fatal("the deleted value is back")
	}
}

// Server 3 decided a successor with the same members, sent the old value in the
// joint view, and lost that view in a crash. Only then did it get the tombstone.
func TestTombstoneGCNeedsASuccessorChosenAfterIt(t *testing.T) {
	view := stable(1, 1, 2, 3)
	member, crashed := newStage(1, view, tombstone), newStage(3, view, ghost)
	crashed.Learn(quorum.View{Current: view.Current, Next: stable(2, 1, 2, 3).Current})
	deliver := crashed.haunt(member)
	member.collect(paxos.Ballot{Round: 1})
	if member.View().Current.Number != 2 {
		t.Fatal("no successor was chosen")
	}
	deliver()
	if member.Copy().Entry("k").Tag == ghost.Tag {
		t.Fatal("the deleted value is back")
	}
}

func TestAFencedSenderIsToldOfTheView(t *testing.T) {
	view := stable(1, 1, 2, 3)
	member, asleep := newStage(1, view, tombstone), newStage(3, view, ghost)
	member.collect(paxos.Ballot{})
	member.told = nil
	asleep.haunt(member)()
	if last[*Notice](member.told) == nil {
		t.Fatal("it was ignored in silence")
	}
}

func TestOneRoundCollectsAFloodOfDeletes(t *testing.T) {
	member := newStage(1, stable(1, 1, 2, 3), tombstone)
	for i := range 2 * limits.Default.GCBatch {
		member.Copy().Keep(strconv.Itoa(i), tombstone)
	}
	member.runFor(0)
	member.collect(paxos.Ballot{})
	if member.Copy().Tombstones() > 0 {
		t.Fatalf("%d tombstones are left", member.Copy().Tombstones())
	}
}

func TestAFloodOfTombstonesTakesFewRoundTripsAndHasADeadline(t *testing.T) {
	for _, pages := range []int{8, 64} {
		member := newStage(1, stable(1, 1, 2, 3), tombstone)
		for i := range pages * limits.Default.GCBatch {
			member.Copy().Restore(register.Entry{Name: strconv.Itoa(i), Tag: tombstone.Tag, Deleted: true})
		}
		holds := 0
		for member.GC.Collect(1, 0); !member.GC.round.floored; holds++ {
			member.othersHold()
		}
		if _, flood := member.GC.Flood(); holds > 10 || flood != (pages > 8) {
			t.Errorf("%d pages take %d round trips, and flood is %v", pages, holds, flood)
		}
	}
}

// A write below the floor may be on one member alone. If it stayed there, an update could
// create the object above it, and both would seem to have found the object absent.
func TestTombstoneGCWaitsUntilEveryMemberHasCaughtUp(t *testing.T) {
	member := newStage(1, stable(1, 1, 2, 3), tombstone)
	member.GC.Collect(1, 0)
	member.othersHold()
	member.othersHold()
	if last[*Prepare](member.told) != nil {
		t.Fatal("the GC went on before server 1 had heard what the others hold")
	}
}

// A proposal that was chosen and never stored would bring the object back, once its tombstone had gone.
func TestATombstoneStaysWhileItsObjectHasAProposal(t *testing.T) {
	member := newStage(2, stable(1, 1, 2, 3), tombstone)
	member.Copy().Keep(register.InternalPrefix+"ak", ghost)
	member.hear(1, &Hold{ID: 1, Entries: []register.Entry{member.Copy().Entry("k")}})
	if answer := last[*Holding](member.told); answer == nil || len(answer.Staying) != 1 {
		t.Fatal("the member agreed to drop it")
	}
}

func TestAProposalKeepsOnlyItsOwnTombstone(t *testing.T) {
	member := newStage(2, stable(1, 1, 2, 3), tombstone)
	member.Copy().Keep(register.InternalPrefix+"ak", ghost)
	busy := member.Copy().Entry("k")
	idle := register.Entry{Name: "l", Tag: busy.Tag, Deleted: true}
	member.hear(1, &Hold{ID: 1, Entries: []register.Entry{busy, idle}})
	answer := last[*Holding](member.told)
	if answer == nil || !slices.Equal(answer.Staying, []register.Entry{busy}) {
		t.Fatalf("the member answered %+v", answer)
	}

	collector := newStage(1, stable(1, 1, 2, 3), tombstone)
	collector.GC.Collect(1, 0)
	collector.hear(2, &Holding{ID: collector.GC.round.id, Staying: answer.Staying})
	if page := collector.GC.round.pages[0]; len(page) > 0 {
		t.Fatalf("the collector will still drop %v", page)
	}
}

// A GC raises the floor above its tombstones, and a retry can't finish a write whose tag is under the floor.
func TestTombstonesOutliveTheRetryWindow(t *testing.T) {
	for age, collects := range map[time.Duration]bool{50 * time.Microsecond: true, timing.RetryWindow: false} {
		s := newStage(1, quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}}, tombstone)
		if s.GC.Collect(1, age); (s.GC.round != nil) != collects {
			t.Errorf("with an age of %v, the GC is %+v", age, s.GC.round)
		}
	}
}

// The GC's proposal gets no answer. It is not repeated, and the view may never change again.
func TestAFailedGCKeepsNoListOfTombstones(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3), tombstone)
	s.GC.Collect(1, 0)
	s.othersHold()
	s.othersHold()
	for _, id := range s.View().Current.Members[1:] {
		s.hear(id, &Listing{ID: s.Puller.pulls[0].id})
	}
	if s.runFor(timing.CollectStep + timing.Resend); s.GC.round != nil || s.Agreement.proposal.prepared != nil {
		t.Fatal("the shard still holds the GC")
	}
}

// The member has been removed, and the first that it hears of that is a later joint view.
func TestATombstoneGCEndsWithItsCopy(t *testing.T) {
	member := newStage(1, stable(1, 1, 2, 3), tombstone)
	member.GC.Collect(1, 0)
	member.Learn(quorum.View{Current: stable(2, 2, 3, 4).Current, Next: stable(3, 2, 3, 5).Current})
	member.beginRetiring()
	member.drop()
	member.runFor(2 * timing.Resend) // the round's timer must not look for the copy
}

func (s *stage) DropObjects() {}

// The write's retry may yet move a version that only a minority has seen. Nobody may see it expire before that.
func TestAMemberObjectsToSweepingAVersionThatItLacks(t *testing.T) {
	member := newStage(2, stable(1, 1, 2, 3), ghost)
	member.hear(1, &Sweep{ID: 1, Entries: []register.Entry{{Name: "k", Tag: register.Tag{Time: 5}}}, Ballots: []register.Tag{{}}})
	if len(last[*Objections](member.told).Entries) != 1 {
		t.Fatal("it agreed")
	}
}

func TestAFailedGCOfALargeShardDoesNotWaitForAFill(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3), tombstone)
	s.GC.Collect(1, 0)
	s.othersHold()
	s.othersHold()
	for i := range 4 * limits.Default.ListingPage {
		s.Copy().Keep(strconv.Itoa(i), ghost)
	}
	for _, id := range s.View().Current.Members[1:] {
		s.hear(id, &Listing{ID: s.Puller.pulls[0].id})
	}
	if s.runFor(timing.CollectStep + timing.Resend); last[*Prepare](s.told) == nil || s.GC.round != nil {
		t.Fatal("the round has made no proposal, or still keeps the next from beginning")
	}
}

func (*stage) Unanswered(quorum.ServerID, time.Duration) {}
