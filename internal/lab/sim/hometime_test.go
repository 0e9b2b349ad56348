package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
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
	l := clockedHomeLayout("aaabc", time.Hour)
	l.Shards = 12 // so that every server's clock counts
	l.compare(t, t, func(s homeTrial) {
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
	clockedHomeLayout("aabc", 0).compare(t, t, func(s homeTrial) {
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
	clockedHomeLayout("aabc", time.Hour).compare(t, t, func(s homeTrial) {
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

// The home's servers are most of the cluster's. The trigger is a second word, which falsely names them as stopped.
func TestAWordAsksAboutACutOffHomeAndTheHealEndsEvenAFalseOne(t *testing.T) {
	l := clockedHomeLayout("aaabc", time.Hour)
	l.Shards = 12
	l.compare(t, t, func(s homeTrial) {
		s.leaveALead()
		b, c := s.where("b")[0], s.where("c")[0]
		s.cutOff("a", 30*time.Second)
		s.crash(b, 8*time.Second)
		s.crash(c, 8*time.Second)
		s.runFor(13 * time.Second)
		missing, asks := errors.AsType[clock.MissingError](b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer()))
		s.require(asks, "the word is taken, though the home may be running")
		if s.triggered {
			s.require(b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer(), missing.Servers...) == nil, "the second word is refused")
			s.awaitDone(5*time.Second, "the wait for the time", b.proc.TimeConfirmed)
		}
		s.runFor(time.Minute)
		s.expect(s.allHaveTheTime(), "long after the heal, the time is in doubt")
	})
}

// In the control the server's clock is right.
func TestACutOffHomeKeepsTheTimeWhenOneServerRestartsWithASlowClock(t *testing.T) {
	l := clockedHomeLayout("aaabc", 0)
	l.Shards, l.Spaces[0].Shards, l.Walls = 12, 6, wrongMinority
	l.compare(t, t, func(s homeTrial) {
		home := s.where("a")
		s.cutOff("a", time.Hour)
		s.stop(home[0])
		s.runFor(20 * time.Second)
		if s.triggered {
			home[0].wallError = -10 * time.Second
		}
		s.start(home[0])
		s.runFor(20 * time.Second)
		s.expect(home[1].proc.TimeConfirmed() && home[2].proc.TimeConfirmed(), "the servers that ran on have lost the time")
	})
}

// leaveTheHomesTimeBehind gives the two servers abroad a word that names the cut-off home as stopped. It returns before the heal.
func (s homeTrial) leaveTheHomesTimeBehind(stops bool) (b, c *machine, healed time.Duration) {
	s.leaveALead()
	b, c, healed = s.where("b")[0], s.where("c")[0], s.now+45*time.Second
	s.cutOff("a", healed-s.now)
	s.stop(b)
	s.stop(c)
	s.runFor(30 * time.Second)
	if stops {
		for _, m := range s.where("a") {
			s.crash(m, healed-s.now)
		}
	}
	s.start(b)
	s.start(c)
	s.runFor(4 * time.Second)
	missing, _ := errors.AsType[clock.MissingError](b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer()))
	s.require(b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer(), missing.Servers...) == nil, "the word is refused")
	s.awaitDone(5*time.Second, "the wait for the time", b.proc.TimeConfirmed)
	return b, c, healed
}

// A word leaves the home's time behind, and then just one server that has had the word meets the home. The trigger is its restart.
func TestAWordOutlastsARestartBesideTheTimeOfACutOffHome(t *testing.T) {
	for name, stops := range map[string]bool{"the home is stopped": true, "the home runs on": false} {
		t.Run(name, func(t *testing.T) {
			l := clockedHomeLayout("aaabc", time.Hour)
			l.Shards = 12
			l.compare(t, t, func(s homeTrial) {
				b, c, healed := s.leaveTheHomesTimeBehind(stops)
				lead := func() time.Duration { return b.proc.keeper.At(b.proc.timer()) - s.now }
				was := lead()
				s.runFor(healed - s.now - time.Second)
				if s.stop(c); s.triggered {
					s.restartTogether([]*machine{b})
				}
				s.runFor(15 * time.Second)
				s.logf(b, "has a second word: %v", b.proc.keeper.Confirm(s.epoch+s.now, b.proc.timer()))
				s.runFor(5 * time.Second)
				s.start(c)
				s.awaitDone(time.Minute, "the wait for the time after the heal", s.allHaveTheTime)
				s.expect(lead() <= was+clock.Tolerance, "the clock has leapt to the time that the word left behind")
				s.expect(lead() >= was-25*time.Second, "the clock has lost more than the second outage")
			})
		})
	}
}

// One of the two servers that had the word dies before the heal. In the control the word is true: the home has stopped.
func TestTheHealEndsAFalseWordBesideADeadServer(t *testing.T) {
	bug := openbug.Expect(t, "false-word-beside-dead-server")
	l := clockedHomeLayout("aaabc", time.Hour)
	l.Shards = 12
	l.compare(t, bug, func(s homeTrial) {
		_, c, healed := s.leaveTheHomesTimeBehind(!s.triggered)
		s.runFor(healed - s.now - time.Second)
		s.stop(c)
		s.runFor(2 * time.Minute)
		s.expect(s.allHaveTheTime(), "two minutes after the heal, four of five servers are up and the time is in doubt")
		s.start(c)
		s.awaitDone(time.Minute, "the wait for the time after the dead server's return", s.allHaveTheTime)
	})
}
