package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A restore writes a large place in many transactions. The first makes the place's mark (space.RestoreMark), and the last deletes it.
//
// Invariant: no answer shows a place as it is while it has its mark. spec/closed.pml models that.
// Writes that show nothing are still applied, and so are those that name the mark.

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

// withMark adds a step that has the sequencer read the mark, if the answer would show anything.
// The delete of one version is spared, since expiry and withdrawals must go on.
func (s *sequencer) withMark(u *Update, steps []Step) []Step {
	mark := s.markName()
	if mark == "" || u.Action == Delete && u.Condition == IfVersion ||
		!slices.ContainsFunc(steps, func(step Step) bool { return !step.blind() }) ||
		slices.ContainsFunc(steps, func(step Step) bool { return step.Name == mark }) {
		return steps
	}
	return append(steps, Step{Name: mark, Update: Update{Action: Check}, guards: true})
}

// closedTo reports whether a request that would end with the verdict must be refused. A lone put may
// still create an object, which is how a restore writes one that is too large for a transaction.
func (s *sequencer) closedTo(req request, verdict Verdict) bool {
	creates := req.update.Action == Put && req.update.Condition == IfAbsent && verdict == Applied
	last := req.steps[len(req.steps)-1]
	return last.guards && !s.ledger.known[last.Name].Value.Deleted && !creates
}

// touchesMark reports whether a commit closes or opens its place.
func (c Commit) touchesMark(mark string) bool {
	return slices.ContainsFunc(c, func(o Object) bool { return o.Name == mark })
}
