package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Replies to a proposer's first ballot arrive after it has begun a second. Their
// senders may have promised or accepted a rival's ballot in between.
func TestRepliesToAnOldBallotDoNotCount(t *testing.T) {
	s := newStage(1, stable(1, 1, 2, 3), ghost)
	next := s.nextConfig([]quorum.ServerID{1, 2, 4})
	s.Agreement.propose(next)
	old := last[*Prepare](s.told).Ballot
	s.Agreement.propose(next)
	current := last[*Prepare](s.told).Ballot
	s.runFor(0)

	s.hear(2, &Promise{Ballot: old})
	if last[*Accept](s.told) != nil {
		t.Fatal("a promise to an old ballot began phase 2")
	}
	s.hear(3, &Promise{Ballot: current})
	s.hear(2, &Accepted{Ballot: old})
	if s.View().Joint() {
		t.Fatal("an acceptance of an old ballot decided the successor")
	}
	s.hear(3, &Accepted{Ballot: current})
	if !s.View().Joint() {
		t.Fatal("a majority of the current ballot decided nothing")
	}
}
