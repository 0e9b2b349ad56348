package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The objects fall due while the shard has no quorum. The member that then returns may have missed the puts.
// Only sweeps are quick enough to delete many objects within a second.
func TestObjectsThatAMemberHadMissedGoBySweep(t *testing.T) {
	const objects = 3000
	for _, missed := range []bool{false, true} {
		play(t, func(s scene) {
			p, second, late := s.member(0), s.member(1).machine, s.member(2).machine
			if missed {
				s.stop(late)
				s.runFor(3 * time.Second)
			}
			for i := range objects {
				put := node.Request{Op: node.Write, Name: "t" + strconv.Itoa(i), Value: counterValue(1), Timeout: time.Second}
				put.Attempt.TTL = 10 * time.Second
				p.run(func() { p.do(put, func(r node.Reply) { s.require(r.Status == register.OK, "a put has failed") }) })
				s.runFor(ms)
			}
			s.runFor(time.Second)
			s.stop(late)
			s.stop(second)
			s.runFor(12 * time.Second)
			s.calmSync = 40 * ms
			s.heal(late)
			updated := map[string]bool{}
			s.loses = func(k *packet) bool {
				if m, u := updateIn(k); u != nil && u.Kind == update.Propose {
					updated[m.Name] = true
				}
				return false
			}
			s.awaitDone(time.Minute, "the last delete", func() bool { return p.node.Status().Deletions().Expired >= objects })
			if missed && len(updated) > 256 {
				t.Errorf("%d objects took an update each, which is more than run at once", len(updated))
			}
			s.require(missed || len(updated) == 0, "objects take updates beside a member that has them")
		})
	}
}
