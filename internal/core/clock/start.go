package clock

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// start is rules 1 and 2.
func (c *Clock) start(now time.Duration) (offset time.Duration, set bool) {
	if c.stepped {
		return c.lowerBound, false
	}
	walls, peers := c.walls(), c.clocksToTake()
	if len(peers) > 0 && (c.mayTake(peers, peers.median()) || plant.Bug == "any peer's time is taken") {
		if c.first = peers.median(); c.first.to-c.first.from > Tolerance {
			return max(c.lowerBound, c.first.from), false // a slow handshake says too little, and a pong will say more
		}
		c.first.from = c.first.clamp(c.lowerBound)
		c.propose() // until settle finds a peer whose time is more than a proposal
	} else if passed, ok := c.elect(c.setClocks(), now); ok {
		c.first = interval{passed, passed}
		for _, w := range walls {
			c.first.to = max(c.first.to, c.first.from+min(w.to-w.from, Tolerance))
		}
	} else if c.lowerBound > 0 {
		return c.lowerBound, false
	} else { // no server that it hears has ever had the time, and plain writes need some clock in common
		passed, _ = c.voters.vote(walls)
		c.guess = max(c.guess, passed)
		return max(c.guess, walls.earliest()), false
	}
	claim, _, _ := c.claim()
	if own := claim - max(c.lag, 0); c.first.within(own, Jump) {
		if c.lag > 0 {
			c.first = interval{own, own} // or the wall clocks would take it to the end of the interval at once
		}
		return own, true // so that a clock that is right needn't converge
	}
	return c.first.from, true
}

// clocksToTake is the set clocks. If their time is refused, those that have missed a word are left out,
// since they may be most of the servers, and hide the time that this server has had.
func (c *Clock) clocksToTake() clocks {
	peers := c.setClocks()
	if c.words > 0 && len(peers) > 0 && !c.mayTake(peers, peers.median()) {
		for id := range peers {
			if c.peers[id].words < c.words {
				delete(peers, id)
			}
		}
	}
	return peers
}

// mayTake reports whether an unset clock may take its peers' time. That may have been left behind when every wall clock
// was set right. So it takes a quorum of them if it goes against this server's claim, or leads wall clocks that differ from this one.
func (c *Clock) mayTake(peers clocks, theirs interval) bool {
	claim, latest, is := c.claim()
	accounted := theirs.from-Tolerance <= max(latest, c.latestUsed())
	if c.kept == 0 && is == unsure { // a time that has run on is the claim, and a proposal may leave any part of the outage out
		accounted = accounted || !c.denies(c.asPeer(), theirs) || theirs.from <= claim && !c.hearsSettled(theirs.from)
	}
	own, borneOut := c.wall(), c.stopped <= 0 || is == timed && theirs.within(claim, Tolerance)
	for id := range peers {
		p := c.peers[id]
		// An operator vouches for a wall clock, and not for a lead over it.
		plausible := accounted || !c.denies(c.asPeer(), theirs) || p.wall.to >= theirs.from-Tolerance || p.standing == vouchedProposal && theirs.from <= claim || plant.Bug == "an operator's word for a lead overrides a denial"
		if p.standing >= vouched && plausible && (p.cluster.within(theirs.from, Tolerance) || plant.Bug == "an operator's word for one peer counts for another") {
			return true
		}
		borneOut = borneOut || p.wall.to >= theirs.from-Tolerance || p.wall.within(own, Tolerance)
	}
	if borneOut && accounted && (is == unsure || theirs.to >= c.stopped-Tolerance) {
		return true
	}
	if passed, agree := c.claimed(); agree && theirs.within(passed, Tolerance) || c.allClaim(theirs.from) {
		return true
	}
	return c.voters.quorum(peers, func(i interval) bool { return i.within(theirs.from, Tolerance) })
}

// allClaim reports whether every member is heard, and claims this time, if only unsurely.
func (c *Clock) allClaim(offset time.Duration) bool {
	agreeing := clocks{}
	for id, p := range c.everyClock() {
		if p.claim.within(offset, Tolerance) {
			agreeing[id] = p.claim
		}
	}
	return c.voters.allIn(agreeing)
}

