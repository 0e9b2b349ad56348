package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A member has missed so many pages of names that its comparison outlasts a rotation.
func TestAMemberThatIsFarBehindComparesOnceAndWithoutPauses(t *testing.T) {
	const objects, page = 3500, 23 * ms // two round trips, and syncs
	m := plain
	m.Limits.ListingPage = 1
	playWith(t, m, func(s scene) {
		p, late := s.member(0), s.member(2)
		s.loses = func(k *packet) bool { return k.to == late.id }
		for i := range objects {
			put := node.Request{Op: node.Write, Name: "t" + strconv.Itoa(i), Value: counterValue(1), Timeout: time.Second}
			p.run(func() { p.do(put, func(r node.Reply) { s.require(r.Status == register.OK, "a put has failed") }) })
		}
		s.runFor(10 * time.Second)
		fetches, first, last := 0, time.Hour, time.Duration(0)
		pulls := map[uint64]bool{}
		s.loses = func(k *packet) bool {
			if is[*reconfig.Fetch](k) {
				fetches, first, last = fetches+1, min(first, s.now), s.now
			} else if l, ok := k.Body.(*reconfig.List); ok && k.from == late && l.After != "" {
				pulls[l.ID] = true
			}
			return false
		}
		s.runFor(5 * time.Minute)
		if len(pulls) != 1 || fetches != objects || last-first > objects*page {
			s.failf("%d pulls make %d fetches in %v", len(pulls), fetches, last-first)
		}
	})
}
