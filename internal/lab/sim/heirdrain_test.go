package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A recovery leaves a shard with one member, which drains while clients write and servers are cut off. The drain
// may end while the shard has one member still. It must take no write out of a second region, or away from the last.
func TestAnHeirsDrainCostsNoWriteARegion(t *testing.T) {
	endedAlone := 0
	for trial := range 30 {
		newHomeLayout("aaabb", space.Region).compare(t, t, func(s homeTrial) {
			if !s.triggered {
				return
			}
			home, far := s.members()
			s.require(s.writesWithin(5*time.Second, home[0]), "the first write fails")
			heir, lost := home[0], quorum.Set{home[1].id, far.id}
			if trial%2 == 1 {
				heir, lost = far, quorum.Set{home[0].id, home[1].id}
			}
			recovered := s.acknowledged[s.object.name].tag
			s.destroy(lost...)
			s.runFor(30 * time.Second)
			s.recover(heir, lost)
			copiesAt := s.now + 2*time.Second // by when every plan has the drain
			s.loses = func(k *packet) bool { return s.now < copiesAt && is[*reconfig.Values](k) }
			if trial/2%3 > 0 {
				s.after(time.Duration(trial/6)*800*ms, func() { s.cutOff("b", time.Duration(trial/2%3)*10*time.Second) })
			}
			s.after(time.Duration(trial/6)*100*ms, func() { s.drain(heir.machine) })
			s.after(25*time.Second, func() { s.addServer("a") }) // or three copies would need the heir
			for deadline := s.now + time.Minute; !heir.machine.gone; s.runFor(10 * ms) {
				s.require(s.now < deadline, "the drain doesn't end")
				s.call(s.where("a")[len(s.where("a"))-1].proc, opWrite, s.object, 20*ms, nil)
			}
			a, regions := s.acknowledged[s.object.name], map[string]bool{}
			for _, m := range s.machines {
				if !a.tagOn(m.disk).Less(a.tag) {
					regions[m.region] = true
				}
			}
			s.require(len(regions) > 1 || len(regions) == 1 && a.tag == recovered, fmt.Sprint("the last write is left in ", regions))
			if len(s.chains[1].installed.Members) == 1 {
				endedAlone++
			}
			s.runFor(30 * time.Second)
			s.require(s.writesWithin(5*time.Second, s.anyReady()), "the shard takes no write")
		})
	}
	if endedAlone == 0 {
		t.Error("no drain ended beside an only member")
	}
}
