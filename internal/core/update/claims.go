package update

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Claims are to a place what turns are to an object (turns.go). A far client's transaction can lose for ever, since its names change
// while it reads them. So a transaction that keeps losing asks for a claim. If it loses again, the sequencer holds back others' writes of
// the names that it would have written, until it has come back or there has been time for that.
//
// Invariants:
//   - No name is claimed for more than timing.Sequencer on end, and it then rests for restFactor times as long as it was claimed.
//   - A write waits for no claim that began after its wait did. So it waits for timing.Sequencer at most, however many names it has.
//   - A claim only delays updates that are still under way, so safety doesn't depend on anything here. A new sequencer forgets them all.

// maxClaims bounds a place's claims, since every write looks through them.
const maxClaims = 32

const restFactor = 3

// A Claim is asked for by a transaction's first step.
type Claim struct {
	ID     uint32        // the same in all tries of one transaction; zero if it asks for none
	Losses uint32        // of those tries. A claim with more replaces one with fewer
	For    time.Duration // how long the next try will take to come
}

type claim struct {
	Claim
	names   map[string]bool
	since   time.Duration
	resting bool
}

// awaitsClaim holds a request back if it would make this commit under another's claim, or follows one that is held.
func (s *sequencer) awaitsClaim(req request, verdict Verdict, c Commit) bool {
	req.heldAt = cmp.Or(req.heldAt, s.host.Now())
	stops := func(k *claim) bool {
		return !k.resting && k.since <= req.heldAt && k.ID != req.steps[0].Claim.ID && slices.ContainsFunc(c, func(o Object) bool { return k.names[o.Name] })
	}
	precedes := func(held request) bool { return held.update.ID == req.update.After }
	waits := verdict == Applied && slices.ContainsFunc(s.ledger.claims, stops) || !req.update.After.IsZero() && slices.ContainsFunc(s.turn.held, precedes)
	if waits {
		s.turn.held = append(s.turn.held, req)
	}
	return waits
}

// settleClaim ends the claim of a transaction that has been decided, or else reports whether it now has one.
func (s *sequencer) settleClaim(steps []Step, verdict Verdict) (claimed bool) {
	l, asked, now := s.ledger, steps[0].Claim, s.host.Now()
	if i := slices.IndexFunc(l.claims, func(k *claim) bool { return k.ID == asked.ID && !k.resting }); i >= 0 {
		if asked.Losses > l.claims[i].Losses { // or else it is the same try, sent twice
			s.rest(l.claims[i])
		}
		return !l.claims[i].resting
	}
	if asked.ID == 0 || verdict != ConditionFailed || len(l.claims) >= maxClaims {
		return false
	}
	k, lasts := &claim{Claim: asked, names: map[string]bool{}, since: now}, min(asked.For, timing.Sequencer)
	for _, step := range steps {
		if step.Action != Check { // its caller may have no right to write those
			k.names[step.Name] = true
		}
	}
	var rivals []*claim
	for _, other := range l.claims {
		if !slices.ContainsFunc(steps, func(step Step) bool { return k.names[step.Name] && other.names[step.Name] }) {
			continue
		}
		if k.since = min(k.since, other.since); other.resting || other.Losses >= asked.Losses || now+lasts > k.since+timing.Sequencer {
			return false
		}
		rivals = append(rivals, other)
	}
	for _, other := range rivals {
		s.rest(other)
	}
	l.claims = append(l.claims, k)
	s.keepClaim(k, now+lasts)
	return true
}

// keepClaim ends a claim at time until. Meanwhile the sequencer repeats its state, as in awaitTurn.
func (s *sequencer) keepClaim(k *claim, until time.Duration) {
	s.after(min(s.quorumTimeout(), until-s.host.Now()), func() {
		switch {
		case k.resting:
		case s.host.Now() >= until:
			s.rest(k)
			s.proposeSoon()
		default:
			if s.keepClaim(k, until); len(s.turn.held) > 0 && len(s.unchosen) == 0 {
				s.propose(0)
			}
		}
	})
}

// rest ends a claim. A pause of this server may have made it overdue, and that earns no longer rest.
func (s *sequencer) rest(k *claim) {
	k.resting = true
	s.endTurn()
	s.after(restFactor*min(s.host.Now()-k.since, timing.Sequencer), func() {
		s.ledger.claims = slices.DeleteFunc(s.ledger.claims, func(other *claim) bool { return other == k })
	})
}
