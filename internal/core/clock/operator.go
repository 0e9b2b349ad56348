package clock

import (
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Why Confirm refuses.
var (
	ErrReferenceDiffers = errors.New("this machine's clock and the server's are over a second apart; set the wrong one right, or ask another server")
	ErrDisputed         = errors.New("the server has a time, and its peers have another; restart the one that is wrong")
	ErrDenied           = errors.New("the server has a time that the others may have left behind; ask one of those that wait for the time")
	ErrLeads            = errors.New("the cluster clock may be ahead of the machines' clocks, so most shards need a majority of their servers; start those that are missing, or ask another server")
)

// MissingError is Confirm's refusal to leave an outage out while some shard may be running on elsewhere.
type MissingError struct{ Servers quorum.Set }

func (MissingError) Error() string {
	return "the cluster clock may be ahead of the machines' clocks, and the missing servers are a majority of some shard, which may be running with a later time"
}

// Is makes it a case of ErrLeads.
func (MissingError) Is(target error) bool { return target == ErrLeads }

// Confirm lets an operator's word stand in for a quorum. The reference is the time on the operator's machine, and
// must bear this server's wall clock out. A clock that is confirmed already is left as it is.
//
// No wall clock can bear out a lead, so the outage is left out, and a member that is only cut off has a later time.
// The word then counts once every majority of every shard has a server that has saved it, and so denies that time.
// Only majorities that need one of the servers which the operator knows to be stopped are excepted.
// After ErrLeads, another call may succeed once there are links to the Members.
func (c *Clock) Confirm(reference, now time.Duration, stopped ...quorum.ServerID) error {
	c.CheckGap(now)
	offset, leads := c.Offset, c.proposing()
	switch wall := c.wall(); {
	case c.Confirmed:
		return nil
	case (now + wall - reference).Abs() > Tolerance:
		return ErrReferenceDiffers
	case !c.Set:
		offset, leads = c.timeToConfirm()
	case c.undisputed():
	case c.rivals(c.setClocks()) > 0:
		return ErrDisputed
	case !leads && offset > wall+Tolerance && plant.Bug != "a time that is denied takes an operator's word":
		return ErrDenied
	}
	if leads {
		if !c.hearsQuorum() && plant.Bug != "an operator's clock vouches for a lead" {
			return ErrLeads
		}
		if len(c.voters.ableWithout(c.walls(), stopped)) > 0 {
			return MissingError{c.voters.ableWithout(c.walls(), nil)}
		}
	}
	if !c.Set {
		c.Offset, c.Set, c.standing = offset, true, sure
		c.leftOut, c.stepped = false, false // the wall clock is right, so no correction is to come
		if c.first, c.movedAt = (interval{offset, offset}), now; leads && plant.Bug != "an operator's word with a lead counts before it is saved" {
			c.propose()
			c.countWord()
		}
	}
	c.vouchedUntil, c.lateAt = now+2*longWait, 0
	c.knownStopped = slices.DeleteFunc(slices.Clone(stopped), func(id quorum.ServerID) bool { _, runs := c.peers[id]; return runs })
	c.adjust(now)
	return nil
}

// timeToConfirm is for an unset clock whose wall clock is right. It also reports whether an outage may be left out.
func (c *Clock) timeToConfirm() (offset time.Duration, leads bool) {
	wall, peers := c.wall(), c.setClocks()
	switch offset = wall - max(c.lag, 0); {
	case len(peers) > 0:
		theirs := peers.median()
		if theirs.from > wall+Tolerance && (c.denies(c.asPeer(), theirs) || c.denied(theirs)) && plant.Bug != "an operator's word brings back a time that was left behind" { // an earlier word may have left it behind
			return max(offset, c.stopped, c.latestUsed()), true
		}
		return theirs.from, !c.hearsSettled(theirs.from) // a time that is running somewhere is worth more
	case !c.led && (c.kept == 0 || c.ahead <= leastLead) && c.lowerBound <= wall+leastLead:
		return max(offset, c.lowerBound), false
	case c.saved.Led:
		return max(offset, c.latestUsed(), c.agreedClaim(c.walls())), true
	}
	return max(offset, c.latestUsed()), true // any lead that this server claims is its own error
}

// hearsSettled reports whether a peer has this time as more than a proposal.
func (c *Clock) hearsSettled(offset time.Duration) bool {
	for _, p := range c.peers {
		if p.isSet && p.cluster.within(offset, Tolerance) && (p.standing == sure || p.standing == vouched) {
			return true
		}
	}
	return false
}
