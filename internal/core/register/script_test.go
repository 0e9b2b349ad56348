package register

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// These are races across handovers that the simulator's seeds reach too seldom
// to guard. Each is played by hand against the copy on server 1.

// stage is a Host whose disk is instant and whose timers never run.
type stage struct {
	hedges HedgeBudget
	*Replica
	sent  []*Message
	syncs []func()
	seq   uint64
	kept  []votelog.Record

	space space.Space

	distance   time.Duration // from each server to the next
	unanswered quorum.Set
	elapsed    uint64
	overtaken  uint64
}

func (s *stage) KeepLogRecord(r votelog.Record) { s.kept = append(s.kept, r) }

func (s *stage) Send(_ quorum.ServerID, m Message) bool { s.sent = append(s.sent, &m); return true }
func (s *stage) Peer(id quorum.ServerID) health.Peer {
	return health.Peer{RTT: time.Duration(id) * (1 + s.distance), Timeout: time.Second}
}
func (s *stage) Save(_ string, _ Version, synced func())        { s.syncs = append(s.syncs, synced) }
func (s *stage) Remove(string)                                  {}
func (s *stage) Unrepaired(string, bool)                        {}
func (s *stage) Load(string, func(Version))                     {}
func (s *stage) AfterSync(f func())                             { f() }
func (s *stage) Space() *space.Space                            { return &s.space }
func (s *stage) HedgeBudget() *HedgeBudget                      { return &s.hedges }
func (s *stage) Unanswered(id quorum.ServerID, _ time.Duration) { s.unanswered.Add(id) }
func (s *stage) Limits() *limits.Limits                         { return &limits.Default }
func (s *stage) Now() time.Duration                             { return time.Second }
func (s *stage) Time() uint64                                   { return 100 + s.elapsed }
func (s *stage) TimeOvertaken() uint64                          { return s.overtaken }
func (s *stage) Watched(string) bool                            { return false }
func (s *stage) Indexed(Entry)                                  {}
func (s *stage) Synced(Entry)                                   {}
func (s *stage) Release(string) bool                            { return true }
func (s *stage) After(time.Duration, func())                    {}
func (s *stage) Unique() (boot, seq uint64)                     { s.seq++; return 1, s.seq }

func (s *stage) RaiseCutoff(cutoff uint64, synced func()) {
	s.SetHorizon(s.horizon.Max(Horizon{Cutoff: cutoff}))
	synced()
}

// first is a write's first attempt.
var first = Attempt{ID: tags.NewWriteID(1, 1), Born: 90, Until: 1000}

func config(number uint64, members ...quorum.ServerID) quorum.Config {
	return quorum.Config{Number: number, Members: members}
}

var always = quorum.ConfigRange{From: 1, To: 9}

func newStage(view quorum.View) *stage {
	s := &stage{}
	s.Replica = NewReplica(1, s, s, s)
	s.SetView(view, always)
	return s
}

func (s *stage) hear(from quorum.ServerID, m Message) {
	m.Name = "k"
	s.Receive(from, &m)
	for len(s.syncs) > 0 {
		synced := s.syncs[0]
		s.syncs = s.syncs[1:]
		synced()
	}
}

func (s *stage) said(kind Kind) bool {
	return slices.ContainsFunc(s.sent, func(m *Message) bool { return m.Kind == kind })
}

// Server 3 held a write, left the shard, dropped its copy and has joined again.
func TestDroppedCopyIsNoEvidence(t *testing.T) {
	s, tag := newStage(quorum.View{Current: config(3, 1, 2, 3)}), Tag{Time: 5}
	s.Restore(Entry{Name: "k", Tag: tag, Deleted: true})
	s.hear(3, Message{Kind: Holds, Held: tag, ConfigRange: quorum.ConfigRange{From: 1, To: 2}})

	ended := false
	s.Read("k", Tag{}, time.Hour, func(Result) { ended = true })
	s.hear(2, Message{Kind: Answer, Round: s.sent[0].Round, ConfigRange: always})
	if ended {
		t.Fatal("the read returned a version that only one member holds")
	}
	s.hear(3, Message{Kind: Holds, Held: tag, ConfigRange: quorum.ConfigRange{From: 3, To: 4}})
	if !ended {
		t.Fatal("the new copy's word doesn't count")
	}
}

