package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// These scenes test the simulator itself, where it once failed a sound run.

// addCounter gives the scene an object for updates.
func (s scene) addCounter() *counter {
	s.counters = append(s.counters, s.newCounter("u0"))
	return s.counters[0]
}

// A write is on a bare majority, and then one of those disks goes back.
func TestAWriteStaysOverwrittenWhenADiskGoesBack(t *testing.T) {
	play(t, func(s scene) {
		o, writer, other := s.addCounter(), s.member(0), s.member(1).machine
		judge := func(c *counterCall) error { return s.try(func() { s.checkCounterOverwritten(c) }) }
		refuses := func(c *counterCall) bool {
			err := judge(c)
			return err != nil && strings.Contains(err.Error(), "has not been overwritten")
		}
		s.stop(s.member(2).machine)
		snapshot, earlier := other.disk.clone(), s.newCounterCall(o, deleteCounter)
		s.require(refuses(earlier), "a delete counts as overwritten by nothing")
		s.require(s.succeedsAt(writer, s.newCounterCall(o, writeCounter)), "the write has failed")
		s.stop(other)
		s.rewind(other, snapshot)
		s.require(judge(earlier) == nil, "an acknowledged write doesn't count, since a disk has gone back")
		s.require(refuses(s.newCounterCall(o, deleteCounter)), "a delete counts as overwritten by an earlier write")
		other.disk.unwound = nil
		s.require(refuses(earlier), "a delete counts as overwritten by a write that one disk has")
	})
}

// The value is repaired, and the disk then goes back to when it was damaged. Nobody reads it.
func TestDamageThatComesBackWithAnOldDiskIsScrubbed(t *testing.T) {
	play(t, func(s scene) {
		o, m := s.objects[0], s.member(0).machine
		s.do(m.id, opWrite)
		s.runFor(5 * time.Second)
		m.disk.damaged[0] = o.told
		snapshot := m.disk.clone()
		s.scrubLater(m, o.shard, o.name, o.told, 0)
		s.runFor(2 * scrubEvery)
		s.require(s.unrepaired() == "", "the value has not been repaired")
		for _, peer := range s.machines {
			s.stop(peer)
			delete(peer.disk.ledger, m.id)
		}
		s.rewind(m, snapshot)
		s.rebootAll()
		s.await(2*scrubEvery, s.unrepaired)
		s.require(!m.gone, "the old disk was refused")
	})
}

// One member installs a configuration, and tells nobody. Its disk then goes back to the joint view.
func TestAnOldDiskMayForgetAnInstallThatNoOtherMemberKnew(t *testing.T) {
	play(t, func(s scene) {
		first := s.member(0)
		var snapshot *disk
		s.loses = func(k *packet) bool {
			if !is[*reconfig.IsFilled](k) {
				return k.from == first && first.node.Status().View(0).Current.Number > 1
			}
			if snapshot == nil && first.disk.records[0].View.Joint() {
				snapshot = first.disk.clone()
			}
			return k.to != first.id
		}
		s.swap(s.member(1))
		for first.disk.records[0].View.Current.Number == 1 {
			s.runFor(ms)
		}
		for _, peer := range s.machines {
			s.stop(peer)
			delete(peer.disk.ledger, first.id)
			s.require(peer == first.machine || peer.disk.records[0].View.Current.Number == 1, "another server knows of the install")
		}
		s.loses = func(k *packet) bool {
			return is[*reconfig.IsFilled](k)
		}
		s.rewind(first.machine, snapshot)
		s.rebootAll()
		s.runFor(10 * time.Second)
		s.require(!first.gone && first.disk.unwound == nil && first.disk.records[0].View.Joint(), "the old disk has not caught up in the joint view")
		s.loses = nil
		s.awaitHandovers()
		s.do(first.id, opWrite)
	})
}

func TestLookingForALostProposalPassesOverAServerThatIsJoining(t *testing.T) {
	play(t, func(s scene) {
		s.addServer("a")
		s.require(s.listener(4).node.Status().Shards() == 0, "the server has joined already")
		s.require(!s.lostOpenProposal(s.addCounter()), "a proposal is lost")
	})
}
