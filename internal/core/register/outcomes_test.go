package register

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// pagingStage is a sequencer with a page's worth of outcomes and an update under way. No peer answers it.
type pagingStage struct {
	stage
	now    time.Duration
	timers []pagingTimer
	pages  []string // that it has written
	o      *object
}

type pagingTimer struct {
	at time.Duration
	f  func()
}

func (s *pagingStage) Now() time.Duration { return s.now }

func (s *pagingStage) After(d time.Duration, f func()) {
	s.timers = append(s.timers, pagingTimer{s.now + d, f})
}

func (s *pagingStage) Save(name string, _ Version, synced func()) {
	if s.After(0, synced); strings.HasPrefix(name, pagePrefix) {
		s.pages = append(s.pages, name)
	}
}

func newPagingStage(chosen uint64) *pagingStage {
	s := &pagingStage{}
	s.Replica = NewReplica(1, s, s)
	s.SetView(quorum.View{Current: config(1, 1, 2, 3)}, always)
	s.o = s.activate("k")
	seq := &sequencer{state: leading, chosen: chosen, reading: 1}
	for i := range limits.Default.OutcomePage {
		seq.outcomes.record(outcome{id: Tag{Time: 100, Seq: uint64(i)}})
	}
	s.o.updates().sequencer = seq
	return s
}

// proposeFor does what each proposal does to the outcomes, ten times a second.
func (s *pagingStage) proposeFor(d time.Duration) {
	due := func(t pagingTimer) bool { return t.at <= s.now }
	for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
		s.tidyOutcomes(s.o, s.o.consensus.sequencer)
		for i := slices.IndexFunc(s.timers, due); i >= 0; i = slices.IndexFunc(s.timers, due) {
			f := s.timers[i].f
			s.timers = slices.Delete(s.timers, i, i+1)
			f()
		}
	}
}

func TestASequencerWritesNoPageUntilAProposalIsChosen(t *testing.T) {
	s := newPagingStage(0)
	if s.proposeFor(time.Second); len(s.pages) > 0 {
		t.Fatal("each sequencer of a duel would write this page")
	}
}

func TestASlowPageIsWrittenOnce(t *testing.T) {
	s := newPagingStage(1)
	if s.proposeFor(time.Minute); len(s.pages) != 1 {
		t.Fatalf("it has written %d pages of the same outcomes", len(s.pages))
	}
	s.Receive(2, &Message{Kind: Holds, Name: s.pages[0], Held: s.Entry(s.pages[0]).Tag, ConfigRange: always})
	if got := s.o.consensus.sequencer.outcomes; len(got.pages) != 1 || len(got.recent) > 0 {
		t.Fatalf("a quorum holds the page, and the state has %d pages and %d other outcomes", len(got.pages), len(got.recent))
	}
}
