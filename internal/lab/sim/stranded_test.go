package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Two members of a shard have links only to its third, which drains, and can't finish. Gossip lists all as live.
func TestOneShardOutOfReachStopsNoOtherDrain(t *testing.T) {
	bug := openbug.Expect(t, "one-shard-strands-every-server")
	m := plain
	m.Servers, m.Regions, m.Shards = 9, 3, 32
	playWith(t, m, func(s scene) {
		members := quorum.Set(s.listener(1).node.View(0).Current.Members)
		cut := func(id quorum.ServerID) bool { return slices.Contains(members[1:], id) }
		s.loses = func(k *packet) bool {
			return cut(k.from.id) && !members.Has(k.to) || cut(k.to) && !members.Has(k.from.id)
		}
		s.closeLostLinks()
		first := s.listener(members[0]).machine
		s.drain(first)
		s.runFor(45 * time.Second)
		s.require(slices.ContainsFunc(s.running(), func(p *process) bool { return p.node.Stranded() }), "no server is stranded")
		second := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !members.Has(m.id) && m.region != first.region })]
		s.drain(second)
		if s.runFor(45 * time.Second); !second.gone {
			bug.Errorf("%v has not drained, though it reaches a majority of each of its shards", second)
		}
	})
}

// closeLostLinks closes the links that lose every message, as the mesh does when its pings go unanswered.
func (s scene) closeLostLinks() {
	for _, p := range s.running() {
		p.met = slices.DeleteFunc(p.met, func(peer *process) bool { return s.loses(&packet{from: peer, to: p.id}) })
	}
}
