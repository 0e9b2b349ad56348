package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The heir has the put from an orphan, and none of its votes. The put's client never heard the answer.
func TestAPutThatIsRetriedAcrossARecoveryUndoesNoLaterOne(t *testing.T) {
	play(t, func(s scene) {
		survivor, born := s.machines[0], s.trueTime()
		put := node.Request{Op: node.Write, Value: counterValue(1), Attempt: register.Attempt{ID: tags.NewWriteID(7, 1), Born: born, Until: born + 100_000}}
		s.require(s.ask(survivor.proc, put).Status == register.OK, "the put failed")
		s.destroy(2, 3)
		s.addServer(survivor.region)
		heir := s.machines[1]
		s.runFor(3 * time.Second)
		s.drain(survivor)
		s.runFor(2 * time.Second)
		s.remove(survivor, "runs out of notice")
		s.runFor(time.Second)
		s.chains = nil
		s.require((&eras{world: s.world}).operate(heir.proc), "no view was forced")
		s.requireCount(heir, 1)
		s.setX(heir, 2)
		put.Attempt.From, put.Attempt.Until = put.Attempt.Until, s.trueTime()+100_000
		s.ask(heir.proc, put)
		s.requireCount(heir, 2)
	})
}

// A founder is given up in its first configuration, with a put whose tag is later than the recovery.
func TestAFoundersCopyThatWasGivenUpUndoesNoLaterWrite(t *testing.T) {
	play(t, func(s scene) {
		founder, survivor := s.machines[0], s.machines[2]
		s.stop(survivor)
		founder.proc.skew = time.Hour
		s.setX(founder, 1)
		s.stop(founder)
		s.destroy(2)
		s.start(survivor)
		s.addServer(survivor.region)
		s.addServer(survivor.region)
		s.acceptLossAt(survivor)
		s.runFor(10 * time.Second)
		s.setX(survivor, 2)
		s.destroy(4, 5)
		s.start(founder)
		s.runFor(5 * time.Second)
		s.crash(founder, 0)
		s.acceptLossAt(survivor)
		s.requireCount(survivor, 2)
	})
}

func TestAProposalRetiresThoughTheHeirsClockWasAhead(t *testing.T) {
	play(t, func(s scene) {
		heir := s.machines[0]
		s.addToX(heir, 1)
		s.destroy(2, 3)
		s.addServer(heir.region)
		heir.proc.skew = time.Hour
		s.acceptLossAt(heir)
		heir.proc.skew = 0
		s.ask(heir.proc, node.Request{Op: node.Update, Name: "y", Update: &update.Update{Action: update.Add, Delta: 1}})
		s.awaitDone(5*time.Minute, "the proposal's retirement", func() bool { return heir.disk.others[update.ProposalRecord("y")].Value.Deleted })
	})
}
