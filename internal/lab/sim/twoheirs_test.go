package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Two of five members survive. One has missed an acknowledged write, and the other can't read it.
func TestARecoveryWithTwoHeirsRetractsNoAcknowledgedWrite(t *testing.T) {
	const refusal = 4 * time.Minute
	m := withServers(5)
	m.Replicas = 5
	for _, damaged := range []bool{true, false} {
		for _, spares := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("damaged=%v,spares=%d", damaged, spares), func(t *testing.T) {
				playWith(t, m, func(sc scene) {
					s, stale := wornSurvivor{scene: sc, worn: sc.machines[0]}, sc.machines[1]
					s.ask(s.worn, node.Write, onBadSector)
					s.runFor(time.Second)
					s.loses = func(k *packet) bool { return k.to == stale.id }
					written := s.ask(s.worn, node.Write, onBadSector)
					s.require(written.Status == register.OK, "the write failed")
					s.destroy(s.machines[2].id, s.machines[3].id, s.machines[4].id)
					s.runFor(time.Minute)
					stored := s.worn.disk.others[onBadSector]
					stored.damaged, stored.refused.tag = damaged, stored.Tag
					stored.refused.since, stored.refused.until = s.now, s.now+refusal
					s.worn.disk.others[onBadSector] = stored
					s.loses = nil
					for range spares {
						s.addServer(s.worn.region)
					}
					s.runFor(10 * time.Second)
					s.recoverFromEverything(stale.proc)
					var r node.Reply
					for end := s.now + refusal + time.Minute; s.now < end; s.runFor(10 * time.Second) {
						r = s.ask(stale, node.Read, onBadSector)
						s.require(r.Status != register.OK || r.Version.Tag == stored.Tag, "a read returned the older version")
					}
					s.require(damaged || r.Status == register.OK, "the value has not come back after the error")
					s.require(s.ask(stale, node.Write, onBadSector).Status == register.OK, "the object can't be overwritten")
					s.require(s.ask(stale, node.Read, onBadSector).Status == register.OK, "the new value can't be read")
				})
			})
		}
	}
}

func TestTwoHeirsRetractADamagedWriteThatOnlyOneHad(t *testing.T) {
	m := withServers(5)
	m.Replicas = 5
	playWith(t, m, func(s scene) {
		s.do(1, opWrite)
		s.runFor(time.Second)
		s.destroy(s.installed().Members[2:]...)
		s.runFor(time.Minute)
		s.recoverFromEverything(s.machines[0].proc)
		s.runFor(10 * time.Second)
		acknowledged := s.objects[0].told
		damaged := s.writeToOne()
		s.await(20*time.Second, s.unrepaired)
		s.require(damaged.disk.objects[0].Tag == acknowledged, "the copy lacks the acknowledged version")
		s.do(damaged.id, opRead)
	})
}
