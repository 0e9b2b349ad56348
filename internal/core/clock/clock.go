package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// Tolerance is how far apart two clocks may be, and still agree.
	Tolerance = timing.ClockTolerance
	// Jump is the least step that is more than noise.
	Jump = 10 * time.Millisecond

	// deadBand is how far the clock may be from its peers' without being moved.
	deadBand = 250 * time.Microsecond
	// leastLead is the least by which the clock counts as leading a wall clock.
	leastLead = Tolerance / 10
	// slew is how many seconds the clock takes to gain one on the wall clocks. It counts at most slewFor between two readings.
	slew, slewFor = 1000, 15 * time.Second
	// maxGap is the longest time between two beats that is believed.
	maxGap = timing.IdleTick + timing.Stall
	// roughFor is how long the clock wants more readings after a Jump.
	roughFor = 30 * time.Second
	// longWait outlasts the wait for confirmation after a restart, a freeze, or a cold start that has its quorum.
	longWait = 2 * timing.Stall
	// fewPeers have each of their readings weighed at once.
	fewPeers = 24
)

// Clock is one process's cluster clock. It is not safe for concurrent use, but a copy of its State is.
type Clock struct {
	State
	wall   func() time.Duration // the wall clock's offset
	peers  map[quorum.ServerID]peer
	voters *Voters
	epochs map[quorum.ServerID]quorum.Epoch // of the peers' views, when each was last greeted

	first    interval      // what was known of the offset when it was set
	standing Standing      // of the time, while the clock is set: sure, proposed or proposalSaved
	movedAt  time.Duration // when the offset last changed
	shownAt  time.Duration // when the clock was last looked at, before any gap
	gapAt    time.Duration // when the latest gap ended
	lateAt   time.Duration // when a beat was found late, until the peers have been asked again; or zero

	adjustedAt time.Duration
	deferred   int // readings since then, which the next beat must weigh

	// These say what the time may be while the clock is unset.
	lowerBound time.Duration // the offset of rule 1; not positive if nothing is known, as on a new disk
	guess      time.Duration // stands in for that in a cluster that has never had the time
	stopped    time.Duration // the lower bound by this server's own confirmed time alone; not positive if it has had none
	kept       time.Duration // the offset before a gap; or zero
	ahead      time.Duration // of the wall clock, when the clock stopped
	lag        time.Duration // see Saved
	led        bool          // likewise
	skipped    bool          // the timer has leapt, or fallen behind the wall clock
	stepped    bool          // rule 6 holds it

	saved        Saved         // the latest that was to be saved
	vouchedUntil time.Duration // see vouched
	leftOut      bool          // see Saved
	words        uint64        // see words.go
	knownStopped quorum.Set    // by the word that gave this time
}

// State is all that it takes to read the clock, unless HasGap or Late.
type State struct {
	Offset     time.Duration
	Set        bool
	Confirmed  bool          // objects may be dated and judged by it
	RoughUntil time.Duration // until then it is still converging after a Jump, and wants more readings
	Proposals  uint64        // changes when there is a time to save that must not wait
	Overtaken  time.Duration // the latest time that has shown that it may be behind, since 1970; or zero (stamp.go)

	beatAt   time.Duration // or zero
	beatWall time.Duration // the wall clock's offset at the latest beat
}

// At converts the timer's time to time since 1970.
func (s *State) At(now time.Duration) time.Duration { return now + s.Offset }

// Leapt reports whether the process has been frozen since its last beat, or its timer has leapt.
func (s *State) Leapt(now time.Duration) bool {
	return s.beatAt != 0 && now-s.beatAt > maxGap && plant.Bug != "a timer that leaps is believed"
}

// HasGap reports whether it has Leapt, or the wall clock's offset has changed, as by a suspension or a step.
// The clock may be nearly Tolerance behind already, so even a short suspension counts.
func (s *State) HasGap(now, wall time.Duration) bool {
	if plant.Bug == "a short suspension goes unnoticed" && (wall-s.beatWall).Abs() <= Tolerance {
		return s.Leapt(now)
	}
	return s.Leapt(now) || s.beatAt != 0 && (wall-s.beatWall > leastLead || s.beatWall-wall > Tolerance) && plant.Bug != "a timer that stood still is believed"
}

// New resumes from what the last process saved. wall gives the wall clock's offset.
func New(wall func() time.Duration, saved Saved, now time.Duration) *Clock {
	c := &Clock{
		wall: wall, peers: map[quorum.ServerID]peer{}, epochs: map[quorum.ServerID]quorum.Epoch{},
		saved: saved, lag: saved.Lag, led: saved.Led, ahead: max(saved.Lead, 0), words: saved.Words,
		leftOut: saved.LeftOut > 0, stepped: saved.Stepped && plant.Bug != "a restart ends the wait after a step",
	}
	c.lowerBound = saved.Time - now
	if c.Offset, c.stopped = c.lowerBound, c.lowerBound; c.lowerBound <= 0 {
		c.Offset = wall()
	}
	if saved.Stopped != 0 {
		c.stopped = saved.Stopped - now
	}
	return c
}

// SetVoters says whose clocks count.
func (c *Clock) SetVoters(v *Voters, now time.Duration) {
	c.CheckGap(now)
	c.forgetGivenUp(v)
	if c.voters = v; len(c.peers) > 0 || !c.Set {
		c.adjust(now)
	}
}

// Beat notes that the process is running. It must be called every BeatEvery.
func (c *Clock) Beat(now time.Duration) {
	c.CheckGap(now)
	if c.beatAt, c.beatWall = now, c.wall(); !c.Set || c.deferred > 0 {
		c.adjust(now) // the search for other members (awaitsOthers) ends without a further reading
	}
}

