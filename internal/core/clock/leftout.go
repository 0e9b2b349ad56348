package clock

import "time"

// With a lead, an outage is left out. If the lead came from slow wall clocks, the time is then behind by that much, and
// they pass it when they are set right. To follow them would end lives early. Not to follow them would be wrong after a
// suspension, which looks the same. So the time remembers what it has left out, and such a step waits for an operator's word.

// unknownOutage stands for one during which the wall clocks were set back.
const unknownOutage = 100 * 365 * 24 * time.Hour

// noteLeftOut is for a clock that is being set to offset. It takes a peer's count with that peer's time.
// An election adds as much as it falls short of a quorum's claims.
func (c *Clock) noteLeftOut(offset time.Duration) {
	claims, theirs := clocks{}, time.Duration(-1)
	for id, p := range c.everyClock() {
		if claims[id] = p.claim; p.isSet && p.cluster.within(offset, Tolerance) {
			theirs = max(theirs, p.leftOut)
		}
	}
	if c.leftOut = c.mostLeftOut(); theirs >= 0 {
		c.leftOut = theirs
		return
	}
	wall, _ := c.voters.vote(c.walls())
	switch claimed, _ := c.voters.vote(claims); {
	case claimed > offset+Tolerance, claimed > offset+leastLead && claimed > wall+Tolerance: // with no lead, less is a lag
		c.leftOut = min(c.leftOut+claimed-offset, unknownOutage)
	case c.voters.quorum(claims, func(i interval) bool { return i.to < offset-Tolerance }):
		c.leftOut = unknownOutage
	}
}

func (c *Clock) mostLeftOut() time.Duration {
	most := c.leftOut
	for _, p := range c.peers {
		most = max(most, p.leftOut)
	}
	return most
}

// checkStep is rule 6.
func (c *Clock) checkStep() {
	if c.mostLeftOut() == 0 {
		return
	}
	own, walls := max(c.Offset, c.kept), c.walls()
	for id, set := range c.setClocks() {
		if id != c.voters.selfID() && walls.earliest() < set.to+Tolerance {
			c.stepped = false
			return
		}
	}
	switch {
	case c.stepped:
		c.stepped = c.wall() >= own+Tolerance
	case walls.earliest() < own+Tolerance:
	case c.hearsStepped() || c.voters.allIn(walls) && c.mayBeCorrection(walls.earliest()-own):
		if c.Set {
			c.unset()
			c.ahead, c.skipped = 0, true // as if it had seen its own wall clock step
		}
		c.stepped, c.leftOut, c.Proposals = true, c.mostLeftOut(), c.Proposals+1
	}
}

// mayBeCorrection is for a step by which every wall clock has passed this clock. A suspension would have unset it.
// If it is unset, the step may be one if it is about what was left out, of which the count is rough, or if it ends a lead.
// At a cold start any step is taken for the outage, or right clocks would need a word after a restart.
func (c *Clock) mayBeCorrection(step time.Duration) bool {
	short := step <= 2*c.mostLeftOut()+Tolerance
	return c.Set && !c.restsOnHeirs() || c.kept != 0 && (short || c.ahead > Tolerance)
}

// hearsStepped reports whether this clock or a peer's waits for a word under rule 6.
func (c *Clock) hearsStepped() bool {
	for _, p := range c.peers {
		if p.stepped {
			return true
		}
	}
	return c.stepped
}
