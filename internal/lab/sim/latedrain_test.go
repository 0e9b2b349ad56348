package sim

import (
	"testing"
	"time"
)

// slowFive has five copies of one shard, which takes about 16 s to copy.
func slowFive() mix {
	m := withHeartbeats(7, 1)
	m.Replicas, m.Objects, m.Padding = 5, 6, 28
	m.CopyRate = 8
	m.Limits.ListingPage, m.Limits.FetchNames, m.Limits.FetchBytes = 6, 1, 1
	return m
}

// drainFilled writes every object, and then gives a member its notice.
func (s scene) drainFilled(notice time.Duration) (leaver *process) {
	leaver = s.member(0)
	for _, o := range s.objects {
		for len(leaver.disk.objects[o.index].Value.Data) < s.mix.Padding {
			s.doTo(o, leaver.id, opWrite)
		}
	}
	s.drain(leaver.machine)
	leaver.run(func() { leaver.node.Operator().ExpectKill(notice) })
	return leaver
}

func TestStandInsLeaveAFifthCopyToItsNewcomer(t *testing.T) {
	playWith(t, slowFive(), func(s scene) {
		leaver := s.drainFilled(21 * time.Second)
		s.runFor(14 * time.Second)
		s.require(s.installed().Has(leaver.id), "the drain was not late")
		s.runFor(7 * time.Second)
		s.require(s.standIns() == 0, "the newcomer's copy was thrown away")
		s.require(leaver.gone, "the drain missed its notice")
	})
}

func TestStandInsTakeAFifthCopyWhoseNewcomerIsTooSlow(t *testing.T) {
	playWith(t, slowFive(), func(s scene) {
		leaver := s.drainFilled(12 * time.Second)
		s.runFor(10 * time.Second)
		s.require(s.installed().StandInFor(leaver.id) != 0, "the leaver still has its seat")
	})
}

func TestStandInsDoNotWaitForANewcomerIfAnotherMemberIsLeaving(t *testing.T) {
	playWith(t, slowFive(), func(s scene) {
		leaver := s.drainFilled(18 * time.Second)
		s.runFor(11500 * ms)
		s.drain(s.member(1).machine)
		s.runFor(1500 * ms)
		s.require(s.installed().StandInFor(leaver.id) != 0, "the leaver still has its seat")
	})
}

func slowThree() mix {
	m := slowFive()
	m.Replicas = 3
	return m
}

func TestStandInsLeaveACopyThatIsNearlyDoneToItsNewcomer(t *testing.T) {
	playWith(t, slowThree(), func(s scene) {
		leaver := s.drainFilled(21 * time.Second)
		s.runFor(14500 * ms)
		s.require(s.installed().Has(leaver.id), "the leaver has no seat when the last third of its notice has begun")
		s.runFor(6500 * ms)
		s.require(s.standIns() == 0, "the newcomer's copy was thrown away")
		s.require(leaver.gone, "the drain missed its notice")
	})
}

func TestStandInsKeepHalfOfTheirTimeWithThreeCopies(t *testing.T) {
	playWith(t, slowThree(), func(s scene) {
		leaver := s.drainFilled(16 * time.Second)
		s.runFor(14 * time.Second)
		s.require(s.installed().StandInFor(leaver.id) != 0, "the leaver still has its seat")
	})
}
