package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// playRivals begins where the heir's disk has forgotten some recoveries, which the later members follow. With more of them, those surely have the higher numbers.
func playRivals(t *testing.T, script func(s scene, heir *machine, later []*machine)) {
	for _, forgotten := range []int{1, 4} {
		play(t, func(s scene) {
			heir, later := s.rollBackOnlyHeir(forgotten, 0)
			script(s, heir, later)
			s.require(!heir.gone, "the heir has lost its disk")
		})
	}
}

// requireHalted requires that the servers refuse every read for longer than any wait for a peer lasts, and name their rival.
func (s scene) requireHalted(rival *machine, halted ...*machine) {
	for end := s.now + 2*time.Minute; s.now < end; s.runFor(500 * ms) {
		for _, m := range halted {
			r := s.ask(m.proc, node.Request{Op: node.Read})
			s.require(r.Status != register.OK, fmt.Sprintf("x is %s at %v", r.Version.Value.Data, m.proc))
		}
	}
	for _, m := range halted {
		rivals, halted := m.proc.node.Status().Rivals()
		s.require(halted && slices.Contains(rivals, rival.id) && !m.proc.node.Status().Ready(), "a server doesn't say why it refuses")
	}
}

// giveWay does as the status says to the side that is given up.
func (s scene) giveWay(side ...*machine) {
	word := side[0].proc.node.Status().WayOut()
	for _, m := range side {
		s.stop(m)
		m.giveWay, s.seat(m.id, 0).sourced = word, 0 // its epochs go back
	}
	s.startAll(side...)
}

// requireRejoined requires that every server has a seat on its own disk and reads x as given, also after a further start with the same word.
func (s scene) requireRejoined(x int64) {
	all := slices.Clone(s.machines)
	for range 2 {
		s.runFor(time.Minute)
		for _, m := range all {
			s.require(!m.gone && m.proc.node.Status().View(0).Has(m.id), "a server has no seat, or has lost its disk")
			s.requireCount(m, x)
		}
		s.startAll(all...)
	}
}

func TestRivalRecoveriesThatStartTogetherAwaitAnOperator(t *testing.T) {
	playRivals(t, func(s scene, heir *machine, later []*machine) {
		s.startAll(s.machines...)
		s.requireHalted(heir, later...)
		s.requireHalted(later[0], heir)

		s.stop(heir)
		s.requireHalted(heir, later...) // its silence decides nothing
		s.giveWay(later...)
		s.start(heir)
		s.requireRejoined(3)
	})
}

func TestFollowersOfAForgottenRecoveryYieldToASideThatServes(t *testing.T) {
	playRivals(t, func(s scene, heir *machine, later []*machine) {
		s.addServer(heir.region)
		s.addServer(heir.region)
		s.runFor(30 * time.Second)
		joined := s.machines[len(s.machines)-1]
		s.startAll(later...)
		s.requireHalted(heir, later...)
		s.requireCount(joined, 3)
		rivals, _ := joined.proc.node.Status().Rivals()
		s.require(len(rivals) == len(later), "the side that serves doesn't name its rivals")

		s.startAll(heir, joined)
		s.runFor(10 * time.Second)
		s.requireCount(heir, 3)
		s.requireCount(joined, 3)
	})
}

// The later members return behind a cut, and so serve.
func TestRivalRecoveriesThatBothServeHaltWhenTheyMeet(t *testing.T) {
	playRivals(t, func(s scene, heir *machine, later []*machine) {
		s.startAll(later...)
		for _, m := range later {
			s.cut(m, heir, time.Minute, false)
			s.cut(heir, m, time.Minute, false)
		}
		s.runFor(time.Minute)
		s.require(later[0].proc.node.Status().Ready(), "the later members have not started behind the cut")
		s.runFor(time.Minute)
		s.requireHalted(heir, later...)
		s.requireHalted(later[0], heir)

		s.giveWay(later...)
		s.requireRejoined(3)
	})
}

func TestOfRivalRecoveriesTheEarlierCanBeKept(t *testing.T) {
	play(t, func(s scene) {
		heir, later := s.rollBackOnlyHeir(1, 0)
		s.startAll(s.machines...)
		s.requireHalted(heir, later...)
		s.giveWay(heir) // whose disk the others have seen further on
		s.runFor(time.Minute)
		s.startAll(later...) // one may have missed that
		s.runFor(time.Minute)
		s.require(len(s.running()) == 3, "a server is missing")
		for _, m := range s.machines {
			s.requireCount(m, 2)
		}
	})
}

