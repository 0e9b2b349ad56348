package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// afterDiskCheck runs f once a majority of the current members has checked this
// server's disk, unless the view changes first.
//
// A newcomer waits for that before it consents. Two servers that were started from
// copies of one disk share an id, and a peer admits only one of them. If both could
// consent, both would take a successor that names the id for their own, and each
// could form a quorum with a different member. The wait costs nothing, since the
// newcomer's proposal needs the same majority.
func (s *Shard) afterDiskCheck(f func()) {
	if s.record.View.Current.Majority(s.host.Linked().Has) {
		f()
		return
	}
	s.after(timing.FastPoll, func() { s.afterDiskCheck(f) })
}
