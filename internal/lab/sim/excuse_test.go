package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// awaitWaitFor runs until p has heard that waiter waits for id.
func (s scene) awaitWaitFor(p *process, waiter *machine, id quorum.ServerID) {
	s.awaitDone(time.Minute, "the report of the wait", func() bool {
		return slices.ContainsFunc(p.node.Status().Waits(), func(w node.Wait) bool { return w.Server == waiter.id && w.For.Has(id) })
	})
}

// hideProgress keeps every ledger from learning that the sender's disk has got beyond snapshot.
func hideProgress(k *packet, snapshot *disk) {
	if k.from.lineage.Running() == snapshot.lineage.Running() {
		k.progress = min(k.progress, snapshot.progress)
	}
}

// A writer has the acknowledgement of a disk that then goes back. That disk pulls from the three other members. Only
// then does the write reach one of those, and end. The writer dies before it has been pulled from, and is excused.
func TestAnExcuseRestartsACatchUp(t *testing.T) {
	m := plain
	m.Servers, m.Replicas = 5, 5
	playWith(t, m, func(s scene) {
		writer, o := s.member(0), s.objects[0]
		s.do(writer.id, opWrite)
		snapshots := map[*machine]*disk{}
		for _, m := range s.machines {
			snapshots[m] = m.disk.clone()
		}
		var late quorum.ServerID // the member that the write may now reach
		var pulled quorum.Set
		s.loses = func(k *packet) bool {
			hideProgress(k, snapshots[k.from.machine])
			switch m := k.Body.(type) {
			case *register.Message:
				return m.Kind != register.Offer && k.to != writer.id && (k.from != writer || k.to != late)
			case *reconfig.Listing:
				if m.CatchUp && k.from != writer {
					pulled.Add(k.from.id)
				}
				return k.from == writer
			case *reconfig.Values:
				return true
			}
			return false
		}
		write := s.call(writer, opWrite, o, time.Minute, nil)
		s.runFor(50 * ms)
		others := s.others(writer.machine)
		has := func(m *machine) bool { return m.disk.objects[0].Tag == writer.disk.objects[0].Tag }
		old := others[slices.IndexFunc(others, has)]
		others = slices.DeleteFunc(others, has)
		s.require(!write.ended && len(others) == 3, "the write is not on two disks alone")

		old.route(writer.id).calm, writer.route(old.id).calm = 20*ms, 20*ms // so that it is pulled from last
		s.stop(old)
		s.rewind(old, snapshots[old])
		s.start(old)
		s.awaitDone(time.Minute, "three pulls", func() bool { return len(pulled) == 3 })
		s.runFor(50 * ms)
		late = others[0].id
		s.awaitDone(time.Minute, "the write", func() bool { return write.ended })
		s.require(write.status == register.OK && !has(old) && !old.proc.node.Status().DiskProven(), "the write did not rest on the forgotten acknowledgement")
		s.remove(writer.machine, "is destroyed")
		s.cutBothWays(others[0], others[1], time.Minute)
		s.cutBothWays(others[0], others[2], time.Minute)
		s.loses = nil

		s.awaitWaitFor(old.proc, old, writer.id)
		old.proc.run(func() { old.proc.node.Operator().Excuse(quorum.Set{writer.id}, nil) })
		s.awaitDone(time.Minute, "the catch-up", old.proc.node.Status().DiskProven)
		s.do(others[1].id, opRead)
	})
}

// A server leaves one shard, in a handover that a third member misses, and dies with its seat in the other shard.
// A disk goes back to before that handover. If the excuse held there too, it would form a quorum with the third member.
func TestAnExcuseDoesNotHoldInAnOlderView(t *testing.T) {
	m := plain
	m.Servers, m.Shards, m.Objects = 3, 2, maxObjects
	playWith(t, m, func(s scene) {
		old, stale, lost := s.member(0).machine, s.member(1).machine, s.member(2).machine
		o := s.objects[slices.IndexFunc(s.objects, func(o *object) bool { return o.shard == 0 })]
		s.doTo(o, old.id, opWrite)
		snapshot := old.disk.clone()
		deaf := quorum.Set{stale.id} // hear nothing new of shard 0
		var heir quorum.ServerID
		s.loses = func(k *packet) bool {
			hideProgress(k, snapshot)
			switch m := k.Body.(type) {
			case *node.Gossip:
				return deaf.Has(k.to) && len(m.Views) > 0
			case *reconfig.Prepare:
				if k.Shard == 1 {
					return true
				}
			}
			return k.Body != nil && k.Shard == 0 && deaf.Has(k.to) && k.Epoch > snapshot.records[0].View.Epoch() ||
				k.Shard == 0 && k.to == stale.id && k.from.id == heir
		}
		heir = quorum.ServerID(len(s.disks))
		s.swap(lost.proc)
		s.awaitDone(handoverLimit, "the handover", func() bool { return !s.installed().Has(lost.id) })
		s.doTo(o, old.id, opWrite)
		s.remove(lost, "is destroyed")
		s.stop(old)
		s.rewind(old, snapshot)
		deaf.Add(old.id)
		s.start(old)

		at := s.listener(heir)
		s.awaitWaitFor(at, old, lost.id)
		at.run(func() { at.node.Operator().Excuse(quorum.Set{lost.id}, nil) })
		s.awaitDone(time.Minute, "the catch-up of the other shard", func() bool { return !old.proc.catchesUp(1) })
		s.runFor(5 * time.Second)
		s.require(old.proc.node.Status().View(0).Has(lost.id) && stale.proc.node.Status().View(0).Has(lost.id), "the two have heard of the handover")
		s.require(old.proc.catchesUp(0), "the old disk votes in a view that has been retired")
		s.loses = nil
		s.awaitCatchUps()
		s.doTo(o, stale.id, opRead)
	})
}