// NoteShown says that a copy of the State was read at this time.
func (c *Clock) NoteShown(at time.Duration) { c.shownAt = max(c.shownAt, at) }

// CheckGap is rules 5 and 7, and must come before a look at the State. The clock resumes from the last time that it has shown.
// So nobody reads a time that has leapt, and a call that was under way is not dated before its start.
func (c *Clock) CheckGap(now time.Duration) {
	c.check()
	wall := c.wall()
	if !c.HasGap(now, wall) {
		c.checkLate(now)
		c.NoteShown(now)
		return
	}
	var gap time.Duration
	if c.skipped = c.skipped || wall > c.beatWall; c.Leapt(now) {
		c.skipped, gap = true, max(now-max(c.beatAt, c.shownAt), 0)
	}
	c.unset()
	c.stopped, c.lowerBound, c.Offset = c.stopped-gap, c.lowerBound-gap, c.Offset-gap
	c.gapAt, c.beatAt, c.beatWall = now, now, wall
	clear(c.peers)
}

func (c *Clock) unset() {
	if c.Set {
		c.kept, c.lowerBound, c.stopped, c.ahead = c.Offset, c.Offset, c.Offset, c.Offset-c.beatWall
		if c.ahead >= -Tolerance && plant.Bug != "short suspensions add up" { // a lag is no error of the wall clock, and counts towards the gap
			c.ahead = max(c.ahead, 0)
		}
	}
	c.Set, c.Confirmed, c.guess, c.knownStopped, c.lateAt = false, false, 0, nil, 0
}

// adjust applies rules 1 to 4, and 6.
func (c *Clock) adjust(now time.Duration) {
	was := max(c.Offset, c.kept)
	c.adjustedAt, c.deferred = now, 0
	c.checkStep()
	target, set := time.Duration(0), true
	if c.Set {
		target = c.follow(now)
		invariant.Check(target <= c.Offset+2*Tolerance || c.othersHaveReached(target), "only another's timer takes a set clock far forward, and no minority's")
	} else if target, set = c.start(now); set {
		c.noteLeftOut(target)
	}
	step := (target - c.Offset).Abs()
	if step > Tolerance && (c.proposing() || c.Set && target < c.Offset) { // to give way to a proposal must not settle it
		c.propose()
	}
	if step > deadBand {
		c.Offset, c.movedAt = target, now
	}
	if step > Jump {
		c.RoughUntil = now + roughFor
	}
	if c.Set = set; set {
		c.kept, c.lag, c.led, c.skipped = 0, 0, false, false
	}
	for _, p := range c.peers {
		c.shareWords(p)
	}
	c.forgetChecked()
	c.endLateness()
	c.Confirmed = set && c.settle() && c.undisputed() && c.lateAt == 0
	c.noteOvertaken(was, now)
}

func (c *Clock) othersHaveReached(offset time.Duration) bool {
	set, reached := c.setClocks(), beyond(c.Offset, offset)
	return c.voters.quorum(set, reached) || c.voters.quorum(c.walls(), reached) && slices.ContainsFunc(slices.Collect(maps.Values(set)), reached)
}

// check asserts what holds between any two calls.
func (c *Clock) check() {
	invariant.Check(!c.Confirmed || c.Set && c.standing == sure, "only a set clock is confirmed, and never a proposal")
	invariant.Check(c.lateAt == 0 || c.Set && !c.Confirmed, "a clock that was late is set, and not confirmed")
	invariant.Check(!c.Set || c.kept == 0 && c.lag == 0 && !c.led && !c.skipped, "a set clock has no use for what it knew before")
	invariant.Check(c.Set || c.knownStopped == nil, "an operator's word ends with the time that it gave")
	invariant.Check(!c.stepped || !c.Set, "a clock that waits for a word is not set")
}

// Status says whether a clock is confirmed, and if not, why.
type Status = uint8

// Gossip carries these numbers.
const (
	Confirmed     Status = iota
	TooFewClocks         // it hears neither a server that has the time, nor enough claims
	WallsDisagree        // it hears a quorum, whose wall clocks differ
	Disputed             // it has a time, and its peers have another
	WallsStepped         // rule 6 holds it, or a peer
)

// Status is for an operator.
func (c *Clock) Status() Status {
	switch {
	case c.Confirmed:
		return Confirmed
	case (c.proposing() || c.lateAt != 0) && c.undisputed():
		return TooFewClocks
	case c.Set:
		return Disputed
	case c.hearsStepped():
		return WallsStepped
	case c.doubtsHeirs(), len(c.setClocks()) > 0: // and it may not take their time
		return WallsDisagree
	}
	walls := c.walls()
	passed, agree := c.voteWithLags(walls)
	if !agree && c.hearsQuorum() || agree && c.wallsDeny(passed) {
		return WallsDisagree
	}
	for id, w := range walls {
		if c.voters.allIn(walls) && c.voters.seats(id) && !w.within(passed, Tolerance) { // then no other server can help
			return WallsDisagree
		}
	}
	return TooFewClocks
}

// IsLowerBound reports whether the clock has long lacked a quorum, and shows a time that has certainly been reached.
func (c *Clock) IsLowerBound(now time.Duration) bool {
	c.CheckGap(now)
	return c.longUnset(now) || c.proposing() && now-c.movedAt >= longWait && c.undisputed()
}

func (c *Clock) longUnset(now time.Duration) bool {
	return !c.Set && c.lowerBound > 0 && now-c.gapAt >= longWait
}
