package register

import (
	"strings"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Records lists, by name, the internal objects that start with prefix and are beyond after. It leaves
// out tombstones, and ends once it has filled a message.
func (x *index) Records(prefix, after string) (entries []Entry, more bool) {
	room := x.limits.EntryPageBytes
	for name := range x.sorted.Under(prefix, after) {
		if room <= 0 {
			return entries, true
		}
		if e := x.Entry(name); !e.Deleted {
			entries, room = append(entries, Entry{Name: name, Tag: e.Tag}), room-e.MessageBytes()
		}
	}
	return entries, false
}

// InPlace reports whether name is a client's, and in the same place as another.
func InPlace(name, other string) bool {
	return space.PlaceOf(name) == space.PlaceOf(other) && !Internal(name)
}

// PlacePage is Page for the place of one name. A place's names needn't be
// next to each other, so the search is bounded: a page may end early, with an entry from anywhere. Runs of other places, and logs that aren't wanted, are skipped at once.
func (x *index) PlacePage(of string, span logs.Span, after string) (entries []Entry, more bool) {
	const searchCost = 16 // in bytes of a page
	room, place := x.limits.EntryPageBytes, space.PlaceOf(of)
	for runs := span.Runs(); len(runs) > 0; {
		skipTo, previous := "", ""
		for name := range x.sorted.Under(runs[0], after) {
			if room <= 0 {
				return entries, true
			}
			if logs.IsRecord(name) && !span.HasRecords() {
				skipTo = logs.Beyond
				break
			}
			wanted := InPlace(name, of) && span.Covers(name)
			if room -= searchCost; room <= 0 || wanted {
				e := x.Entry(name)
				e.Damaged = false
				entries, room = append(entries, e), room-e.MessageBytes()
			}
			if _, isEntry := logs.Index(name); isEntry && !wanted {
				skipTo = logs.BeyondLog(name)
			}
			if skipTo = max(skipTo, pastOtherPlaces(place, previous, name)); skipTo != "" {
				break
			}
			previous = name
		}
		if after = max(after, skipTo); skipTo == "" {
			runs = runs[1:]
		}
	}
	return entries, false
}

// pastOtherPlaces is for two names in a row that are the same up to their first brace, as in "bag/{1}" and "bag/{2}". Of all such names,
// only one run can be in the place. If this name isn't, it returns where to go on. No name of the place lies between the two.
func pastOtherPlaces(place, previous, name string) string {
	open := strings.IndexByte(name, '{')
	if open < 0 || !strings.HasPrefix(previous, name[:open+1]) || quorum.HashTag(place) == "" || strings.HasPrefix(name[open:], place) {
		return ""
	}
	if name[open:] < place {
		return max(name, name[:open]+place[:len(place)-1]+"|\xff") // "|" comes just before "}"
	}
	return max(name, name[:open]+"{\xff")
}
