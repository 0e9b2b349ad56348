package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// besideAStarvedMember plays a scene in a space with transactions. Server 3 runs for only a moment in each quarter
// of a second, as if it had all the clients. The other two are idle, and are a quorum. A ballot takes about 20 ms.
func besideAStarvedMember(t *testing.T, script func(s scene, recovers func())) {
	m := withHeartbeats(3, 1)
	m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		starved := true
		var stutter func()
		stutter = func() {
			if starved {
				s.listener(3).pause(250 * ms)
				s.after(260*ms, stutter)
			}
		}
		stutter()
		script(s, func() { starved = false })
	})
}

func (p *process) deleted(names []string) (n int) {
	for _, name := range names {
		if v := p.disk.others[name]; v.Value.Deleted || v.Tag.IsZero() { // its tombstone may have been collected
			n++
		}
	}
	return n
}

func TestExpiriesYieldToAStarvedMember(t *testing.T) {
	besideAStarvedMember(t, func(s scene, recovers func()) {
		p := s.listener(1)
		names, _ := s.putDueTogether(p, "n", 3000)
		s.runFor(2 * time.Second)
		if gone := p.deleted(names); gone == 0 || gone > 3*int(2*time.Second/(20*ms)) {
			s.failf("%d objects have gone in 2 s, which is not one at a time for each server", gone)
		}
		recovers()
		s.awaitDone(10*time.Second, "the expiry", func() bool { return p.deleted(names) == len(names) })
	})
}

func TestExpiriesOfWatchedPlacesPassTheBacklog(t *testing.T) {
	besideAStarvedMember(t, func(s scene, _ func()) {
		p := s.listener(1)
		backlog, due := s.putDueTogether(p, "n", 3000)
		due += 1e6
		put := func(name string) {
			req := node.Request{Op: node.Write, Name: space.Qualify("s0", name), Value: counterValue(1), Timeout: time.Second}
			req.Attempt.TTL, req.Attempt.ExpiresBy = time.Hour, due
			p.run(func() { p.do(req, func(r node.Reply) { s.require(r.Status == register.OK, "a put has failed") }) })
			s.runFor(200 * ms)
		}
		watched := []string{room + "before", room + "after"}
		put(watched[0])
		p.run(func() {
			p.do(node.Request{Op: node.Replay, Name: space.Qualify("s0", room), Prefix: room, Timeout: time.Second}, func(node.Reply) {})
		})
		put(watched[1])
		s.runFor(time.Duration(due-p.Time())*time.Microsecond + time.Second)
		s.require(p.deleted(backlog) < len(backlog)/2, "the scene needs a backlog")
		s.require(p.deleted(watched) == len(watched), "a watched object is a second overdue")
	})
}
