package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// keepWriting begins a write at every gap, at the home's servers in turn. It returns how long each took, and requires all to succeed.
func (s farScene) keepWriting(gap, span, timeout time.Duration) (took []time.Duration) {
	calls := map[*call]time.Duration{}
	for end, next, i := s.now+span, s.now, 0; s.now < end || len(calls) > 0; s.runFor(5 * ms) {
		if home := s.where("a"); s.now >= next && s.now < end {
			calls[s.call(home[i%len(home)].proc, opWrite, s.object, timeout, nil)] = s.now
			next, i = next+gap, i+1
		}
		for c, began := range calls {
			if c.ended {
				s.require(c.status == register.OK, fmt.Sprint("a write fails after ", s.now-began))
				took = append(took, s.now-began)
				delete(calls, c)
			}
		}
	}
	return took
}

func (s farScene) setFarTrip(trip time.Duration) {
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from.region != to.region {
				from.route(to.id).calm = trip / 2
			}
		}
	}
}

// The deadline is the one in docs/conditions.md.
func TestAFarCopysLossFailsNoWriteWithThePromisedDeadline(t *testing.T) {
	faults := []func(farScene, *process){
		func(s farScene, far *process) { s.remove(far.machine, "dies") },
		func(s farScene, far *process) { s.cutOff(far.region, time.Hour) },
		func(s farScene, far *process) { s.crash(far.machine, 300*ms) },
	}
	for _, fault := range faults {
		for i, trip := range []time.Duration{10 * ms, farTrip, 100 * ms, 200 * ms} {
			playWithFarCopy(t, space.Region, 3+2*(i%2), func(s farScene) {
				s.setFarTrip(trip)
				s.keepWriting(50*ms, 3*time.Second, 5*time.Second)
				_, far := s.members()
				s.after(120*ms, func() { fault(s, far) })
				s.keepWriting(50*ms, 3*time.Second, 700*ms+5*trip)
			})
		}
	}
}

func TestAFarCopyThatRestartsSlowlyIsReplacedBeforeAnyWrite(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		_, far := s.members()
		far.run(far.node.Operator().Restart)
		s.runFor(300 * ms)
		s.crash(far.machine, time.Minute)
		s.runFor(3 * time.Second)
		s.require(!s.chains[1].installed.Has(far.id), "it still has its seat")
	})
}

// stalls keeps writing for a while, and counts the writes that took over a second.
func (s farScene) stalls(span time.Duration) (n int) {
	for _, took := range s.keepWriting(4*time.Second, span, time.Minute) {
		if took > time.Second {
			n++
		}
	}
	return n
}

func TestAFarCopyReturnsOnlyOnceItsLinkCarriesValues(t *testing.T) {
	for _, survive := range []space.Survive{space.Zone, space.Region} {
		newHomeLayout("aaabbcc", survive).compare(t, t, func(s homeTrial) {
			s.loses = func(k *packet) bool {
				return s.triggered && k.from.region == "a" && s.disks[k.to].region == "b" && isLarge(k)
			}
			s.stalls(30 * time.Second)
			settled := s.chains[1].installed.Number
			s.expect(s.stalls(2*time.Minute) == 0 && s.chains[1].installed.Number == settled, "the far copy keeps moving")
			s.expect(!s.triggered || s.regionsOf(s.chains[1].installed) == "aac", "the far copy is behind the bad link")
			s.loses = nil
			s.runFor(time.Minute)
			s.expect(s.hasEveryFarCopy(), "the far copy has not returned")
		})
	}
}

// Nobody is sick in a region whose disks are all slow, and its links are good. Only a write shows the fault.
func TestAFarCopySeldomReturnsToARegionThatKeepsFailing(t *testing.T) {
	newHomeLayout("aaabbcc", space.Region).compare(t, t, func(s homeTrial) {
		for _, m := range s.where("b") {
			if s.triggered {
				m.slowSync = 6 * time.Second
			}
		}
		s.stalls(5 * time.Minute)
		n := s.stalls(4 * time.Minute)
		s.expect(n <= 3, fmt.Sprint(n, " writes of 60 have stalled"))
	})
}

// Only one member at home can't hear the far copy, so a majority never convicts it.
func TestAFarCopyThatOneMemberCannotHearDoesNotKeepMoving(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.loses = func(k *packet) bool { return k.from == far && k.to == home[0].id }
		s.keepWriting(500*ms, 20*time.Second, 5*time.Second)
		settled := s.chains[1].installed.Number
		s.keepWriting(500*ms, 30*time.Second, 5*time.Second)
		s.require(s.chains[1].installed.Number == settled, "the far copy keeps moving")
	})
}

// No server that is running has seen the dead one, so only the disks know that it was at home.
func TestADeadNeighbourIsNotTakenForAFarCopy(t *testing.T) {
	newHomeLayout("aaa", space.Zone).compare(t, t, func(s homeTrial) {
		s.drain(s.machines[0])
		s.addServer("a")
		dead := s.machines[len(s.machines)-1]
		s.runFor(time.Minute)
		s.require(s.chains[1].installed.Has(dead.id), "the newcomer has no seat")
		s.remove(dead, "dies")
		for _, m := range s.where("a") {
			if s.triggered {
				s.crash(m, 10*time.Second)
			}
		}
		s.runFor(20 * time.Second)
		s.addServer("a")
		s.runFor(2 * time.Minute)
		s.expect(!s.chains[1].installed.Has(dead.id), "it still has its seat")
	})
}

// The write fails while no other server is outside the home, and its object is then only read.
func TestAFarCopyThatOnlyReadsWaitForIsReplaced(t *testing.T) {
	newHomeLayout("aaab", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		s.loses = func(k *packet) bool { return s.triggered && k.to == far.id && carriesValues(k.Envelope) }
		s.require(s.writesWithin(time.Second, home[0]) != s.triggered, "the fault makes no difference")
		s.runFor(time.Minute)
		s.addServer("c")
		s.runFor(time.Minute)
		c := s.call(home[0], opRead, s.object, 5*time.Second, nil)
		s.stepUntil(func() bool { return c.ended })
		s.expect(c.status == register.OK, "a read fails beside a server that could be the far copy")
	})
}

func TestAFarCopyIsReplacedThoughTheOnlySpareIsSick(t *testing.T) {
	newHomeLayout("aaabb", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		spare := s.where("b")[0]
		if spare.id == far.id {
			spare = s.where("b")[1]
		}
		if s.triggered {
			spare.slowSync = 300 * ms
		}
		s.keepWriting(time.Second, 30*time.Second, 5*time.Second)
		s.require(spare.proc.node.Status().Sickness().Sick() == s.triggered, "the slow disk makes no difference")
		s.loses = func(k *packet) bool { return k.to == far.id && carriesValues(k.Envelope) }
		s.expect(s.writesWithin(15*time.Second, home[0]), "a write fails beside a server that could be the far copy")
	})
}
