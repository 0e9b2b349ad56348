package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A salvage may use its target's margin, since it moves last copies, but not the reserve that keeps the server running.
// A target that has reached its reserve takes in no values, and no longer says that it is merging. A handoff then
// tries its next keeper. A recovery passes the server over for that shard, as it does a draining one (leavers.go).
//
// Gossip alone never changes an heir. The merges that a full server has finished would all be made again, and might fill the next.

// Reserve is implemented by a Host whose disk can fill up.
type Reserve interface {
	// OutOfRoom reports whether the disk has only its reserve left, counting what waits to be written.
	OutOfRoom() bool
}

func (s *Shard) outOfRoom() bool {
	disk, finite := s.host.(Reserve)
	return finite && disk.OutOfRoom()
}

// overflows reports whether a page must be dropped for lack of room. It is asked for again.
func (s *Shard) overflows(page *reconfig.Page) bool {
	return s.outOfRoom() && slices.ContainsFunc(page.Objects, func(o reconfig.Object) bool { return len(o.Version.Value.Data) > 0 })
}

// ranOutOfRoom reports whether a server has left a recovery's merge of the shard unanswered while full, and still is full.
func (r *Recovery) ranOutOfRoom(s *Shard, id quorum.ServerID) bool {
	return s.era().cramped.Has(id) && r.fleet.Full(id) && plant.Bug != "a recovery stays with an heir that has no room"
}

// fullLast moves the full servers to the end, and otherwise keeps the order.
func fullLast(ids []quorum.ServerID, full func(quorum.ServerID) bool) []quorum.ServerID {
	var first, last []quorum.ServerID
	for _, id := range ids {
		if full(id) {
			last = append(last, id)
		} else {
			first = append(first, id)
		}
	}
	return append(first, last...)
}
