package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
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
				s.require(old.proc.node.Status().DiskProven(), "the disk has not caught up")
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

// A server is cut off from its own shard, and consents to join another. A copy of its disk is then started on the far side, and
// catches up. If a member that had checked the first admitted the second, both could take the seat, each with a quorum of its own.
func TestAMemberDoesNotForgiveATwin(t *testing.T) {
	m := plain
	m.Servers, m.Shards = 6, 2
	playWith(t, m, func(s scene) {
		s.runFor(time.Minute)
		own, other := s.chains[0].installed, s.chains[1].installed
		s.require(!slices.ContainsFunc(own.Members, other.Has), "the shards share a server")
		twin := s.listener(own.Members[0]).machine
		sever := func(from quorum.Config) {
			for _, id := range from.Members {
				if peer := s.listener(id).machine; peer != twin {
					s.cut(twin, peer, 10*time.Second, false)
					s.cut(peer, twin, 10*time.Second, false)
				}
			}
		}
		for _, id := range other.Members {
			s.require(s.handshake(s.listener(id), twin.proc), "no link")
		}
		sever(own)
		copied := twin.disk.clone()
		twin.proc.run(func() { twin.proc.SaveLedger(twin.disk.ledger) }) // a commit, as a consent is
		s.runFor(10 * ms)
		checker := s.listener(other.Members[0])
		s.require(twin.disk.progress > copied.progress && checker.node.NoteProgress(twin.id, twin.disk.lineage.Running().Boot, twin.disk.progress), "the first has not gone on")

		s.stop(twin) // which the checker can't tell from a cut
		copied.old = true
		*twin.disk, twin.proven, twin.routes = *copied, false, nil
		for _, m := range s.machines {
			*m.route(twin.id) = route{}
		}
		sever(other)
		s.start(twin)
		s.runFor(8 * time.Second)
		s.require(!twin.gone && twin.proc.node.Status().CaughtUpIn() == twin.disk.lineage.Running().Number, "the second has not caught up in its own shard")
		s.require(!checker.admit(twin.proc), "a member of another shard admits both twins")
	})
}

// A server with no seat forgives only what came before the catch-up.
func TestARelayRefusesADiskThatGoesBackAfterItsCatchUp(t *testing.T) {
	m := plain
	m.Servers = 4
	playWith(t, m, func(s scene) {
		old, relay := s.member(0).machine, s.outsider().machine
		s.rebootAll()
		s.runFor(10 * time.Second)
		snapshot := old.disk.clone()
		s.do(old.id, opWrite)
		s.require(s.handshake(relay.proc, old.proc) && relay.proc.node.NoteProgress(old.id, old.disk.lineage.Running().Boot, old.disk.progress), "no link")
		s.stop(old)
		snapshot.unwound, snapshot.old = old.disk.clone(), true
		*old.disk, old.proven = *snapshot, false
		s.start(old)
		s.require(old.proc.node.Status().CaughtUpIn() > 0 && !relay.proc.admit(old.proc), "the disk was admitted")
	})
}
