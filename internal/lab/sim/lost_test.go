package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// outsider is a server that has no seat in the shard.
func (s scene) outsider() *process {
	for _, p := range s.running() {
		if !s.installed().Has(p.id) {
			return p
		}
	}
	return nil
}

// A relay's links break for a moment, with a read on its way to each member.
func TestAReadThatIsLostAtEveryMemberIsSentAgain(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		var lostAt quorum.Set
		s.loses = func(k *packet) bool {
			_, ok := k.Body.(*node.Request)
			return ok && lostAt.Add(k.to)
		}
		s.do(s.outsider().id, opRead)
		s.require(len(lostAt) == 3, "the read was not lost three times")
	})
}

// hasLogOf reports whether a member which stays has the vote log of one that has left.
func (s scene) hasLogOf(leaver quorum.ServerID, stayer *process) bool {
	return slices.ContainsFunc(stayer.votes.records, func(r shardRecord) bool { return r.Departure.ID == leaver && r.Departure.HandedOn })
}

func TestALeaverWhoseLogIsLostSendsItAgain(t *testing.T) {
	m := plain
	m.KeptVotes = 1000
	playWith(t, m, func(s scene) {
		leaver, stayer := s.member(0), s.member(1)
		s.do(leaver.id, opWrite)
		lost := map[quorum.ServerID]int{}
		s.loses = func(k *packet) bool {
			if is[*reconfig.HandOnLog](k) {
				lost[k.to]++
				return lost[k.to] <= 2
			}
			return false
		}
		s.swapOut(leaver.machine)
		s.require(s.hasLogOf(leaver.id, stayer), "a member lacks the leaver's votes")
	})
}

// The member hears that it has been voted out while it is still muted.
func TestAMemberThatIsVotedOutWhileItRestartsHandsOnItsLog(t *testing.T) {
	m := withHeartbeats(4, 1)
	m.KeptVotes = 1000
	playWith(t, m, func(s scene) {
		slow, stayer := s.member(0), s.member(1)
		s.do(slow.id, opWrite)
		s.voteOut(slow, time.Hour)
		s.stop(slow.machine)
		s.start(slow.machine)
		s.runFor(3 * time.Second)
		s.require(s.hasLogOf(slow.id, stayer), "a member lacks the leaver's votes")
	})
}

// sleepThroughTwoHandovers has a member vote for a write, and stop. One handover keeps it and the next removes it, and then it is back.
func sleepThroughTwoHandovers(t *testing.T, check func(s scene, sleeper, stayer *process, born uint64)) {
	m := plain
	m.KeptVotes = 1000
	playWith(t, m, func(s scene) {
		sleeper, leaver, stayer := s.member(0), s.member(1), s.member(2)
		born := sleeper.Time()
		s.do(sleeper.id, opWrite)
		sleeper.pause(time.Hour) // gossip goes on listing it, so it keeps its seat
		s.swapOut(leaver.machine)
		s.stop(sleeper.machine)
		s.addServer(sleeper.region)
		s.awaitDone(5*time.Second, "its replacement", func() bool { return !s.installed().Has(sleeper.id) })
		s.start(sleeper.machine)
		s.runFor(3 * time.Second)
		check(s, sleeper, stayer, born)
	})
}

func TestAMemberThatSleptThroughTwoHandoversHandsOnItsLog(t *testing.T) {
	sleepThroughTwoHandovers(t, func(s scene, sleeper, stayer *process, _ uint64) {
		s.require(s.hasLogOf(sleeper.id, stayer), "a member lacks the leaver's votes")
	})
}

func TestAMemberThatSleptThroughTwoHandoversVouchesForItsVotes(t *testing.T) {
	sleepThroughTwoHandovers(t, func(s scene, sleeper, stayer *process, born uint64) {
		if !slices.ContainsFunc(stayer.votes.records, func(r shardRecord) bool {
			return r.Departure.ID == sleeper.id && r.Departure.HandedOn && r.Time < born
		}) {
			t.Errorf("a retry would count %v as missing, though it is back with its memory", sleeper)
		}
	})
}

// The member restarts with its vote file, and the handovers keep it. One handover costs it nothing.
func TestAMemberThatKeptItsSeatThroughTwoHandoversVouchesForItsVotes(t *testing.T) {
	m := plain
	m.KeptVotes = 1000
	for handovers := 1; handovers <= 2; handovers++ {
		playWith(t, m, func(s scene) {
			sleeper, leavers := s.member(0).machine, []*machine{s.member(1).machine, s.member(2).machine}
			born := sleeper.proc.Time()
			s.do(sleeper.id, opWrite)
			s.stop(sleeper)
			for _, leaver := range leavers[:handovers] {
				s.swapOut(leaver)
			}
			s.start(sleeper)
			s.runFor(time.Second)
			s.require(s.installed().Has(sleeper.id), "the member has lost its seat")
			forgot := slices.ContainsFunc(sleeper.proc.votes.records, func(r shardRecord) bool { return r.Kind == votelog.Forgotten && r.Time >= born })
			if s.require(!forgot || handovers == 2, "one handover makes the member forget"); forgot {
				t.Errorf("a retry would count %v as missing, though it is back with its memory", sleeper)
			}
		})
	}
}
