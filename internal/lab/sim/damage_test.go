package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// spoil makes the value of the first object unreadable on m's disk, and has the scrub find it.
func (s scene) spoil(m *machine) {
	s.stop(m) // or it would repair the value from memory
	tag := m.disk.objects[0].Tag
	m.disk.damaged[0] = tag
	s.start(m)
	s.scrubLater(m, 0, "k0", tag, 0)
}

// writeToOne leaves a write on the disk of one member, which it returns after a restart.
// The writer's server dies, and nobody hears that its offer was accepted.
func (s scene) writeToOne() *machine {
	s.loses = func(k *packet) bool { m, ok := k.Body.(*register.Message); return ok && m.Kind == register.Accept }
	defer func() { s.loses = nil }()
	writer, before := s.member(0).machine, s.member(0).disk.objects[0].Tag
	s.call(writer.proc, opWrite, s.objects[0], time.Second, nil)
	for range 1000 {
		s.runFor(ms / 10)
		for _, m := range s.machines {
			if m.proc != nil && m.proc.latest(s.objects[0]).Tag != before {
				for _, to := range s.machines {
					s.cut(m, to, 100*ms, false)
				}
				s.stop(writer)
				s.runFor(10 * ms)
				s.stop(m)
				s.runFor(100 * ms)
				s.start(writer)
				s.spoil(m)
				return m
			}
		}
	}
	s.failf("nobody stored the write")
	return nil
}

func (s scene) cutBothWays(a, b *machine, d time.Duration) {
	s.cut(a, b, d, false)
	s.cut(b, a, d, false)
}

// others lists the machines of the first members, but for m.
func (s scene) others(m *machine) (others []*machine) {
	for _, other := range s.machines {
		if other != m && s.chains[0].configs[0].Has(other.id) {
			others = append(others, other)
		}
	}
	return others
}

func (s scene) read(at *machine) register.Status {
	c := s.call(at.proc, opRead, s.objects[0], 5*time.Second, nil)
	for !c.ended {
		s.runFor(10 * ms)
	}
	return c.status
}

func TestADamagedWriteThatNobodyElseHadIsRetracted(t *testing.T) {
	for _, tc := range []struct {
		copies      int
		absent, hub bool // the object is new; the other members reach only the damaged one
	}{{3, false, false}, {3, true, false}, {3, false, true}, {3, true, true}, {5, false, false}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			m := plain
			m.Replicas, m.Servers = tc.copies, tc.copies
			playWith(t, m, func(s scene) {
				if !tc.absent {
					s.do(1, opWrite)
				}
				acknowledged := s.objects[0].told
				damaged := s.writeToOne()
				others := s.others(damaged)
				if tc.hub {
					s.cutBothWays(others[0], others[1], time.Hour)
				}
				s.await(20*time.Second, s.unrepaired)
				s.require(damaged.disk.objects[0].Tag == acknowledged, "the copy lacks the acknowledged version")
				for _, m := range s.machines {
					s.do(m.id, opRead)
				}
				s.await(handoverLimit, s.unfinishedHandover)
			})
		})
	}
}

// writeToTwo has a write acknowledged that the laggard misses.
func (s scene) writeToTwo() (first, second, laggard *machine) {
	first, second, laggard = s.member(0).machine, s.member(1).machine, s.member(2).machine
	s.do(first.id, opWrite)
	s.dropValues(first, laggard, time.Hour)
	s.dropValues(second, laggard, time.Hour)
	s.do(first.id, opWrite)
	s.runFor(time.Second)
	s.stop(laggard)
	clear(first.routes)
	clear(second.routes)
	return first, second, laggard
}

// The damaged copy and the laggard are a majority, and must not settle on the older value.
func TestADamagedWriteIsKeptWhileAnAbsentMemberMayHaveIt(t *testing.T) {
	play(t, func(s scene) {
		damaged, holder, laggard := s.writeToTwo()
		s.stop(holder)
		s.spoil(damaged)
		s.start(laggard)
		s.runFor(3 * time.Minute)
		s.require(s.read(damaged) != register.OK && s.read(laggard) != register.OK, "an unreadable object was read")
		s.start(holder)
		s.await(2*time.Minute, s.unrepaired)
		s.do(laggard.id, opRead)
	})
}

