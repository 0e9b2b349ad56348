package update

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// A promise can come by a copy from another member, with no Prepare that would end the sequencer.
func TestALateVoteKeepsAPromiseThatWasCopiedMeanwhile(t *testing.T) {
	for _, outbid := range []bool{false, true} {
		s := newStage()
		s.space.Transactions = true
		place := s.Subject("k")
		s.update(&Update{Action: Put, Value: counter(1), TTL: time.Hour, Unstamped: true})
		ballot := s.last(Prepare).Tag
		s.hear(2, register.Version{}, Message{Kind: Promise, Ballot: ballot, Epoch: three.Epoch(), TakesOffers: true})
		offer := s.last(Offer)
		if offer == nil || s.last(Propose) != nil || !s.disk[ProposalRecord(place)].Tag.IsZero() {
			t.Fatalf("before any answer it has offered %v, and stored %v", offer, s.disk[ProposalRecord(place)].Tag)
		}
		if outbid {
			s.copy.Keep(promisePrefix+place, tombstone(register.Tag{Time: ballot.Time + 1, Boot: 3}))
		}
		s.clockChecked()
		s.run()
		if voted := s.disk[ProposalRecord(place)].Tag == offer.Tag; voted == outbid {
			t.Errorf("outbid: %t; voted: %t", outbid, voted)
		}
	}
}