// Server 2 made its offer before it was filled, and server 1 is the newcomer and
// never was. Only servers 3 and 4 may know the latest write.
func TestOfferFromRetiredConfigurationNeedsItsMajority(t *testing.T) {
	old, next := config(1, 2, 3, 4), config(2, 1, 2, 3)
	for _, base := range []uint64{1, 2} {
		s := newStage(quorum.View{Current: old, Next: next})
		s.SetView(quorum.View{Current: next}, always)
		s.hear(2, Message{Kind: Offer, Round: 7, Tag: Tag{Time: 5}, TagProposal: &votelog.Proposal{Tag: Tag{Time: 5}, Until: 6}, Base: base, ConfigRange: always})
		if accepted := s.said(Accept); accepted != (base == 2) {
			t.Errorf("an offer from configuration %d: accepted=%v", base, accepted)
		}
	}
}

// Server 2 passed the offer on before it was filled. By the time of the refusal
// the query has begun again without the old majority, so that vote is too old.
func TestOffersVotesEndWithTheirQuery(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3, 4, 5)})
	s.Write("k", Value{Deleted: true}, first, time.Hour, func(Result) {})
	offer := s.sent[0]
	s.SetView(quorum.View{Current: config(3, 1, 2, 3, 6, 7)}, always)
	round := s.sent[len(s.sent)-1].Round

	s.hear(3, Message{Kind: Refuse, Round: offer.Round, Via: quorum.Votes{{By: 2, ConfigRange: always}}, ConfigRange: always})
	s.hear(6, Message{Kind: Answer, Round: round, ConfigRange: always})
	if !s.Entry("k").Tag.IsZero() {
		t.Fatal("the write took a tag on two votes of five")
	}
	s.hear(7, Message{Kind: Answer, Round: round, ConfigRange: always})
	if s.Entry("k").Tag.IsZero() {
		t.Fatal("the write took no tag on three votes of five")
	}
}

// The others finished a delete before this write began, and server 1 is given the
// tombstone only after its own vote. Server 2 has dropped it by the time it answers.
func TestQueryThatOutlivesTombstoneGCStillFindsTheDelete(t *testing.T) {
	old, next, tombstone := config(1, 1, 2, 3), config(2, 1, 2, 3), Tag{Time: 500}
	s := newStage(quorum.View{Current: old})
	var written Tag
	s.Write("k", Value{Data: []byte("new")}, first, time.Hour, func(r Result) { written = r.Version.Tag })
	round := s.sent[0].Round

	s.hear(3, Message{Kind: Store, Tag: tombstone, Value: Value{Deleted: true}, ConfigRange: always})
	s.SetHorizon(Horizon{Floor: tombstone.Time + 1})
	s.SetView(quorum.View{Current: old, Next: next}, always)
	s.SetView(quorum.View{Current: next}, always)
	s.hear(2, Message{Kind: Answer, Round: round, ConfigRange: always})
	s.hear(2, Message{Kind: Refuse, Round: round, ConfigRange: always})
	if second := s.sent[len(s.sent)-1]; second.Kind == Offer {
		s.hear(2, Message{Kind: Accept, Round: second.Round, Tag: second.Tag, Held: second.Tag, ConfigRange: always})
	}
	s.hear(2, Message{Kind: Holds, Held: s.Entry("k").Tag, ConfigRange: always})
	if !tombstone.Less(written) {
		t.Fatalf("the write ended at %v, under an earlier delete at %v", written, tombstone)
	}
}

// Servers 1 and 2 are a majority of the old configuration only. A write that has finished
// in the new one may be known to servers 4 and 5 alone.
func TestOfferInAJointViewNeedsBothMajorities(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3), Next: config(2, 1, 4, 5)})
	s.hear(2, Message{Kind: Offer, Round: 7, Tag: Tag{Time: 5}, TagProposal: &votelog.Proposal{Tag: Tag{Time: 5}, Until: 6}, Base: 1, ConfigRange: always})
	if s.said(Accept) || !s.said(Offer) {
		t.Fatal("the offer was not passed on to a member of the new configuration")
	}
}
