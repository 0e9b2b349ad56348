package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A disk goes back unknown to its shard's members, and catches up. Then one of them dies, and
// only then does the one server return that saw the disk get further. That server has a seat in another shard.
func TestAMemberOfAnotherShardCostsNoVoteOfADiskThatHasCaughtUp(t *testing.T) {
	m := plain
	m.Servers, m.Shards = 6, 2
	playWith(t, m, func(s scene) {
		s.runFor(time.Minute)
		shard := s.objects[0].shard
		own, other := s.chains[shard].installed, s.chains[1-shard].installed
		s.require(!slices.ContainsFunc(own.Members, other.Has), "the shards share a server")
		old, dying, stayer := s.listener(own.Members[0]).machine, s.listener(own.Members[1]).machine, s.listener(own.Members[2]).machine
		peer := s.listener(other.Members[0]).machine

		s.do(old.id, opWrite)
		snapshot := old.disk.clone()
		s.do(old.id, opWrite)
		s.goBackSeenOnlyBy(peer, old, snapshot)
		s.remove(dying, "dies")
		s.do(stayer.id, opWrite) // by the vote of the disk that has caught up

		s.start(peer)
		s.handshake(peer.proc, old.proc)
		if status := s.read(stayer); old.gone {
			t.Errorf("the disk is set aside, though it has all that it ever promised, and a read then ends as %s", statusNames[status])
			return
		}
		s.do(old.id, opWrite)
	})
}

// As above, but the server that returns has no seat. Its mark is from a start that the disk has lost altogether.
func TestADiskThatHasLostAStartAndCaughtUpStaysUntilItCanBeSpared(t *testing.T) {
	playWith(t, withServers(4), func(s scene) {
		old, spare := s.member(0).machine, s.outsider().machine
		s.do(old.id, opWrite)
		snapshot := old.disk.clone()
		s.crash(old, ms)
		s.runFor(5 * time.Second)
		s.do(old.id, opWrite)
		s.goBackSeenOnlyBy(spare, old, snapshot)
		absent := s.member(1).machine
		s.stop(absent)
		s.runFor(10 * time.Second)
		s.start(spare)
		s.require(!s.handshake(spare.proc, old.proc), "the spare admits the disk")
		s.runFor(10 * time.Second)
		s.require(!old.gone, "the disk is set aside, though it has all that it ever promised, and its shard needs it")
		s.do(old.id, opWrite)

		s.start(absent)
		s.awaitDone(time.Minute, "the member's return", func() bool { return absent.proc.node.Status().Ready() })
		if s.runFor(10 * time.Second); !old.gone {
			s.handshake(spare.proc, old.proc)
		}
		s.require(old.gone, "the disk stays, cut off from a server")
		s.do(absent.id, opWrite)
	})
}

// As above, but the disk has lost two starts.
func TestADiskThatHasLostTwoStartsAndCaughtUpStaysWhileItIsNeeded(t *testing.T) {
	bug := openbug.Expect(t, "caught-up-disk-refused-late")
	playWith(t, withServers(4), func(s scene) {
		old, spare := s.member(0).machine, s.outsider().machine
		s.do(old.id, opWrite)
		snapshot := old.disk.clone()
		for range 2 {
			s.crash(old, ms)
			s.runFor(5 * time.Second)
			s.do(old.id, opWrite)
		}
		s.goBackSeenOnlyBy(spare, old, snapshot)
		s.stop(s.member(1).machine)
		s.runFor(10 * time.Second)
		s.start(spare)
		s.require(!s.handshake(spare.proc, old.proc), "the spare admits the disk")
		if s.runFor(10 * time.Second); old.gone {
			bug.Error("the disk is set aside, though it has all that it ever promised, and its shard needs it")
		}
	})
}

// goBackSeenOnlyBy has a disk go back and catch up, while the one peer that saw it get further is stopped.
func (s scene) goBackSeenOnlyBy(peer, old *machine, snapshot *disk) {
	s.require(s.handshake(peer.proc, old.proc) && peer.proc.node.NoteProgress(old.id, old.disk.lineage.Running().Boot, old.disk.progress), "no link")
	s.runFor(5 * time.Second)
	for _, m := range s.machines {
		s.stop(m)
	}
	s.require(peer.disk.ledger[old.id].Progress > snapshot.progress, "the peer has no evidence")
	s.rewind(old, snapshot)
	for _, m := range s.machines {
		if m != peer {
			m.disk.ledger = maps.Clone(m.disk.ledger)
			delete(m.disk.ledger, old.id)
			s.start(m)
		}
	}
	s.awaitDone(10*time.Second, "the catch-up", func() bool { return old.proc.node.Status().DiskProven() })
}
