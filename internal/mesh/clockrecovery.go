package mesh

import "time"

// Servers that a recovery gave up may come back with a time of their own, by which nothing that counts was dated.
// So a recovery of half the shards or more begins a new era, which is a range of lines (clockline.go).
//
// At first one server alone may know of that, and the others may yet resume the time in the old era. But once a majority of
// every shard has saved the new era, it is firm: only servers that were given up can begin a line without hearing of it.
// A clock of an earlier era then moves no other, and is unset when it hears that, just as a restart would unset it.
// Until then it still disputes the time, so that two times are never in use together.

// recoveryLines is more lines than lost servers will ever begin among themselves. It is even.
const recoveryLines = 1 << 20

// NoteRecovery follows a recovery that has restarted some of the shards, and SetViews must follow it. The servers that it gave up
// know nothing of it, so if they come back they may be a quorum of their own views, and begin lines. The new era is beyond those.
func (m *Mesh) NoteRecovery(restarted, shards int) { m.clock.noteRecovery(restarted, shards, m.now()) }

// noteRecovery begins no era if the survivors were a quorum anyway. The lost servers are then none, and the survivors could
// begin a line without hearing of the era, which would later overrule that line with an older time.
func (c *clock) noteRecovery(restarted, shards int, now time.Duration) {
	if 2*restarted >= shards {
		c.outbid(now)
	}
}

// ClockEraPending reports whether a recovery's era has yet to become firm.
func (m *Mesh) ClockEraPending() bool {
	c := &m.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outbids || era(c.line) > c.firmEra()
}

func (c *clock) outbid(now time.Duration) {
	c.checkGap(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbids = true
	c.adjust(now)
}

// hasSurvivorsFloor reports whether an unset clock knows as much of the time as the survivors do. It then begins the era
// without waiting for the time, which may take a restart. It needs clock.mu.
func (c *clock) hasSurvivorsFloor() bool {
	_, unheard := c.voters.count(c.walls(), func(interval) bool { return true })
	return unheard == 0 && c.floor.Load() > 0 && len(c.setClocks()) == 0
}

// beginEra numbers the era by the wall clock's seconds, if that is higher than the next number. The lost servers may
// have run recoveries of their own, of which no survivor has heard, and nothing else says which came later. It needs clock.mu.
func (c *clock) beginEra(now time.Duration) {
	next := max(era(c.line)+1, uint64(max(now+c.wall(), 0)/time.Second))
	c.line, c.outbids = next*recoveryLines+c.line%recoveryLines, false
}

// hearEra takes a reading that a peer sent ahead of its data, which may be the forced views. The peer may stop before
// it answers a ping. How long this reading took is unknown, so it gives a floor, and sets no clock.
func (c *clock) hearEra(r clockReading, now time.Duration) {
	c.checkGap(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	theirs := max(r.Cluster, r.Floor)
	switch {
	case era(r.Line) <= era(c.line) || theirs <= 0:
		return
	case !c.isSet.Load() || r.Cluster == 0:
		c.giveWay(theirs - now)
	case (theirs - c.at(now)).Abs() > clockTolerance:
		return // nothing shows that the era goes on with this server's time
	}
	c.line = r.Line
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
