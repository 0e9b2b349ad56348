package update

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Conditional puts are applied in the order in which they arrive. On a contended object
// that starves a far region: each version is replaced before a rival from there can read
// it and send a swap. So a member whose puts keep losing is given a turn. The sequencer
// then holds back other members' puts that would win, until one from that member has
// won or there has been time for one to arrive.
//
// Creates contend only with creates, and swaps with swaps, so each condition has its own
// queue of losers. The queues are part of the agreed state, because a sequencer may be
// replaced at any time and is dropped after a moment's rest. In a sequenced place each name has its own queues and its own wait.
//
// Invariants:
//   - After a member has lost, others win fewer than turnAfter + members times before its turn.
//   - A turn only delays updates that are still under way. The network could
//     delay them as much, so safety doesn't depend on anything here.

// turnAfter is how many times in a row others may win while a member loses.
const turnAfter = 3

// maxLosers bounds the queues of all a place's names together. The oldest loser makes room.
const maxLosers = 64

// contest is what rivals contend for.
type contest struct {
	object    uint64 // in a sequenced place, a hash of the name
	condition Condition
}

// losers are in the order of their first losses. A member appears at most once for each contest.
type losers []loser

type loser struct {
	origin quorum.ServerID
	contest
	passed int // wins by others since its first loss, up to turnAfter
}

// turn is a sequencer's wait for a put from a member that is due to win.
type turn struct {
	object uint64
	held   []request
}

func (u *Update) contest() contest {
	if u.Object == "" {
		return contest{condition: u.Condition}
	}
	return contest{quorum.HashName(u.Object), u.Condition}
}

// heldFor is the puts of an object that are waiting for another member's.
func (s *sequencer) heldFor(object uint64) []request {
	if t := s.turnOf(object); t != nil {
		return t.held
	}
	return nil
}

func (s *sequencer) turnOf(object uint64) *turn {
	if i := slices.IndexFunc(s.turns, func(t *turn) bool { return t.object == object }); i >= 0 {
		return s.turns[i]
	}
	return nil
}

func (u *Update) contends() bool {
	return u.Action == Put && (u.Condition == IfVersion || u.Condition == IfAbsent)
}

func (l loser) due(c contest) bool { return l.contest == c && l.passed >= turnAfter }

// next returns the member whose turn it is to win c, or zero.
func (ls losers) next(c contest) quorum.ServerID {
	if i := slices.IndexFunc(ls, func(l loser) bool { return l.due(c) }); i >= 0 {
		return ls[i].origin
	}
	return 0
}

// noteOutcome counts a win or a loss.
func (s *sequencer) noteOutcome(req request, res Result) {
	ls, u := &s.outcomes.losers, req.update
	if !u.contends() || res.Status != register.OK {
		return
	}
	same := func(l loser) bool { return l.origin == req.origin && l.contest == u.contest() }
	if res.Verdict != Applied {
		if !slices.ContainsFunc(*ls, same) {
			*ls = append((*ls)[max(len(*ls)+1-maxLosers, 0):], loser{origin: req.origin, contest: u.contest()})
		}
		return
	}
	*ls = slices.DeleteFunc(*ls, same)
	for i, l := range *ls {
		if l.contest == u.contest() {
			(*ls)[i].passed = min(l.passed+1, turnAfter)
		}
	}
	s.endTurn(u.contest().object)
}

// endTurn lets the updates that were held go on, ahead of those that came later.
func (s *sequencer) endTurn(object uint64) {
	if t := s.turnOf(object); t != nil {
		s.ready, s.heldBack = append(t.held, s.ready...), s.heldBack-len(t.held)
		s.turns = slices.DeleteFunc(s.turns, func(other *turn) bool { return other == t })
	}
}

// takeTurn applies an update and counts its outcome, unless it has to wait for another member's turn.
func (s *sequencer) takeTurn(req request, now uint64) (res Result, decided bool) {
	u := req.update
	_, repeated := s.outcomes.byID[u.ID]
	if s.ledger != nil {
		res, decided = s.transact(req, now)
	} else if decided = repeated || !u.contends() || !s.holdsBack(req, u.holdsFor(s.base())); decided {
		res = s.decide(u, now)
	}
	if decided && !repeated {
		s.noteOutcome(req, res)
	}
	return res, decided
}

// holdsBack holds a put that would win while another member is due to, and reports whether it has.
func (s *sequencer) holdsBack(req request, wouldWin bool) bool {
	ls, c := &s.outcomes.losers, req.update.contest()
	*ls = slices.DeleteFunc(*ls, func(l loser) bool { return !s.inView(l.origin) || s.host.Peer(l.origin).Suspect })
	if next := ls.next(c); next == 0 || !wouldWin || next == req.origin && !req.repeats(s.heldFor(c.object)) {
		return false
	}
	t := s.turnOf(c.object)
	if t == nil {
		t = &turn{object: c.object}
		s.turns = append(s.turns, t)
		// That is time for the furthest member's put to lose with the last version, and to come again with this one.
		s.awaitTurn(t, s.host.Now()+min(2*(s.reach()+s.QuorumRoundTrip()), timing.Sequencer))
	}
	t.held, s.heldBack = append(t.held, req), s.heldBack+1
	return true
}

// repeats reports whether req is a copy of one of the held puts. Such a put may be
// hedged through the member that is due, and is still not that member's.
func (req request) repeats(held []request) bool {
	id := req.update.ID
	return !id.IsZero() && slices.ContainsFunc(held, func(h request) bool { return h.update.ID == id })
}

// awaitTurn ends the wait at time until. Meanwhile the sequencer repeats its state. If it fell
// silent, the members whose puts it holds would take over one after another, and each wait anew.
func (s *sequencer) awaitTurn(t *turn, until time.Duration) {
	s.after(min(s.quorumTimeout(), until-s.host.Now()), func() {
		switch {
		case s.turnOf(t.object) != t:
		case s.host.Now() >= until:
			s.forfeit(t.held[0].update.contest())
			s.proposeSoon()
		default:
			if s.awaitTurn(t, until); len(s.unchosen) == 0 {
				s.propose(0)
			}
		}
	})
}

// forfeit ends a wait that has run out. Every member that was due has had the
// same time, so those that sent no put all lose their turns, and no put waits twice.
func (s *sequencer) forfeit(c contest) {
	s.outcomes.losers = slices.DeleteFunc(s.outcomes.losers, func(l loser) bool { return l.due(c) && !s.turnOf(c.object).holdsPutOf(l.origin) })
	s.endTurn(c.object)
}

// holdsPutOf reports whether one of the held puts is a member's own, and so may win in its turn.
func (t *turn) holdsPutOf(origin quorum.ServerID) bool {
	for i, req := range t.held {
		if req.origin == origin && !req.repeats(t.held[:i]) {
			return true
		}
	}
	return false
}
