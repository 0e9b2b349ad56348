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
// A transaction contends as a swap of each name that it writes on a condition on the version. It waits for the turns of only one of them.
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

// contests lists what a request contends for.
func (req request) contests() (all []contest) {
	if req.update.contends() {
		return []contest{req.update.contest()}
	}
	for i := range req.steps {
		if c, contends := req.contestAt(i); contends && !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

// contestAt is for one step of a transaction. A name that is only checked doesn't count, since its caller may have no right to delay those who write it.
func (req request) contestAt(i int) (_ contest, contends bool) {
	if req.update.Action != Transact || i >= len(req.steps) || req.steps[i].Condition != IfVersion {
		return contest{}, false
	}
	name := req.steps[i].Name
	return contest{quorum.HashName(name), IfVersion}, slices.ContainsFunc(req.steps, func(s Step) bool { return s.Name == name && s.Action != Check })
}

// lostContest is the one that a failure was a loss of, if any.
func (req request) lostContest(res Result) (_ contest, lost bool) {
	if req.update.Action == Transact {
		c, contends := req.contestAt(ReceiptOf(res.Verdict, res.Version.Value).Failed)
		return c, contends && res.Verdict == ConditionFailed
	}
	return req.update.contest(), req.update.contends()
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
	if res.Status != register.OK {
		return
	}
	if res.Verdict == Applied {
		for _, c := range req.contests() {
			s.outcomes.losers.noteWin(req.origin, c)
			s.endTurn(c.object)
		}
	} else if c, lost := req.lostContest(res); lost {
		s.outcomes.losers.noteLoss(req.origin, c)
	}
}

func (ls *losers) noteLoss(origin quorum.ServerID, c contest) {
	if !slices.ContainsFunc(*ls, func(l loser) bool { return l.origin == origin && l.contest == c }) {
		*ls = append((*ls)[max(len(*ls)+1-maxLosers, 0):], loser{origin: origin, contest: c})
	}
}

func (ls *losers) noteWin(origin quorum.ServerID, c contest) {
	*ls = slices.DeleteFunc(*ls, func(l loser) bool { return l.origin == origin && l.contest == c })
	for i, l := range *ls {
		if l.contest == c {
			(*ls)[i].passed = min(l.passed+1, turnAfter)
		}
	}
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
	ls, all := &s.outcomes.losers, req.contests()
	if len(all) == 0 {
		return false
	}
	*ls = slices.DeleteFunc(*ls, func(l loser) bool { return !s.inView(l.origin) || s.host.Peer(l.origin).Suspect })
	i := slices.IndexFunc(all, func(c contest) bool {
		next := ls.next(c)
		return next != 0 && (next != req.origin || req.repeats(s.heldFor(c.object))) && (req.heldIn == contest{} || req.heldIn == c)
	})
	if i < 0 || !wouldWin {
		return false
	}
	req.heldIn = all[i]
	t := s.turnOf(req.heldIn.object)
	if t == nil {
		t = &turn{object: req.heldIn.object}
		s.turns = append(s.turns, t)
		// That is time for the furthest member's put to lose with the last version, and to come again with this one. A transaction reads in between.
		trips := time.Duration(2 + flag(req.update.Action == Transact))
		s.awaitTurn(t, s.host.Now()+min(trips*(s.reach()+s.QuorumRoundTrip()), timing.Sequencer))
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
			s.forfeit(t.held[0].heldIn)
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
