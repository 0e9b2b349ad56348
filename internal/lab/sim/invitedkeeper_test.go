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
	p.run(func() { p.node.Operator().ExpectKill(2 * ms) })
}

// The other members are frozen. Their links stay open, so whoever is invited consents, and can keep no orphan.
func TestAShardThatNeedsSalvageInvitesNoStandIn(t *testing.T) {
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
func TestAnInvitedServerKeepsAnOrphan(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, lost := s.member(0), []*process{s.member(1), s.member(2)}
		s.do(leaver.id, opWrite)
		invited := false
		s.loses = func(k *packet) bool {
			invited = invited || is[*reconfig.Invite](k)
			return false
		}
		s.resign(leaver)
		s.stepUntil(func() bool { return invited })
		s.destroy(lost[0].id, lost[1].id)
		s.stepUntil(func() bool { return s.standIns() > 0 })
		s.requireOutlived(leaver.machine)
	})
}

// A second member dies between a stand-in's consent and its choice, and there is no other server.
func TestAStandInThatWasNeverChosenKeepsTheLastCopy(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, first, second := s.member(0), s.member(1), s.member(2)
		s.do(leaver.id, opWrite)
		first.pause(time.Hour)
		s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Consent != nil })
		s.destroy(first.id, second.id)
		s.drain(leaver.machine)
		s.requireOutlived(leaver.machine)
	})
}

// The only other server was replaced while it was frozen, and has not been released from its old copy.
func TestAFormerMemberKeepsTheLastCopy(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, former, second := s.member(0), s.member(1), s.member(2)
		former.pause(time.Minute)
		spare := s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Consent != nil })
		s.runFor(30 * time.Second)
		s.do(leaver.id, opWrite)
		s.destroy(spare.id, second.id)
		s.drain(leaver.machine)
		s.runFor(2 * time.Minute)
		s.require(former.disk.objects[0].Tag == leaver.disk.objects[0].Tag, "the acknowledged value is on the leaver alone")
		s.addServer(leaver.region)
		s.requireOutlived(leaver.machine)
	})
}

// The other members freeze while the leaver's successor is copying. Their links stay open, and the copying ends.
func TestANewcomerOfASilentMajorityKeepsAnOrphan(t *testing.T) {
	play(t, func(s scene) {
		leaver, frozen := s.member(0), []*process{s.member(1), s.member(2)}
		s.do(leaver.id, opWrite)
		var newcomer *process
		s.loses = func(k *packet) bool {
			if is[*reconfig.IsWarming](k) {
				newcomer = k.from
			}
			return false
		}
		s.drain(leaver.machine)
		s.addServer(leaver.region)
		s.stepUntil(func() bool { return newcomer != nil })
		for _, p := range frozen {
			p.pause(time.Hour)
			newcomer.route(p.id).suspect = true
		}
		s.runFor(time.Second)
		s.require(newcomer.disk.objects[0].Tag == leaver.disk.objects[0].Tag, "the copying hasn't ended")
		s.require(newcomer.disk.records[0].Consent == nil, "it has consented, and so will refuse the leaver's copy")
		s.destroy(frozen[0].id, frozen[1].id)
		s.requireOutlived(leaver.machine)
	})
}

// The majority comes back after the stand-in has pulled, and the value is overwritten.
func TestAStandInThatHasPulledGivesNoOldAnswer(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		leaver, first, second := s.member(0), s.member(1), s.member(2)
		s.do(leaver.id, opWrite)
		first.pause(time.Hour)
		spare := s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Consent != nil })
		s.destroy(first.id)
		second.machine.keptDown = true
		s.stop(second.machine)
		s.drain(leaver.machine)
		s.runFor(15 * time.Second)
		s.require(spare.disk.objects[0].Tag == leaver.disk.objects[0].Tag, "the stand-in has not pulled")
		s.require(spare.disk.records[0].StandsInFor != 0, "a pull from one member has made the stand-in complete")
		second.machine.keptDown = false
		s.start(second.machine)
		s.runFor(10 * time.Second)
		s.do(second.id, opWrite)
		s.runFor(30 * time.Second)
		s.do(spare.id, opRead)
	})
}
