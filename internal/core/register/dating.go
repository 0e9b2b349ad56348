package register

import (
	"github.com/theseus-mem/theseus/internal/core/timing"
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
