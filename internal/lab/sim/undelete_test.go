package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// withAge keeps the records of an update's ballot, as a real server does, when the tombstone that it made is collected.
func withAge(m mix) mix {
	m.GCAge = 3 * timing.AntiEntropy
	return m
}

// awaitCollection waits until no member's disk has a record of the object.
func (s scene) awaitCollection(name string) {
	s.await(6*timing.AntiEntropy, func() string {
		for _, id := range s.installed().Members {
			if !s.syncedTag(s.disks[id], name).IsZero() {
				return name + " has not been collected"
			}
		}
		return ""
	})
}

// counterUnderFloor makes a counter, and has a collection pass its time. An update that deletes it keeps that time.
func (s scene) counterUnderFloor() *counter {
	o := s.addCounter()
	s.require(s.succeedsAt(s.member(0), s.newCounterCall(o, writeCounter)), "the write has failed")
	s.do(s.member(0).id, opDelete)
	s.awaitCollection(s.objects[0].name)
	return o
}

func (s scene) deleteByUpdate(at *process, o *counter) {
	s.require(s.succeedsAt(at, s.newCounterCall(o, deleteIfVersion)), "the delete has failed")
	s.awaitCollection(o.name)
}

// goBackUnnoticed cuts the power, and gives m an earlier disk that no ledger can refuse.
func (s scene) goBackUnnoticed(m *machine, snapshot *disk) {
	for _, peer := range s.machines {
		s.stop(peer)
		delete(peer.disk.ledger, m.id)
	}
	s.rewind(m, snapshot)
	s.rebootAll()
}

func TestADiskFromBeforeAnUpdatesTombstoneIsSetAside(t *testing.T) {
	for seat := range 3 { // the first one's is the collector
		playWith(t, withAge(plain), func(s scene) {
			o, m := s.counterUnderFloor(), s.member(seat).machine
			snapshot := m.disk.clone()
			s.deleteByUpdate(m.proc, o)
			s.goBackUnnoticed(m, snapshot)
			s.requireStaysDeleted(o)
			s.require(m.gone, "the old disk has not been set aside")
		})
	}
}

// The disk is from the configuration in which the round began, and a stand-in has its seat when it starts.
func TestAVotedOutDiskFromBeforeACollectionTakesNoSeatBack(t *testing.T) {
	playWith(t, withAge(withHeartbeats(4, 1)), func(s scene) {
		o, m := s.counterUnderFloor(), s.member(2).machine
		snapshot := m.disk.clone()
		s.deleteByUpdate(m.proc, o)
		s.loses = func(k *packet) bool { // so that the stand-in keeps its mark
			return is[*reconfig.List](k) && k.from.machine != m && s.installed().IsStandIn(k.from.id)
		}
		s.voteOut(m.proc, time.Hour)
		s.goBackUnnoticed(m, snapshot)
		s.runFor(time.Minute)
		s.loses = nil
		s.requireStaysDeleted(o)
		s.require(m.gone, "the old disk has not been set aside")
	})
}

// The collector is cut off as it begins a round, so its floor alone is high. The others collect
// without it, under that floor. It later joins again, and its disk then goes back to the cut.
func TestADiskFromBeforeACollectionWithoutItIsSetAside(t *testing.T) {
	playWith(t, withAge(withHeartbeats(4, 1)), func(s scene) {
		o, collector := s.counterUnderFloor(), s.listener(slices.Min(s.installed().Members))
		m, other := collector.machine, s.listener(slices.Max(s.installed().Members))
		s.do(other.id, opDelete)
		cut := false
		s.loses = func(k *packet) bool {
			cut = cut || is[*reconfig.Hold](k)
			return cut && (k.from == collector) != (k.to == m.id)
		}
		s.awaitDone(6*timing.AntiEntropy, m, func() bool { return cut })
		s.do(other.id, opWrite)
		snapshot := m.disk.clone()
		s.deleteByUpdate(other, o)
		s.require(snapshot.records[0].Horizon.Floor >= other.disk.records[0].Horizon.Collected, "the floor gives the disk away")
		s.loses = nil
		s.drain(other.machine)
		s.awaitDone(handoverLimit, m, func() bool { return other.gone && s.installed().Has(m.id) })
		s.goBackUnnoticed(m, snapshot)
		s.requireStaysDeleted(o)
		s.require(m.gone, "the old disk has not been set aside")
	})
}

func (s scene) requireStaysDeleted(o *counter) {
	s.runFor(time.Minute)
	s.awaitCatchUps()
	for _, p := range s.running() {
		s.require(s.succeedsAt(p, s.newCounterCall(o, readCounter)), "the read has failed")
	}
}
