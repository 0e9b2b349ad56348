package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Servers 4 and 5 are dead. Without server 3, only two of the other four would be up.
func TestARemovalNeedsAMajorityOfThoseWhoStay(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3, 4, 5), ghost)
	s.Agreement.RemoveMember(3)
	ballot := last[*Prepare](s.told).Ballot
	s.hear(2, &Promise{Ballot: ballot})
	s.hear(3, &Promise{Ballot: ballot})
	if last[*Accept](s.told) != nil {
		t.Fatal("it proposes a configuration that has no majority up")
	}
	if s.hear(4, &Promise{Ballot: ballot}); last[*Accept](s.told) == nil {
		t.Fatal("it does not go on once server 4 is back")
	}
}

// Server 4's replacement needs a ballot of its own, and gets none if the removal's keeps rising.
func TestARemovalThatIsNotViableKeepsItsBallot(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3, 4, 5), ghost)
	s.Agreement.RemoveMember(3)
	ballot := last[*Prepare](s.told).Ballot
	s.hear(2, &Promise{Ballot: ballot})
	s.hear(3, &Promise{Ballot: ballot})
	s.runFor(2 * timing.Resend)
	s.told = nil
	if s.Agreement.RemoveMember(3); last[*Prepare](s.told).Ballot != ballot {
		t.Fatalf("it went from ballot %v to %v", ballot, last[*Prepare](s.told).Ballot)
	}
	if s.hear(4, &Promise{Ballot: ballot}); last[*Accept](s.told) != nil {
		t.Fatal("it took the last attempt's promises for signs of life")
	}
}
