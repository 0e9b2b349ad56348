package aside

import (
	"errors"
	"math"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/store"
)

// A set-aside disk may take the room that the server's new copies need. It is then split into a file for each shard.
//
// Invariant: a shard's file goes only when the cluster has vouched for it, and a complete copy has taken its place.
// If some shard doesn't fit beside the files, the server waits for an operator to add room. No error passes for an empty disk.

// CopiesThatFit is how many of the disks' largest shards fit in so many bytes.
func (s *Disks) CopiesThatFit(room int64) int {
	fit := int64(math.MaxInt32)
	for _, d := range s.all {
		if largest := d.largest.Load(); largest > 0 && !d.deleted.Load() {
			fit = min(fit, room/largest)
		}
	}
	return int(fit)
}

// Fullness has the flags that the set-aside disks add to f. A server in which one of a disk's shards would not fit is full
// from the start, and so takes no seat. It would otherwise fill up with a part of that one, and have all of its shards refuse growth.
func (s *Disks) Fullness(room, used int64, f node.Fullness) (more node.Fullness) {
	for _, d := range s.all {
		switch {
		case d.deleted.Load():
		case d.largest.Load() > max(0, room)+used:
			more |= node.DiskShared | node.DiskNearlyFull | node.DiskFull
		case d.largest.Load() > room || f.Has(node.DiskNearlyFull):
			more |= node.DiskShared | node.DiskNearlyFull
		}
	}
	return more
}

// shrinkAll runs in each round of the voucher.
func (s *Disks) shrinkAll() {
	for _, d := range s.kept() {
		for more := true; more; {
			var due bool
			var replaced []quorum.Shard
			if s.host.Event(func() { replaced, due = s.dueToShrink(d) }); !due {
				break
			}
			done, err := d.shrink(replaced)
			if more = !done && err == nil; errors.Is(err, errNothingToKeep) || errors.Is(err, store.ErrDamaged) {
				s.discard(d)
			}
			s.host.RoomChanged()
		}
	}
}

// dueToShrink reports whether the disk is in the way, or has been, and every shard has a majority that has all it has. It lists
// the shards of which this server has a complete copy, and those that have all their copies elsewhere. It runs in a turn of the engine.
func (s *Disks) dueToShrink(d *disk) (replaced []quorum.Shard, due bool) {
	if !s.host.Cramped() && !d.split.Load() || !d.surveyed || len(d.unvouched) > 0 || !s.host.Node().Status().Ready() || s.host.Node().Status().Overruled() > 0 {
		return nil, false
	}
	h, self := s.host.Node().Status().Health(), s.host.ID()
	for shard := range quorum.Shard(s.host.Node().Status().Shards()) {
		view := s.host.Node().Status().View(shard)
		_, degraded := slices.BinarySearch(h.Degraded, shard)
		here := view.Current.Has(self) && !view.Current.IsStandIn(self) && !s.host.Node().Status().Muted(shard)
		elsewhere := !view.Has(self) && !degraded && d.ID != 0 && !view.Has(d.ID) // gossip may still take the former server to be up
		if !view.Joint() && (here || elsewhere) {
			replaced = append(replaced, shard)
		}
	}
	return replaced, len(h.Lost) == 0
}

// errNothingToKeep says that the whole disk may go.
var errNothingToKeep = errors.New("no shard is left")

// shrink deletes the files of the given shards, and takes a step of the split.
func (d *disk) shrink(replaced []quorum.Shard) (done bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.released {
		return true, errNothingToKeep
	}
	if err := d.open(); err != nil {
		return false, err
	}
	shards := len(d.names)
	for _, shard := range replaced {
		if err == nil && d.remains.IsSplit() && d.names[shard] != nil {
			err = d.drop(shard)
		}
	}
	if err == nil && len(d.names) < shards {
		d.largest.Store(d.remains.LargestShard())
	}
	if err == nil && len(d.names) == 0 && !d.remains.MayHideCommits() {
		return true, errNothingToKeep
	}
	if err == nil {
		done, err = d.remains.Split()
		d.split.Store(d.remains.IsSplit())
	}
	if err != nil && !errors.Is(err, store.ErrFull) {
		d.close() // a refusal by the system sticks until the disk is opened again
	}
	return done, err
}

func (d *disk) drop(shard quorum.Shard) error {
	delete(d.names, shard)
	err := d.remains.Drop(shard)
	if err != nil {
		d.close() // to learn what is left
	}
	return err
}
