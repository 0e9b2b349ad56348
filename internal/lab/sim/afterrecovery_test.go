package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// These scenes are about the counter "x", which the oracle doesn't follow.

func (s scene) setX(at *machine, to int64) {
	s.require(s.ask(at.proc, node.Request{Op: node.Write, Value: counterValue(to)}).Status == register.OK, "a put failed")
	s.runFor(100 * ms)
}

func (s scene) updateX(at *machine, u update.Update) *node.Reply {
	return s.ask(at.proc, node.Request{Op: node.Update, Update: &u})
}

func (s scene) addToX(at *machine, delta int64) register.Tag {
	reply := s.updateX(at, update.Update{Action: update.Add, Delta: delta})
	s.require(reply.Status == register.OK, "an add failed")
	s.runFor(10 * ms)
	return reply.Version.Tag
}

func (s scene) requireCount(at *machine, want int64) register.Tag {
	reply := s.ask(at.proc, node.Request{Op: node.Read})
	got := reply.Version.Value.Data
	s.require(reply.Status == register.OK && bytes.Equal(got, counterValue(want).Data), fmt.Sprintf("x is %q at %v (%s), not %d", got, at, statusNames[reply.Status], want))
	return reply.Version.Tag
}

// acceptLossAt names every server that the command asks about.
func (s scene) acceptLossAt(m *machine) {
	s.runFor(15 * time.Second)
	s.chains = nil // its oracle knows of no recovery
	s.require((&eras{world: s.world}).operate(m.proc), "no view was forced")
	s.runFor(time.Second)
}

// recoverFrom destroys every other server, and restarts the shard from what this one has synced.
func (s scene) recoverFrom(survivor *machine) {
	s.stop(survivor)
	for _, m := range s.machines {
		if m != survivor {
			s.remove(m, "is destroyed")
		}
	}
	s.runFor(time.Second)
	s.loses = nil
	s.start(survivor)
	s.addServer(survivor.region)
	s.acceptLossAt(survivor)
}

// The survivor is the sequencer. It has proposed an add, and heard no vote for it.
func TestAnAddThatIsGoneAfterARecoveryStaysGone(t *testing.T) {
	m := plain
	m.Limits.OutcomeWindow = time.Hour
	playWith(t, m, func(s scene) {
		survivor, proposal := s.machines[0], update.ProposalRecord("x")
		s.addToX(survivor, 1)
		s.loses = loseVotesTo(survivor, update.Accepted)
		before := survivor.disk.others[proposal].Tag
		survivor.proc.run(func() {
			survivor.proc.do(node.Request{Op: node.Update, Name: "x", Timeout: time.Second, Update: &update.Update{Action: update.Add, Delta: 10}}, func(node.Reply) {})
		})
		s.stepUntil(func() bool { return survivor.disk.others[proposal].Tag != before })
		s.recoverFrom(survivor)
		s.requireCount(survivor, 1)
		s.addToX(survivor, 1)
		s.requireCount(survivor, 2)
	})
}

// The survivor has the add's version, from a read, and has missed the proposal with its outcome.
func TestAnAddThatIsRetriedAfterARecoveryCountsOnce(t *testing.T) {
	m := plain
	m.Limits.OutcomeWindow = time.Hour
	playWith(t, m, func(s scene) {
		sequencer, survivor := s.machines[0], s.machines[2]
		s.addToX(sequencer, 1)
		s.loses = loseVotesTo(survivor, update.Propose)
		add := update.Update{ID: register.Tag{Time: s.trueTime(), Boot: 7}, Action: update.Add, Delta: 10}
		s.require(s.updateX(sequencer, add).Status == register.OK, "the add failed")
		s.requireCount(survivor, 11)
		s.runFor(50 * ms)
		s.recoverFrom(survivor)
		s.requireCount(survivor, 11)
		s.require(s.updateX(survivor, add).Status == update.OutOfWindow, "the retry doesn't end as unknown")
		s.requireCount(survivor, 11)
	})
}

func TestNoVersionIsUsedAgainAfterARecoveryFromACopyOfADisk(t *testing.T) {
	play(t, func(s scene) {
		survivor := s.machines[0]
		s.setX(survivor, 10)
		s.stop(survivor)
		snapshot := survivor.disk.clone()
		s.recoverFrom(survivor)
		first := s.addToX(survivor, 100)
		s.stop(survivor)
		*survivor.disk, survivor.proven = *snapshot, false
		s.recoverFrom(survivor)
		s.require(s.addToX(survivor, 5) != first, "two values have one version")
		s.requireCount(survivor, 15)
	})
}

// The disk is copied when it has drawn its part of the forced view, which it has yet to hear.
func TestNoVersionIsUsedAgainAfterARecoveryFromADiskCopiedDuringAnother(t *testing.T) {
	play(t, func(s scene) {
		survivor := s.machines[0]
		s.setX(survivor, 10)
		var snapshot *disk
		s.destroy(s.machines[1].id, s.machines[2].id)
		s.addServer(survivor.region)
		s.loses = func(*packet) bool {
			if snapshot == nil && survivor.disk.records[0].Nonce != 0 {
				snapshot = survivor.disk.clone()
			}
			return false
		}
		s.acceptLossAt(s.machines[1])
		first := s.addToX(survivor, 100)
		s.stop(survivor)
		*survivor.disk, survivor.proven = *snapshot, false
		s.recoverFrom(survivor)
		s.require(s.addToX(survivor, 5) != first, "two values have one version")
		s.requireCount(survivor, 15)
	})
}

