package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// The last member hands its copy on, and can't read the proposal of a counter's last update. Another server has a disk from
// before a delete. The deleted object stays deleted, and the counter takes updates again, even if its ballot was never closed.
func TestAnOrphanWithALostRecordBringsNoDeletedObjectBack(t *testing.T) {
	for _, closed := range []bool{true, false} {
		for _, diskFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("closed=%v,diskFirst=%v", closed, diskFirst), func(t *testing.T) {
				play(t, func(s scene) { s.handOnLostRecord(closed, diskFirst) })
			})
		}
	}
}

func (s scene) handOnLostRecord(closed, diskFirst bool) {
	survivor, old := s.machines[0], s.machines[2]
	snapshot, o := s.deleteAndCollect(old), s.addCounter()
	s.require(s.succeedsAt(survivor.proc, s.newCounterCall(o, addTo)), "the first add has failed")
	if closed {
		s.runFor(time.Second)
	}
	s.destroy(s.machines[1].id, old.id)
	s.spoilProposal(o)
	s.require(s.lostOpenProposal(o) != closed, "the ballot is not as the scene needs it")
	s.restartWithDiskSetAside(&machine{id: old.id, region: "far", disk: snapshot}) // so that the survivor prefers the heir
	s.addServer(survivor.region)
	spoilt, heir := s.machines[1], s.machines[2]
	s.runFor(time.Minute)

	leavers := []*machine{survivor}
	if diskFirst {
		leavers = []*machine{spoilt, survivor}
	}
	for _, m := range leavers {
		s.drain(m)
		s.killOnceHandedOn(m)
		s.runFor(time.Minute)
		s.require(m.gone, "a copy has not been handed on")
	}
	s.recoverTo(heir.proc, []register.Version{{}})
	s.runFor(time.Minute)
	s.require(s.succeedsAt(heir.proc, s.newCounterCall(o, readCounter)), "the counter can't be read")
	s.require(s.succeedsAt(heir.proc, s.newCounterCall(o, addTo)), "the counter takes no update")
	s.await(time.Minute, s.unrepaired)
}
