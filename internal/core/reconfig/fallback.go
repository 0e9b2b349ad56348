package reconfig

import (
	"iter"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A merge saves the values of a copy from before a recovery under other names (rescue/gate.go). But all that is left from since
// may be a warm-up or a stand-in's copy, whose lack of a name says nothing. An earlier value is then better than none.
// Whether a whole copy survives is known only when the next view is forced, so until then each such value has a marker.
//
// Invariant: an earlier value returns to its name only as a view is forced, and only if no whole copy
// has been merged, and no copy has had a record of that name since.

// fallbackPrefix begins a marker: a tombstone with the version's tag. As an object it is durable, and is handed on, and the highest tag wins.
const fallbackPrefix = register.InternalPrefix + "-f "

// MarkFallback says that the version may return to its name. For a delete, that means that no earlier one does.
func (sv *Saved) MarkFallback(name string, tag register.Tag) {
	if !register.Reserved(name) {
		sv.copy.Keep(fallbackPrefix+name, register.Version{Tag: tag, Value: register.Value{Deleted: true}})
	}
}

// IsFallbackMarker reports whether MarkFallback made the named object.
func IsFallbackMarker(name string) bool { return strings.HasPrefix(name, fallbackPrefix) }

// settleFallbacks drops every marker. Unless the copy is whole, it first moves the marked values to the names that it has no record of.
func (sv *Saved) settleFallbacks(whole bool) {
	for name, marker := range sv.markers(fallbackPrefix) {
		if saved, returns := sv.fallback(name, marker.Tag); (!whole || plant.Bug == "values from before a recovery return beside a whole copy") && returns && plant.Bug != "a scrap from since a recovery hides a whole copy from before" {
			sv.KeepUnreadAs(name, saved.Name)
			sv.remove(saved)
		}
		sv.remove(marker)
	}
}

// Fallbacks lists the names that would get an earlier value, if the copy is not whole.
func (sv *Saved) Fallbacks() (names []string) {
	for name, marker := range sv.markers(fallbackPrefix) {
		if _, returns := sv.fallback(name, marker.Tag); returns {
			names = append(names, name)
		}
	}
	return names
}

func (sv *Saved) fallback(name string, tag register.Tag) (saved register.Entry, returns bool) {
	saved = sv.copy.Entry(sv.find(name, tag))
	return saved, saved.Tag == tag && sv.copy.Entry(name).Tag.IsZero()
}

// markers gives each entry under a prefix, with the rest of its name.
func (sv *Saved) markers(prefix string) iter.Seq2[string, register.Entry] {
	return func(yield func(string, register.Entry) bool) {
		for after, more := prefix, true; more; {
			var page []register.Entry
			page, more = sv.copy.Entries(after, savedPage, func(register.Entry) bool { return true })
			for _, marker := range page {
				if name, isMarker := strings.CutPrefix(marker.Name, prefix); !isMarker || !yield(name, marker) {
					return
				}
				after = marker.Name
			}
		}
	}
}

// remove leaves a version that is in use. A saved value then stays under both names, and a marker is collected like any tombstone.
func (sv *Saved) remove(e register.Entry) {
	if sv.copy.Forget(e) {
		sv.host.Remove(e.Name)
	}
}
