package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// leftOutPlace is a shard that has been recovered from its far copy, which lacks the values of a place that is now held back.
// The only server of another region has returned with them, and must save them before it can take a seat.
type leftOutPlace struct {
	scene
	heir  *machine
	found []string // the names under which it saves them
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
		s.require(s.heir.proc.node.HoldsPlacesBack(), "the place is not held back")
		s.start(home[0])
		s.runFor(time.Minute)
		script(s)
	})
}

func (s leftOutPlace) writes(name, value string) bool {
	return s.ask(s.heir.proc, node.Request{Op: node.Write, Name: space.Qualify("bank", name), Value: text(value)}).Status == register.OK
}

func TestALeftOutCopySavesMoreOfAPlaceThanAProposalHolds(t *testing.T) {
	playLeftOutPlace(t, func(s leftOutPlace) {
		p := s.heir.proc
		for _, hold := range p.node.DamagedObjects(10) {
			p.run(func() { p.node.ReleasePlace(hold.Name, hold.Tag, func(node.Reply) {}) })
		}
		s.runFor(time.Minute)
		s.require(s.writes("other", "v"), "the shard takes no write")
		for _, name := range s.found {
			s.require(len(s.heir.disk.others[name].Value.Data) == 60000, "a value has not been saved")
		}
	})
}

func TestAShardTakesWritesBesideAHeldPlaceAndALeftOutCopy(t *testing.T) {
	bug := openbug.Expect(t, "held-place-stops-its-shard")
	playLeftOutPlace(t, func(s leftOutPlace) {
		if !s.writes("other", "v") {
			bug.Error("a write outside the held place fails, though servers are up in two regions")
		}
	})
}
