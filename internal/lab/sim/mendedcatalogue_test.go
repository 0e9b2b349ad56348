package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Only a new space's founders, which have no other seat, have heard of it. They are away when the catalogue is damaged on every member.
func (s scene) spoilCatalogueBehindFounders() []*machine {
	members := s.installed()
	founders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return members.Has(m.id) })
	s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && members.Has(k.to) != members.Has(k.from.id) }
	s.createSpaceAt(founders[0].id)
	s.doTo(s.objects[1], founders[0].id, opWrite)
	for _, m := range founders {
		s.stop(m)
	}
	s.require(s.member(0).node.Status().Shards() == 1, "the members have heard of the space")

	// The oracle must forget the space too, or it would end the run at the mending.
	clear(s.spaces.versions)
	s.spaces.agreed = catalogue.Catalogue{}
	s.spoilEverywhere(register.CatalogueName, update.ProposalRecord(register.CatalogueName))
	s.runFor(2 * time.Minute)
	return founders
}

func TestAMendedCatalogueKeepsTheSpaceOfAbsentFounders(t *testing.T) {
	playSpace(t, 6, func(s scene) {
		members, founders := s.installed(), s.spoilCatalogueBehindFounders()
		for _, p := range s.running() {
			if stored := p.disk.others[register.CatalogueName]; members.Has(p.id) && !stored.damaged && !bytes.Contains(stored.Value.Data, []byte(s.mix.Spaces[0].Name)) {
				s.failf("%v has a mended catalogue without the space, which has acknowledged a write", p)
			}
		}
		s.loses = nil
		s.spaces.agreed = founders[0].disk.catalogue.Catalogue
		for _, m := range founders {
			s.start(m)
		}
		s.awaitDone(time.Minute, "the mending", func() bool {
			return bytes.Contains(s.member(0).disk.others[register.CatalogueName].Value.Data, []byte(s.mix.Spaces[0].Name))
		})
		s.doTo(s.objects[1], s.member(0).id, opRead)
	})
}

func TestAnOperatorMendsACatalogueWhoseLastVersionNobodyHas(t *testing.T) {
	playSpace(t, 6, func(s scene) {
		s.spoilCatalogueBehindFounders()
		p := s.member(0)
		unreadable := p.disk.others[register.CatalogueName].Tag
		for _, want := range []update.Verdict{update.Applied, update.ConditionFailed} {
			var reply *node.Reply
			for tries := 0; tries < 5 && (reply == nil || reply.Status != register.OK); tries++ { // the proposal must be written off first
				reply = nil
				p.run(func() { p.node.Operator().PutBackCatalogue(unreadable, func(r node.Reply) { reply = &r }) })
				s.stepUntil(func() bool { return reply != nil })
			}
			s.runFor(time.Second)
			s.require(reply.Status == register.OK && reply.Verdict == want, fmt.Sprint("put-back gives ", reply.Status, reply.Verdict, ", not ", want))
			s.require(!p.disk.others[register.CatalogueName].damaged, "the catalogue is still damaged")
		}
	})
}
