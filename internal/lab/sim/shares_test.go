package sim

import (
	"fmt"
	"slices"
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
			if admitted, _ := s.burst(p, slices.Repeat([]node.Request{req}, burst)); admitted > mostAdmitted {
				s.failf("of burst %d, %d were admitted", kind, admitted)
			}
		}
	})
}

// burst sends one subject's requests at once. It returns the most that were under way or waiting in a shared line,
// at any time after the first 100 ms, and the replies without their values.
func (s scene) burst(p *process, requests []node.Request) (admitted int, replies []node.Reply) {
	began := s.now
	p.run(func() {
		for _, req := range requests {
			req.Sum, req.Timeout = 1, 5*time.Second
			p.do(req, func(r node.Reply) {
				replies = append(replies, node.Reply{Result: register.Result{Status: r.Status}, Verdict: r.Verdict, Size: r.Size})
			})
		}
	})
	s.stepUntil(func() bool {
		if s.now-began >= 100*ms {
			admitted = max(admitted, len(requests)-len(replies)-p.node.Status().PutOff())
		}
		return len(replies) == len(requests)
	})
	return admitted, replies
}

func TestAShareDelaysUpdatesAndRefusesNone(t *testing.T) {
	m := plain
	m.Limits = limits.Default
	playBank(t, m, func(s scene, _ *place) {
		p, value := s.machines[0].proc, text(strings.Repeat("v", 64<<10))
		var requests []node.Request
		for i := range 250 {
			u := &update.Update{Action: update.Put, Condition: update.IfAbsent, Value: value}
			requests = append(requests, node.Request{Op: node.Update, Name: fmt.Sprint("o/", i), Value: value, Update: u})
		}
		_, replies := s.burst(p, requests)
		for _, r := range replies {
			if r.Status != register.OK || r.Verdict != update.Applied {
				s.failf("an update ended with status %v and verdict %v", r.Status, r.Verdict)
			}
		}
	})
}

// No copy's index has the value when the updates behind it come.
func TestUpdatesBehindALargePutClaimItsValue(t *testing.T) {
	const burst, size = 60, 1 << 20
	m := plain
	m.Limits = limits.Default
	playBank(t, m, func(s scene, _ *place) {
		p, value := s.machines[0].proc, text(strings.Repeat("v", size))
		for _, in := range []string{"", "bank"} {
			create := func(name string, v register.Value) node.Request {
				u := &update.Update{Action: update.Put, Condition: update.IfAbsent, Value: v}
				return node.Request{Op: node.Update, Name: space.Qualify(in, name), Value: v, Update: u, Sum: 1, Timeout: 5 * time.Second}
			}
			ended, answeredAt := 0, map[time.Duration]int{}
			p.run(func() {
				p.do(create("failing", value), func(node.Reply) {})
				for range burst {
					p.do(create("failing", text("v")), func(r node.Reply) {
						if ended++; r.Verdict != update.ConditionFailed {
							s.failf("in space %q, an update ended with status %v and verdict %v", in, r.Status, r.Verdict)
						}
						if answeredAt[s.now/ms] += len(r.Version.Value.Data); answeredAt[s.now/ms] > 16*size {
							s.failf("in space %q, the answers of one moment had more than the subject's share", in)
						}
					})
				}
			})
			s.stepUntil(func() bool { return ended == burst })

			renew := node.Request{Op: node.Update, Name: space.Qualify(in, "renewed"), Update: &update.Update{Action: update.SetExpiry}}
			if _, replies := s.burst(p, []node.Request{create("renewed", value), renew}); replies[1].Verdict != update.Applied || replies[1].Size != size {
				s.failf("in space %q, a change of expiry had verdict %v, and was billed %d bytes", in, replies[1].Verdict, replies[1].Size)
			}
		}
	})
}
