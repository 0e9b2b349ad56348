package update

import (
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// withFullPage makes a sequencer with a page's worth of outcomes and an update under way. No peer answers it.
func (s *stage) withFullPage(chosen uint64) *sequencer {
	o := s.open("k")
	o.sequencer = &sequencer{object: o, state: leading, chosen: chosen, reading: 1}
	for i := range s.limits.OutcomePage {
		o.sequencer.outcomes.record(outcome{id: register.Tag{Time: 100, Seq: uint64(i)}})
	}
	return o.sequencer
}

// proposeFor does what each proposal does to the outcomes, ten times a second. It returns the pages that are written.
func (s *stage) proposeFor(seq *sequencer, d time.Duration) (pages []string) {
	for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
		seq.tidyOutcomes()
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
	if pages := s.proposeFor(s.withFullPage(0), time.Second); len(pages) > 0 {
		t.Fatal("each sequencer of a duel would write this page")
	}
}

func TestASlowPageIsWrittenOnce(t *testing.T) {
	s := newStage()
	seq := s.withFullPage(1)
	pages := s.proposeFor(seq, time.Minute)
	if len(pages) != 1 {
		t.Fatalf("it has written %d pages of the same outcomes", len(pages))
	}
	s.copy.Receive(2, &register.Message{Kind: register.Holds, Name: pages[0], Held: s.copy.Entry(pages[0]).Tag, ConfigRange: always})
	if got := seq.outcomes; len(got.pages) != 1 || len(got.recent) > 0 {
		t.Fatalf("a quorum holds the page, and the state has %d pages and %d other outcomes", len(got.pages), len(got.recent))
	}
}
