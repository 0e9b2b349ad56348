package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// The drainer can't leave, since the only server that could take its far copies is dead.
func TestTheLastServerAbroadStandsInThoughItDrains(t *testing.T) {
	l := newHomeLayout("aaabb", space.Region)
	l.Spaces[0].Shards = 4
	l.compare(t, t, func(s homeTrial) {
		s.remove(s.listener(s.membersIn("b", s.object.shard)[0]).machine, "dies")
		last := s.where("b")[0]
		if s.triggered {
			s.drain(last)
		}
		s.runFor(time.Minute)
		s.require(!last.gone, "no server is left outside the home")
		s.expect(s.writesWithin(5*time.Second, s.where("a")[0].proc), "a minute after the far copy died, a write fails")
	})
}

func TestALoneFarCopyWithASlowDiskIsReplaced(t *testing.T) {
	newHomeLayout("aaabcc", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		s.require(far.region == "b", "the far copy is not alone in its region")
		if !s.triggered {
			s.addServer("b")
		}
		s.runFor(20 * time.Second)
		far.slowSync = 6 * time.Second
		s.expect(s.writesAfterTwoMinutes(home[0]), "two minutes after the far copy's disk turned slow, a write fails")
	})
}

// In the control the link loses everything.
func TestAFarCopyBehindALinkThatLosesDataIsReplaced(t *testing.T) {
	newHomeLayout("aaabbcc", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		s.loses = func(k *packet) bool {
			return k.from.region == "a" && s.disks[k.to].region == far.region && isLarge(k)
		}
		if !s.triggered {
			s.cutOff(far.region, time.Hour)
		}
		s.expect(s.writesAfterTwoMinutes(home[0]), "two minutes after the link went bad, a write fails")
	})
}

// writesAfterTwoMinutes keeps writing, so that a fault can be noticed, and reports on the last write.
func (s homeTrial) writesAfterTwoMinutes(at *process) (ok bool) {
	for end := s.now + 2*time.Minute; s.now < end; s.runFor(time.Second) {
		ok = s.writesWithin(5*time.Second, at)
	}
	return ok
}

// No copied values reach the new home, which stands for a move with much to copy.
func TestADarkFarCopyGetsAStandInDuringAMove(t *testing.T) {
	newHomeLayout("aaabccc", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		s.doTo(s.objects[1], home[0].id, opWrite)
		s.loses = func(k *packet) bool { return is[*reconfig.Values](k) && s.disks[k.to].region == "c" }
		if s.triggered {
			s.moveSpace(home[0], s.mix.Spaces[0], "c")
		}
		s.runFor(2 * time.Second)
		s.remove(far.machine, "dies")
		s.runFor(5 * time.Second)
		s.expect(s.writesWithin(5*time.Second, home[0]), "ten seconds after the far copy died, a write has failed")
	})
}

func TestAFullFarCopyStopsNoWriteThatStaysAtHome(t *testing.T) {
	newHomeLayout("aaabc", space.Zone).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		if s.triggered {
			s.fillToReserve(far.machine)
		}
		s.runFor(time.Minute)
		s.spaces.spaceOf["new"] = "plaza"
		status := s.ask(home[0], node.Request{Op: node.Write, Name: "new", Value: counterValue(1)}).Status
		s.expect(status == register.OK, "the home has room, but a write ends as "+statusNames[status])
	})
}

// In the control a member at home dies.
func TestAFarCopysDeathFailsNoWriteWithAShortDeadline(t *testing.T) {
	newHomeLayout("aaabbc", space.Region).compare(t, t, func(s homeTrial) {
		home, victim := s.members()
		if !s.triggered {
			victim = home[1]
		}
		s.remove(victim.machine, "dies")
		s.expect(s.writesWithin(500*ms, home[0]), "one death fails a write that has time for 50 round trips")
	})
}
