package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Each request is tiny, and makes the server read or store much. So few of one subject's may be under way or waiting.
func TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare(t *testing.T) {
	const burst, mostAdmitted = 300, 100
	m := plain
	m.Limits = limits.Default
	playBank(t, m, func(s scene, _ *place) {
		p, crowded := s.machines[0].proc, space.Qualify("bank", "{crowded}/")
		s.ask(p, node.Request{Op: node.Write, Value: text(strings.Repeat("v", 1<<20))})
		for i := range 1500 {
			s.ask(p, node.Request{Op: node.Write, Name: fmt.Sprint(crowded, i), Value: text("v")})
		}
		for kind, req := range []node.Request{
			{Op: node.Update, Name: "x", Update: &update.Update{Action: update.Put, Condition: update.IfAbsent}},
			{Op: node.Update, Name: "x", Update: &update.Update{Action: update.SetExpiry, Condition: update.IfAbsent}},
			{Op: node.SnapshotPage, Name: crowded},
		} {
			req.Sum, req.Timeout = 1, 5*time.Second
			ended, refused, began := 0, 0, s.now
			p.run(func() {
				for range burst {
					p.do(req, func(r node.Reply) {
						if ended++; r.Status == register.Unavailable && s.now-began < 100*ms {
							refused++
						}
					})
				}
			})
			if s.stepUntil(func() bool { return ended == burst }); burst-refused > mostAdmitted {
				s.failf("of burst %d, %d were admitted", kind, burst-refused)
			}
		}
	})
}
