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
		if s.outcomes.losers.next(swap.contest()) != 0 {
			t.Fatal("a turn came early")
		}
		s.note(far, swap, ConditionFailed)
		s.note(near, Update{Action: Add}, Applied)
		s.note(near, create, Applied)
		s.note(near, swap, Applied)
		s.note(near, swap, ConditionFailed)
	}
	if next := s.outcomes.losers.next(swap.contest()); next != far {
		t.Fatalf("the turn is %v's", next)
	}
	if _, adopted, ok := decodeProposal(encodeProposal(register.Version{}, &s.outcomes)); !ok || !slices.Equal(adopted.losers, s.outcomes.losers) {
		t.Errorf("the next sequencer finds %+v", adopted.losers)
	}
	s.turns = []*turn{{held: []request{{update: &swap, origin: near}}}}
	if s.note(far, swap, Applied); s.outcomes.losers.next(swap.contest()) != 0 || len(s.turns) > 0 || len(s.ready) != 1 {
		t.Errorf("the turn didn't end with a win: %+v, %+v", s.turns, s.outcomes.losers)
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
	s.turns = []*turn{{held: []request{{update: &swap, origin: 5}, {update: &swap, origin: 3}}}}
	if s.forfeit(swap.contest()); s.outcomes.losers.next(swap.contest()) != 3 || len(s.outcomes.losers) != 1 {
		t.Errorf("after a wait in which only member 3 sent a put, the losers are %+v", s.outcomes.losers)
	}
}

func TestEachNameOfAPlaceHasItsOwnTurns(t *testing.T) {
	var s sequencer
	ball, door := swap, swap
	ball.Object, door.Object = "{room}/ball", "{room}/door"
	s.note(2, ball, ConditionFailed)
	s.note(3, door, ConditionFailed)
	for range turnAfter {
		s.note(1, ball, Applied)
	}
	s.turns = []*turn{{object: ball.contest().object, held: []request{{update: &ball, origin: 1}}}}
	if s.note(1, door, Applied); len(s.turns) != 1 {
		t.Error("a win of one name has ended the wait of another, which could then begin anew for ever")
	}
	_, adopted, _ := decodeProposal(encodeProposal(register.Version{}, &s.outcomes))
	if ls := adopted.losers; ls.next(ball.contest()) != 2 || ls.next(door.contest()) != 0 {
		t.Errorf("the next sequencer finds %+v", ls)
	}
}

func TestATransactionContendsForWhatItSwaps(t *testing.T) {
	const near, far = 1, 2
	check := Update{Action: Check, Condition: IfVersion}
	steps := []Step{{Name: "seen", Update: check}, {Name: "bag", Update: check}, {Name: "bag", Update: Update{Action: Put}}}
	u := NewTransaction(steps)
	var s sequencer
	for failed := range 2 {
		s.noteOutcome(request{update: u, steps: steps, origin: far}, u.failure(failed, register.Version{}, ConditionFailed))
	}
	for range turnAfter {
		s.noteOutcome(request{update: u, steps: steps, origin: near}, Result{})
	}
	bag := Update{Action: Put, Condition: IfVersion, Object: "bag"}
	if ls := s.outcomes.losers; len(ls) != 1 || ls.next(bag.contest()) != far {
		t.Errorf("the losers are %+v", ls)
	}
}
