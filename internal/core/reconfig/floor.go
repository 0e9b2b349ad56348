package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// floorMarker is an object that is never written, only deleted.
const floorMarker = register.InternalPrefix + "floor"

// FloorRaiser raises a copy's floor for a restore.
type FloorRaiser struct {
	*local
	gc *Collector

	leftovers    *leftovers    // of this copy
	collectAskAt time.Duration // in this era; see askForCollection
}

func (fr *FloorRaiser) endEra()  { fr.collectAskAt = 0 }
func (fr *FloorRaiser) endCopy() { fr.leftovers = nil }

// Raise reports whether this copy dates every new object at t or later, and otherwise takes a
// step towards that. It must be repeated at every member until each says so. t must have passed.
//
// A restore needs this, since the shard has no record of the versions that another cluster gave
// out. There is no protocol of its own: a tombstone from just before t is made and collected,
// which leaves Horizon.Floor and Horizon.Collected above it. The other tombstones
// under t must have gone with it (leftovers.go).
func (fr *FloorRaiser) Raise(t uint64) bool {
	raised, now := fr.record.Horizon.Collected >= t, fr.host.Time()
	if !fr.Serves() || t >= now {
		return false
	}
	if fr.copy.Updates.NoteRestore(t); !raised {
		fr.copy.Publish(floorMarker, register.Version{Tag: markerTag(t), Value: register.Value{Deleted: true}})
	}
	if fr.copy.Entry(floorMarker).Deleted { // perhaps from a member that missed the end of the last collection
		fr.gc.Collect(1, time.Duration(now-t)*time.Microsecond)
	}
	// The member that a stand-in replaced may have missed the collection's last step, and may take its seat back with its tombstones.
	return raised && (plant.Bug == "a floor counts as raised by its horizon alone" || fr.clearLeftovers(t)) && len(fr.record.View.Newest().StandIns) == 0
}

func markerTag(floor uint64) register.Tag { return register.Tag{Time: floor - 1, Seq: 1} }
