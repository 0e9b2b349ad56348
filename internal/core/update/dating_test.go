package update

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// offeringStage has offered a put with a time to live, and has had no answer.
func offeringStage(t *testing.T) (s *stage, offer *register.Message) {
	s = newStage()
	s.space.Transactions = true
	s.update(&Update{Action: Put, Value: counter(1), TTL: time.Hour, Unstamped: true})
	s.hear(2, register.Version{}, Message{Kind: Promise, Ballot: s.last(Prepare).Tag, Epoch: three.Epoch(), TakesOffers: true})
	if offer = s.last(Offer); offer == nil || s.last(Propose) != nil || !s.ownProposal().IsZero() {
		t.Fatalf("before any answer it has offered %v, and stored %v", offer, s.ownProposal())
	}
	return s, offer
}

func (s *stage) ownProposal() register.Tag { return s.disk[ProposalRecord(s.Subject("k"))].Tag }

// Meanwhile a pong has set the clock right.
func TestAnOfferHasTheEarliestDateThatIsUnchecked(t *testing.T) {
	s, first := offeringStage(t)
	decided := s.time
	s.now, s.time = s.now+timing.Slack, s.time+micros(time.Minute)
	s.update(&Update{Action: Put, Value: counter(2)})
	if second := s.last(Offer); second.Tag == first.Tag || second.Payload.(*Message).Round != decided {
		t.Errorf("after %v at %d it has offered %v at %d", first.Tag, decided, second.Tag, second.Payload.(*Message).Round)
	}
}

// A promise can come by a copy from another member, with no Prepare that would end the sequencer.
func TestALateVoteKeepsAPromiseThatWasCopiedMeanwhile(t *testing.T) {
	for _, outbid := range []bool{false, true} {
		s, offer := offeringStage(t)
		if outbid {
			s.copy.Keep(promisePrefix+s.Subject("k"), tombstone(register.Tag{Time: offer.Tag.Time + 1, Boot: 3}))
		}
		s.clockChecked()
		s.run()
		if voted := s.ownProposal() == offer.Tag; voted == outbid {
			t.Errorf("outbid: %t; voted: %t", outbid, voted)
		}
	}
}