// recoverMinority makes rivals, of which only the loser has recovered this shard, and has put 7 in x.
// The winners have kept its majority, and follow the recovery of some other shard of the space.
func (s scene) recoverMinority() (loser *machine, winners []*machine) {
	loser, winners = s.machines[0], slices.Clone(s.machines[1:])
	for _, m := range winners {
		s.stop(m)
	}
	s.acceptLossAt(loser)
	s.setX(loser, 7)
	s.stop(loser)

	s.startAll(winners...)
	s.runFor(time.Minute)
	chosen := winners[0].proc
	chosen.run(func() { chosen.node.Follow(rollback.Recoveries{{Top: 2 * quorum.RecoveryLeap, ID: 1, Spaces: 1}}) })
	s.start(loser)
	s.runFor(10 * time.Second)
	return loser, winners
}

func (s scene) requireSavedX(x int64, at ...*machine) {
	for _, m := range at {
		saved := false
		for name, v := range m.disk.others {
			saved = saved || strings.HasPrefix(name, "lost+found/x.") && bytes.Equal(v.Value.Data, counterValue(x).Data)
		}
		s.require(saved, "the value that was given up is not saved")
	}
}

func loseWrites(k *packet) bool {
	r, ok := k.Body.(*node.Request)
	return ok && r.Op == node.Write
}

func TestRivalRecoveriesSaveAShardThatOnlyTheLoserRecovered(t *testing.T) {
	for _, winnerAdds := range []bool{false, true} {
		play(t, func(s scene) {
			loser, winners := s.recoverMinority()
			if winnerAdds {
				s.addToX(winners[0], 1) // which creates x
			}
			s.loses = loseWrites
			s.giveWay(loser)
			s.runFor(time.Minute)
			s.startAll(loser) // with nothing saved yet
			s.loses = nil
			s.runFor(time.Minute)
			s.requireSavedX(7, winners...)
			s.require(loser.proc.node.Status().View(0).Has(loser.id), "the server that gave way has no seat")
			if winnerAdds {
				s.requireCount(loser, 1)
			}
		})
	}
}

func TestRivalRecoveriesSaveADiskThatIsSetAsideAfterGivingWay(t *testing.T) {
	play(t, func(s scene) {
		loser, winners := s.recoverMinority()
		s.loses = loseWrites
		s.giveWay(loser)
		s.runFor(time.Minute)
		s.destroy(loser.id)
		acknowledged := loser.disk.others["x"].Version
		s.require(!acknowledged.Tag.IsZero(), "the disk has dropped the value")
		loser.disk.objects[0] = acknowledged // a simulated set-aside disk shows only these
		s.restartWithDiskSetAside(loser)
		s.loses = nil
		s.runFor(time.Minute)
		s.require(s.hasFound(winners[0].id, acknowledged), "the value that was given up is not saved")
	})
}

func TestRivalRecoveriesLeaveNoUnsavedCopyToAKeeper(t *testing.T) {
	play(t, func(s scene) {
		loser, winners := s.recoverMinority()
		s.loses = loseWrites
		s.giveWay(loser)
		s.runFor(time.Minute)
		s.stop(winners[1])
		s.addServer(loser.region)
		s.runFor(30 * time.Second)
		s.drain(loser)
		s.runFor(time.Minute)
		s.loses = nil
		s.start(winners[1])
		s.awaitDone(handoverLimit, "the drain", func() bool { return loser.gone })
		s.runFor(10 * time.Second)
		s.requireSavedX(7, winners...)
	})
}

// A server may be told of a recovery in a handshake, and hear none of its views.
func TestARecoveryOutranksOneThatItKnowsOnlyByName(t *testing.T) {
	play(t, func(s scene) {
		heir, unheard := s.machines[0], rollback.Recovery{Top: 3 * quorum.RecoveryLeap * quorum.RecoveryLeap, ID: 1, Spaces: 1}
		heir.proc.run(func() { heir.proc.node.Follow(rollback.Recoveries{unheard}) })
		s.runFor(time.Second)
		s.recoverFrom(heir)
		s.require(heir.proc.node.Status().View(0).Current.Number > unheard.Top, "the followers of the earlier recovery would overrule the later")
	})
}
