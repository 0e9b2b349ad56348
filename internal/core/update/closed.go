package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A restore judges and writes a place in several steps. The first makes the place's mark (space.RestoreMark), and the last deletes it.
//
// Invariant: no answer shows a place as it is while it has its mark. spec/closed.pml models that.
// Nor is any transaction applied. The exceptions are requests that name the mark, and plain puts and deletes.

// Closed is the Status of a State that can't be shown for that reason. No message has it.
const Closed = Void + 1

func (o *object) markName() string { return space.RestoreMark(o.name[len(placePrefix):]) }

// markState is a version of a place's mark.
type markState struct {
	tag     register.Tag
	present bool
}

func (m *markState) raise(to markState) {
	if m.tag.Less(to.tag) {
		*m = to
	}
}

// withMark adds a step that has the sequencer read the mark, unless the update is an exception.
// The delete of one version is spared, since expiry and withdrawals must go on.
func (s *sequencer) withMark(u *Update, steps []Step) []Step {
	mark := s.markName()
	if mark == "" || u.Action == Delete && u.Condition == IfVersion || u.Condition == IfExpiresAt ||
		len(steps) == 0 || u.Action != Transact && steps[0].blind() ||
		slices.ContainsFunc(steps, func(step Step) bool { return step.Name == mark }) {
		return steps
	}
	return append(steps, Step{Name: mark, Update: Update{Action: Check}, guards: true})
}

// closedTo reports whether a request must be refused.
func (s *sequencer) closedTo(req request) bool {
	last := req.steps[len(req.steps)-1]
	return last.guards && !s.ledger.known[last.Name].Value.Deleted
}

// touchesMark reports whether a commit closes or opens its place.
func (c Commit) touchesMark(mark string) bool {
	return slices.ContainsFunc(c, func(o Object) bool { return o.Name == mark })
}
