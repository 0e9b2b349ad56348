package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func TestAClosedPlaceShowsNothing(t *testing.T) {
	const name = "{restored}/x"
	playBank(t, plain, func(s scene, _ *place) {
		mark := space.RestoreMark(name)
		ask := func(at int, req node.Request) *node.Reply {
			req.Name = space.Qualify("bank", name)
			return s.ask(s.machines[at].proc, req)
		}
		restore := func(withMark update.Action) {
			u := update.NewTransaction([]update.Step{
				{Name: name, Update: update.Update{Action: update.Put, Value: text("1")}},
				{Name: mark, Update: update.Update{Action: withMark}},
			})
			if r := ask(0, node.Request{Op: node.Update, Update: u, Value: u.Value}); r.Status != register.OK || r.Verdict != update.Applied {
				s.failf("the restore's transaction ends as %+v", r)
			}
		}
		expect := func(at int, closed bool) {
			for _, req := range []node.Request{
				{Op: node.Read}, node.SnapshotOf([]string{name}), {Op: node.SnapshotPage},
				{Op: node.Update, Update: &update.Update{Action: update.Add, Delta: 1}},
			} {
				if r := ask(at, req); closed != (r.Verdict == update.HalfRestored) || !closed && r.Status != register.OK {
					s.failf("closed is %v, and at server %d a %v ends as %+v", closed, at, req.Op, r)
				}
			}
		}
		before := ask(1, node.Request{Op: node.SnapshotPage}).Cursor
		s.stop(s.machines[2])
		restore(update.Put)
		expect(1, true)
		if r := ask(1, node.Request{Op: node.Replay, Cursor: before}); !r.Reset {
			s.failf("a follower is sent %v", r.Commits())
		}
		expiry := &update.Update{Action: update.Delete, Condition: update.IfExpiresAt, Version: register.Tag{Time: 1}}
		if r := ask(1, node.Request{Op: node.Update, Update: expiry}); r.Verdict != update.ConditionFailed {
			s.failf("an expiry that isn't due ends as %+v", r)
		}
		s.runFor(3 * time.Second)
		s.start(s.machines[2])
		s.stepUntil(func() bool { return s.machines[2].proc != nil })
		expect(2, true)
		restore(update.Delete)
		for at := range 3 {
			expect(at, false)
		}
	})
}
