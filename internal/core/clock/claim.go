package clock

import (
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/plant"
)

// An unset clock claims that the time is its wall clock plus the lead that the cluster clock last had. So servers that
// set the clock among themselves find the time that any other has kept.
//
// That fails if the wall clock was stepped meanwhile. So a claim is sure only if nothing suggests that it was,
// and where unsure claims are needed, every member must be heard. Then none has kept another time.
//
// A lead always suggests it: the wall clocks may be slow, and a step towards the right time looks just like an outage.
// See journal/bugs/part-of-a-lead-undone.md.

// Standing is what a claim is worth.
type Standing uint8

// Pongs carry these numbers.
const (
	sure            Standing = iota // of a set clock too, unless it is proposing
	timed                           // sure, by the timer of a process that has had the time
	wasFast                         // the wall clock was ahead of the cluster clock, and may still be
	unsure                          // the wall clock may have been set while the server was down, or the machine may have been suspended
	proposed                        // a set clock whose time has come from electByAll, and is not yet on a quorum of disks
	proposalSaved                   // the same, and it is on this one
	vouched                         // a set clock that an operator has just confirmed
	vouchedProposal                 // the same, but with a lead, and its time is not yet on a quorum of disks
)

// claim gives an offset, and the latest that a peer may have if this server's clocks are not at fault. See denies.
func (c *Clock) claim() (offset, latest time.Duration, is Standing) {
	wall := c.wall()
	switch offset = wall + c.ahead; {
	case c.Set:
		return c.Offset, c.Offset, c.standing
	case c.kept != 0 && c.standing == sure && ((offset-c.kept).Abs() <= Tolerance || offset < c.kept && !c.skipped):
		if plant.Bug == "a freeze lets the wall clocks win" {
			return wall, wall, timed
		}
		return c.kept, c.kept, timed // a freeze, of which both clocks say the same, or a step back, which no suspension causes
	case c.kept != 0:
		if plant.Bug == "a step of the wall clock is believed" {
			return offset, max(offset, c.kept), sure
		}
		return offset, max(wall, c.kept), unsure
	case c.stopped <= 0 && offset < c.lowerBound-Tolerance && plant.Bug != "newcomers outvote a lead": // a newcomer has heard of a lead, and can't tell its size
		return offset, math.MaxInt64, unsure
	case c.stopped <= 0:
		return offset, math.MaxInt64, sure
	case offset < c.stopped-Tolerance && (c.led && c.ahead > Tolerance || c.saved.Lead < 0): // an outage may have been left out, and nothing bounds this one
		if plant.Bug == "a wall clock that was set back accounts for any time" {
			return offset, math.MaxInt64, unsure
		}
		return offset, c.stopped, unsure
	case offset < c.stopped-Tolerance || c.saved.leadUnknown():
		return offset, math.MaxInt64, unsure
	case plant.Bug == "a saved lead is always believed":
		return offset, offset, sure
	case c.ahead > Tolerance && (wall < c.stopped && plant.Bug != "a lead is believed after a short outage" ||
		wall >= c.stopped && c.led && plant.Bug != "a lead is believed after a long outage"):
		// Any part of the outage may be a step of slow wall clocks.
		if plant.Bug == "a claim with a lead accounts for any earlier time" {
			return offset, offset, unsure
		}
		return offset, max(wall, c.stopped), unsure
	case c.saved.Lead < 0:
		return wall, max(wall+c.saved.Lead, c.stopped), wasFast
	case !c.led && wall >= c.stopped: // it was just slow, and may have been set right
		return wall, wall, sure
	}
	return offset, offset, sure
}

// denies reports whether an unset clock can't account for so late a time. It may have resumed from an earlier one, and stored what that dated.
// Its unsure claim accounts for no time that has missed a word, since a step of its wall clock can make the two meet.
func (c *Clock) denies(p peer, t interval) bool {
	if p.isSet || t.from-Tolerance <= p.latest || plant.Bug == "a clock that waits denies no time" {
		return false
	}
	return p.standing != unsure || !t.within(p.claim.clamp(t.from), Tolerance) || p.words > c.wordsOf(t) && plant.Bug != "a claim accounts for a time that has missed a word"
}

