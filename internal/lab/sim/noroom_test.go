package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// fillToReserve leaves a server no room. As a real one does, it drops the pages that come over the network.
func (s scene) fillToReserve(m *machine) {
	m.fullness, m.outOfRoom = node.DiskNearlyFull|node.DiskFull|node.DiskExhausted, true
	s.loses = func(k *packet) bool {
		m, ok := k.Body.(reconfig.Message)
		to := s.listener(k.to)
		return ok && len(reconfig.ObjectsIn(m)) > 0 && to != nil && to.outOfRoom
	}
	s.gossipFullness()
}

func (s scene) gossipFullness() {
	for _, m := range s.machines {
		m.proc.tell(s.reachableMembers(nil, m.proc))
	}
}

// loneSurvivorAndSpares loses two members of three, and starts two empty servers.
func (s scene) loneSurvivorAndSpares() (survivor *machine) {
	survivor = s.machines[0]
	s.do(survivor.id, opWrite)
	s.destroy(s.machines[1].id, s.machines[2].id)
	s.addServer(survivor.region)
	s.addServer(survivor.region)
	s.runFor(10 * time.Second)
	return survivor
}

// drainIntoAKeeperThatFills fills the first choice of keeper once the handoff has begun, and returns it.
func (s scene) drainIntoAKeeperThatFills(survivor *machine) *machine {
	s.drain(survivor)
	keeper := s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Orphan != 0 })
	s.fillToReserve(keeper)
	return keeper
}

func TestSalvageLeavesAKeeperThatRunsOutOfRoom(t *testing.T) {
	play(t, func(s scene) {
		survivor := s.loneSurvivorAndSpares()
		acknowledged := survivor.disk.objects[0].Tag
		full := s.drainIntoAKeeperThatFills(survivor)
		s.runFor(10 * time.Second)
		s.remove(survivor, "runs out of notice")
		s.require(full.disk.objects[0].Tag.IsZero(), "the keeper filled up too late")
		s.require(s.newestOnAnyDisk(s.objects[0]).Tag == acknowledged, "the acknowledged value has gone with the leaver")
		s.runFor(10 * time.Second)
		s.recoverFromEverything(full.proc) // its empty orphan is as new as the whole one
		s.do(s.other(full).id, opRead)
	})
}

func TestSalvagePassesOverASuccessorWithNoRoom(t *testing.T) {
	play(t, func(s scene) {
		survivor := s.loneSurvivorAndSpares()
		full := s.drainIntoAKeeperThatFills(survivor)
		s.recoverFromEverything(survivor.proc)
		s.require(slices.Equal(survivor.proc.node.Status().View(0).Members(), []quorum.ServerID{s.roomy(survivor, full).id}), "the heir is not the server with room")
	})
}

func (s scene) roomy(not ...*machine) *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !slices.Contains(not, m) })]
}

// onlyASetAsideDisk leaves the shard's last copy on a set-aside disk, whose server has no room for another.
func (s scene) onlyASetAsideDisk() (holder *machine) {
	survivor := s.loneSurvivorAndSpares()
	s.destroy(survivor.id)
	s.restartWithDiskSetAside(survivor)
	holder = s.machines[len(s.machines)-1]
	s.runFor(20 * time.Second)
	s.fillToReserve(holder)
	return holder
}

func TestSalvageDoesNotCopyASetAsideDiskIntoItsOwnReserve(t *testing.T) {
	play(t, func(s scene) {
		holder := s.onlyASetAsideDisk()
		at := s.other(holder)
		s.recoverFromEverything(at)
		s.require(holder.disk.objects[0].Tag.IsZero(), "a server with no room has stored a value")
		s.do(at.id, opRead)
	})
}

func TestSalvageSaysSoWhenNoServerHasRoom(t *testing.T) {
	play(t, func(s scene) {
		holder := s.onlyASetAsideDisk()
		for _, m := range s.machines {
			s.fillToReserve(m)
		}
		at := s.other(holder)
		s.hearEveryone(at)
		var err error
		s.await(time.Minute, func() string {
			if at.run(func() { _, err = at.node.Operator().Salvage(at.node.Status().View(0).Members()) }); err == nil {
				return "the recovery has said nothing"
			}
			return ""
		})
		s.require(strings.Contains(err.Error(), "no room"), err.Error())
		holder.fullness, holder.outOfRoom = 0, false
		s.gossipFullness()
		s.recoverFromEverything(at)
		s.do(at.id, opRead)
	})
}

// The last member has no room for a newer version that a set-aside disk has.
func TestSalvagePassesOverAMemberWithNoRoom(t *testing.T) {
	play(t, func(s scene) {
		s.do(s.machines[0].id, opWrite)
		first, second, member := s.writeToTwo()
		s.destroy(first.id, second.id)
		s.start(member)
		s.fillToReserve(member)
		s.restartWithDiskSetAside(first)
		s.runFor(20 * time.Second)
		s.require(member.disk.objects[0].Tag.Less(first.disk.objects[0].Tag), "the member is not behind")
		at := s.other(member)
		s.recoverFromEverything(at)
		s.do(at.id, opRead)
		member.fullness, member.outOfRoom = 0, false
		s.runFor(time.Minute)
		s.do(member.id, opRead)
	})
}
