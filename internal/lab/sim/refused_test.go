package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

var refusalSeeds = flag.Uint64("refusals", 100, "how many seeds TestRefusedReadsInAStorm runs")

func TestARefusedValueIsFetchedAgain(t *testing.T) {
	playWith(t, plain, func(s scene) {
		worn := s.member(0)
		s.do(worn.id, opWrite)
		s.runFor(time.Minute) // so that the value is only on the disks
		s.stop(s.member(2).machine)
		s.refuseValues(worn.machine, 1000*time.Hour)
		s.do(worn.id, opRead)
		s.runFor(time.Second)
		s.require(s.marks["load put off"] > 0 && !worn.refuses(s.objects[0]), "the value was not written again")
	})
}

// The third member missed the write, and the second is down. That is no proof that the write never finished.
func TestTheLastCopyOfAValueOutlastsARefusal(t *testing.T) {
	playWith(t, plain, func(s scene) {
		worn, holder, laggard := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.do(worn.id, opWrite)
		s.loses = func(k *packet) bool { return k.to == laggard.id }
		s.stop(laggard)
		s.do(worn.id, opWrite)
		s.runFor(time.Minute)
		s.loses = nil
		s.stop(holder)
		s.refuseValues(worn, 3*time.Minute)
		s.start(laggard)
		s.runFor(30 * time.Second)
		s.require(s.read(laggard) != register.OK, "the object was read without its value")
		s.runFor(4 * time.Minute)
		s.do(laggard.id, opRead)
	})
}

func TestDrainsWaitForValuesThatEveryDiskRefuses(t *testing.T) {
	playWith(t, plain, func(s scene) {
		s.do(s.member(0).id, opWrite)
		s.runFor(time.Minute)
		old := slices.Clone(s.machines)
		for _, m := range old {
			s.refuseValues(m, 3*time.Minute)
			s.addServer(m.region)
			s.drain(m)
		}
		s.runFor(6 * time.Minute)
		s.require(!slices.ContainsFunc(old, func(m *machine) bool { return !m.gone }), "a drain has not ended")
		s.do(s.installed().Members[0], opRead)
	})
}

func TestARefusedWriteThatNobodyElseHadIsRetracted(t *testing.T) {
	playWith(t, plain, func(s scene) {
		s.do(s.member(0).id, opWrite)
		acknowledged := s.objects[0].told
		worn := s.loseLoneWrite()
		worn.disk.damaged[0] = register.Tag{}
		s.refuseValues(worn, 1000*time.Hour)
		s.start(worn)
		s.keepReading(s.now + 5*time.Second)
		s.runFor(2 * time.Minute)
		s.require(worn.disk.objects[0].Tag == acknowledged, "the copy lacks the acknowledged version")
		s.requireVersion(acknowledged)
	})
}

// The others vote only once they have pulled from the worn disk, which can't give the value up until they vote.
func TestARefusedLoneWriteStopsNoCatchUp(t *testing.T) {
	m := plain
	m.Objects = 2
	playWith(t, m, func(s scene) {
		s.do(s.member(0).id, opWrite)
		s.doTo(s.objects[1], s.member(0).id, opWrite)
		worn := s.loseLoneWrite()
		worn.disk.damaged[0] = register.Tag{}
		s.refuseValues(worn, 1000*time.Hour)
		worn.disk.refused[1] = refusal{}
		s.rebootAll()
		s.awaitCatchUps()
		for _, p := range s.running() {
			s.doTo(s.objects[1], p.id, opRead)
		}
		s.require(s.read(s.others(worn)[0]) != register.OK, "the object was read without its value")
		s.do(worn.id, opWrite)
		s.do(worn.id, opRead)
	})
}

