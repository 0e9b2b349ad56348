package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func withTwoSpaces(servers int) mix {
	m := withServers(servers)
	m.Spaces = []space.Space{{Name: "first", Shards: 1}, {Name: "second", Shards: 1}}
	return m
}

// spoilEverywhere restarts the default space's members, whose scrubs then find these objects damaged.
func (s scene) spoilEverywhere(names ...string) (damaged func() bool) {
	members := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !s.installed().Has(m.id) })
	for _, m := range members {
		s.stop(m)
		for _, name := range names {
			o := m.disk.others[name]
			s.require(len(o.Value.Data) > 0, "there is nothing to damage")
			o.damaged, o.Value = true, register.Value{Damaged: true, Expires: o.Value.Expires}
			m.disk.others[name] = o
		}
		s.start(m)
	}
	return func() bool {
		return slices.ContainsFunc(members, func(m *machine) bool {
			return slices.ContainsFunc(names, func(name string) bool { return m.disk.others[name].damaged })
		})
	}
}

func TestACatalogueThatIsDamagedEverywhereIsMended(t *testing.T) {
	value, proposal := register.CatalogueName, update.ProposalRecord(register.CatalogueName)
	for what, names := range map[string][]string{"value": {value}, "proposal": {proposal}, "both": {value, proposal}} {
		t.Run(what, func(t *testing.T) {
			playWith(t, withTwoSpaces(3), func(s scene) {
				s.createSpaceAt(1)
				s.runFor(100 * ms)
				damaged := s.spoilEverywhere(names...)
				s.awaitDone(time.Minute, "the mending", func() bool { return !damaged() })
				s.createSpaces()
			})
		})
	}
}

// The members have not heard of the first space. The oracle fails the run if they give its version out again.
func TestACatalogueIsNotMendedWithoutEveryServer(t *testing.T) {
	playWith(t, withTwoSpaces(6), func(s scene) {
		spare := s.awaitMachine(func(m *machine) bool { return !s.installed().Has(m.id) })
		members := s.installed()
		s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && members.Has(k.to) != members.Has(k.from.id) }
		s.createSpaceAt(spare.id)
		s.runFor(100 * ms)
		damaged := s.spoilEverywhere(register.CatalogueName)
		s.runFor(time.Minute)
		s.require(damaged() && s.member(0).node.Status().Shards() == 1, "it is mended, or the members have heard")
		s.loses = nil
		s.createSpaces()
	})
}

func TestALostProposalIsWrittenOffBesideAMemberThatMissedIt(t *testing.T) {
	if err := Run(7000201923, nil).Err; err != nil {
		t.Error(err)
	}
}
