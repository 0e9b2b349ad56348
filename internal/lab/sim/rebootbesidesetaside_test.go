package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// One member reboots with an honest disk, while another sets its disk aside and runs on under a new id.
func TestARebootedServerAwaitsNoDiskThatIsSetAside(t *testing.T) {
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
			if status := s.read(steady); status != register.OK {
				s.require(reboots, "a read fails after a mere restart")
				t.Errorf("three servers have run for two minutes, and a read ends as %s: %v", statusNames[status], steady.proc.node.Waits())
			}
		})
	}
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
		s.require(!rebooted.proc.node.DiskProven(), "the original has been forgotten")
	})
}

// Two members alone have a write, and both disks go back. Only one is noticed, and set aside.
func TestTwoOldDisksServeNothingStale(t *testing.T) {
	bug := openbug.Expect(t, "second-old-disk-reads-stale")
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
		if r := s.ask(steady.proc, node.Request{Op: node.Read}); r.Status == register.OK && string(r.Version.Value.Data) != "new" {
			bug.Errorf("a read gives %q", r.Version.Value.Data)
		}
	})
}
