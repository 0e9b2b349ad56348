package sim

import (
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func (p *process) SpacesChanged(*space.Table) {}

func (p *process) SaveCatalogue(c node.SavedCatalogue) uint64 {
	return p.write(change{what: "catalogue", apply: func() { p.disk.catalogue = c }})
}

// catalogueItems is what an idle node holds for its spaces, beside their shards: the table, and the catalogue both plain and encoded.
func (p *process) catalogueItems() int {
	items := 2 + len(p.disk.catalogue.Encode())
	for _, e := range p.disk.catalogue.Entries {
		items += 3 + e.Shards*(1+len(e.Layout[0]))
	}
	return items
}
