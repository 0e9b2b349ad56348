package clock

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A process can't tell a late beat from a small leap of both of its clocks. Its peers' readings are kept
// as offsets from its timer, so they leap with it. Only readings that are asked for afterwards can tell.

// BeatEvery is so far under Tolerance that a busy machine is seldom Late.
const BeatEvery = timing.SlowPoll

// Late reports whether the timer may have leapt by more than Tolerance since the last beat.
func (s *State) Late(now time.Duration) bool { return s.beatAt != 0 && now-s.beatAt > Tolerance }

// checkLate is rule 7.
func (c *Clock) checkLate(now time.Duration) {
	if c.Set && c.Late(now) && plant.Bug != "a small leap is believed" {
		c.lateAt, c.beatAt = now, now
		c.endLateness()
		c.Confirmed = c.Confirmed && c.lateAt == 0
	}
}

// endLateness takes new readings that agree from the majority of some shard, or else new readings from all the peers, which rule 4 then judges.
func (c *Clock) endLateness() {
	if c.lateAt == 0 {
		return
	}
	fresh, asked := clocks{c.voters.selfID(): {c.Offset, c.Offset}}, 0
	for id, p := range c.peers {
		asOf := p.askedAt
		if plant.Bug == "a pong that was on its way bears out a small leap" {
			asOf = p.heardAt
		}
		if asOf < c.lateAt && plant.Bug != "old readings bear out a small leap" {
			continue
		}
		if asked++; p.isSet {
			fresh[id] = p.cluster
		}
	}
	if asked > 0 && asked == len(c.peers) || c.voters.everySpace().anyMajority(fresh, c.agrees) {
		c.lateAt = 0
	}
}
