package reconfig

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// floorMarker is an object that is never written, only deleted.
const floorMarker = register.InternalPrefix + "floor"

// RaiseFloor reports whether this copy dates every new object at t or later, and otherwise takes a
// step towards that. It must be repeated at every member until each says so. t must have passed.
//
// A restore needs this, since the shard has no record of the versions that another cluster gave
// out. There is no protocol of its own: a tombstone from just before t is made and collected,
// which leaves Horizon.Floor and Horizon.Collected above it. The other tombstones
// under t must have gone with it (leftovers.go).
func (s *Shard) RaiseFloor(t uint64) bool {
	raised, now := s.record.Horizon.Collected >= t, s.host.Time()
	if !s.Serves() || t >= now {
		return false
	}
	if s.copy.Updates.NoteRestore(t); !raised {
		s.copy.Publish(floorMarker, register.Version{Tag: markerTag(t), Value: register.Value{Deleted: true}})
	}
	if s.copy.Entry(floorMarker).Deleted { // perhaps from a member that missed the end of the last collection
		s.CollectTombstones(1, time.Duration(now-t)*time.Microsecond)
	}
	// The member that a stand-in replaced may have missed the collection's last step, and may take its seat back with its tombstones.
	return raised && s.clearLeftovers(t) && len(s.record.View.Newest().StandIns) == 0
}

func markerTag(floor uint64) register.Tag { return register.Tag{Time: floor - 1, Seq: 1} }

// hasOnlyFloorMarker reports whether a restore is waiting for this shard, and no client is known to use it.
func (s *Shard) hasOnlyFloorMarker() bool {
	if s.copy == nil || !s.copy.Entry(floorMarker).Deleted {
		return false
	}
	return s.copy.Names() == 1 || s.copy.Names() == 2 && s.copy.Entry(floorCarrier).Deleted
}

// redate is for tombstones that a collection has had to leave (update/redate.go). The members take turns, so as not to duel.
func (s *Shard) redate(left []register.Entry) {
	if len(left) == 0 {
		return
	}
	s.after(time.Duration(slices.Index(s.record.View.Current.Members, s.self))*timing.Retire, func() {
		for _, e := range left {
			if s.Serves() {
				s.copy.Updates.Redate(e, timing.Stall)
			}
		}
	})
}
