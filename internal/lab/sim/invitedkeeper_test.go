package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// requireOutlived gives the last member time to hand its copy on, and then recovers without it.
func (s scene) requireOutlived(leaver *machine) {
	acknowledged := leaver.disk.objects[0].Tag
	s.runFor(30 * time.Second)
	s.remove(leaver, "runs out of notice")
	s.require(s.newestOnAnyDisk(s.objects[0]).Tag == acknowledged, "the acknowledged value has gone with the leaver")
	s.runFor(10 * time.Second)
	s.recoverFromEverything(s.machines[0].proc)
	s.do(s.machines[0].id, opRead)
}

// resign drains a server with so little notice that it looks for stand-ins at once.
func (s scene) resign(p *process) {
	s.drain(p.machine)
	p.run(func() { p.node.ExpectKill(2 * ms) })
}

// The other members are frozen. Their links stay open, so whoever is invited consents, and can keep no orphan.
func TestTheLastMemberInvitesNoStandIn(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, frozen := s.member(0), []*process{s.member(1), s.member(2)}
		s.do(leaver.id, opWrite)
		for _, p := range frozen {
			p.pause(time.Hour)
		}
		s.runFor(time.Second)
		s.resign(leaver)
		s.runFor(time.Second)
		s.require(s.standIns() == 0, "a shard without a majority has invited a stand-in")
		s.destroy(frozen[0].id, frozen[1].id)
		s.requireOutlived(leaver.machine)
	})
}

// The majority is lost just as the invitation is sent. The only other server then waits for good to have its disk checked.
func TestAnInvitedServerKeepsTheLastCopy(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, lost := s.member(0), []*process{s.member(1), s.member(2)}
		s.do(leaver.id, opWrite)
		invited := false
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*reconfig.Message)
			invited = invited || ok && m.Kind == reconfig.Invite
			return false
		}
		s.resign(leaver)
		s.stepUntil(func() bool { return invited })
		s.destroy(lost[0].id, lost[1].id)
		s.stepUntil(func() bool { return s.standIns() > 0 })
		s.requireOutlived(leaver.machine)
	})
}
