package mesh

import "time"

// Servers that a recovery gave up may come back with a time of their own, by which nothing that counts was dated.
// So a recovery begins a new era, which is a range of lines (clockline.go).
//
// At first one server alone may know of that, and the others may yet resume the time in the old era. But once a majority of
// every shard has saved the new era, it is firm: only servers that were given up can begin a line without hearing of it.
// A clock of an earlier era then moves no other, and is unset when it hears that, just as a restart would unset it.
// Until then it still disputes the time, so that two times are never in use together.

// recoveryLines is more lines than lost servers will ever begin among themselves. It is even.
const recoveryLines = 1 << 20

// OutbidLostClocks follows a recovery. The servers that it gave up know nothing of it, so if they come back they may be a
// quorum of their own views, and begin lines. This moves the cluster's time, once it is confirmed, to a number beyond those.
func (m *Mesh) OutbidLostClocks() { m.clock.outbid(m.now()) }

func (c *clock) outbid(now time.Duration) {
	c.checkGap(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbids = true
	c.adjust(now)
}

func era(line uint64) uint64 { return line / recoveryLines }

// firmEra is the latest that is known to be firm. It is not saved, but found again. It needs clock.mu.
func (c *clock) firmEra() uint64 {
	if own := era(c.line); own > c.firm {
		have := clocks{}
		for id, p := range c.peers {
			if p.saved && era(p.line) == own {
				have[id] = interval{}
			}
		}
		if c.saved() || era(c.onDisk) == own {
			have[c.voters.selfID()] = interval{}
		}
		if with, without := c.voters.count(have, func(interval) bool { return true }); with > 0 && without == 0 {
			c.firm = own
		}
	}
	return c.firm
}

// givenUp reports whether a line is from before a firm era. It needs clock.mu.
func (c *clock) givenUp(line uint64) bool { return era(line) < c.firmEra() }
