package update

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

var (
	swap   = Update{Action: Put, Condition: IfVersion}
	create = Update{Action: Put, Condition: IfAbsent}
)

func (s *sequencer) note(origin quorum.ServerID, u Update, verdict Verdict) {
	s.noteOutcome(request{update: &u, origin: origin}, Result{Verdict: verdict})
}

func TestAMemberThatKeepsLosingIsDueATurn(t *testing.T) {
	const near, far = 1, 2
	var s sequencer
	s.note(far, create, ConditionFailed) // which must not hide the swaps that it loses
	for range turnAfter {
		if s.outcomes.losers.next(IfVersion) != 0 {
			t.Fatal("a turn came early")
		}
		s.note(far, swap, ConditionFailed)
		s.note(near, Update{Action: Add}, Applied)
		s.note(near, create, Applied)
		s.note(near, swap, Applied)
		s.note(near, swap, ConditionFailed)
	}
	if next := s.outcomes.losers.next(IfVersion); next != far {
		t.Fatalf("the turn is %v's", next)
	}
	if _, adopted, ok := decodeProposal(encodeProposal(register.Version{}, &s.outcomes)); !ok || !slices.Equal(adopted.losers, s.outcomes.losers) {
		t.Errorf("the next sequencer finds %+v", adopted.losers)
	}
	s.turn.held = []request{{update: &swap, origin: near}}
	if s.note(far, swap, Applied); s.outcomes.losers.next(IfVersion) != 0 || len(s.turn.held) > 0 || len(s.ready) != 1 {
		t.Errorf("the turn didn't end with a win: %+v, %+v", s.turn, s.outcomes.losers)
	}
}

func TestOneWaitServesEveryMemberThatIsDue(t *testing.T) {
	var s sequencer
	for origin := range quorum.ServerID(4) {
		s.note(origin+1, swap, ConditionFailed)
	}
	for range turnAfter {
		s.note(5, swap, Applied)
	}
	s.turn.held = []request{{update: &swap, origin: 5}, {update: &swap, origin: 3}}
	if s.forfeit(IfVersion); s.outcomes.losers.next(IfVersion) != 3 || len(s.outcomes.losers) != 1 {
		t.Errorf("after a wait in which only member 3 sent a put, the losers are %+v", s.outcomes.losers)
	}
}
