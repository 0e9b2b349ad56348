package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// displaceByALoneWrite has a write reach one disk and be damaged there, while so many members are
// down that nobody can tell that it never finished. It returns them once the tag has travelled alone.
func (s scene) displaceByALoneWrite() (absent []*machine) {
	members := slices.Clone(s.installed().Members)
	damaged := s.loseLoneWrite()
	for _, id := range members[len(members)/2+1:] {
		absent = append(absent, s.listener(id).machine)
		s.stop(absent[len(absent)-1])
	}
	s.start(damaged)
	s.awaitDone(5*time.Minute, "the handover", func() bool { return s.marks[string(reconfig.KeptTagAlone)] > 0 })
	return absent
}

func (s scene) requireVersion(want register.Tag) {
	s.await(3*time.Minute, s.unrepaired)
	for _, id := range s.installed().Members {
		s.do(id, opRead)
	}
	s.require(s.objects[0].told == want, "the object has another version than the acknowledged one")
	s.await(settleLimit, s.unsettled)
	s.runFor(3 * time.Minute)
	for _, m := range s.machines {
		s.require(m.disk.records[0].Tentatives == nil, "a tag is tentative for ever")
	}
}

func TestAReturningMemberUndoesADisplacement(t *testing.T) {
	for _, silence := range []time.Duration{0, 900 * ms} { // without and with stand-ins
		for _, after := range []time.Duration{0, 5 * time.Second, time.Hour} {
			for _, history := range [][]opKind{{}, {opWrite}, {opWrite, opDelete}} {
				for _, trouble := range []string{"none", "power cut", "reads", "every member is replaced"} {
					t.Run(fmt.Sprint(silence, after, history, trouble), func(t *testing.T) {
						m := plain
						m.Servers, m.Silence = 4, silence
						playWith(t, m, func(s scene) {
							for _, kind := range history {
								s.do(s.member(0).id, kind)
							}
							acknowledged := s.objects[0].told
							absent := s.displaceByALoneWrite()
							s.runFor(after)
							switch trouble {
							case "power cut":
								s.cutPower(nil)
							case "every member is replaced":
								s.runFor(time.Minute)
								for _, id := range slices.Clone(s.installed().Members) {
									s.swapOut(s.listener(id).machine)
								}
							case "reads":
								s.keepReading(s.now + 40*time.Second)
							}
							s.start(absent[0])
							if trouble == "reads" { // which must not keep the object from coming back
								s.runFor(30 * time.Second)
								s.require(s.read(s.listener(s.installed().Members[0]).machine) == register.OK, "the object is still unreadable")
							}
							s.requireVersion(acknowledged)
						})
					})
				}
			}
		}
	}
}

// A power cut may keep any number of the changes with which a copy takes a tag alone.
func TestAPowerCutLeavesADisplacementTentative(t *testing.T) {
	for kept := range 4 {
		playWith(t, withServers(4), func(s scene) {
			s.do(s.member(0).id, opWrite)
			acknowledged, absent := s.objects[0].told, s.member(2).machine
			damaged := s.loseLoneWrite()
			s.stop(absent)
			s.start(damaged)
			for end := s.now + 5*time.Minute; s.marks[string(reconfig.KeptTagAlone)] == 0; s.runFor(ms / 2) {
				s.require(s.now < end, "no tag has travelled alone")
			}
			for _, p := range s.running() {
				p.commit(min(kept, len(p.unsynced)))
				p.unsynced = nil
			}
			s.cutPower(nil)
			s.start(absent)
			s.requireVersion(acknowledged)
		})
	}
}

func (s scene) keepReading(until time.Duration) {
	if s.now < until {
		s.atAnyServer(func(p *process) { s.call(p, opRead, s.objects[0], 2*time.Second, nil) })
		s.after(50*ms, func() { s.keepReading(until) })
	}
}

// The absent member and the damaged one acknowledged a write that the third missed.
func TestACopyGoesBackOnlyAsFarAsItsPoll(t *testing.T) {
	playWith(t, withServers(4), func(s scene) {
		laggard := s.member(0).machine
		s.do(laggard.id, opWrite)
		for _, m := range s.machines {
			s.dropValues(m, laggard, time.Hour)
		}
		s.do(s.member(1).id, opWrite)
		s.runFor(time.Second)
		acknowledged := s.objects[0].told
		s.require(laggard.disk.objects[0].Tag != acknowledged, "the laggard has the write")
		absent := s.displaceByALoneWrite()
		for _, m := range s.machines {
			clear(m.routes)
		}
		s.runFor(time.Minute)
		s.start(absent[0])
		s.requireVersion(acknowledged)
	})
}

var displacements = flag.Int("displacements", 150, "how many seeds TestDisplacementsInAStorm runs")

// TestDisplacementsInAStorm lets the absent members return at any moment of a storm. The damaged write may have been
// acknowledged or not, so the oracle's checks of going back and of durability are what matter.
func TestDisplacementsInAStorm(t *testing.T) {
	t.Parallel()
	wentBack := 0
	for seed := range uint64(*displacements) {
		w := newWorld(seed, nil)
		if w.try(scene{w}.displaceInAStorm) != nil {
			w = newWorld(seed, t.Output())
			t.Fatalf("seed %d: %v", seed, w.try(scene{w}.displaceInAStorm))
		}
		wentBack += min(1, w.marks[string(reconfig.Retracted)])
	}
	if wentBack == 0 {
		t.Error("no doubt was settled")
	}
}

func (s scene) displaceInAStorm() {
	m := drawMix(s.dice)
	m.Shards, m.Objects, m.RivalInits, m.SplitInits, m.CopyRate = 1, 1, false, false, 100<<20
	m.Ops[opDelete], m.Ops[opWrite] = 0, oneOf(s.dice, 0, 0, 0, 1)
	m.Ops[opRead] += 30
	m.Race, m.MissedWrite, m.LoneDamage, m.Limits = 0, 0, 0, plain.Limits
	s.mix = m
	s.bootstrap()
	s.runFor(5 * time.Second)
	s.do(s.member(0).id, opWrite)

	// The write reaches the damaged member, and in some seeds the absent ones too.
	members, before := slices.Clone(s.installed().Members), s.objects[0].told
	stay, damaged, absent := members[:len(members)/2], s.listener(members[len(members)/2]).machine, members[len(members)/2+1:]
	alone := s.chance(600)
	s.loses = func(k *packet) bool {
		m, ok := k.Body.(*register.Message)
		return ok && (m.Kind == register.Store || m.Kind == register.Offer) && (alone || slices.Contains(stay, k.to))
	}
	s.call(damaged.proc, opWrite, s.objects[0], time.Second, nil)
	s.stepUntil(func() bool { return damaged.disk.objects[0].Tag != before })
	s.runFor(30 * ms)
	var sleepers []*machine
	for _, id := range absent {
		sleepers = append(sleepers, s.listener(id).machine)
		s.stop(sleepers[len(sleepers)-1])
	}
	s.spoil(damaged)
	s.loses, s.objects[0].damagedAlone, s.objects[0].mayBeLost = nil, true, true
	s.runFor(25*time.Second + s.upTo(40*time.Second))
	for _, m := range sleepers {
		s.after(s.upTo(s.mix.Storm), func() { s.start(m) })
	}
	s.storm()
	for _, m := range s.machines {
		s.heal(m)
	}
	s.keepReading(s.now + 5*time.Second)
	s.runFor(30 * time.Second)
	s.mix.liftLimits()
	s.overwriteLost()
	s.healAll()
	s.checkHistory()
}
