package sim

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// With tiny limits, a few hundred adds at once outrun the writing of pages, as thousands do on real servers.
func TestABurstOfAddsBeyondTheLimitsLeavesNoOutcomeUnknown(t *testing.T) {
	const adds = 300
	m := plain
	m.Limits.UpdateBatch, m.Limits.RecentOutcomes, m.Limits.OutcomePage = 4, 16, 1
	playWith(t, m, func(s scene) {
		for _, from := range s.machines {
			for _, to := range s.machines {
				from.route(to.id).calm = 40 * ms
			}
		}
		ended := map[string]int{}
		for i := range adds {
			p := s.machines[i%3].proc
			add := &update.Update{ID: register.Tag{Time: p.Time(), Boot: 1, Seq: uint64(i)}, Action: update.Add, Delta: 1}
			p.run(func() {
				p.do(node.Request{Op: node.Update, Name: "n", Update: add, Timeout: callLimit}, func(r node.Reply) { ended[statusNames[r.Status]]++ })
			})
		}
		if s.runFor(2 * callLimit); ended["ok"] != adds {
			s.failf("with no fault, the adds end as %v", ended)
		}
	})
}
