package wire

import (
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func encodeOutline(m *reconfig.Outline) *peerpb.Reconfig_Outline {
	extents := each(m.Extents, func(x reconfig.PlaceExtent) *peerpb.Reconfig_Extent {
		return &peerpb.Reconfig_Extent{Place: []byte(x.Place), Through: x.Through, GapAfter: x.GapAfter, GapUntil: x.GapUntil}
	})
	return &peerpb.Reconfig_Outline{
		Id: m.ID, Entries: encodeListed(m.Entries), Objects: encodeObjects(m.Objects), Extents: extents,
		After: []byte(m.After), Sum: m.Sum, Collected: m.Collected, AsOf: m.AsOf,
	}
}

func (d *decoder) outline(p *peerpb.Reconfig_Outline) *reconfig.Outline {
	extents := each(p.Extents, func(x *peerpb.Reconfig_Extent) reconfig.PlaceExtent {
		return reconfig.PlaceExtent{Place: d.name(x.Place), Extent: update.Extent{Through: x.Through, GapAfter: x.GapAfter, GapUntil: x.GapUntil}}
	})
	return &reconfig.Outline{
		ID: p.Id, Entries: d.listed(p.Entries), Objects: d.objects(p.Objects), Extents: extents,
		After: d.name(p.After), Sum: p.Sum, Collected: p.Collected, AsOf: p.AsOf,
	}
}
