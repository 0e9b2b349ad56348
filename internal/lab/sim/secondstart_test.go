package sim

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The disk of TestADiskFromBeforeACollectionWithoutItIsSetAside saves both views of
// the handover that names it, before any member has answered its catch-up. It is then started again.
func TestAnOldDiskIsSetAsideThoughItStartsTwice(t *testing.T) {
	for _, again := range []bool{false, true} {
		playWith(t, withAge(withHeartbeats(4, 1)), func(s scene) {
			o := s.counterUnderFloor()
			m, snapshot, leaver := s.collectWithoutTheCollector(o)
			s.goBackWhileJoining(m, snapshot, leaver)
			if again {
				s.stop(m)
				s.start(m)
			}
			m.disk.unwound = nil // or checkNothingUndeleted would fail the run; its check is made below
			s.loses = nil
			s.stepUntil(func() bool { return m.gone || m.proc.node.Status().DiskProven() })
			if m.gone {
				s.requireStaysDeleted(o)
				return
			}
			s.require(again, "the old disk passes at its first start")
			if v := m.disk.others[o.name]; m.proc.node.Status().View(0).Has(m.id) && !v.Tag.IsZero() && !v.Value.Deleted {
				t.Errorf("%v votes with %s at %v, though its tombstone at %v has been collected", m, o.name, v.Tag, o.collected)
			}
		})
	}
}

// collectWithoutTheCollector cuts the collector off as it begins a round, so that its floor alone is high. The others
// then delete o, and collect its tombstone under that floor. It returns the collector, its disk at the cut, and a member.
func (s scene) collectWithoutTheCollector(o *counter) (m *machine, snapshot *disk, member *machine) {
	collector, other := s.listener(slices.Min(s.installed().Members)), s.listener(slices.Max(s.installed().Members))
	m = collector.machine
	s.do(other.id, opDelete)
	cut := false
	s.loses = func(k *packet) bool {
		cut = cut || is[*reconfig.Hold](k)
		return cut && (k.from == collector) != (k.to == m.id)
	}
	s.awaitDone(6*timing.AntiEntropy, m, func() bool { return cut })
	s.do(other.id, opWrite)
	snapshot = m.disk.clone()
	s.deleteByUpdate(other, o)
	return m, snapshot, other.machine
}

// goBackWhileJoining has m take the leaver's seat. In the joint view every server restarts, and m has an earlier
// disk that no ledger can refuse. The others finish the handover, and their answers to m's catch-up are lost.
func (s scene) goBackWhileJoining(m *machine, snapshot *disk, leaver *machine) {
	joining := func(x *machine) bool { return x.disk.records[0].View.Next.Has(m.id) }
	staysJoint := true
	s.loses = func(k *packet) bool {
		return is[*reconfig.Recalled](k) || staysJoint && is[*reconfig.IsFilled](k) && k.from.node.Status().View(0).Next.Has(m.id)
	}
	s.drain(leaver)
	s.awaitDone(handoverLimit, "the choice", func() bool {
		return !slices.ContainsFunc(s.machines, func(x *machine) bool { return !joining(x) })
	})
	s.require(snapshot.records[0].Horizon.Floor >= leaver.disk.records[0].Horizon.Collected, "the floor gives the disk away")
	for _, peer := range s.machines {
		s.stop(peer)
		delete(peer.disk.ledger, m.id)
	}
	s.rewind(m, snapshot)
	for _, peer := range s.machines {
		s.start(peer)
	}
	s.stepUntil(func() bool { return joining(m) })
	staysJoint = false
	s.stepUntil(func() bool { return !joining(m) })
	s.require(m.disk.records[0].View.Has(m.id), "the old disk has lost its seat")
}
