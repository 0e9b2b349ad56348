package sim

import (
	"slices"
	"testing"
	"time"
)

// This is sleepThroughTwoHandovers, but the member falls asleep in the middle of the first.
func TestAMemberThatFellAsleepInAJointViewVouchesForItsVotes(t *testing.T) {
	m := plain
	m.KeptVotes = 1000
	playWith(t, m, func(s scene) {
		sleeper, leaver, stayer := s.member(0), s.member(1), s.member(2)
		born := sleeper.Time()
		s.do(sleeper.id, opWrite)
		s.swap(leaver)
		for end := s.now + handoverLimit; !sleeper.disk.records[0].View.Joint(); s.runFor(ms) {
			s.require(s.now < end, "the member never had a joint view")
		}
		sleeper.pause(time.Hour) // gossip goes on listing it, so it keeps its seat
		s.awaitDone(handoverLimit, "the drain", func() bool { return leaver.gone })
		s.stop(sleeper.machine)
		s.addServer(sleeper.region)
		s.awaitDone(5*time.Second, "its replacement", func() bool { return !s.installed().Has(sleeper.id) })
		s.require(sleeper.disk.records[0].View.Joint(), "the member has left the joint view")
		if s.start(sleeper.machine); s.marks["votes outlive their process"] == 0 {
			t.Skip("the simulator took the vote file away, as it does at one start in five")
		}
		s.runFor(3 * time.Second)
		s.require(s.hasLogOf(sleeper.id, stayer), "a member lacks the leaver's votes")
		if !slices.ContainsFunc(stayer.votes.records, func(r shardRecord) bool {
			return r.Departure.ID == sleeper.id && r.Departure.HandedOn && r.Time < born
		}) {
			t.Errorf("a retry would count %v as missing, though it is back with its memory", sleeper)
		}
	})
}