// The server that is asked first has no copy, and dies before the heir has heard of its view. It returns once the shard has gone on.
func TestARepeatedCommandOverrulesNoWriteAfterARecovery(t *testing.T) {
	for restarts := range 2 { // of the heir, between the two commands
		play(t, func(s scene) {
			heir := s.machines[0]
			s.setX(heir, 10)
			s.destroy(s.machines[1].id, s.machines[2].id)
			s.addServer(heir.region)
			asked := s.machines[1]
			forced := func(m *machine) uint64 { return m.proc.node.Status().View(0).Current.Number / quorum.RecoveryLeap }
			s.loses = func(*packet) bool { return forced(asked) > 0 }
			s.acceptLossAt(asked)
			first := forced(asked)
			s.require(forced(heir) == 0, "the heir has heard of the first recovery")
			s.stop(asked)
			s.loses = nil
			for range restarts {
				s.stop(heir)
				s.start(heir)
			}
			s.addServer(heir.region)
			s.acceptLossAt(heir)
			s.require(restarts > 0 || forced(heir) == first, "the same recovery has made two views")
			s.require(restarts == 0 || forced(heir) > max(first, 1+quorum.RecoveryLeap), "the repeated recovery overrules the first only by chance, if at all")
			s.addToX(heir, 5)
			s.start(asked)
			s.runFor(time.Minute)
			if restarts > 0 { // its recovery is a rival, of which the heir never heard
				s.requireHalted(heir, asked)
			} else {
				s.requireCount(asked, 15)
			}
			s.requireCount(heir, 15)
		})
	}
}

// Three of five copies survive, on disks that may be old. One has a put that the other two have missed.
func TestEveryMemberAfterARecoveryHasAllThatAnySurvivorHad(t *testing.T) {
	m := plain
	m.Servers, m.Replicas = 5, 5
	for alone := range 3 {
		playWith(t, m, func(s scene) {
			s.noOperator = true
			survivors, lost := slices.Clone(s.machines[:3]), slices.Clone(s.machines[3:])
			s.setX(lost[0], 1)
			for i, m := range survivors {
				if i != alone {
					s.stop(m)
				}
			}
			s.setX(lost[0], 10)
			for _, m := range s.machines {
				s.stop(m)
			}
			want := survivors[alone].disk.others["x"].Tag
			s.runFor(time.Second)
			for _, m := range survivors {
				m.proven = false
				s.start(m)
			}
			s.runFor(15 * time.Second)
			s.chains = nil
			s.require((&eras{world: s.world}).operate(survivors[0].proc), "no view was forced")
			for _, id := range survivors[0].proc.node.Status().View(0).Members() {
				s.require(id != lost[0].id && id != lost[1].id, "a lost server has kept its seat")
				s.require(s.disks[id].others["x"].Tag == want, "an heir lacks the put")
			}
			s.runFor(5 * time.Second)
			s.addToX(survivors[0], 5)
			for _, m := range lost {
				s.start(m)
			}
			s.runFor(time.Minute)
			for _, m := range s.machines {
				s.requireCount(m, 15)
			}
		})
	}
}

// A put reaches one member, which is replaced. Its client flushes it, and adds. The former member is back in time for the command.
func TestForgetBringsBackNoFlushedPut(t *testing.T) {
	play(t, func(s scene) {
		writer, holder, rebooted := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.setX(writer, 10)
		s.loses = func(k *packet) bool {
			m, isCall := k.Body.(*register.Message)
			return isCall && (m.Kind != register.Offer || k.to != holder.id)
		}
		s.ask(writer.proc, node.Request{Op: node.Write, Value: counterValue(100)})
		put := holder.disk.others["x"].Tag
		s.require(writer.disk.others["x"].Tag.Less(put) && rebooted.disk.others["x"].Tag.Less(put), "the put is not on one disk")
		s.stop(holder)
		s.stop(writer)
		s.runFor(time.Second)
		s.loses = nil
		s.start(writer)
		s.addServer(holder.region)
		successor := s.machines[3]
		s.stepUntil(func() bool { return !s.installed().Has(holder.id) })
		s.runFor(time.Minute)
		s.require(s.ask(writer.proc, node.Request{Op: node.Flush, Known: register.Tag{Time: put.Time + 1, Boot: 1}}).Status == register.OK, "the flush failed")
		s.require(put.Time < max(successor.disk.others[reconfig.FlushRecord("x")].Tag.Time, successor.disk.records[0].Horizon.Collected), "a recovery could not tell that it was flushed")
		s.addToX(writer, 5)

		s.rebootBeside(rebooted, successor)
		s.start(holder)
		s.runFor(10 * time.Second)
		_, err := s.forgetAt(writer.proc, successor.id)
		s.require(err == nil, fmt.Sprint("the command fails: ", err))
		s.runFor(10 * time.Second)
		s.requireCount(writer, 15)
		s.requireCount(rebooted, 15)
	})
}
