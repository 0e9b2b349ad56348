package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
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

// A merge has no other sign of their era, if their disk has lost its record.
func TestPutsAndBallotsShowTheirRecovery(t *testing.T) {
	play(t, func(s scene) {
		heir := s.machines[0]
		s.setX(heir, 1)
		s.destroy(2, 3)
		s.acceptLossAt(heir)
		least := register.LeastBump(heir.disk.records[0].Horizon.Recovered)
		s.require(heir.disk.others["x"].Tag.Bump < least, "an earlier put passes for a later one")
		s.setX(heir, 2)
		s.addToX(heir, 1)
		for _, name := range []string{"x", update.ProposalRecord("x")} {
			if tag := heir.disk.others[name].Tag; tag.Bump < least {
				t.Errorf("%q has the tag %v, with a bump under %d", name, tag, least)
			}
		}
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

// TestDisasters runs 300 seeds, or 50 with -short.
func TestDisasters(t *testing.T) {
	t.Parallel()
	seeds, wanted := 50, []string{"recovered again", "recover is cut short", "a lost server returns"}
	if !testing.Short() {
		seeds, wanted = 300, append(wanted, "recovered in a storm", "a recovery loses a write", "a whole place is served", "a value that was left out is saved")
	}
	s := Soak(FirstDisasterSeed, seeds, 3, func(Summary) {})
	for _, f := range s.Failures {
		t.Errorf("%v\n\tgo run ./internal/lab/sim/soak -replay %d", f.Err, f.Seed)
	}
	for _, mark := range wanted {
		if s.Marks[mark] == 0 && !t.Failed() {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

// The command runs at the only heir, which spreads the forced view, and loses all that it has not synced.
func TestAnHeirThatCrashesAsItRecoversKeepsItsDisk(t *testing.T) {
	play(t, func(s scene) {
		heir := s.machines[0]
		s.setX(heir, 1)
		s.destroy(2, 3)
		s.addServer(heir.region)
		s.runFor(15 * time.Second)
		s.chains, heir.slowSync = nil, time.Second
		s.require((&eras{world: s.world}).operate(heir.proc), "no view was forced")
		heir.proc.run(heir.proc.node.Operator().SpreadViews)
		s.runFor(20 * ms)
		heir.proc.unsynced, heir.slowSync = nil, 0
		s.crash(heir, 0)
		s.runFor(10 * time.Second)
		s.requireCount(heir, 1)
	})
}

// A snapshot is taken while the heir is its shard's only member. The later members are down when it is restored.
func TestAnOnlyHeirsOldDiskGivesNoStaleRead(t *testing.T) {
	play(t, func(s scene) {
		heir := s.machines[0]
		s.setX(heir, 1)
		s.destroy(2, 3)
		s.addServer(heir.region)
		s.addServer(heir.region)
		s.runFor(15 * time.Second)
		s.chains = nil
		s.require((&eras{world: s.world}).operate(heir.proc), "no view was forced")
		s.stepUntil(heir.isAQuorum)
		snapshot := heir.disk.clone()
		s.runFor(10 * time.Second)
		s.setX(heir, 2)
		for _, m := range s.machines {
			s.stop(m)
		}
		*heir.disk, heir.proven, s.noOperator = *snapshot, false, true
		s.start(heir)
		s.addServer(heir.region)
		s.runFor(10 * time.Second)
		if r := s.ask(heir.proc, node.Request{Op: node.Read}); r.Status == register.OK && string(r.Version.Value.Data) != "2" {
			t.Errorf("x is %s, not 2", r.Version.Value.Data)
		}
	})
}

// The disk is as it was, which nobody can tell.
func TestAnOnlyHeirThatHasRebootedServesAfterAnotherRecovery(t *testing.T) {
	for _, atHeir := range []bool{true, false} {
		play(t, func(s scene) {
			heir := s.machines[0]
			s.setX(heir, 1)
			s.destroy(2, 3)
			s.acceptLossAt(heir)
			s.setX(heir, 2)
			before := heir.proc.node.Status().View(0)
			s.stop(heir)
			heir.proven, s.noOperator = false, true
			s.start(heir)
			s.addServer(heir.region)
			s.runFor(15 * time.Second)
			s.require(heir.proc.awaitsRecovery(0), "the heir doesn't say what it waits for")
			at := s.machines[1].proc
			if atHeir {
				at = heir.proc
			}
			s.hearEveryone(at)
			s.awaitSalvage(at, before.Members())
			_, err := at.node.Operator().Recover(before.Members())
			s.require(err == nil && reconfig.Overrules(at.node.Status().View(0), before.Current.Number+1), "later members would not be overruled")
			s.runFor(5 * time.Second)
			s.requireCount(heir, 2)
		})
	}
}

// As a survivor that has restarted, the heir runs from the time that it had saved. That is confirmed only after the recovery.
func TestAnAddCountsOnceThoughTheHeirsTimeWasUnconfirmed(t *testing.T) {
	m := plain
	m.Limits.OutcomeWindow = time.Hour
	for _, retriedEarly := range []bool{false, true} {
		playWith(t, m, func(s scene) {
			sequencer, heir := s.machines[0], s.machines[2]
			s.addToX(sequencer, 1)
			s.loses = loseVotesTo(heir, update.Propose)
			add := update.Update{ID: register.Tag{Time: s.trueTime(), Boot: 7}, Action: update.Add, Delta: 10}
			s.require(s.updateX(sequencer, add).Status == register.OK, "the add failed")
			s.requireCount(heir, 11)
			s.destroy(1, 2)
			heir.proc.unconfirmed = unconfirmed{s.now + time.Hour, -time.Minute}
			s.acceptLossAt(heir)
			if s.loses = nil; retriedEarly {
				s.updateX(heir, add)
			}
			heir.proc.unconfirmed = unconfirmed{}
			s.updateX(heir, add)
			s.requireCount(heir, 11)
			s.addToX(heir, 1)
			s.requireCount(heir, 12)
			s.runFor(5 * time.Second)
			s.require(!heir.disk.records[0].Horizon.RecoveryIsUndated(), "the recovery has not been dated")
		})
	}
}
