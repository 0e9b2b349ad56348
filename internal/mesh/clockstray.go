package mesh

import "time"

// A server may begin a line, and stop before anybody has heard of it. The others settle the line before, and run on.
// With a lead, the stray line's time is far behind when it comes back, and nobody can tell that it was never settled.
//
// So the others become its rivals (clockline.go), and a quorum of them can settle it with their own time. That is safe
// as any rivalry is: if the stray time has been settled after all, one of every quorum has vouched for it.
// If they don't succeed in a while, the next line begins from the earliest time, as it always does.
//
// These need clock.mu.

// contests reports whether a running clock should keep its time, and put that forward for a peer's line.
func (c *clock) contests(line uint64, theirs interval) bool {
	return c.confirmed.Load() && line == c.line+1 && theirs.to < c.at(0)-clockTolerance && c.mayLead(c.wall())
}

// putsOff reports whether an unset clock should do without a reading for now, as if it had been lost. One that has yet
// to take a stray line may find a quorum without it. One that has taken it leaves its rivals the time to settle it.
func (c *clock) putsOff(p peerClock, theirs interval, now time.Duration) bool {
	floor := time.Duration(c.floor.Load())
	if c.isSet.Load() || settled(p.line) || !c.mayLead(c.wall()) {
		return false
	}
	stray := p.line == c.line+1 && theirs.to < floor-clockTolerance
	rival := p.line == c.line && p.isSet && c.saved() && theirs.from > floor+clockTolerance
	if !stray && !rival {
		return false
	}
	if c.putOff.line != p.line {
		c.putOff.line, c.putOff.until = p.line, now+longDoubt
	}
	return now < c.putOff.until
}

// putOffLine is the last line of which readings were put off.
type putOffLine struct {
	line  uint64
	until time.Duration
}
