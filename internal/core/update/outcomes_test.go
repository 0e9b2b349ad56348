package update

import (
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// withFullPage makes a sequencer with a page's worth of outcomes and an update under way. No peer answers it.
func (s *stage) withFullPage(won bool) *sequencer {
	o := s.open("k")
	o.sequencer = &sequencer{object: o, state: leading, won: won, reading: 1}
	for i := range s.limits.OutcomePage {
		o.sequencer.outcomes.record(outcome{id: register.Tag{Time: 100, Seq: uint64(i)}})
	}
	return o.sequencer
}

// proposeFor does what each proposal does to the outcomes, ten times a second. It returns the pages that are written.
func (s *stage) proposeFor(seq *sequencer, d time.Duration) (pages []string) {
	for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
		seq.startPage()
		s.run()
	}
	for name := range s.disk {
		if strings.HasPrefix(name, pagePrefix) {
			pages = append(pages, name)
		}
	}
	return pages
}

func TestASequencerWritesNoPageUntilAProposalIsChosen(t *testing.T) {
	s := newStage()
	if pages := s.proposeFor(s.withFullPage(false), time.Second); len(pages) > 0 {
		t.Fatal("each sequencer of a duel would write this page")
	}
}

func TestASlowPageIsWrittenOnce(t *testing.T) {
	s := newStage()
	seq := s.withFullPage(true)
	pages := s.proposeFor(seq, time.Minute)
	if len(pages) != 1 {
		t.Fatalf("it has written %d pages of the same outcomes", len(pages))
	}
	s.copy.Receive(2, &register.Message{Kind: register.Holds, Name: pages[0], Held: s.copy.Entry(pages[0]).Tag, ConfigRange: always})
	if got := seq.outcomes; len(got.pages) != 1 || len(got.recent) > 0 {
		t.Fatalf("a quorum holds the page, and the state has %d pages and %d other outcomes", len(got.pages), len(got.recent))
	}
}

// lead makes server 1 the sequencer of an absent object, from a state that server 2 has accepted.
func (s *stage) lead(state outcomes, first *Update, done func(Result)) *sequencer {
	s.Update("k", first, time.Hour, done)
	s.run()
	s.answerQuery()
	adopted := register.Version{Tag: register.Tag{Time: 1, Boot: 2, RMW: 1}, Value: encodeProposal(register.Version{}, &state)}
	s.hear(2, adopted, Message{Kind: Promise, Ballot: s.last(Prepare).Tag, Epoch: three.Epoch()})
	s.answerQuery()
	return s.objects["k"].sequencer
}

// acceptAll has server 2 accept the latest proposal, and lets the next one fall due.
func (s *stage) acceptAll() {
	s.hear(2, register.Version{Tag: s.last(Propose).Tag}, Message{Kind: Accepted, Epoch: three.Epoch()})
	s.now += 20 * time.Millisecond
	s.run()
}

// A busy object forgets outcomes that are younger than the window. Had a late update been given a date
// in the future, forgetting it would have refused every other update until then.
func TestALateUpdateIsNotDatedInTheFuture(t *testing.T) {
	s := newStage()
	var res Result
	s.lead(outcomes{forgotten: s.Time() - 10}, &Update{ID: register.Tag{Time: 1}, Action: Add}, func(r Result) { res = r })
	if s.acceptAll(); res.Status != OutOfWindow || res.Version.Tag.Time != s.Time() {
		t.Fatalf("at %d, the update has ended as %+v", s.Time(), res)
	}
}

