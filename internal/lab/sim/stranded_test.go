package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// strandEveryServer leaves two members of a shard with links only to its third, which drains, and can't finish.
// Gossip lists all as live. It then picks a healthy server in another region.
func strandEveryServer(t *testing.T, then func(s scene, healthy *machine, cut func(quorum.ServerID) bool)) {
	m := plain
	m.Servers, m.Regions, m.Shards = 9, 3, 32
	playWith(t, m, func(s scene) {
		members := quorum.Set(s.listener(1).node.Status().View(0).Current.Members)
		cut := func(id quorum.ServerID) bool { return slices.Contains(members[1:], id) }
		s.loses = func(k *packet) bool {
			return cut(k.from.id) && !members.Has(k.to) || cut(k.to) && !members.Has(k.from.id)
		}
		s.closeLostLinks()
		first := s.listener(members[0]).machine
		s.drain(first)
		s.runFor(45 * time.Second)
		s.require(slices.ContainsFunc(s.running(), func(p *process) bool { return p.node.Status().Stranded() }), "no server is stranded")
		then(s, s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !members.Has(m.id) && m.region != first.region })], cut)
	})
}

func TestOneShardOutOfReachStopsNoOtherDrain(t *testing.T) {
	strandEveryServer(t, func(s scene, second *machine, _ func(quorum.ServerID) bool) {
		s.drain(second)
		if s.runFor(45 * time.Second); !second.gone {
			t.Errorf("%v has not drained, though it reaches a majority of each of its shards", second)
		}
	})
}

func TestOneShardOutOfReachStopsNoOtherRepair(t *testing.T) {
	strandEveryServer(t, func(s scene, dead *machine, cut func(quorum.ServerID) bool) {
		s.remove(dead, "dies")
		s.runFor(45 * time.Second)
		for _, p := range s.readyServers() {
			for _, v := range p.node.Status().Views() {
				if !cut(p.id) && v.Has(dead.id) && !slices.ContainsFunc(v.Members(), cut) {
					t.Fatalf("%v still has %v", v, dead)
				}
			}
		}
	})
}

// closeLostLinks closes the links that lose every message, as the mesh does when its pings go unanswered.
func (s scene) closeLostLinks() {
	for _, p := range s.running() {
		p.met = slices.DeleteFunc(p.met, func(peer *process) bool { return s.loses(&packet{from: peer, to: p.id}) })
	}
}

// A server that has offered to join may yet be chosen, so it keeps its copy while it can't ask a majority. No view names it meanwhile.
func TestADrainWithNoSeatEndsOnceItsOfferToJoinIsSettled(t *testing.T) {
	play(t, func(s scene) {
		s.do(s.member(0).id, opWrite)
		s.addServer("a")
		newcomer := s.machines[3]
		s.loses = func(k *packet) bool { return k.from.id == newcomer.id && newcomer.disk.records[0].Consent != nil }
		s.drain(s.member(0).machine)
		s.runFor(5 * time.Second)
		s.drain(newcomer)
		s.runFor(time.Minute)
		s.require(!s.installed().Has(newcomer.id) && !newcomer.gone, "the newcomer should be waiting without a seat")
		s.loses = nil
		s.addServer("a")
		s.awaitDone(30*time.Second, "the drain", func() bool { return newcomer.gone })
	})
}
