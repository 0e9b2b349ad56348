package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestOnlyServersNearAQuorumHurryAndOnlyWhileItIsUsed(t *testing.T) {
	playWithFarCopy(t, space.Zone, 3, func(s farScene) {
		home, far := s.members()
		s.timed(far)
		s.runFor(time.Second)
		far.run(func() {
			far.do(node.Request{Op: node.Read, Name: s.objects[len(s.objects)-1].name, Timeout: time.Second}, func(node.Reply) {})
		})
		hurried := map[*process]bool{}
		for range 200 {
			s.runFor(ms)
			for _, p := range s.running() {
				hurried[p] = hurried[p] || p.node.Status().WorkingNearby()
			}
		}
		for _, p := range s.running() {
			if want := p == home[0] || p == home[1]; hurried[p] != want || p.node.Status().WorkingNearby() {
				s.failf("%v hurried: %v, want %v; it still does: %v", p, hurried[p], want, p.node.Status().WorkingNearby())
			}
		}
	})
}
