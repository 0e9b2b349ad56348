package register

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A time to live counts from the write's tag, which its coordinator guesses before it has heard from anybody. If that server's clocks
// have just stopped, the life is short. It would not help to tell the client so: the answer may be lost, and a retry would adopt the tag.
//
// Invariant: such a tag is stored, or reported to a retry, only once its date has been checked, in one of two ways.
//
//   - A member has voted for it while it was recent by that member's own clock. That is usual, and costs nothing.
//   - An answer has reached the coordinator, and the stamp before it has not shown the coordinator's clock to be behind.
//
// A member can't tell a stop from a slow link, so it casts no vote for an old date, and says so. The coordinator can tell.
// It then asks again, or gives the attempt up. spec/dating.pml is a model.
//
// An attempt may end before any answer, as when its offer was with a member that has died. Its retry's messages
// then check the date. Otherwise the coordinator would be missing from every inquiry, and with that member a majority.

// leftGuess is the vote of an attempt that has ended with its date unchecked.
type leftGuess struct {
	votelog.Proposal
	overtaken uint64 // as in its Attempt
	round     uint64 // any later one was begun after the guess
}

// leaveGuess is for every write that ends. The guess is kept for as long as a retry may come.
func (r *Replica) leaveGuess(op *operation) {
	w := op.write
	if !w.unchecked || w.state != guessing || plant.Bug == "no retry checks the date of an attempt that has ended" {
		return
	}
	left := leftGuess{w.tagProposal, w.attempt.Overtaken, op.round}
	r.leftGuesses = append(r.leftGuesses, left)
	r.host.After(timing.RetryWindow, func() {
		r.leftGuesses = slices.DeleteFunc(r.leftGuesses, func(g leftGuess) bool { return g == left })
	})
}

// checkLeftGuesses is checkDate for a write's ended attempts from before a round. It reports whether that has made any a vote.
func (r *Replica) checkLeftGuesses(id tags.WriteID, before uint64) (checked bool) {
	for _, g := range r.leftGuesses {
		inTime := g.overtaken == r.host.TimeOvertaken() || plant.Bug == "a retry bears out a date that its peers deny"
		if g.Tag.WriteID() == id && g.round < before && inTime {
			r.Log.Checked(g.Proposal)
			checked = true
		}
	}
	return checked
}

func (w *write) dateFlags() Flags {
	if w.unchecked {
		return Unchecked
	}
	return 0
}

// dateIsOld is for an Offer or a Query.
func (r *Replica) dateIsOld(m *Message) bool {
	return m.Flags&Unchecked != 0 && m.TagProposal != nil && plant.Bug != "a member votes for an old date" &&
		m.TagProposal.Tag.Time+uint64(timing.ClockTolerance.Microseconds()) < r.host.Time()
}

// checkDate must be called only for a message that the write has caused. Any other may be from before a stop.
func (r *Replica) checkDate(w *write) {
	if !r.misdated(w) {
		r.noteDateChecked(w)
	}
}

func (r *Replica) noteDateChecked(w *write) {
	if w.unchecked && w.state == guessing {
		r.Log.Checked(w.tagProposal)
	}
	w.unchecked = false
}

func (r *Replica) misdated(w *write) bool {
	return w.unchecked && r.host.TimeOvertaken() != w.attempt.Overtaken && plant.Bug != "a coordinator goes on with a date that its peers deny"
}
