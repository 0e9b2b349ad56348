package sim

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// A disk goes back unknown to the members, catches up, and lets a drain end. Then a member dies,
// and only then does the one server return that saw the disk get further. The shard needs that disk's vote.
func TestADiskThatHasCaughtUpIsNotRefusedForItsPast(t *testing.T) {
	for _, then := range []string{"runs on", "restarts", "reboots"} {
		t.Run(then, func(t *testing.T) {
			m := plain
			m.Servers = 4
			playWith(t, m, func(s scene) {
				old, leaver, stayer, relay := s.member(0).machine, s.member(1).machine, s.member(2).machine, s.outsider().machine
				s.do(old.id, opWrite)
				snapshot := old.disk.clone()
				s.do(old.id, opWrite)
				s.require(s.handshake(relay.proc, old.proc) && relay.proc.node.NoteProgress(old.id, old.disk.lineage.Running().Boot, old.disk.progress), "no link")
				s.runFor(5 * time.Second)
				for _, m := range s.machines {
					s.stop(m)
				}
				s.require(relay.disk.ledger[old.id].Progress > snapshot.progress, "the relay has no evidence")
				s.rewind(old, snapshot)
				for _, m := range []*machine{leaver, stayer, old} {
					m.disk.ledger = maps.Clone(m.disk.ledger)
					delete(m.disk.ledger, old.id)
					s.start(m)
				}
				s.runFor(10 * time.Second)
				s.require(old.proc.node.DiskProven(), "the disk has not caught up")
				s.swapOut(leaver)

				if then != "runs on" {
					s.stop(old)
					old.proven = then == "restarts"
					s.start(old)
				}
				if then != "reboots" { // which beside a dead member would need an operator
					s.remove(stayer, "dies")
				}
				s.start(relay)
				s.handshake(relay.proc, old.proc)
				s.require(slices.Contains(s.machines, old), "the disk is set aside, though it has all that it ever promised")
				s.runFor(10 * time.Second)
				s.do(relay.id, opRead)
				s.do(old.id, opWrite)
			})
		})
	}
}

// Catching up once excuses no later loss.
func TestADiskThatGoesBackAfterItsCatchUpIsRefused(t *testing.T) {
	play(t, func(s scene) {
		old := s.member(0).machine
		s.rebootAll()
		s.runFor(10 * time.Second)
		snapshot := old.disk.clone()
		s.do(old.id, opWrite)
		s.do(old.id, opWrite)
		s.stop(old)
		s.rewind(old, snapshot)
		s.start(old)
		s.runFor(5 * time.Second)
		s.require(old.gone, "the disk was admitted")
	})
}
