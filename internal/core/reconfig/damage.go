package reconfig

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Damage gets a copy the values that its disk has lost, and gives members those that they have lost.
//
// Invariant: a server that is no longer a member keeps its copy until a majority of the
// members has said that it needs none of that copy's values. A finished write's tag is on a
// majority, so one of those members has the value, or names it.
type Damage struct {
	*local
	loader *Loader
	puller *Puller

	refetching []string // in this era, the objects whose values the disk refuses
}

func (dm *Damage) endEra() { dm.refetching = nil }

// maxRefetches bounds a shard's surveys. The host reports a value again for as long as it is unreadable.
const maxRefetches = 8

// ValueDamaged says that the disk can't read a version's value. The copy keeps its
// vote, and fetches the value from another member (register/damage.go).
func (dm *Damage) ValueDamaged(name string, tag register.Tag) {
	if dm.copy != nil && dm.copy.MarkDamaged(name, tag) && dm.votes() {
		dm.copy.Repair(name)
	}
}

// TagAlone is what a puller gets of a version that this copy can't read. An internal object that comes so is due at once (Copy.Indexed).
func (dm *Damage) TagAlone(name string, tag register.Tag) register.Entry {
	alone := register.Entry{Name: name, Tag: tag}
	if e := dm.copy.Entry(name); e.Tag == tag && !register.Internal(name) {
		alone.Expires = e.Expires
	}
	return alone
}

// ValueUnreadable says that the disk refuses to read a version's value. Only if that is lasting may the value be given up.
//
// Invariant: the bytes on this disk are replaced only by the same version or a newer one, or given
// up because every majority has a member with an older one. The write has then not finished.
func (dm *Damage) ValueUnreadable(name string, tag register.Tag, lasting bool) {
	dm.loader.noteRefusal(name, tag, lasting)
	if !dm.Serves() || dm.copy.Entry(name).Tag != tag || len(dm.refetching) >= maxRefetches || slices.Contains(dm.refetching, name) {
		return
	}
	began, view, found := dm.era, dm.record.View, false
	dm.refetching = append(dm.refetching, name)
	take := func(o Object) (older bool) {
		if o.Name != name || o.Version.Tag.Less(tag) {
			return true
		}
		if found = true; o.Version.Tag == tag {
			dm.copy.MarkDamaged(name, tag) // only so that the pull, which keeps o next, writes it again
		}
		return false
	}
	enough := func(pulled quorum.Set) bool {
		return found || view.Current.MeetsEveryMajority(func(id quorum.ServerID) bool { return id != dm.self && pulled.Has(id) })
	}
	dm.puller.Survey([]register.Entry{dm.copy.Entry(name)}, enough, take, func(ok bool) {
		if dm.era == began {
			dm.refetching = slices.DeleteFunc(dm.refetching, func(other string) bool { return other == name })
		}
		// No write has put a displaced version on a majority, so the others' lack of it shows nothing.
		unshared := ok && !found && view.Current.Disproves(dm.record.Horizon.Recovered != 0, func(id quorum.ServerID) bool { return id != dm.self })
		if unshared && lasting && !view.Joint() && !strings.HasPrefix(name, LostAndFoundFolder) {
			dm.copy.GiveUp(name, tag) // so that it is retracted
		}
	})
}

// InstalledMessage is an IsInstalled, to be sent after a sync. It names the values that this member needs.
func (dm *Damage) InstalledMessage(id uint64) *IsInstalled {
	m := &IsInstalled{ID: id}
	if dm.copy.Damaged() > 0 {
		m.Damaged, m.NeedsMore = dm.copy.Entries("", dm.host.Limits().Needed, func(e register.Entry) bool { return e.Damaged })
	}
	return m
}

// Supply answers an IsInstalled with some of the values that it names. It reports whether
// the sender may need any of this copy's, in which case the message must not be counted.
func (dm *Damage) Supply(to quorum.ServerID, m *IsInstalled) (needed bool) {
	var names []string
	most, bytes := dm.host.Limits(), 0
	for _, e := range m.Damaged {
		if have := dm.copy.Entry(e.Name); have.Tag == e.Tag && !have.Damaged && len(names) < most.FetchNames && bytes < most.FetchBytes {
			names, bytes = append(names, e.Name), bytes+have.Size
		}
	}
	if len(names) == 0 {
		return m.NeedsMore
	}
	dm.loader.LoadUnlessRefused(names, func(versions []register.Version) {
		reply := &Repairs{}
		for i, v := range versions {
			if v.Value.Damaged {
				dm.copy.MarkDamaged(names[i], v.Tag)
			} else if !v.Tag.IsZero() {
				reply.Objects = append(reply.Objects, Object{names[i], v})
			}
		}
		dm.host.Tell(to, reply)
	})
	return true
}

// takeRepairs takes only values whose tags the copy has already. The sender is no
// member, so anything else might be a value whose tombstone has been collected.
func (dm *Damage) takeRepairs(m *Repairs) {
	for _, o := range m.Objects {
		if e := dm.copy.Entry(o.Name); e.Damaged && e.Tag == o.Version.Tag {
			dm.copy.Keep(o.Name, o.Version)
		}
	}
}
