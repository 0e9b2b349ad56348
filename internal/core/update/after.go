package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// A client may have a chain of updates under way, each of which names the one before it (Update.After).
//
// Invariant: such an update is applied only in a state whose outcomes show its predecessor as applied. Outcomes
// are part of the one chosen sequence, so a chain keeps its order under every sequencer, and has no gaps.
// If the predecessor has failed, or doesn't come, the update gets a failure on record and ends as Void.
//
// spec/after.pml models this, and journal/chains.md has the reasons.

// maxEarly bounds the updates that wait for their predecessors, since every decision looks through them. Any more are void at once.
const maxEarly = 256

// decideInOrder decides req unless it must wait, and then the updates that have waited for it.
func (s *sequencer) decideInOrder(answers []answer, req request, now uint64) []answer {
	u := req.update
	if !u.After.IsZero() {
		before, recorded := s.outcomes.byID[u.After]
		if _, repeated := s.outcomes.byID[u.ID]; !recorded && !repeated && !req.waited && u.After != u.ID && len(s.early) < maxEarly {
			s.awaitPredecessor(req)
			return answers
		}
		req.update = new(*u)
		req.update.Version = before.tag
		if plant.Bug == "a follower's swap is not fenced" {
			req.update.Version = before.tag.Max(s.current.Tag)
		}
	}
	result, decided := s.takeTurn(req, now)
	if !decided {
		return answers
	}
	answers = append(answers, answer{req, result})
	for _, next := range s.takeEarly(func(next *Update) bool { return next.After == u.ID }) {
		answers = s.decideInOrder(answers, next, now)
	}
	return answers
}

// awaitPredecessor holds an update that has overtaken the one before it, for as long as that one's read may take.
func (s *sequencer) awaitPredecessor(req request) {
	req.waited = true
	s.early = append(s.early, req)
	s.after(s.quorumTimeout(), func() {
		s.ready = append(s.ready, s.takeEarly(func(u *Update) bool { return u == req.update })...)
		s.proposeSoon()
	})
}

// takeEarly ends the wait of the updates that match.
func (s *sequencer) takeEarly(match func(*Update) bool) (taken []request) {
	s.early = slices.DeleteFunc(s.early, func(req request) bool {
		if !match(req.update) {
			return false
		}
		taken = append(taken, req)
		return true
	})
	return taken
}

// chainBroken reports whether u follows an update that isn't on record as applied.
func (t *outcomes) chainBroken(u *Update) bool {
	if u.After.IsZero() {
		return false
	}
	before, recorded := t.byID[u.After]
	if !recorded {
		return plant.Bug != "an update doesn't depend on its predecessor"
	}
	return before.verdict != Applied && plant.Bug != "an update follows one that has failed"
}
