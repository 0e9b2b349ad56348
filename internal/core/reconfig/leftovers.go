package reconfig

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// leftovers are the tombstones that a copy still had under a restore's floor, when it first found its Collected there.
// A create would follow on from such a tombstone, and so get a version under the floor. The copy may have missed the
// collection's last step, and have its Collected from a peer. Or the object's last update was still on record.
//
// They are listed once, since objects from before the restore may go on being deleted for ever.
// A restart lists them afresh, and so does a dropped tombstone's return from a member that still had it.
// See journal/bugs/restore-lowers-versions-after-kill.md.
type leftovers struct {
	floor    uint64
	entries  []register.Entry
	listed   bool
	returned uint64 // the copy's count when the listing began
}

// leftoversLapse frees the list of a restore that has been given up.
const leftoversLapse = time.Minute

// clearLeftovers reports whether none is left under t, and otherwise takes a step towards that.
// Whatever applications do with such an object, its tombstone is overwritten, collected or moved up (update/redate.go).
func (fr *FloorRaiser) clearLeftovers(t uint64) bool {
	if fr.leftovers == nil || fr.leftovers.floor < t || fr.leftovers.listed && fr.leftovers.returned != fr.copy.Returned {
		fr.leftovers = &leftovers{floor: t, returned: fr.copy.Returned}
		fr.listLeftovers(fr.leftovers, "")
	}
	l, marker := fr.leftovers, fr.copy.Entry(floorMarker)
	if !l.listed {
		return false
	}
	marked := marker.Deleted && marker.Tag.Time < t && !fr.gc.hasForgotten() // otherwise it is only in use
	awaited := func(e register.Entry) bool { return e.Tag.Time < t && fr.copy.Entry(e.Name).Tag == e.Tag }
	if marked || slices.ContainsFunc(l.entries, func(e register.Entry) bool { return awaited(e) && !fr.gc.undecided(e) }) {
		fr.askForCollection(t)
	}
	return !marked && (!slices.ContainsFunc(l.entries, awaited) || plant.Bug == "a floor counts as raised once the marker has gone")
}

func (fr *FloorRaiser) listLeftovers(l *leftovers, after string) {
	size := fr.host.Limits().GCBatch
	entries, more := fr.copy.Entries(after, size, func(register.Entry) bool { return true })
	for _, e := range entries {
		if after = e.Name; e.Deleted && e.Tag.Time < l.floor && !register.Internal(e.Name) && !fr.copy.Updates.Sequenced() { // a revision is always above the floor
			l.entries = append(l.entries, e)
		}
	}
	if l.listed = !more || fr.copy.Tombstones() == 0; !l.listed {
		fr.host.Pace(func() background.Work {
			fr.host.After(0, func() {
				if fr.leftovers == l {
					fr.listLeftovers(l, after)
				}
			})
			return background.Work{Objects: size / namesPerObject}
		})
	} else if len(l.entries) > 0 {
		fr.host.After(leftoversLapse, func() { fr.freeLeftovers(l) })
	}
}

// freeLeftovers remembers only whether they have all gone.
func (fr *FloorRaiser) freeLeftovers(l *leftovers) {
	remains := func(e register.Entry) bool { return fr.copy.Entry(e.Name).Tag == e.Tag }
	if fr.leftovers == l && slices.ContainsFunc(l.entries, remains) {
		fr.leftovers = nil
	}
	l.entries = nil
}

// askForCollection gives the marker to the member that collects. If that member lacks the leftovers, it pulls them
// in this collection, and drops them in the next. The first wait in a view is for the last step of the one that made it.
func (fr *FloorRaiser) askForCollection(t uint64) {
	now := fr.host.Now()
	if fr.collectAskAt = cmp.Or(fr.collectAskAt, now+timing.Stall); now >= fr.collectAskAt {
		fr.collectAskAt = now + timing.Stall
		marker := register.Entry{Name: floorMarker, Tag: markerTag(t), Deleted: true}
		fr.tell(slices.Min(fr.record.View.Current.Members), &Hold{Entries: []register.Entry{marker}})
	}
}
