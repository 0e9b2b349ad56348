package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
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

// requireLogOf requires that a member which stays has the vote log of one that has left.
func (s scene) requireLogOf(leaver quorum.ServerID, stayer *process) {
	s.require(slices.ContainsFunc(stayer.votes.records, func(r shardRecord) bool {
		return r.Departure.ID == leaver && r.Departure.HandedOn
	}), "a member lacks the leaver's votes")
}

func TestALeaverWhoseLogIsLostSendsItAgain(t *testing.T) {
	m := plain
	m.KeptVotes = 1000
	playWith(t, m, func(s scene) {
		leaver, stayer := s.member(0), s.member(1)
		s.do(leaver.id, opWrite)
		lost := map[quorum.ServerID]int{}
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*reconfig.Message)
			if ok && m.Kind == reconfig.HandOnLog {
				lost[k.to]++
				return lost[k.to] <= 2
			}
			return false
		}
		s.swapOut(leaver.machine)
		s.requireLogOf(leaver.id, stayer)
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
		s.requireLogOf(slow.id, stayer)
	})
}
