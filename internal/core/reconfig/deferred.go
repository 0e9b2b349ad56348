package reconfig

import "github.com/theseus-mem/theseus/internal/core/register"

// A copy that may go on voting can't take every version of a leaver's last copy (rescue/late.go). A recovery could, but the
// leaver may be gone by then. So such a version leaves a marker, as a fallback does, and its value is saved.
//
// Invariant: a deferred version takes its name only as a view is forced, and only if a merge of the leaver's copy would have put it there.

const (
	deferredValue  = register.InternalPrefix + "-v "
	deferredDelete = register.InternalPrefix + "-d "
)

// Defer follows KeepAside.
func (sv *Saved) Defer(name string, v register.Version) {
	prefix := deferredValue
	if v.Value.Deleted {
		prefix = deferredDelete
	}
	sv.copy.Keep(prefix+name, register.Version{Tag: v.Tag, Value: register.Value{Deleted: true}})
}

func (sv *Saved) settleDeferred(whole Vouched) {
	due := func(name string, tag register.Tag) bool {
		own := sv.copy.Entry(name).Tag
		collected := whole.Fence != 0 && tag.Time < whole.Collected
		mayBeDeleted := own.IsZero() && collected
		mayBeOvertaken := own.RMW != 0 && tag.RMW == 0 && (collected || tag.Time < sv.copy.Entry(FlushRecord(name)).Tag.Time)
		return own.Less(tag) && !mayBeDeleted && !mayBeOvertaken
	}
	for name, marker := range sv.markers(deferredDelete) {
		if due(name, marker.Tag) {
			sv.copy.Keep(name, register.Version{Tag: marker.Tag, Value: register.Value{Deleted: true}})
		}
		sv.remove(marker)
	}
	for name, marker := range sv.markers(deferredValue) {
		if saved := sv.copy.Entry(sv.find(name, marker.Tag)); saved.Tag == marker.Tag && due(name, marker.Tag) {
			sv.KeepUnreadAs(name, saved.Name)
			sv.remove(saved)
		} else if own := sv.copy.Entry(name); saved.Tag == marker.Tag && own.Tag == marker.Tag && !own.Damaged {
			sv.remove(saved) // the recovery has merged the leaver's copy after all
		}
		sv.remove(marker)
	}
}