// The value's other disk has gone back, so a majority takes its tag alone. Every member may be drained before the error passes.
func TestAValueThatWasRefusedToACatchUpIsKept(t *testing.T) {
	for _, drained := range []bool{false, true} {
		playWith(t, plain, func(s scene) {
			old := slices.Clone(s.machines)
			worn := s.forgetWrite()
			acknowledged := s.objects[0].told
			s.refuseValues(worn, 6*time.Minute)
			s.rebootAll()
			s.awaitCatchUps()
			for _, m := range s.others(worn) {
				s.require(m.disk.unreadable(0), "a member has not taken the tag alone")
			}
			if drained {
				for _, m := range old {
					s.addServer(m.region)
					s.drain(m)
				}
			}
			s.runFor(10 * time.Minute)
			s.require(!slices.ContainsFunc(old, func(m *machine) bool { return m.gone != drained }), "a drain has not ended")
			s.require(s.unrepaired() == "", "a copy still lacks the value")
			s.requireVersion(acknowledged)
		})
	}
}

// These are usual seeds in which one disk, or every disk, also refuses its values now and then.
func TestRefusedReadsInAStorm(t *testing.T) {
	t.Parallel()
	for seed := range *refusalSeeds {
		w := newWorld(seed, nil)
		w.mix = drawMix(w.dice)
		err := w.try(func() {
			w.createCounters()
			w.bootstrap()
			w.repeat(2*w.mix.FaultGap, func(p *process) {
				everywhere, d := w.chance(300), w.upTo(2*refusalLasts)
				for _, m := range w.machines {
					if everywhere || m == p.machine {
						w.refuseValues(m, d)
					}
				}
			})
			w.storm()
			for _, m := range w.machines {
				clear(m.disk.refused[:])
			}
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkCounters()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// stillCatchesUp waits as long as awaitCatchUps would, and reports whether a server has not caught up.
func (s scene) stillCatchesUp() bool {
	s.runFor(handoverLimit)
	return slices.ContainsFunc(s.running(), func(p *process) bool { return !p.node.Status().DiskProven() && p.node.Status().Behind() > 0 })
}

// One disk refuses a lone write, and another the version before it, which it would save before it takes that write's tag.
func TestRefusalsOnTwoDisksStopNoCatchUp(t *testing.T) {
	for _, tc := range []struct {
		others  int // that refuse the older version
		lasting time.Duration
	}{{1, 1000 * time.Hour}, {2, 1000 * time.Hour}, {2, 6 * time.Minute}} {
		m := plain
		m.Objects = 2
		playWith(t, m, func(s scene) {
			s.do(s.member(0).id, opWrite)
			s.doTo(s.objects[1], s.member(0).id, opWrite)
			acknowledged := s.objects[0].told
			worn := s.loseLoneWrite()
			worn.disk.damaged[0] = register.Tag{}
			others := s.others(worn)
			for _, m := range append(others[:tc.others:tc.others], worn) {
				s.refuseValues(m, tc.lasting)
				m.disk.refused[1] = refusal{}
			}
			s.rebootAll()
			if s.stillCatchesUp() {
				t.Errorf("%+v: a server has not caught up", tc)
				return
			}
			for _, p := range s.running() {
				s.doTo(s.objects[1], p.id, opRead)
				s.require(s.read(p.machine) != register.OK, "the object was read without its value")
			}
			s.require(tc.others == 2 || others[1].disk.saved(acknowledged).Tag == acknowledged, "the sound disk has not saved the older version")
			if s.runFor(10 * time.Minute); tc.lasting > 10*time.Minute {
				s.do(worn.id, opWrite)
			}
			s.do(others[0].id, opRead)
		})
	}
}

// Both disks that have the acknowledged write refuse it.
func TestOneVersionRefusedOnTwoDisksStopsNoCatchUp(t *testing.T) {
	m := plain
	m.Objects = 2
	playWith(t, m, func(s scene) {
		writer, laggard := s.member(0).machine, s.member(2).machine
		s.do(writer.id, opWrite)
		s.doTo(s.objects[1], writer.id, opWrite)
		s.stop(laggard)
		s.do(writer.id, opWrite)
		acknowledged := s.objects[0].told
		for _, m := range s.machines {
			s.refuseValues(m, 6*time.Minute)
			m.disk.refused[1] = refusal{}
		}
		s.rebootAll()
		if s.stillCatchesUp() {
			t.Error("a server has not caught up")
		}
		s.doTo(s.objects[1], laggard.id, opRead)
		s.runFor(10 * time.Minute)
		s.requireVersion(acknowledged)
	})
}

// The lone write is never read again. The acknowledged version is only on two disks, whose errors pass.
func TestAnOlderVersionOutlastsARefusalInACatchUp(t *testing.T) {
	playWith(t, plain, func(s scene) {
		s.do(s.member(0).id, opWrite)
		acknowledged := s.objects[0].told
		worn := s.loseLoneWrite()
		worn.disk.damaged[0] = register.Tag{}
		s.refuseValues(worn, 1000*time.Hour)
		for _, m := range s.others(worn) {
			s.refuseValues(m, 3*time.Minute)
		}
		s.rebootAll()
		s.runFor(5 * time.Minute)
		s.awaitCatchUps()
		s.require(slices.ContainsFunc(s.others(worn), func(m *machine) bool {
			return m.disk.saved(acknowledged).Tag == acknowledged
		}), "no disk has the acknowledged value")
		s.do(worn.id, opWrite)
	})
}

// The acknowledged version is saved unread, on one disk or on two. It must reach every member once the errors pass, even new ones.
func TestAVersionThatWasSavedUnreadIsKept(t *testing.T) {
	for _, tc := range []struct{ missed, drained bool }{{false, false}, {false, true}, {true, false}} {
		playWith(t, plain, func(s scene) {
			old := slices.Clone(s.machines)
			s.do(s.member(0).id, opWrite)
			acknowledged := s.objects[0].told
			worn := s.loseLoneWrite()
			others := s.others(worn)
			for _, m := range others {
				s.stop(m)
				s.refuseValues(m, 6*time.Minute)
			}
			if tc.missed {
				others[1].disk.objects[0] = register.Version{}
			}
			s.rebootAll()
			s.awaitCatchUps()
			s.require(s.marks["saved unread"] > 0, "no version was saved unread")
			if tc.drained {
				for _, m := range old {
					s.addServer(m.region)
					s.drain(m)
				}
			}
			s.runFor(20 * time.Minute)
			s.require(!slices.ContainsFunc(old, func(m *machine) bool { return m.gone != tc.drained }), "a drain has not ended")
			for _, m := range s.machines {
				saved := m.disk.saved(acknowledged)
				s.require(m.gone || saved.Tag == acknowledged && !saved.damaged && len(saved.Value.Data) > 0, "a member lacks the acknowledged value")
			}
		})
	}
}

// The value's other holder is dead, and the third member missed it.
func TestARefusedLastCopyStopsNoDrainOfAnotherMember(t *testing.T) {
	m := plain
	m.Objects = 2
	playWith(t, m, func(s scene) {
		worn, holder, laggard := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.do(worn.id, opWrite)
		s.loses = func(k *packet) bool { return k.to == laggard.id }
		s.stop(laggard)
		s.do(worn.id, opWrite)
		s.doTo(s.objects[1], worn.id, opWrite)
		acknowledged := s.objects[0].told
		s.runFor(time.Minute)
		s.loses = nil
		s.replace(holder, "dies")
		s.refuseValues(worn, 10*time.Minute)
		worn.disk.refused[1] = refusal{}
		s.start(laggard)
		s.addServer(laggard.region)
		s.drain(laggard)
		s.awaitDone(5*time.Minute, "the drain", func() bool { return laggard.gone })
		s.runFor(2 * time.Minute)
		for _, m := range s.others(worn) {
			s.require(m.disk.objects[1].Tag == s.objects[1].told, "a new member lacks the other object")
			s.require(s.read(m) != register.OK, "the object was read without its value")
		}
		s.addServer(worn.region)
		s.drain(worn)
		s.awaitDone(15*time.Minute, "the drain of the worn disk", func() bool { return worn.gone })
		s.requireVersion(acknowledged)
	})
}
