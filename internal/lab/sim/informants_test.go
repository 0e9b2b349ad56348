package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// returnAfterRecovery gives up the first few founders, replaces the rest, and starts those again. A search would list
// a server of the recovered shard, whose views are slow to come. It reports whether they have served x from before.
// A spare, if there is one, is away as long as they are.
func (s scene) returnAfterRecovery(givenUp int, withSpare bool) (stale bool) {
	founders := append([]*machine(nil), s.machines...)
	s.setX(founders[0], 1)
	away := slices.Clone(founders[:givenUp])
	if withSpare {
		s.addServer(founders[0].region)
		away = append(away, s.machines[3])
	}
	for range 3 {
		s.addServer(founders[0].region)
	}
	heir := s.machines[len(s.machines)-3]
	s.runFor(ms * 500)
	for _, m := range away {
		s.stop(m)
	}
	s.acceptLossAt(heir)
	for _, m := range founders[givenUp:] {
		s.runFor(10 * time.Second)
		s.remove(m, "is replaced")
	}
	s.runFor(20 * time.Second)
	s.setX(heir, 2)

	s.informants = quorum.Set{heir.id}
	for _, spare := range away[givenUp:] {
		s.informants.Add(spare.id)
	}
	s.loses = func(k *packet) bool { return k.from.id >= heir.id && k.to < heir.id }
	for _, m := range away {
		s.start(m)
	}
	for end := s.now + 15*time.Second; s.now < end; s.runFor(500 * ms) {
		r := s.ask(founders[0].proc, node.Request{Op: node.Read})
		stale = stale || r.Status == register.OK && string(r.Version.Value.Data) == "1"
	}
	s.loses = nil
	s.runFor(10 * time.Second)
	s.requireCount(founders[0], 2)
	return stale
}

func TestServersThatWereGivenUpHearWhomTheirSearchFinds(t *testing.T) {
	play(t, func(s scene) {
		s.require(!s.returnAfterRecovery(2, false), "they have served their old shard")
	})
}

func TestASpareThatReturnsWithThemEndsNoSearch(t *testing.T) {
	play(t, func(s scene) {
		s.require(!s.returnAfterRecovery(2, true), "they have served their old shard")
	})
}

// No member of the old shard is missing.
func TestAWholeShardThatWasGivenUpLooksForTheCluster(t *testing.T) {
	play(t, func(s scene) {
		s.require(!s.returnAfterRecovery(3, false), "they have served their old shard")
	})
}

// restartBesideADeadMember returns how long a process with a proven disk takes to be ready.
func (s scene) restartBesideADeadMember() time.Duration {
	restarted, began := s.machines[0], s.now
	s.stop(s.machines[1])
	s.stop(restarted)
	s.start(restarted)
	s.stepUntil(restarted.proc.node.Status().Ready)
	return s.now - began
}

func TestARestartWaitsForTheSearchOfAMissingMember(t *testing.T) {
	play(t, func(s scene) {
		s.slowSearch = 10 * time.Second
		s.require(s.restartBesideADeadMember() > s.slowSearch, "it has given up a member before the search has ended")
	})
}

// A search takes a random time, which is often shorter.
func TestARestartWaitsForObjectionsHoweverQuickItsSearch(t *testing.T) {
	play(t, func(s scene) {
		for range 20 {
			s.require(s.restartBesideADeadMember() >= diskCheckWait, "it has not waited for a silent member to object")
		}
	})
}
