package rescue

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// outline is what one server's copy has of its places, at one moment. It has every tag, and few values.
type outline struct {
	outlined
	places    map[string]*placeOutline
	others    update.Extent // of the places of which the copy has no record
	collected uint64
	overruled bool // its extents are of another history

	id      uint64 // of the request for the next page
	after   string
	sum     uint64 // at the first page
	askAt   time.Duration
	repeats int
	done    bool
}

// outlined says which copy an outline is of.
type outlined struct {
	server quorum.ServerID
	heir   bool
}

type placeOutline struct {
	update.Extent
	proposal register.Version
	objects  []outlinedObject // by name
}

type outlinedObject struct {
	reconfig.Object
	valued bool // its value was sent
}

func (p *placeOutline) search(name string) (int, bool) {
	return slices.BinarySearchFunc(p.objects, name, func(o outlinedObject, name string) int { return strings.Compare(o.Name, name) })
}

func (p *placeOutline) object(name string) outlinedObject {
	if i, found := p.search(name); found {
		return p.objects[i]
	}
	return outlinedObject{}
}

func (o *outline) place(name string) *placeOutline {
	if p := o.places[name]; p != nil {
		return p
	}
	return &placeOutline{Extent: o.others}
}

func (o *outline) open(place string) *placeOutline {
	o.places[place] = o.place(place)
	return o.places[place]
}

func (o *outline) add(name string, v register.Version, valued bool) {
	place, isProposal := update.PlaceOf(name)
	p, object := o.open(place), outlinedObject{reconfig.Object{Name: name, Version: v}, valued}
	switch i, found := p.search(name); {
	case isProposal:
		p.proposal = v
	case found:
		p.objects[i] = object
	default:
		p.objects = slices.Insert(p.objects, i, object)
	}
}

// askForOutline asks for the next page, unless it has lately.
func (s *Shard) askForOutline(o *outline) {
	if now := s.host.Now(); !o.done && now >= o.askAt {
		o.repeats++
		o.askAt = now + min(time.Duration(o.repeats)*timing.Stall, maxPageWait) + 2*s.host.Peer(o.server).Timeout
		s.tell(o.server, &reconfig.ReadOutline{ID: o.id, After: o.after})
	}
}

// takeOutline begins again if the copy has changed between its first page and its last.
func (s *Shard) takeOutline(o *outline, m *reconfig.Outline) {
	if o.after == "" {
		o.places, o.sum = map[string]*placeOutline{}, m.Sum
	}
	for _, e := range m.Entries {
		o.add(e.Name, register.Version{Tag: e.Tag, Value: register.Value{Deleted: e.Deleted}}, false)
	}
	for _, v := range m.Objects {
		o.add(v.Name, register.Version{Tag: v.Version.Tag, Value: v.Version.Value.Clone()}, true)
	}
	for _, x := range m.Extents {
		if x.Place == "" {
			o.others = x.Extent
		} else {
			o.open(x.Place).Extent = x.Extent
		}
	}
	o.collected, o.overruled = m.Collected, reconfig.Overrules(s.shard.View(), m.AsOf)
	o.id, o.after, o.askAt, o.repeats = s.shard.NewID(), m.After, 0, 0
	o.done = m.After == "" && m.Sum == o.sum
	s.askForOutline(o)
}

// readOutline is the source's side. A server that has no copy sends an empty outline.
func (s *Shard) readOutline(to quorum.ServerID, ask *reconfig.ReadOutline) {
	m, coverage := &reconfig.Outline{ID: ask.ID}, s.shard.Coverage()
	if coverage == nil {
		s.tell(to, m)
		return
	}
	first := ask.After == ""
	if first {
		m.Sum = s.shard.Salvage.PlacesSum()
	}
	load := s.listOutline(m, ask.After)
	s.afterSync(func() {
		s.shard.Loader.LoadForSalvage(load, func(versions []register.Version, _ []string) {
			for i, v := range versions {
				if !v.Value.Damaged && !v.Tag.IsZero() {
					coverage.Resume(load[i], v)
					m.Objects = append(m.Objects, reconfig.Object{Name: load[i], Version: register.Version{Tag: v.Tag, Value: v.Value.Clone()}})
				}
			}
			if m.After == "" {
				sum := s.shard.Salvage.PlacesSum()
				if first && sum != m.Sum {
					return // it is asked for again
				}
				m.Sum = sum
			}
			m.Extents, m.Collected, m.AsOf = extentsOf(m.Entries, coverage), s.shard.Record().Horizon.Collected, s.shard.AsOf()
			s.tell(to, m)
		})
	})
}

// listOutline fills in a page's entries. It returns the names whose values go with it: the
// proposals, and the versions that the copy got in some other way than by learning their commit.
func (s *Shard) listOutline(m *reconfig.Outline, after string) (load []string) {
	most, bytes := s.host.Limits(), 0
	entries, more := s.shard.Copy().Entries(after, most.ListingPage, func(register.Entry) bool { return true })
	for _, e := range entries {
		if bytes >= most.FetchBytes {
			return load
		}
		place, isProposal := update.PlaceOf(e.Name)
		if m.After = e.Name; !reconfig.InPlace(e) {
			continue
		}
		m.Entries, bytes = append(m.Entries, register.Entry{Name: e.Name, Tag: e.Tag, Deleted: e.Deleted}), bytes+e.MessageBytes()+len(place)
		if !e.Deleted && (isProposal || e.Tag.Time > s.shard.Coverage().Of(place).Through) {
			load, bytes = append(load, e.Name), bytes+len(e.Name)+e.Size
		}
	}
	if !more {
		m.After = ""
	}
	return load
}

func extentsOf(entries []register.Entry, coverage *update.Coverage) []reconfig.PlaceExtent {
	extents, seen := []reconfig.PlaceExtent{{Extent: coverage.Of("")}}, map[string]bool{}
	for _, e := range entries {
		if place, _ := update.PlaceOf(e.Name); !seen[place] {
			seen[place], extents = true, append(extents, reconfig.PlaceExtent{Place: place, Extent: coverage.Of(place)})
		}
	}
	return extents
}
