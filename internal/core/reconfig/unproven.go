package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// A recovery may be abandoned, and the majority return. So a place that it can't prove whole only gets a
// marker, which is a tombstone. That reaches the other heirs as any object does, and becomes a hold as the view is forced.

const unprovenPrefix = register.InternalPrefix + "-u "

// mostHolds bounds what an operator must release in one shard. Beyond it, one hold covers all the places that have a tag.
const mostHolds = 16

// MarkUnproven replaces the markers of any earlier attempt.
func (sv *Saved) MarkUnproven(places []string) {
	for _, marker := range sv.markers(unprovenPrefix) {
		sv.remove(marker)
	}
	tagged := slices.DeleteFunc(slices.Clone(places), func(place string) bool { return !update.MayTear(place) })
	for _, place := range places {
		wholeShard := len(tagged) > mostHolds && update.MayTear(place)
		if wholeShard && place != tagged[0] {
			continue
		}
		time := max(sv.host.Time(), sv.record.Horizon.Floor, sv.copy.Entry(update.HoldRecord(place)).Tag.Time) + 1
		sv.copy.Keep(unprovenPrefix+place, register.Version{Tag: update.HoldTag(time, wholeShard), Value: register.Value{Deleted: true}})
	}
}

// Unproven lists the markers as update.Member.Holds will, since an operator may ask before the forced view has arrived.
func (sv *Saved) Unproven() (holds []register.Entry) {
	for place, marker := range sv.markers(unprovenPrefix) {
		if sv.copy.Entry(update.HoldRecord(place)).Tag.Less(marker.Tag) { // a marker that is in use outlasts the view
			holds = append(holds, register.Entry{Name: place, Tag: marker.Tag})
		}
	}
	return holds
}

func (sv *Saved) holdUnproven() {
	for place, marker := range sv.markers(unprovenPrefix) {
		sv.copy.Keep(update.HoldRecord(place), register.Version{Tag: marker.Tag})
		sv.remove(marker)
	}
}
