package clock

import (
	"time"

	"github.com/theseus-mem/theseus/internal/plant"
)

// follow is rule 3.
func (c *Clock) follow(now time.Duration) time.Duration {
	own, set, walls := c.Offset, c.setClocks(), c.walls()
	passed, agree := c.voters.vote(walls)
	target := own
	if word, given := c.earlierWord(set); given && plant.Bug != "no set clock gives way to an operator's word" {
		target = word
	} else if len(set) > 1 && !c.voters.seats(c.voters.selfID()) {
		delete(set, c.voters.selfID())
		target = c.followMany(set)
	} else if len(set) == 2 {
		delete(set, c.voters.selfID())
		target = c.followOne(set.median(), passed, agree)
	} else {
		target = c.followMany(set)
	}
	if passed < own+Tolerance {
		// A step would shorten every time to live by as much. Only the uncertainty of the first reading goes at once.
		slewed := own + min(max(now-c.movedAt, 0), slewFor)/slew
		if plant.Bug == "a set clock makes up a second at once" {
			slewed = own + (slewed-own)*slew*slew
		}
		target = max(target, min(passed, max(slewed, c.first.to)))
	}
	if plant.Bug == "a set clock steps to a quorum of wall clocks" {
		target = max(target, passed)
	}
	if !c.first.within(target, Jump) {
		c.first = interval{target, target}
	}
	return target
}

// earlierWord finds an operator's word that has left this clock's time behind. Only a quorum's time stands against one.
func (c *Clock) earlierWord(set clocks) (offset time.Duration, given bool) {
	offset = c.Offset
	for id, i := range set {
		if c.peers[id].standing == vouchedProposal && i.to < c.Offset-Tolerance {
			offset = min(offset, i.to)
		}
	}
	return offset, offset < c.Offset && !c.voters.quorum(set, c.agrees)
}

// followMany takes a large step back with the majority of some shard. One forward ends lives early, and needs a quorum.
//
// One region may have most of the servers, and so the median. It gives way to a quorum, unless that is about to step back to its time.
func (c *Clock) followMany(set clocks) time.Duration {
	own := c.Offset
	if theirs, agree := c.voters.vote(set); agree && (theirs < own-Tolerance && plant.Bug != "most servers outweigh a quorum" ||
		theirs > own+Tolerance && !c.voters.anyMajority(set, c.agrees)) &&
		!c.voters.quorum(set, c.agrees) {
		return theirs
	}
	median := set.median().clamp(own)
	with, without := c.voters.count(set, beyond(own, median))
	if (median-own).Abs() <= Tolerance || with > without || with > 0 && median < own || plant.Bug == "a clock follows a region" && with+without > 0 {
		return median
	}
	return own
}

// beyond reports of a clock whether it bears out the whole of a step.
func beyond(from, to time.Duration) func(interval) bool {
	if to > from {
		return func(i interval) bool { return i.to >= to-Tolerance }
	}
	return func(i interval) bool { return i.from <= to+Tolerance }
}

// followOne is for a clock that hears just one other. Neither can tell which is wrong, so neither takes the other far
// unless a quorum of wall clocks is on its side.
func (c *Clock) followOne(peer interval, passed time.Duration, agree bool) time.Duration {
	own := c.Offset
	switch theirs := peer.clamp(own); {
	case c.first.within(theirs, Jump): // that only takes away the uncertainty of the first reading
		return theirs
	case theirs > own: // as far as a quorum of wall clocks bears the peer out
		if plant.Bug == "the later of two cluster clocks wins" {
			return theirs
		}
		return max(own, min(theirs, passed))
	case own-theirs <= Tolerance: // so that timers which drift never part
		return min(own, theirs+Tolerance/2)
	case agree && theirs >= passed-Jump: // this one ran on, while the others stopped and had their wall clocks set right
		return theirs
	}
	return own
}

// undisputed is rule 4. A set clock that differs is outvoted only by more clocks, which are also a
// majority of some shard. So the servers of one region are never enough, however many they are.
//
// A member whose clock is unset still votes on objects. If it denies this time, that takes the majority of a shard of any space.
// No earlier time can have been confirmed without one of those (settle).
func (c *Clock) undisputed() bool {
	set := c.setClocks()
	if c.overruled() && !c.voters.quorum(set, c.agrees) && plant.Bug != "one shard's majority outvotes a later word" {
		return false
	}
	if against := c.rivals(set); against > 0 {
		return 2*against < len(set) && (c.voters.anyMajority(set, c.agrees) || plant.Bug == "a region outvotes a clock")
	}
	if !c.denied(interval{c.Offset, c.Offset}) {
		return true
	}
	for id, p := range c.peers { // with a seat in the default space or without
		if p.isSet {
			set[id] = p.cluster
		}
	}
	return c.voters.anyMajority(set, c.agrees) || c.rivals(set) == 0 && c.voters.everySpace().anyMajority(set, c.agrees) && plant.Bug != "one denial outweighs a home"
}

func (c *Clock) agrees(i interval) bool { return i.within(c.Offset, Tolerance) }

// rivals counts the clocks that differ from this one.
func (c *Clock) rivals(set clocks) (n int) {
	for _, i := range set {
		if !c.agrees(i) {
			n++
		}
	}
	return n
}
