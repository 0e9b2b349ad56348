package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// One member reboots with an honest disk, while another sets its disk aside and runs on under a new id.
func TestARebootedServerAwaitsADiskThatIsSetAsideUntilForget(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		play(t, func(s scene) {
			steady, honest, old := s.member(0).machine, s.member(1).machine, s.member(2).machine
			s.do(steady.id, opWrite)
			s.stop(honest)
			s.remove(old, "is refused")
			s.restartWithDiskSetAside(old)
			honest.proven, s.noOperator = !reboots, true
			s.start(honest)
			s.runFor(2 * time.Minute)
			if reboots {
				s.requireWaitFor(steady, old.id)
				s.runForget(steady.proc, quorum.Set{old.id}, func(lost []quorum.Shard, err error) {
					s.require(err == nil && len(lost) == 0, "forget has not ended the wait")
				})
				s.runFor(5 * time.Second)
			}
			s.require(s.read(steady) == register.OK, "a read fails")
		})
	}
}

// requireWaitFor requires that reads at m are refused, and that its status names the server that they wait for.
func (s scene) requireWaitFor(m *machine, id quorum.ServerID) {
	s.require(s.ask(m.proc, node.Request{Op: node.Read}).Status != register.OK, "a read is answered before an operator has spoken")
	s.require(slices.ContainsFunc(m.proc.node.Status().Waits(), func(w node.Wait) bool { return w.For.Has(id) }), "the status doesn't name the set-aside disk")
}

// A server was started from a copy of a member's disk. That member is later only down, and may have what the rebooted one lacks.
func TestARebootedServerAwaitsADiskWhoseCopyIsSetAside(t *testing.T) {
	play(t, func(s scene) {
		steady, rebooted, original := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.do(steady.id, opWrite)
		s.restartWithDiskSetAside(original)
		s.runFor(5 * time.Second)
		s.stop(rebooted)
		s.stop(original)
		rebooted.proven, s.noOperator = false, true
		s.start(rebooted)
		s.runFor(2 * time.Minute)
		s.require(!rebooted.proc.node.Status().DiskProven(), "the original has been forgotten")
	})
}

// Two members alone have a write, and both disks go back. Only one is noticed, and set aside.
func TestTwoOldDisksServeNothingStale(t *testing.T) {
	play(t, func(s scene) {
		steady, unnoticed, noticed := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.ask(steady.proc, node.Request{Op: node.Write, Value: text("old")})
		s.runFor(time.Second)
		s.stop(steady)
		snapshots := map[*machine]*disk{unnoticed: unnoticed.disk.clone(), noticed: noticed.disk.clone()}
		s.require(s.ask(noticed.proc, node.Request{Op: node.Write, Value: text("new")}).Status == register.OK, "the write failed")
		for _, m := range []*machine{unnoticed, noticed} {
			s.stop(m)
			s.rewind(m, snapshots[m])
		}
		s.remove(noticed, "is refused")
		s.restartWithDiskSetAside(noticed)
		s.noOperator = true
		s.start(steady)
		s.start(unnoticed)
		s.runFor(2 * time.Minute)
		s.requireWaitFor(steady, noticed.id)
	})
}
