package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// playRefusedLastCopy stops just before the recovery. The taker has rebooted, and so may put nothing in its place. The leaver has been killed.
func playRefusedLastCopy(t *testing.T, then func(s scene, taker *machine, last register.Version)) {
	for _, missed := range []opKind{opWrite, opDelete} {
		play(t, func(s scene) {
			first, second := s.member(1), s.member(2)
			leaver, taker, acknowledged := s.installBehindA(missed, false)
			last := leaver.disk.objects[0]
			s.destroy(first.id, second.id)
			s.stop(taker)
			taker.proven = false
			s.start(taker)
			s.loses = nil
			s.runFor(2 * time.Minute)
			s.require(taker.disk.objects[0].Tag != acknowledged, "the taker has not refused it")
			s.remove(leaver, "runs out of notice")
			s.addServer(taker.region)
			then(s, taker, last)
		})
	}
}

func TestAnHeirPlacesWhatItHadToRefuseOfALastCopy(t *testing.T) {
	playRefusedLastCopy(t, func(s scene, taker *machine, last register.Version) {
		s.acceptLossAt(taker)
		r := s.ask(taker.proc, node.Request{Op: node.Read, Name: s.objects[0].name})
		s.require(r.Status == register.OK && shows(r.Version, last), "the object has gone back")
	})
}

// The read begins as soon as the view is forced, and so before the heir has synced what it has placed.
func TestAnHeirsFirstReadFindsWhatItHasPlaced(t *testing.T) {
	playRefusedLastCopy(t, func(s scene, taker *machine, last register.Version) {
		s.stop(taker)
		taker.proven = true // or it would be muted until that sync
		s.start(taker)
		var first *node.Reply
		var readOnceForced func()
		readOnceForced = func() {
			p := taker.proc
			if p.node.Status().View(0).Current.Number < quorum.RecoveryLeap {
				s.after(ms/2, readOnceForced)
				return
			}
			p.run(func() {
				p.do(node.Request{Op: node.Read, Name: s.objects[0].name, Timeout: time.Second}, func(r node.Reply) {
					r.Version.Value = r.Version.Value.Clone()
					first = &r
				})
			})
		}
		readOnceForced()
		s.acceptLossAt(taker)
		s.require(first != nil && first.Status == register.OK, "the read fails")
		s.require(shows(first.Version, last), "the object has gone back")
	})
}

// A server is given up with a put that only it has, and joins again. Its disk then goes back, and no peer can tell.
func TestACopyThatWasGivenUpNeverTakesItselfForAnHeir(t *testing.T) {
	play(t, func(s scene) {
		survivor, returner := s.machines[0], s.machines[1]
		s.stop(survivor)
		s.require(s.ask(returner.proc, node.Request{Op: node.Write, Name: "x", Value: text("given up")}).Status == register.OK, "the put fails")
		s.stop(returner)
		snapshot := returner.disk.clone()
		s.destroy(3)
		s.start(survivor)
		s.addServer(survivor.region)
		s.acceptLossAt(survivor)
		s.start(returner)
		s.runFor(3 * time.Minute)
		s.require(survivor.proc.node.Status().View(0).Has(returner.id), "it has not joined again")

		for _, p := range s.running() {
			s.stop(p.machine)
			p.disk.ledger = maps.Clone(p.disk.ledger)
			if delete(p.disk.ledger, returner.id); p.machine == returner {
				s.rewind(returner, snapshot)
				returner.disk.unwound = nil // the oracle of old disks knows of no recovery
			}
			s.start(p.machine)
		}
		s.runFor(time.Minute)
		r := s.ask(survivor.proc, node.Request{Op: node.Read, Name: "x"})
		s.require(r.Status == register.OK && len(r.Version.Value.Data) == 0, "the put is served")
	})
}

// Three of five members survive, and one has rebooted. Two have missed an acknowledged write, and the third can't read it.
func TestThreeHeirsRetractNoAcknowledgedWrite(t *testing.T) {
	m := withServers(5)
	m.Replicas = 5
	playWith(t, m, func(sc scene) {
		s, stale, rebooted := wornSurvivor{scene: sc, worn: sc.machines[0]}, sc.machines[1], sc.machines[2]
		s.ask(s.worn, node.Write, onBadSector)
		s.runFor(time.Second)
		s.stop(stale)
		s.stop(rebooted)
		s.require(s.ask(s.worn, node.Write, onBadSector).Status == register.OK, "the write failed")
		s.destroy(4, 5)
		s.stop(s.worn)
		stored := s.worn.disk.others[onBadSector]
		stored.damaged, rebooted.proven, s.noOperator = true, false, true
		s.worn.disk.others[onBadSector] = stored
		for _, m := range []*machine{s.worn, stale, rebooted} {
			s.start(m)
		}
		s.acceptLossAt(stale)
		s.require(len(stale.proc.node.Status().View(0).Members()) == 3, "there are not three heirs")
		for round := range 30 {
			if round == 10 || round == 20 {
				s.addServer(stale.region)
			}
			s.require(s.ask(stale, node.Read, onBadSector).Status != register.OK, "a read returned the older version")
			s.runFor(10 * time.Second)
		}
		s.require(s.ask(stale, node.Write, onBadSector).Status == register.OK, "the object can't be overwritten")
	})
}
