package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Only a new space's founders, which have no other seat, have heard of it. They are away when the catalogue is damaged on every member.
func TestAMendedCatalogueKeepsTheSpaceOfAbsentFounders(t *testing.T) {
	bug := openbug.Expect(t, "catalogue-mend-forgets-space")
	playSpace(t, 6, func(s scene) {
		members := s.installed()
		founders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return members.Has(m.id) })
		s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && members.Has(k.to) != members.Has(k.from.id) }
		s.createSpaceAt(founders[0].id)
		s.doTo(s.objects[1], founders[0].id, opWrite)
		for _, m := range founders {
			s.stop(m)
		}
		s.require(s.member(0).node.Shards() == 1, "the members have heard of the space")

		// The oracle must forget the space too, or it would end the run at the mending.
		clear(s.spaces.versions)
		s.spaces.agreed = catalogue.Catalogue{}
		s.spoilEverywhere(register.CatalogueName, update.ProposalRecord(register.CatalogueName))
		s.runFor(2 * time.Minute)
		for _, p := range s.running() {
			if stored := p.disk.others[register.CatalogueName]; members.Has(p.id) && !stored.damaged && !bytes.Contains(stored.Value.Data, []byte(s.mix.Spaces[0].Name)) {
				bug.Errorf("%v has a mended catalogue without the space, which has acknowledged a write", p)
			}
		}
	})
}
