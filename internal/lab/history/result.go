package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Problem is a way in which a history can be wrong.
type Problem string

const (
	Malformed     Problem = "the record is malformed"
	NeverWritten  Problem = "a read returned a value that nobody wrote"
	RefusedWrite  Problem = "a read returned a value whose write was refused as not applied"
	FromTheFuture Problem = "a read returned a value before its write began"
	StaleValue    Problem = "a value was returned after it had been replaced"
	LostValue     Problem = "an object was absent after a write, and no delete can account for it"
	NoOrder       Problem = "no order of the writes fits what these clients saw"
	Overtaken     Problem = "a client's call took effect before one that it had made earlier"
	TwoWinners    Problem = "two updates replaced the same value"
	FalseConflict Problem = "a condition failed on the value that it expected"
	NotAbsent     Problem = "an object was created while it existed"
	Resurrected   Problem = "a watch delivered a value again after its deletion"
	SilentWatch   Problem = "a healthy watch delivered nothing"
	NumberReused  Problem = "two entries had the same number"
	AppendedTwice Problem = "one append made two entries"
	Gap           Problem = "no append can account for a number"
)

// Violation is the first thing found wrong with one object.
type Violation struct {
	Object  uint64
	Name    string // if the history has one
	Problem Problem
	Detail  string // optional
	Ops     []Op   // the few operations that show it, by start time
}

func (v Violation) String() string {
	var b strings.Builder
	if v.Name != "" {
		fmt.Fprintf(&b, "object %q: %s", v.Name, v.Problem)
	} else {
		fmt.Fprintf(&b, "object %d: %s", v.Object, v.Problem)
	}
	if v.Detail != "" {
		fmt.Fprintf(&b, " (%s)", v.Detail)
	}
	for _, op := range v.Ops {
		fmt.Fprintf(&b, "\n  %v", op)
	}
	return b.String()
}

// Result is the verdict on a history. A violation is always real.
type Result struct {
	Ops, Objects int
	// Partial counts objects that passed, but for which a violation could have
	// been missed: those that could be absent again after a write, and were also
	// watched or timed by several clocks; those with an expiry, or a Remove of
	// unknown outcome; and counters with too many adds of unknown outcome to
	// tell apart. Every other verdict is exact.
	Partial    int
	Violations []Violation // at most one for each object, in order of Object
}

// OK reports whether no violation was found.
func (r Result) OK() bool { return len(r.Violations) == 0 }

// Err explains the first few violations, or is nil if there are none.
func (r Result) Err() error {
	const shown = 5
	if r.OK() {
		return nil
	}
	text := fmt.Sprintf("%d of %d objects failed the check", len(r.Violations), r.Objects)
	for _, v := range r.Violations[:min(shown, len(r.Violations))] {
		text += "\n" + v.String()
	}
	return errors.New(text)
}

// explain makes a violation out of the operations that show it.
func explain(problem Problem, ops ...*Op) *Violation {
	v := &Violation{Problem: problem}
	for i, op := range ops {
		if op != nil && !slices.Contains(ops[:i], op) {
			v.Ops = append(v.Ops, *op)
		}
	}
	slices.SortStableFunc(v.Ops, func(a, b Op) int { return cmp.Compare(a.Start, b.Start) })
	return v
}

func (v *Violation) because(detail string) *Violation {
	v.Detail = detail
	return v
}
