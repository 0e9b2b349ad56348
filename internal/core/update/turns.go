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
// replaced at any time and is dropped after a moment's rest.
//
// Invariants:
//   - After a member has lost, others win fewer than turnAfter + members times before its turn.
//   - A turn only delays updates that are still under way. The network could
//     delay them as much, so safety doesn't depend on anything here.

// turnAfter is how many times in a row others may win while a member loses.
const turnAfter = 3

// losers are in the order of their first losses. A member appears at most once for each condition.
type losers []loser

type loser struct {
	origin    quorum.ServerID
	condition Condition
	passed    int // wins by others since its first loss, up to turnAfter
}

// turn is a sequencer's wait for a put from a member that is due to win.
type turn struct {
	held   []request
	number uint64 // of the waits that have ended
}

func (u *Update) contends() bool {
	return u.Action == Put && (u.Condition == IfVersion || u.Condition == IfAbsent)
}

func (l loser) due(c Condition) bool { return l.condition == c && l.passed >= turnAfter }

// next returns the member whose turn it is to win under condition c, or zero.
func (ls losers) next(c Condition) quorum.ServerID {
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
	same := func(l loser) bool { return l.origin == req.origin && l.condition == u.Condition }
	if res.Verdict != Applied {
		if !slices.ContainsFunc(*ls, same) {
			*ls = append(*ls, loser{origin: req.origin, condition: u.Condition})
		}
		return
	}
	*ls = slices.DeleteFunc(*ls, same)
	for i, l := range *ls {
		if l.condition == u.Condition {
			(*ls)[i].passed = min(l.passed+1, turnAfter)
		}
	}
	s.endTurn()
}

// endTurn lets the updates that were held go on, ahead of those that came later.
func (s *sequencer) endTurn() {
	s.ready, s.turn = append(s.turn.held, s.ready...), turn{number: s.turn.number + 1}
}

// takeTurn applies an update and counts its outcome, unless it has to wait for another member's turn.
func (s *sequencer) takeTurn(req request, now uint64) (res Result, decided bool) {
	if s.ledger != nil {
		return s.transact(req, now)
	}
	_, repeated := s.outcomes.byID[req.update.ID]
	if repeated || !req.update.contends() {
		return s.decide(req.update, now), true
	}
	if s.outOfTurn(req) {
		if s.turn.held = append(s.turn.held, req); len(s.turn.held) == 1 {
			// That is time for the furthest member's put to lose with the last version, and to come again with this one.
			s.awaitTurn(s.host.Now() + min(2*(s.reach()+s.QuorumRoundTrip()), timing.Sequencer))
		}
		return res, false
	}
	res = s.decide(req.update, now)
	s.noteOutcome(req, res)
	return res, true
}

// outOfTurn reports whether a put would win while another member is due to.
func (s *sequencer) outOfTurn(req request) bool {
	ls, u := &s.outcomes.losers, req.update
	*ls = slices.DeleteFunc(*ls, func(l loser) bool { return !s.inView(l.origin) || s.host.Peer(l.origin).Suspect })
	next := ls.next(u.Condition)
	if next == 0 || !u.holdsFor(s.base()) {
		return false
	}
	return next != req.origin || req.repeats(s.turn.held)
}

// repeats reports whether req is a copy of one of the held puts. Such a put may be
// hedged through the member that is due, and is still not that member's.
func (req request) repeats(held []request) bool {
	id := req.update.ID
	return !id.IsZero() && slices.ContainsFunc(held, func(h request) bool { return h.update.ID == id })
}

// awaitTurn ends the wait at time until. Meanwhile the sequencer repeats its state. If it fell
// silent, the members whose puts it holds would take over one after another, and each wait anew.
func (s *sequencer) awaitTurn(until time.Duration) {
	number := s.turn.number
	s.after(min(s.quorumTimeout(), until-s.host.Now()), func() {
		switch {
		case s.turn.number != number:
		case s.host.Now() >= until:
			s.forfeit(s.turn.held[0].update.Condition)
			s.proposeSoon()
		default:
			if s.awaitTurn(until); len(s.unchosen) == 0 {
				s.propose(0)
			}
		}
	})
}

// forfeit ends a wait that has run out. Every member that was due has had the
// same time, so those that sent no put all lose their turns, and no put waits twice.
func (s *sequencer) forfeit(c Condition) {
	s.outcomes.losers = slices.DeleteFunc(s.outcomes.losers, func(l loser) bool { return l.due(c) && !s.turn.holdsPutOf(l.origin) })
	s.endTurn()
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
