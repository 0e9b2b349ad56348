package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A member that has missed a transfer begins a snapshot. Its probe is answered, but the majority is lost before its reads are.
// A recovery makes it the only member, so it can then answer those reads itself.
func TestASnapshotThatIsOpenAcrossARecoveryShowsNoTornPlace(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		survivor := s.machines[1]
		pulls := losePullsOf(survivor)
		s.missATransfer(o, survivor, func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return pulls(k) || ok && k.to == survivor.id && m.Name == o.accounts[0]
		})

		var reply *node.Reply
		shown, req := placeState{}, node.SnapshotOf(o.accounts)
		req.Timeout = time.Minute
		survivor.proc.run(func() {
			survivor.proc.do(req, func(r node.Reply) {
				for _, v := range r.Objects() {
					shown[v.Name] = register.Version{Tag: v.Tag, Value: v.Value.Clone()}
				}
				reply = &r
			})
		})
		s.runFor(20 * ms)

		var lost quorum.Set
		o.unjudged = true // the oracle can't count the votes of one member
		for _, m := range slices.Clone(s.machines) {
			if m != survivor {
				lost.Add(m.id)
				s.replace(m, "is destroyed")
			}
		}
		s.runFor(time.Second)
		s.loses = nil
		s.runFor(5 * time.Second)
		s.require(reply == nil, "the snapshot has ended before the recovery")
		s.recover(survivor.proc, lost)
		s.require(survivor.proc.node.Status().HoldsPlacesBack(), "the place is not held back")
		s.stepUntil(func() bool { return reply != nil })
		if reply.Status == register.OK {
			s.failf("the snapshot shows a place that is held back, whose accounts add up to %d", o.balance(shown))
		}
	})
}
