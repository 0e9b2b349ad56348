package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// clockedHomeLayout runs the cluster clock in every server.
func clockedHomeLayout(regions string, lead time.Duration) homeLayout {
	l := newHomeLayout(regions, space.Zone)
	l.Walls, l.lead = setRight, lead
	return l
}

func (s homeTrial) allHaveTheTime() bool {
	return !slices.ContainsFunc(s.running(), func(p *process) bool { return !p.TimeConfirmed() })
}

// leaveALead sets the wall clocks right, one by one.
func (s homeTrial) leaveALead() {
	for _, m := range s.machines {
		m.wallError = 0
		s.restartTogether([]*machine{m})
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
		s.runFor(3 * time.Second)
	}
}

func (s homeTrial) restartTogether(machines []*machine) {
	for _, m := range machines {
		s.stop(m)
	}
	for _, m := range machines {
		s.start(m)
	}
}

func (s homeTrial) addsAtHome() bool {
	return s.succeedsAt(s.where("a")[0].proc, s.newCounterCall(s.counter, addTo))
}

func (s homeTrial) addForAMinute() {
	for end := s.now + time.Minute; s.now < end; s.runFor(time.Second) {
		s.addsAtHome()
	}
	s.require(s.addsAtHome(), "the home doesn't serve")
}

// In the control the operator gives no word.
func TestAWordBesideACutOffHomeLeavesNoDoubtAfterTheHeal(t *testing.T) {
	bug := openbug.Expect(t, "word-beside-running-home-never-heals")
	l := clockedHomeLayout("aaabc", time.Hour)
	l.Shards = 12 // so that every server's clock counts
	l.compare(t, bug, func(s homeTrial) {
		s.leaveALead()
		b, c := s.where("b")[0], s.where("c")[0]
		s.cutOff("a", 25*time.Second)
		s.crash(b, 8*time.Second)
		s.crash(c, 8*time.Second)
		s.runFor(13 * time.Second)
		if s.triggered { // a refusal would be right too
			s.logf(b, "has an operator's word: %v", b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer()))
		}
		s.runFor(12*time.Second + time.Minute)
		s.expect(s.allHaveTheTime(), "a minute after the heal, the time is in doubt")
	})
}

// In the control the cut begins only at the restart.
func TestACutOffHomeAddsAfterItRestarts(t *testing.T) {
	bug := openbug.Expect(t, "cut-off-home-saves-no-time")
	clockedHomeLayout("aabc", 0).compare(t, bug, func(s homeTrial) {
		if s.triggered {
			s.cutOff("a", time.Hour)
		}
		s.addForAMinute()
		s.cutOff("a", time.Hour)
		s.restartTogether(s.where("a"))
		s.runFor(15 * time.Second)
		s.expect(s.addsAtHome(), "15 s after the restart, an add fails")
	})
}

// In the control all servers stop together.
func TestALeadResumesFromTheTimeThatAHomeUsedAlone(t *testing.T) {
	bug := openbug.Expect(t, "lead-resumes-before-homes-time")
	clockedHomeLayout("aabc", time.Hour).compare(t, bug, func(s homeTrial) {
		s.leaveALead()
		if s.triggered {
			s.stop(s.where("b")[0])
			s.stop(s.where("c")[0])
		}
		s.addForAMinute()
		s.restartTogether(s.machines)
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
		s.runFor(5 * time.Second)
		s.expect(s.addsAtHome(), "every server is up and has the time, but an add fails")
	})
}