// No peer stores the first page for a while. The sequencer must wait for it, and forget nothing.
func TestABurstOfUpdatesForgetsNoOutcome(t *testing.T) {
	for _, adopted := range []int{0, limits.Default.RecentOutcomes} {
		s, state := newStage(), outcomes{}
		for i := range adopted {
			state.record(outcome{id: register.Tag{Time: 50, Boot: 2, Seq: uint64(i)}})
		}
		seq, burst := s.lead(state, &Update{ID: register.Tag{Time: 50}, Action: Add}, func(Result) {}), 2*s.limits.RecentOutcomes
		for i := range burst {
			seq.ready = append(seq.ready, request{update: &Update{ID: register.Tag{Time: 50, Boot: 1, Seq: uint64(i)}, Action: Add}, origin: 2})
		}
		for round := range 100 {
			if s.acceptAll(); len(seq.outcomes.recent) > s.limits.RecentOutcomes {
				t.Fatalf("a proposal has %d outcomes", len(seq.outcomes.recent))
			}
			for name, v := range s.disk {
				if round > 30 && strings.HasPrefix(name, pagePrefix) {
					s.copy.Receive(2, &register.Message{Kind: register.Holds, Name: name, Held: v.Tag, ConfigRange: always})
				}
			}
		}
		if got := seq.outcomes; got.forgotten != 0 || len(got.byID) != adopted+1+burst {
			t.Errorf("%d of %d outcomes are on record, and all before %d are forgotten", len(got.byID), adopted+1+burst, got.forgotten)
		}
	}
}

// No member can read the page, so a read of it never ends.
func TestAPageThatIsTooOldToMatterIsNotRead(t *testing.T) {
	s := newStage()
	s.time += 2 * s.window()
	seq := s.lead(outcomes{pages: []page{{number: 7, newest: 50}}}, addOne, func(Result) {})
	if s.last(Propose) == nil || seq.outcomes.forgotten <= 50 {
		t.Fatalf("the sequencer is in state %d, with %+v", seq.state, seq.outcomes)
	}
}

func TestAnUpdateThatNobodyWaitsForIsNotProposed(t *testing.T) {
	s := newStage()
	seq := s.lead(outcomes{}, &Update{ID: register.Tag{Time: 50}, Action: Add}, func(Result) {})
	late := register.Tag{Time: 50, Boot: 1}
	s.acceptAll()
	seq.ready = append(seq.ready, request{update: &Update{ID: late, Action: Add}, origin: 2, deadline: s.Now() - 1})
	seq.proposeSoon()
	if s.acceptAll(); seq.outcomes.byID[late].id == late || len(seq.ready) > 0 {
		t.Fatal("it was applied, or is still waiting")
	}
}

func TestASequencerWithNoRoomWritesAPageAsSoonAsItHasWon(t *testing.T) {
	s, state := newStage(), outcomes{}
	for i := range s.limits.RecentOutcomes {
		state.record(outcome{id: register.Tag{Time: 50, Boot: 2, Seq: uint64(i)}})
	}
	seq := s.lead(state, &Update{ID: register.Tag{Time: 50}, Action: Add}, func(Result) {})
	s.hear(2, register.Version{Tag: s.last(Propose).Tag}, Message{Kind: Accepted, Epoch: three.Epoch()})
	if !seq.outcomes.paging {
		t.Fatal("it waits for a timer")
	}
}

// A page that is stored takes its outcomes off the front of recent. After a retirement, those would be newer ones, or none.
func TestAStateIsNotRetiredWhileAPageIsUnderWay(t *testing.T) {
	s := newStage()
	s.time += 2 * s.window()
	seq := s.lead(outcomes{}, &Update{Action: retire}, func(Result) {})
	s.acceptAll()
	seq.outcomes = outcomes{} // as if that had been an ordinary proposal
	for i := range s.limits.OutcomePage {
		seq.outcomes.record(outcome{id: register.Tag{Time: 50, Seq: uint64(i)}})
	}
	seq.startPage()
	seq.ready = append(seq.ready, request{update: &Update{Action: retire}, origin: 2})
	if seq.propose(1); !seq.outcomes.paging || len(seq.outcomes.recent) != s.limits.OutcomePage {
		t.Fatalf("with a page under way, the state is %+v", seq.outcomes)
	}
}

func TestASequencerProposesAsSoonAsItHasRoom(t *testing.T) {
	s, state := newStage(), outcomes{}
	for i := range s.limits.RecentOutcomes {
		state.record(outcome{id: register.Tag{Time: 50, Boot: 2, Seq: uint64(i)}})
	}
	seq := s.lead(state, &Update{ID: register.Tag{Time: 50}, Action: Add}, func(Result) {})
	s.hear(2, register.Version{Tag: s.last(Propose).Tag}, Message{Kind: Accepted, Epoch: three.Epoch()})
	if s.run(); seq.due {
		t.Fatal("a timer stands between the page and the next proposal, and may be late")
	}
}