// denied reports whether any peer denies a time. One with no seat may still hold shards of another space.
// Its clock has no part in a dispute, so if that is set, it denies any later time.
func (c *Clock) denied(t interval) bool {
	for id, p := range c.peers {
		if c.denies(p, t) || p.isSet && !c.voters.seats(id) && t.from-Tolerance > p.cluster.to {
			return true
		}
	}
	return false
}

// hearLowerBound ignores one that is beyond this server's claim, which may be a time that was left behind. After a suspension it may be right.
func (c *Clock) hearLowerBound(bound time.Duration) {
	if claim, latest, is := c.claim(); is == unsure && c.kept != 0 || bound-Tolerance <= max(claim, latest) {
		c.lowerBound = max(c.lowerBound, bound)
	}
}

// sureClaims leaves out the peers whose views this server has yet to learn. Of any majority that has been
// replaced, one member knows it. So servers that have been replaced never take themselves for a quorum.
//
// A wall clock that was fast counts as far as a server bears it out that has had the time, and is sure.
// So does a newcomer's, in a cluster that has had a time: seats that were given out during a doubt must not outvote the servers that remember it.
func (c *Clock) sureClaims(counts func(peer) bool) clocks {
	claims, all, borneOut := clocks{}, c.everyClock(), time.Duration(0)
	for _, p := range all {
		if p.standing <= timed && (p.isSet || p.stopped > 0) {
			borneOut = max(borneOut, p.claim.from+Tolerance)
		}
	}
	for id, p := range all {
		doubtful := p.standing == wasFast || p.standing == sure && !p.isSet && p.stopped <= 0 && c.lowerBound > 0 && plant.Bug != "newcomers outvote a server that has had the time"
		if (doubtful && p.claim.from <= borneOut || !doubtful && p.standing <= timed) && counts(p) && c.epochs[id] <= c.voters.epochSum() {
			claims[id] = p.claim
		}
	}
	return claims
}

// claimed is the time on which a quorum of sure claims agree. They must come from timers, or from wall clocks that agree too.
// Otherwise a lead that was left behind and one wrong clock could be a quorum.
func (c *Clock) claimed() (passed time.Duration, agree bool) {
	passed, agree = c.voteWithLags(c.sureClaims(func(p peer) bool { return p.standing == timed }))
	if wall, alike := c.voters.vote(c.walls()); !agree && alike {
		return c.voteWithLags(c.sureClaims(func(p peer) bool { return p.wall.within(wall, Tolerance) }))
	}
	return passed, agree
}

// agreedClaim is the earliest claim of these servers, or zero if one is unsure. Newcomers, as after a recovery, cost the others no lead.
func (c *Clock) agreedClaim(of clocks) time.Duration {
	claims := clocks{}
	for id, p := range c.everyClock() {
		if _, counts := of[id]; !counts || p.stopped <= 0 {
			continue
		}
		if claims[id] = p.claim; p.standing == unsure {
			return 0
		}
	}
	if len(claims) == 0 {
		return 0
	}
	return claims.earliest()
}

// latestUsed is the latest time that the majority of a shard has reached. A server that ran on alone has used none.
// A time beyond a quorum's claims doesn't count either, since they may have resumed without that shard. Nor does one that a word left behind.
func (c *Clock) latestUsed() (used time.Duration) {
	all := c.everyClock()
	stops := clocks{} // from where each stopped, to the most that the time can be now
	for id, p := range all {
		stops[id] = interval{p.stopped, max(p.claim.to, p.latest)}
	}
	for id, s := range stops {
		if s.from <= used || stopLeftBehind(all[id], all) && plant.Bug != "a home's time counts as used though it has missed a word" ||
			c.voters.quorum(stops, func(i interval) bool {
				return i.to < s.from-Tolerance && plant.Bug != "a time that a word left out is elected"
			}) {
			continue
		}
		voters := c.voters.everySpace()
		if plant.Bug == "the time that a home has used alone is dropped" {
			voters = c.voters
		}
		if voters.anyMajority(stops, func(i interval) bool { return i.from <= 0 || i.from >= s.from-Tolerance }) {
			used = s.from
		}
	}
	return used
}
