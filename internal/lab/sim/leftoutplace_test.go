package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// leftOutPlace is a shard that has been recovered from its far copy, which lacks the values of a place that is now held back.
// The only server of another region has them, and must save them before it can take a seat.
type leftOutPlace struct {
	scene
	heir, leftOut *machine
	found         []string // the names under which it saves them
}

func playLeftOutPlace(t *testing.T, script func(leftOutPlace)) {
	m := withHeartbeats(3, 2)
	m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true, Home: "a", Survive: space.Region}}
	playWith(t, m, func(played scene) {
		s := leftOutPlace{scene: played}
		s.createSpaces()
		s.runFor(5 * time.Second)
		s.heir = s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.region != "a" })]
		home := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == s.heir })
		var missed []string
		for i := range 30 {
			missed = append(missed, fmt.Sprint("{p}/", i))
			s.require(s.writes(missed[i], strings.Repeat("v", 60000)), "the place takes no write")
		}
		s.runFor(3 * time.Second)
		s.require(s.writes("{p}/last", "v"), "the place takes no write")
		s.runFor(3 * time.Second)

		s.places[0].unjudged = true // the oracle can't count the votes of one member
		s.stop(s.heir)
		s.stop(home[0])
		s.remove(home[1], "is destroyed")
		s.heir.disk.records[s.places[0].shard].Gapless = false
		for _, name := range missed {
			s.found = append(s.found, space.LostAndFound+reconfig.VersionedName(name, s.heir.disk.others[name].Tag))
			delete(s.heir.disk.others, name)
		}
		s.start(s.heir)
		s.addServer(s.heir.region)
		s.runFor(15 * time.Second)
		s.recover(s.heir.proc, quorum.Set{home[0].id, home[1].id})
		s.runFor(5 * time.Second)
		s.require(s.heir.proc.node.Status().HoldsPlacesBack(), "the place is not held back")
		s.leftOut = home[0]
		script(s)
	})
}

func (s leftOutPlace) writes(name, value string) bool {
	return s.ask(s.heir.proc, node.Request{Op: node.Write, Name: space.Qualify("bank", name), Value: text(value)}).Status == register.OK
}

func TestALeftOutCopySavesMoreOfAPlaceThanAProposalHolds(t *testing.T) {
	playLeftOutPlace(t, func(s leftOutPlace) {
		s.release()
		s.start(s.leftOut)
		s.runFor(time.Minute)
		s.require(s.writes("other", "v"), "the shard takes no write")
		for _, name := range s.found {
			s.require(len(s.heir.disk.others[name].Value.Data) == 60000, "a value has not been saved")
		}
	})
}

func TestAShardTakesWritesBesideAHeldPlaceAndALeftOutCopy(t *testing.T) {
	playLeftOutPlace(t, func(s leftOutPlace) {
		s.start(s.leftOut)
		s.runFor(time.Minute)
		s.require(s.writes("other", "v"), "a write outside the held place fails, though servers are up in two regions")
		s.require(!s.writes("{p}/last", "v"), "the place is no longer held back")
		var saved []string
		for _, name := range slices.Sorted(maps.Keys(s.heir.disk.others)) {
			if rest, isSaved := strings.CutPrefix(name, space.LostAndFound+"held/{}/"); isSaved {
				read := s.ask(s.heir.proc, node.Request{Op: node.Read, Name: space.Qualify("bank", name)})
				s.require(len(read.Version.Value.Data) == 60000, "a saved value can't be read")
				saved = append(saved, space.LostAndFound+rest[:strings.LastIndexByte(rest, '.')])
			}
		}
		if slices.Sort(s.found); !slices.Equal(saved, s.found) {
			s.failf("it has saved %q", saved)
		}
	})
}

// The shard is whole again, and then its far copy dies. Only the server with the left-out copy can stand in.
func TestALeftOutCopyIsSavedBesideADeadFarCopy(t *testing.T) {
	for _, released := range []bool{false, true} {
		playLeftOutPlace(t, func(s leftOutPlace) {
			s.addServer(s.heir.region)
			s.addServer(s.leftOut.region)
			far := s.machines[len(s.machines)-1]
			s.runFor(time.Minute)
			s.require(s.writes("other", "v"), "the shard has no new far copy")
			if released {
				s.release()
			}
			s.stop(far)
			s.runFor(10 * time.Second)
			own := node.Request{Op: node.Read, Name: space.Qualify("bank", "{p}/last"), Salvaged: true} // as for a set-aside disk
			s.require(!released || s.ask(s.heir.proc, own).Status == register.OK, "a server's own read is refused")
			s.start(s.leftOut)
			s.runFor(time.Minute)
			s.require(s.writes("other", "v"), "a write fails, though servers are up in two regions")
			s.requireSavedSomewhere()
		})
	}
}

func TestAPlaceIsReleasedWhileALeftOutCopyIsBeingSaved(t *testing.T) {
	playLeftOutPlace(t, func(s leftOutPlace) {
		s.start(s.leftOut)
		s.stepUntil(func() bool { return s.savedSomewhere() > 0 })
		s.release()
		s.runFor(time.Minute)
		s.require(s.writes("{p}/last", "v"), "the place takes no write")
		s.requireSavedSomewhere()
	})
}

func (s leftOutPlace) release() {
	p := s.heir.proc
	for _, hold := range p.node.Status().DamagedObjects(10) {
		p.run(func() { p.node.Operator().ReleasePlace(hold.Name, hold.Tag, func(node.Reply) {}) })
	}
	s.runFor(time.Second)
}

// savedSomewhere counts the missed values that some running server has saved, in their place or outside it.
func (s leftOutPlace) savedSomewhere() (count int) {
	for _, found := range s.found {
		has := func(m *machine) bool {
			for name, o := range m.disk.others {
				if (name == found || strings.HasPrefix(name, space.LostAndFound+reconfig.OutsidePlace(found)+".")) && len(o.Value.Data) == 60000 {
					return m.proc != nil
				}
			}
			return false
		}
		if slices.ContainsFunc(s.machines, has) {
			count++
		}
	}
	return count
}

func (s leftOutPlace) requireSavedSomewhere() {
	s.require(s.savedSomewhere() == len(s.found), "a value has not been saved")
}
