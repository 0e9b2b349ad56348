package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// wornSurvivor is all that is left of a shard's members. Its disk has a bad sector under one value.
type wornSurvivor struct {
	scene
	worn, spare *machine
}

const onBadSector, rescuedObjects = "mass/2", 6

// playWornSurvivor has the disk refuse the value for so long, or with zero, damages it.
func playWornSurvivor(t *testing.T, refusal time.Duration, script func(wornSurvivor)) {
	t.Helper()
	play(t, func(sc scene) {
		s := wornSurvivor{scene: sc, worn: sc.machines[0]}
		for i := range rescuedObjects {
			s.require(s.ask(s.worn, node.Write, fmt.Sprint("mass/", i)).Status == register.OK, "a write failed")
		}
		s.runFor(time.Second)
		s.destroy(s.machines[1].id, s.machines[2].id)
		s.addServer(s.worn.region)
		s.spare = s.machines[len(s.machines)-1]
		s.runFor(time.Minute)
		stored := s.worn.disk.others[onBadSector]
		stored.damaged, stored.refused.tag = refusal == 0, stored.Tag
		stored.refused.since, stored.refused.until = s.now, s.now+refusal
		s.worn.disk.others[onBadSector] = stored
		s.drain(s.worn)
		script(s)
	})
}

func (s wornSurvivor) ask(at *machine, op node.Op, name string) (reply node.Reply) {
	ended := false
	at.proc.run(func() {
		at.proc.do(node.Request{Op: op, Name: name, Value: counterValue(1), Timeout: 2 * time.Second}, func(r node.Reply) {
			reply.Status, reply.Version.Tag, ended = r.Status, r.Version.Tag, true
		})
	})
	s.stepUntil(func() bool { return ended })
	return reply
}

// requireRescued requires every object to be read, but for a failure of the one on the bad sector if so told.
func (s wornSurvivor) requireRescued(all bool) {
	for i := range rescuedObjects {
		name := fmt.Sprint("mass/", i)
		r := s.ask(s.spare, node.Read, name)
		if ok := r.Status == register.OK; ok != (all || name != onBadSector) || ok && r.Version.Tag.IsZero() {
			s.failf("a read of %s ends as %s, at %v", name, statusNames[r.Status], r.Version.Tag)
		}
	}
}

func (s wornSurvivor) saysSafe() bool {
	shards, handedOn := s.worn.proc.node.Status().Outstanding()
	return shards == handedOn
}

func TestABadSectorCostsAHandoffOneValue(t *testing.T) {
	for _, refusal := range []time.Duration{0, 1000 * time.Hour} {
		playWornSurvivor(t, refusal, func(s wornSurvivor) {
			s.runFor(15 * time.Second)
			s.require(s.saysSafe() == (refusal == 0), "only a refused value may keep the data from being called safe")
			s.destroy(s.worn.id)
			s.runFor(time.Minute)
			s.recoverFromEverything(s.spare.proc)
			s.requireRescued(false)
		})
	}
}

func TestAHandoffIsMadeUpOnceAReadErrorHasPassed(t *testing.T) {
	playWornSurvivor(t, time.Minute, func(s wornSurvivor) {
		s.await(70*time.Second, func() string {
			if !s.saysSafe() {
				return "the data is not safe"
			}
			return ""
		})
		s.destroy(s.worn.id)
		s.runFor(time.Minute)
		s.recoverFromEverything(s.spare.proc)
		s.requireRescued(true)
	})
}

func TestARecoveryGetsARefusedValueOnceTheErrorHasPassed(t *testing.T) {
	playWornSurvivor(t, 3*time.Minute, func(s wornSurvivor) {
		s.runFor(time.Second)
		s.recoverFromEverything(s.spare.proc)
		s.runFor(time.Minute)
		s.requireRescued(false)
		s.require(!s.worn.gone, "the last copy of the value has been wiped")
		s.runFor(3 * time.Minute)
		s.requireRescued(true)
		s.require(s.worn.gone, "the drain has not ended")
	})
}

func TestAWriteEndsTheWaitForARefusedValueAfterARecovery(t *testing.T) {
	playWornSurvivor(t, 1000*time.Hour, func(s wornSurvivor) {
		s.runFor(time.Second)
		s.recoverFromEverything(s.spare.proc)
		s.runFor(time.Minute)
		s.require(!s.worn.gone, "the last copy of the value has been wiped")
		s.require(s.ask(s.spare, node.Write, onBadSector).Status == register.OK, "the object can't be overwritten")
		s.runFor(time.Minute)
		s.require(s.worn.gone, "the drain has not ended")
	})
}

// One survivor of five members has only the older version of the value that the other can't read.
func TestAnOlderVersionIsSavedAndNotAnsweredInPlaceOfAnUnreadOne(t *testing.T) {
	m := withServers(5)
	m.Replicas = 5
	for _, staleFirst := range []bool{true, false} {
		playWith(t, m, func(sc scene) {
			s, stale := wornSurvivor{scene: sc, worn: sc.machines[0]}, sc.machines[1]
			s.ask(s.worn, node.Write, onBadSector)
			s.runFor(time.Second)
			s.loses = func(k *packet) bool { return k.to == stale.id }
			s.ask(s.worn, node.Write, onBadSector)
			s.destroy(s.machines[2].id, s.machines[3].id, s.machines[4].id)
			stored := s.worn.disk.others[onBadSector]
			stored.damaged = true
			s.runFor(time.Minute)
			s.worn.disk.others[onBadSector] = stored
			order := []*machine{s.worn, stale}
			if staleFirst {
				slices.Reverse(order)
			}
			s.addServer(s.worn.region)
			s.spare = s.machines[len(s.machines)-1]
			s.loses = func(k *packet) bool { return k.to == stale.id && k.from.machine == s.worn }
			for _, leaver := range order {
				s.runFor(10 * time.Second)
				s.drain(leaver)
				s.runFor(10 * time.Second)
				s.destroy(leaver.id)
			}
			s.runFor(time.Minute)
			s.recoverFromEverything(s.spare.proc)
			s.require(s.ask(s.spare, node.Read, onBadSector).Status != register.OK, "the object was read without its value")
			saved := false
			for name := range s.spare.disk.others {
				saved = saved || strings.HasPrefix(name, "lost+found/"+onBadSector)
			}
			s.require(saved, "the older version has not been saved")
		})
	}
}
