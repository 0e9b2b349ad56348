package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A restore can't create a name above its floor until the name's tombstone has gone.
func TestFailingConditionsDoNotKeepATombstone(t *testing.T) {
	bug := openbug.Expect(t, "restore-blocked-by-failing-conditions")
	play(t, func(s scene) {
		const name = "mass/0"
		p := s.listener(1)
		try := func(u update.Update) {
			p.run(func() {
				p.do(node.Request{Op: node.Update, Name: name, Update: &u, Timeout: time.Second}, func(node.Reply) {})
			})
			s.runFor(500 * ms)
		}
		buried := func() bool { return p.disk.others[name].Value.Deleted }
		try(update.Update{Action: update.Add})
		try(update.Update{Action: update.Delete})
		s.require(buried(), "there is no tombstone")
		for range 240 {
			try(update.Update{Action: update.Delete, Condition: update.IfPresent})
		}
		if buried() {
			bug.Error("the tombstone is still there after two minutes")
		}
		s.runFor(2 * time.Minute)
		s.require(!buried(), "the tombstone stays even without the conditions")
	})
}
