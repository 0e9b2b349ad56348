package clock

import (
	"errors"
	"time"
)

// Why Confirm refuses.
var (
	ErrReferenceDiffers = errors.New("this machine's clock and the server's are over a second apart; set the wrong one right, or ask another server")
	ErrDisputed         = errors.New("the server has a time, and its peers have another; restart the one that is wrong")
	ErrLeads            = errors.New("the cluster clock may be ahead of the machines' clocks, so most shards need a majority of their servers; start those that are missing, or ask another server")
)

// Confirm lets an operator's word stand in for a quorum. The reference is the time on the operator's machine, and
// must bear this server's wall clock out. A clock that is confirmed already is left as it is.
//
// No wall clock can bear out a lead. This server's may be one that the others have left behind.
// So with a lead a quorum must be heard, and the word stands in only for its wall clocks, and for the members that are missing.
// After ErrLeads, another call may succeed once there are links to the Members.
func (c *Clock) Confirm(reference, now time.Duration) error {
	c.CheckGap(now)
	wall := c.wall()
	switch {
	case c.Confirmed:
		return nil
	case (now + wall - reference).Abs() > Tolerance:
		return ErrReferenceDiffers
	case c.Set && !c.undisputed():
		return ErrDisputed
	case c.proposing():
		c.standing = sure
		fallthrough
	case c.Set:
		c.adjust(now)
		return nil
	}
	offset, peers := wall-max(c.lag, 0), c.setClocks()
	_, latest, _ := c.claim()
	leftBehind := len(peers) > 0 && c.kept == 0 && c.saved.Led && peers.median().from-Tolerance > latest // by an earlier word, it may be
	leads := false
	switch {
	case len(peers) > 0 && !leftBehind: // a time that is running somewhere is worth more
		offset = peers.median().from
	case !c.led && (c.kept == 0 || c.ahead <= leastLead) && c.lowerBound <= wall+leastLead:
		offset = max(offset, c.lowerBound)
	case !c.hearsQuorum():
		return ErrLeads
	case leftBehind:
		offset, leads = max(offset, c.stopped, c.latestUsed()), true
	case c.saved.Led:
		offset, leads = max(offset, c.latestUsed(), c.agreedClaim(c.walls())), true
	default: // any lead that this server claims is its own error
		offset = max(offset, c.latestUsed())
	}
	c.Offset, c.Set, c.standing = offset, true, sure
	c.first, c.movedAt, c.vouchedUntil = interval{offset, offset}, now, now+2*longWait
	if leads { // the outage may have been left out, and old claims could undo that
		c.propose()
	}
	c.adjust(now)
	return nil
}