// elect finds the time when no peer has one that may be taken. A quorum of claims outvotes a peer whose time it has refused,
// but only if their wall clocks agree. Otherwise the peer may be right, and the quorum slow.
func (c *Clock) elect(refused clocks, now time.Duration) (offset time.Duration, ok bool) {
	for id := range refused {
		if !c.peers[id].wall.within(c.wall(), Tolerance) && plant.Bug != "a slow quorum outvotes a server that has the time" {
			return 0, false
		}
	}
	if c.hearsStepped() {
		return 0, false
	}
	if c.doubtsHeirs() && plant.Bug != "one heir's wall clock is a quorum" {
		return 0, false
	}
	if len(c.peers) == 0 && c.lowerBound > 0 && c.wall() > c.lowerBound+Tolerance && c.restsOnHeirs() {
		return 0, false // nothing tells an outage from a wall clock that has become fast
	}
	passed, agree := c.claimed()
	if plant.Bug == "the earlier of two claims counts" {
		passed, _ = c.voters.vote(c.sureClaims(func(peer) bool { return true }))
		agree = passed != 0
	}
	agree = agree && c.borneOut(func(p peer) bool { return p.claim.within(passed, Tolerance) })
	if c.lowerBound < passed+Tolerance { // a later one is a time that was left behind
		passed = max(passed, c.lowerBound)
	}
	switch {
	case agree && !c.awaitsOthers(passed, now):
		if c.refusesStep(passed, false) {
			return 0, false
		}
		c.standing = sure
		return passed, true
	case agree || len(refused) > 0:
		return 0, false
	}
	if offset, ok = c.electByAll(now); ok {
		if c.refusesStep(offset, c.hearsRunner()) {
			return 0, false
		}
		c.propose()
	} else if ok = c.foundsTime(); ok {
		offset, _ = c.voters.vote(c.walls())
		c.standing = sure
	}
	return offset, ok
}

// restsOnHeirs reports whether the wall clocks' vote counts only because of a recovery, which must not make a minority of them enough.
func (c *Clock) restsOnHeirs() bool {
	passed, _ := c.voters.vote(c.walls())
	return c.voters.needsHeirs(c.walls(), func(w interval) bool { return w.to >= passed-Tolerance })
}

// doubtsHeirs reports whether anything speaks against such a vote: the wall clock of any server, with a seat or without,
// or that every wall clock was fast before. The doubt ends when the shards have been copied again, or on an operator's word.
func (c *Clock) doubtsHeirs() bool {
	if c.lowerBound <= 0 || !c.restsOnHeirs() {
		return false
	}
	passed, _ := c.voters.vote(c.walls())
	allWereFast := true
	for _, p := range c.everyClock() {
		if !p.wall.within(passed, Tolerance) {
			return true
		}
		allWereFast = allWereFast && p.standing == wasFast
	}
	return allWereFast
}

// awaitsOthers reports whether a process that has just started should first look for a member that has kept running.
// That member's time is worth more than either the wall clocks or the saved time, if those are far apart. If the members differ, it looks for relays too.
func (c *Clock) awaitsOthers(passed, now time.Duration) bool {
	return now < timing.Stall && c.lowerBound > 0 && (passed-c.lowerBound).Abs() > timing.SweepLead &&
		(!c.voters.everySpace().allIn(c.walls()) || c.hearsDissent(passed) || c.restsOnHeirs())
}

// electByAll may leave an outage out, so two servers could get different results. Only the first member tries, which is a hub.
func (c *Clock) electByAll(now time.Duration) (offset time.Duration, ok bool) {
	if !c.voters.isFirst() {
		return 0, false
	}
	passed, _ := c.voters.vote(c.walls())
	walls := clocks{}
	for id, p := range c.everyClock() {
		if c.voters.seats(id) && now-longWait <= p.heardAt && c.epochs[id] <= c.voters.epochSum() &&
			(p.wall.within(passed, Tolerance) || plant.Bug == "a quorum of wall clocks is believed when all are heard" && passed != 0) {
			walls[id] = p.wall
		}
	}
	passed, agree := c.voteWithLags(walls)
	used := c.latestUsed()
	if offset = max(passed, used, c.agreedClaim(walls)); offset >= max(used, c.lowerBound)+Tolerance {
		agree = agree && c.borneOut(func(p peer) bool {
			return max(p.wall.to, p.claim.to) >= offset-Tolerance || p.stopped <= 0 && p.wall.to >= passed-Tolerance // a newcomer knows no lead
		})
	}
	return offset, agree && (c.voters.allIn(walls) || plant.Bug == "an outage is left out though a member is missing") && c.voters.everySpace().allIn(c.walls())
}

// foundsTime reports whether all the members are heard, and none has ever had the time. Then nothing has been
// dated that could expire early, and the middle of their wall clocks will do, however far apart those are.
func (c *Clock) foundsTime() bool {
	walls := c.walls()
	for _, w := range walls {
		if w.to-w.from > Tolerance {
			return false
		}
	}
	return c.lowerBound <= 0 && c.voters != nil && c.voters.allIn(walls)
}

func (c *Clock) propose() { c.standing, c.Proposals = proposed, c.Proposals+1 }

func (c *Clock) proposing() bool { return c.Set && c.standing != sure }

// settle reports whether a set clock's time is more than a proposal. Until a quorum has saved it, old claims could undo it.
// And the majority of any shard that hasn't could keep another time.
func (c *Clock) settle() bool {
	if c.standing == sure {
		return true
	}
	saved := clocks{}
	if c.standing == proposalSaved {
		saved[c.voters.selfID()] = interval{}
	}
	for id, p := range c.peers {
		if p.isSet && p.cluster.within(c.Offset, Tolerance) && p.standing == proposalSaved {
			saved[id] = interval{}
		}
	}
	if c.hearsSettled(c.Offset) || c.voters.quorum(saved, heard) && len(c.voters.ableWithout(saved, c.knownStopped)) == 0 {
		c.standing = sure
	}
	return c.standing == sure
}