// The only member that can read the value is replaced while it is down. The shard must get all
// its copies again, and that member must give up the value before it drops its copy.
func TestAnUnreadableValueHoldsUpNoHandover(t *testing.T) {
	for _, silence := range []time.Duration{0, 900 * ms} { // without and with stand-ins
		for _, moves := range []int{0, 2} { // further handovers before the holder returns
			t.Run(fmt.Sprint(silence, moves), func(t *testing.T) {
				m := plain
				m.Servers, m.Objects, m.Silence = 4, 2, silence
				playWith(t, m, func(s scene) {
					s.doTo(s.objects[1], 1, opWrite)
					damaged, holder, laggard := s.writeToTwo()
					s.stop(holder)
					s.spoil(damaged)
					s.start(laggard)
					s.await(2*time.Minute, func() string {
						if c := s.installed(); c.Has(holder.id) || len(c.StandIns) > 0 {
							return "the shard is short of a copy"
						}
						return ""
					})
					for _, leaver := range []*machine{damaged, laggard}[:moves] {
						began := s.now
						s.swapOut(leaver)
						s.require(s.now-began < 20*time.Second, "a drain waited for the lost value")
					}
					member := s.listener(s.installed().Members[0])
					s.doTo(s.objects[1], member.id, opRead)
					s.require(s.read(member.machine) != register.OK, "an unreadable object was read")

					s.start(holder)
					s.await(2*time.Minute, s.unrepaired)
					s.do(member.id, opRead)
					s.await(settleLimit, s.unsettled)
				})
			})
		}
	}
}

// A fall from five copies to three is at four members when one of them dies and another
// finds a write damaged that nobody else had. The fall must not wait for that value.
func TestADamagedWriteHoldsUpNoFallToThreeCopies(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	playWith(t, m, func(s scene) {
		s.do(1, opWrite)
		acknowledged := s.objects[0].told
		fifth := s.member(4)
		s.forget(fifth, 0) // so that it withdraws, as a fall itself has no step with four
		s.stepUntil(func() bool { return len(s.installed().Members) == 4 })
		s.remove(fifth.machine, "is retired")
		s.askReplicas(s.member(0), 3)
		s.require(s.installed().Has(s.member(0).id), "the writer has been removed")
		s.stop(s.listener(s.installed().Members[3]).machine)
		s.runFor(100 * ms)
		damaged := s.writeToOne()
		s.require(len(s.installed().Members) == 4, "the shard has left four members too soon")

		s.await(20*time.Second, s.unrepaired)
		s.require(damaged.disk.objects[0].Tag == acknowledged, "the copy lacks the acknowledged version")
		s.do(damaged.id, opRead)
		s.do(damaged.id, opScan)
	})
}

// loseLoneWrite leaves a write on one member's disk, where it can't be read. That member stays down.
func (s scene) loseLoneWrite() *machine {
	writer, holder := s.member(0).machine, s.member(1).machine
	s.cut(writer, s.member(2).machine, 200*ms, false)
	for _, to := range s.machines {
		s.cut(holder, to, 200*ms, false)
	}
	s.call(writer.proc, opWrite, s.objects[0], 30*ms, nil)
	s.runFor(100 * ms)
	s.require(holder.disk.objects[0].Tag != writer.disk.objects[0].Tag, "the write is not on one disk")
	s.stop(holder)
	holder.disk.damaged[0] = holder.disk.objects[0].Tag
	return holder
}

// A member alone has a write, can't read it, and is voted out. Back in its seat, it would hide the
// acknowledged version at the next death. It may or may not know of the damage when it returns.
func TestADamagedCopyLeavesItsSeatToTheStandIn(t *testing.T) {
	for _, known := range []bool{true, false} {
		t.Run(fmt.Sprint("known=", known), func(t *testing.T) {
			playWith(t, withHeartbeats(4, 1), func(s scene) {
				s.do(s.member(0).id, opWrite)
				for _, p := range s.running() {
					p.liedUntil = s.now + 2*time.Second // gossip lists everyone, so the plan stays out of it
				}
				damaged := s.loseLoneWrite()
				for began := s.now; s.installed().Has(damaged.id); s.runFor(ms) {
					s.require(s.now-began < 10*time.Second, "no stand-in has the seat")
				}
				standIn := s.listener(s.installed().StandInFor(damaged.id))
				s.start(damaged)
				if known {
					s.scrubLater(damaged, 0, "k0", damaged.disk.damaged[0], 0)
				}
				for range 3000 {
					s.runFor(ms)
					s.require(!s.installed().Has(damaged.id), "the damaged copy took its seat back")
				}
				s.remove(s.others(damaged)[0], "dies")
				s.do(standIn.id, opRead)
			})
		})
	}
}

// Nobody can tell that the damaged write never finished, since another member is gone for good.
func TestAnUnreadableVersionDisplacesTheAcknowledgedOneToLostAndFound(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		s.do(s.member(0).id, opWrite)
		acknowledged := s.member(0).disk.objects[0]
		damaged := s.loseLoneWrite()
		s.start(damaged)
		others := s.others(damaged)
		s.remove(others[0], "dies")
		s.runFor(3 * time.Minute)
		s.swapOut(others[1])
		s.require(s.installed().Majority(func(id quorum.ServerID) bool {
			return bytes.Equal(s.disks[id].saved(acknowledged.Tag).Value.Data, acknowledged.Value.Data)
		}), "the acknowledged value is gone")
	})
}
