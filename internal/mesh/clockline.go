package mesh

import (
	"maps"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// A cluster clock can lead the wall clocks, because those were once ahead. They then don't say how long an outage was,
// so servers that set the clock among themselves resume from their saved time, and leave the outage out. A server that
// ran on has a later time, and would expire early whatever they date. This is rule 6 of clock.go, which prevents that.
//
// Each such start begins a new line of time, with a higher number. Every reading and every saved time has its line's
// number, and no time on an older line takes a clock forward. As with ballots, the number must reach every later start:
//
//   - A new line has an odd number, and confirms nothing.
//   - Once a quorum has saved that number and shows the same time, the line is settled, and takes the next even one.
//   - Rivals may pick the same odd number, so a server vouches for only one time under it. If it loses that time,
//     the next line begins from the earliest of theirs.
//   - A rival that has lost moves no clock, and takes the time from the newer line.
//
// That goes for a start with no sign of a lead too: if every wall clock was ahead, and is set right during the outage, there is none.
// Only a line that continues the time from before a freeze is settled at once.
//
// spec/timeline.pml is a model. The rules in this file need clock.mu.

// FirstLine is the line of a cluster that has never lost the time. A reading with line zero is from a release that has no lines.
const FirstLine = 2

// leastLead is the least by which the cluster clock counts as leading a wall clock.
const leastLead = clockTolerance / 10

func settled(line uint64) bool { return line%2 == 0 }

// saved reports whether the line's number is on disk.
func (c *clock) saved() bool { return c.onDisk == 0 || c.onDisk == c.line }

// lineOf takes a release that has no lines to be on this one.
func (c *clock) lineOf(p peerClock) uint64 {
	if p.line == 0 {
		return c.line
	}
	return p.line
}

// hearLine moves on to a peer's line, if that is newer. An unset clock also takes what the peer says of the floor.
func (c *clock) hearLine(p peerClock, floor interval, hasFloor bool) {
	own, set, line := c.at(0), c.isSet.Load(), c.lineOf(p)
	switch newer := line > c.line; {
	case newer && hasFloor:
		c.giveWay(floor.from)
		c.line = line
	case newer && set && p.isSet && own > p.cluster.to+clockJump:
		c.giveWay(p.cluster.from)
	case newer && set && p.isSet && p.cluster.within(own, clockTolerance) && p.cluster.to-p.cluster.from <= clockTolerance:
		c.line = line
	case newer && set && p.isSet && !p.cluster.within(own, clockTolerance) && (!settled(c.line) || c.givenUp(c.line) && !c.givenUp(line)):
		c.giveWay(min(own, p.cluster.from))
	case line != c.line || set: // a newer line that is far ahead is no excuse for a step: rule 3 decides
	case settled(line) && hasFloor:
		c.floor.Store(max(c.floor.Load(), int64(floor.from)))
	case hasFloor:
		c.floor.Store(min(c.floor.Load(), int64(floor.to)))
	case !settled(line) && p.isSet:
		c.floor.Store(min(c.floor.Load(), int64(p.cluster.to)))
	}
}

// giveWay forgets a time that may be ahead of a newer line's.
func (c *clock) giveWay(floor time.Duration) {
	c.confirmed.Store(false)
	c.isSet.Store(false)
	c.floor.Store(int64(floor))
	c.kept, c.led = 0, true
}

// vouchOnce unsets a clock that would step to a rival's time on an unsettled line. A peer may have settled the line on its word.
func (c *clock) vouchOnce(target time.Duration) {
	own, led := c.at(0), c.led
	if settled(c.line) || (target-own).Abs() <= clockTolerance || !c.hearsRival() {
		return
	}
	c.giveWay(min(own, target))
	if c.led = led; target > own {
		clear(c.peers) // or it would begin the next line before its rivals have settled this one (putsOff)
	}
}

// hearsRival leaves out a release that has no lines. That would never give way to the next one, so its time must be followed.
func (c *clock) hearsRival() bool {
	for _, p := range c.peers {
		if p.isSet && p.line == c.line && !p.cluster.within(c.at(0), clockTolerance) {
			return true
		}
	}
	return false
}

// newestLine is the one from which an unset clock may be set.
func (c *clock) newestLine() uint64 {
	line := c.line
	for _, p := range c.peers {
		if p.isSet {
			line = max(line, p.line)
		}
	}
	return line
}

// counts reports whether a peer's set clock may move or dispute this one. newest is newestLine.
func (c *clock) counts(p peerClock, newest uint64) bool {
	line := c.lineOf(p)
	if c.isSet.Load() {
		return line >= c.line || settled(line) && p.cluster.from <= c.at(0)+clockJump
	}
	vouched := line == c.line && !settled(line) && c.saved()
	return line == newest && !vouched
}

// savedByQuorum reports whether a quorum has this line's number on disk, counting only the peers that pass a test.
func (c *clock) savedByQuorum(test func(peerClock) bool) bool {
	have := clocks{}
	for id, p := range c.peers {
		if (p.line == 0 || p.line == c.line && p.saved) && test(p) {
			have[id] = interval{}
		}
	}
	if c.saved() {
		have[c.voters.selfID()] = interval{}
	}
	return c.voters.quorum(have, func(interval) bool { return true })
}

// hearsQuorum leaves out the peers whose views this server has yet to learn. Of any majority that has been
// replaced, one member knows it. So servers that have been replaced never take themselves for a quorum.
func (c *clock) hearsQuorum() bool {
	heard := c.walls()
	maps.DeleteFunc(heard, func(id quorum.ServerID, _ interval) bool { return c.epochs[id] > c.voters.epochSum() })
	return c.voters.quorum(heard, func(interval) bool { return true })
}

// beginLine reports false if the clock must stay unset for now, because a rival to the last line could still be settled
// unheard, or because the views are old.
func (c *clock) beginLine(passed time.Duration) bool {
	if !settled(c.line) && !c.savedByQuorum(func(peerClock) bool { return true }) {
		return false
	}
	switch leads := c.mayLead(passed); {
	case c.floor.Load() <= 0: // there is no earlier time
	case !c.hearsQuorum():
		return false
	case settled(c.line) && !leads && c.continues(passed):
		c.line += 2
	default:
		c.line, c.led = (c.line+1)|1, leads
	}
	return true
}

// awaitsEveryShard reports whether a new line needs more than a quorum. With a lead it begins from the latest saved time,
// and the majority of any shard may have run on and used a later one. Only an operator may take that risk (ConfirmClock).
func (c *clock) awaitsEveryShard(passed time.Duration) bool {
	_, unheard := c.voters.count(c.walls(), func(interval) bool { return true })
	return unheard > 0 && c.floor.Load() > 0 && c.mayLead(passed) && !c.continues(passed)
}

// mayLead reports whether there is a sign that the cluster clock is ahead of wall clocks with this offset.
func (c *clock) mayLead(wall time.Duration) bool {
	return c.led || time.Duration(c.floor.Load()) > wall+leastLead || c.isSet.Load() && c.at(0) > wall+leastLead
}

// continues reports whether an offset is the one that this clock had before a gap.
func (c *clock) continues(offset time.Duration) bool {
	return c.kept != 0 && (offset-c.kept).Abs() <= clockTolerance
}

// settle reports whether the line of a set clock is settled.
func (c *clock) settle() bool {
	own := c.at(0)
	if !settled(c.line) && c.savedByQuorum(func(p peerClock) bool { return p.isSet && p.cluster.within(own, clockTolerance) }) {
		c.line++
	}
	return settled(c.line)
}

// SavedTime is what a server keeps of the cluster clock for its next process.
type SavedTime struct {
	Time time.Duration // since 1970
	Lag  time.Duration // by which that was behind the wall clock, if under a second; or if negative, behind a peer's (clocklag.go)
	Led  bool          // it was ahead of the wall clock, or may have been
	Line uint64
}

// ClockToSave reports what to save, and whether it may be saved even if its Line has been already.
func (m *Mesh) ClockToSave() (SavedTime, bool) { return m.clock.record(m.now()) }

// ClockLine changes when there is a new line to save, which must not wait.
func (m *Mesh) ClockLine() uint64 { return m.clock.shownLine.Load() }

// ClockSaved says that a SavedTime with this Line has been synced.
func (m *Mesh) ClockSaved(line uint64) { m.clock.noteSaved(line, m.now()) }

func (c *clock) noteSaved(line uint64, now time.Duration) {
	c.checkGap(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onDisk = line
	c.adjust(now)
}
