package sim

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// Unless a seed runs package clock, every clock usually counts as confirmed, however wrong it is, and only the order of what clients see is
// checked. With mix.Unconfirmed a confirmed clock is taken to be nearly right, and any number of
// others are unconfirmed and far out. The oracle then also checks when objects expire, by the true time.

// confirmedSkew is the most that a confirmed clock is out, with mix.Unconfirmed.
const confirmedSkew = 100 * ms

// unconfirmed is a spell in which a process's cluster clock is not confirmed.
type unconfirmed struct {
	until time.Duration // true time
	wrong time.Duration // added to the clock meanwhile
}

func (p *process) TimeConfirmed() bool {
	if p.keeper != nil {
		return p.clusterClock().Confirmed
	}
	return p.w.now >= p.unconfirmed.until
}

// TimeIsLowerBound doesn't wait for that to last, so that seeds often have updates by such a clock beside confirmed ones.
func (p *process) TimeIsLowerBound() bool {
	if p.keeper != nil {
		return p.keeper.IsLowerBound(p.timer())
	}
	return p.unconfirmedError() < 0
}

func (p *process) unconfirmedError() time.Duration {
	if p.TimeConfirmed() {
		return 0
	}
	return p.unconfirmed.wrong
}

// startUnconfirmed gives a new process any time at all, as a wrong minority of clocks would.
func (p *process) startUnconfirmed() {
	w := p.w
	p.unconfirmed = unconfirmed{w.now + w.spell(2*longest), w.upTo(2*w.mix.Skew) - w.mix.Skew}
	w.markIf(p.unconfirmed.wrong > 0, "started unconfirmed, and ahead")
}

// freeze pauses a process. Its clock resumes from where it stood, unconfirmed.
func (w *world) freeze(p *process) {
	if d := w.spell(longest); !p.paused() {
		p.pause(d)
		p.unconfirmed = unconfirmed{w.now + d + w.spell(longest), p.unconfirmedError() - d}
		w.mark("woke unconfirmed")
	}
}

func (w *world) trueTime() uint64 { return uint64((w.epoch + w.now).Microseconds()) }

// checkDating requires of a version that is being stored that it neither dates an expiry too early, nor is one that comes too early.
func (w *world) checkDating(o *counter, v register.Version, s *counterVersion) {
	if !w.mix.Unconfirmed || v.Value.Damaged {
		return
	}
	slack := uint64(confirmedSkew.Microseconds())
	if base := w.expiredBase(o, v, s); base != nil && base.expires > w.trueTime()+slack {
		w.failf("%s is deleted at %v, %d µs before its time", o.name, v.Tag, base.expires-w.trueTime())
	}
	if c := w.putter(s); c != nil && v.Value.Expires != 0 {
		if due := c.began + uint64(c.ttl().Microseconds()); v.Value.Expires+slack < due {
			w.failf("%v expires %d µs too early", c, due-v.Value.Expires)
		}
		w.mark("dated an expiry")
	}
}

// checkNotOverdue requires that a call shows no version whose time was over when the call began.
func (w *world) checkNotOverdue(c *counterCall, v register.Version) {
	if expires := v.Value.Expires; w.mix.Unconfirmed && expires != 0 && expires+uint64(confirmedSkew.Microseconds()) < c.began {
		w.failf("%v shows %v, %d µs after its time", c, v.Tag, c.began-expires)
	}
}
