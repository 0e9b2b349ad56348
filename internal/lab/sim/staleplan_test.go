package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// Gossip gives up all the far servers but one member, and that one a little later. With it, the shard seems to have a majority.
func TestACutOffServerTakesNoSeatByAPlanFromBeforeTheLastFarServerWent(t *testing.T) {
	m := withHeartbeats(9, 3)
	m.Replicas = 5
	for delay := time.Duration(0); delay < time.Second; delay += 100 * ms {
		playWith(t, m, func(s scene) {
			members, inRegion := s.installed(), map[string][]*process{}
			for _, p := range s.running() {
				if p.liedUntil = s.now + time.Minute; members.Has(p.id) {
					inRegion[p.region] = append(inRegion[p.region], p)
				}
			}
			spare := s.running()[slices.IndexFunc(s.running(), func(p *process) bool { return !members.Has(p.id) && len(inRegion[p.region]) == 2 })]
			last := s.running()[slices.IndexFunc(s.running(), func(p *process) bool {
				return members.Has(p.id) && p.region != spare.region && len(inRegion[p.region]) == 2
			})]
			giveUp := func(gone func(node.Member) bool) { spare.tell(slices.DeleteFunc(slices.Clone(spare.members), gone)) }
			s.planTakes = 300 * ms
			s.cutOffFor(15*time.Second, func(m *machine) bool { return m.region == spare.region })
			s.runFor(4 * time.Second)
			giveUp(func(m node.Member) bool { return m.Region != spare.region && m.ID != last.id })
			s.runFor(3*time.Second + delay)
			giveUp(func(m node.Member) bool { return m.ID == last.id })
			s.runFor(3 * time.Second)
			s.require(s.marks[string(reconfig.Warming)] == 0, "the cut-off server has begun to take a seat")
		})
	}
}
