package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// With a lead, two servers stop for a minute, and resume on an operator's word. The third has run on, and gives its later time up.
// After some calm, one of the two dies with a write. The trigger is that clients kept trying puts at the third.
func TestPutsAtAServerThatRanOnAloneFailNoLaterRetry(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		l := clockedHomeLayout("abc", time.Hour)
		l.Latency, l.TagRange = 5*ms, 500*ms
		l.compare(t, t, func(s homeTrial) {
			s.leaveALead()
			stayer, dying, alone := s.machines[0], s.machines[1], s.machines[2]
			s.stop(stayer)
			s.stop(dying)
			s.cutOff("c", 70*time.Second)
			for range 60 {
				if s.triggered {
					s.call(alone.proc, opWrite, s.objects[0], time.Second, nil)
				}
				s.runFor(time.Second)
			}
			s.start(stayer)
			s.start(dying)
			s.runFor(5 * time.Second)
			s.require(stayer.proc.keeper.Confirm(s.epoch+s.now, stayer.proc.timer()) == nil, "the word is refused")
			if s.runFor(5 * time.Second); reboots {
				s.stop(alone)
				alone.proven = false
				s.start(alone)
			}
			s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
			s.runFor(13 * time.Second)
			s.stop(dying)
			status := s.retriedAt(stayer.proc)
			s.expect(status == register.OK, "a quorum is up and has lost none of the write's votes, but it ends as "+statusNames[status])
		})
	}
}
