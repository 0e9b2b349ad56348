package update

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// Server 1 has only the tag of a proposal, and server 2 has none. The proposal may have been chosen.
func TestALostProposalBlocksUpdatesOnlyUntilAPlainWrite(t *testing.T) {
	base, lost := register.Version{Tag: register.Tag{Time: 70}, Value: counter(5)}, &Update{ID: register.Tag{Time: 60}, Action: Add, Delta: 1}
	before := newStage()
	before.copy.Keep("k", base)
	before.run()
	before.lead(outcomes{}, lost, func(Result) {})

	for _, overwritten := range []bool{false, true} {
		s := newStage()
		s.copy.KeepTag(proposalPrefix+"k", before.last(Propose).Tag)
		if s.copy.Keep("k", base); overwritten {
			s.copy.Keep("k", register.Version{Tag: register.Tag{Time: 80}, Value: counter(0)})
		}
		s.run()
		s.update(&Update{ID: register.Tag{Time: 90}, Action: Add, Delta: 1})
		s.answerQuery()
		s.hear(2, register.Version{}, Message{Kind: Promise, Ballot: s.last(Prepare).Tag, Epoch: three.Epoch()})
		s.now += 2 * time.Second // it prepares again, now that it has read
		s.run()

		if proposed := s.last(Propose) != nil; proposed != overwritten {
			t.Fatalf("overwritten=%v, and proposed=%v", overwritten, proposed)
		}
		if got := s.objects["k"].sequencer; overwritten && (got.outcomes.forgotten <= lost.ID.Time || string(got.current.Value.Data) != "1") {
			t.Errorf("the counter is %q, and the lost update could be applied again after %d", got.current.Value.Data, got.outcomes.forgotten)
		}
	}
}
