package aside

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh/gossip"
	"github.com/theseus-mem/theseus/internal/store"
)

// Needed counts the set-aside disks that some shard may need. It runs in a turn of the engine.
func (s *Disks) Needed() int {
	disks := s.kept()
	if len(disks) == 0 || !s.host.Node().Status().Ready() { // outside the cluster, it can't tell
		return len(disks)
	}
	return s.countNeeded(s.host.Node().Status().Health(), disks, nil)
}

// HoldUpDrain counts the set-aside disks that a drain must wait for. It is
// Needed without the shards that have lost their majority, since the node hands
// those copies on and counts them as Outstanding. It runs in a turn of the engine.
func (s *Disks) HoldUpDrain() int {
	disks := s.kept()
	if len(disks) == 0 || !s.host.Node().Status().Ready() || slices.ContainsFunc(disks, func(d *disk) bool { return !d.surveyed }) {
		return s.Needed()
	}
	h := s.host.Node().Status().Health()
	for _, shard := range h.Lost {
		for _, id := range s.host.Node().Status().View(shard).Members() {
			h.Load[id]--
		}
	}
	lost := h.Lost
	h.Lost = nil
	return s.countNeeded(h, disks, lost)
}

func (s *Disks) isForeign(d *disk) bool { return gossip.Foreign(d.cluster, s.host.Cluster()) }

// countNeeded asks nobody to vouch for this cluster's shards that have been handed on.
func (s *Disks) countNeeded(h node.Health, disks []*disk, handedOn []quorum.Shard) (needed int) {
	if s.host.Node().Status().Overruled() > 0 { // the shards are complete, but perhaps without what these disks have
		return len(disks)
	}
	for _, d := range disks {
		inDoubt := func(shard quorum.Shard) bool { return s.isForeign(d) || !slices.Contains(handedOn, shard) }
		if !d.surveyed || slices.ContainsFunc(d.unvouched, inDoubt) || mayNeed(h, d.SetAsideDisk) && (len(h.Lost)+len(h.Degraded) > 0 || !s.host.Node().Status().TwinIsRunning(d.ID)) {
			needed++
		}
	}
	return needed
}

// mayNeed can't go by the count of copies alone. Gossip may still take the former
// server to be up, as it does for minutes after an announced restart.
func mayNeed(h node.Health, disk store.SetAsideDisk) bool {
	return len(h.Lost)+len(h.Degraded) > 0 || slices.ContainsFunc(h.Servers, func(server placement.Server) bool {
		mayBeIt := server.ID == disk.ID || disk.ID == 0 && server.State != placement.Live
		return mayBeIt && h.Load[server.ID] > 0
	})
}

// discardAll deletes the set-aside disks once no shard could need any of them.
func (s *Disks) discardAll() {
	disks, needed := s.kept(), true
	if len(disks) == 0 || !s.host.Event(func() { needed = s.Needed() > 0 }) || needed {
		return
	}
	for _, d := range disks {
		s.discard(d)
	}
}

func (s *Disks) discard(d *disk) {
	d.release()
	if err := store.Discard(s.opts, d.SetAsideDisk); err != nil {
		s.log.Warn("removing the disk that was set aside", "error", err)
		return
	}
	d.deleted.Store(true)
	s.log.Info("removed a disk that was set aside, since the cluster has all that it had", "folder", d.Dir)
}
