package rollback

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Ledger is one server's high-water mark for each of its peers' disks.
// Under its own id is the start in which its own disk last caught up (see Forgive), with a recovery in place of the progress (node.Status.HeirOf).
type Ledger map[quorum.ServerID]Mark

// Admit reports whether a peer's lineage passes through this server's mark for it.
// If so, the peer's running start becomes the only one whose messages Saw accepts.
func (l Ledger) Admit(id quorum.ServerID, lineage Lineage) bool {
	seen := l[id]
	if !lineage.Remembers(seen) {
		return false
	}
	if running := lineage.Running(); running.Number > seen.Number {
		l[id] = running
	}
	return true
}

// Saw raises a peer's mark to the progress stamped on its message. It reports false
// if the message is from any start but the one admitted last. That message must be
// dropped: it may speak of commits that the admitted start no longer has.
func (l Ledger) Saw(id quorum.ServerID, boot, progress uint64) bool {
	seen := l[id]
	if seen.Boot != boot {
		return false
	}
	if progress > seen.Progress {
		seen.Progress = progress
		l[id] = seen
	}
	return true
}

// Forgive drops a mark from before the start in which the peer's disk last caught up. Whatever the disk
// had lost by then, it has been given back. To refuse it now would take away a vote that shards have come to rely on.
//
// Only a server that has no seat may do so. It is then like a new server, whose ledger is empty. A member's mark
// is what keeps twins from both joining its shard, and a catch-up in some other shard says nothing about that.
func (l Ledger) Forgive(id quorum.ServerID, caughtUpIn uint64) {
	if l[id].Number < caughtUpIn || plant.Bug == "one catch-up excuses every later rollback" && caughtUpIn > 0 {
		delete(l, id)
	}
}
