package server

import (
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/store"
)

// A set-aside disk may take the room that the server's new copies need. It is then split into a file for each shard.
//
// Invariant: a shard's file goes when the cluster has vouched for it, and this server has a complete copy of its own.
// The exception would otherwise never end: a disk that stays full, since not even one shard fits beside the files.
// No error passes for an empty disk, or for a lack of room.

// fullRounds is how many of the voucher's rounds may find the disk full, with no file to delete, before that exception applies.
const fullRounds = 30

var _ node.SharedDisk = host{}

func (h host) CopiesThatFit() int {
	fit := int64(math.MaxInt32)
	for _, d := range h.setAside {
		if largest := d.largest.Load(); largest > 0 && !d.deleted.Load() {
			fit = min(fit, roomToGrow(h.store.Space())/largest)
		}
	}
	return int(fit)
}

// shrinkSetAside runs in each round of the voucher, and counts in stuck those that find the disk full.
func (s *Server) shrinkSetAside(stuck *int) {
	var full bool
	s.event(func() { full = node.Fullness(s.capacity.Fullness).Has(node.DiskFull) })
	for _, d := range s.keptDisks() {
		for more := true; more; {
			var due bool
			var replaced, spare []quorum.Shard
			if s.event(func() { replaced, spare, due = s.dueToShrink(d) }); !due {
				break
			}
			dropped, done, err := d.shrink(replaced)
			if more = !done && err == nil; dropped {
				*stuck = 0
			} else if !more && full {
				full, *stuck = false, *stuck+1
				if *stuck > fullRounds {
					err = s.giveUpShard(d, spare, err)
				}
			}
			if errors.Is(err, errNothingToKeep) || errors.Is(err, store.ErrDamaged) {
				s.discard(d)
			}
			s.store.RefreshSpace()
		}
	}
}

// dueToShrink reports whether the disk is in the way, or has been, and every shard has a majority that has all it has. It lists
// the shards of which this server has a complete copy, and those that have all their copies. It runs in a turn of the engine.
func (s *Server) dueToShrink(d *setAsideDisk) (replaced, spare []quorum.Shard, due bool) {
	if !s.cramped() && !d.split.Load() || !d.surveyed || len(d.unvouched) > 0 || !s.node.Ready() || s.node.Overruled() > 0 {
		return nil, nil, false
	}
	h, self := s.node.Health(), s.store.ID()
	for shard := range quorum.Shard(s.node.Shards()) {
		if view := s.node.View(shard); view.Current.Has(self) && !view.Joint() && !view.Current.IsStandIn(self) && !s.node.Muted(shard) {
			replaced = append(replaced, shard)
		} else if _, degraded := slices.BinarySearch(h.Degraded, shard); !degraded && !view.Has(d.ID) {
			spare = append(spare, shard)
		}
	}
	return replaced, spare, len(h.Lost) == 0
}

// errNothingToKeep says that the whole disk may go.
var errNothingToKeep = errors.New("no shard is left")

// shrink deletes the files of the given shards, and takes a step of the split.
func (d *setAsideDisk) shrink(replaced []quorum.Shard) (dropped, done bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.released {
		return false, true, errNothingToKeep
	}
	if err := d.open(); err != nil {
		return false, false, err
	}
	for _, shard := range replaced {
		if err == nil && d.remains.IsSplit() && d.names[shard] != nil {
			dropped, err = true, d.drop(shard)
		}
	}
	if err == nil && len(d.names) == 0 && !d.remains.MayHideCommits() {
		return dropped, true, errNothingToKeep
	}
	if err == nil {
		done, err = d.remains.Split()
		d.split.Store(d.remains.IsSplit())
	}
	if err != nil && !errors.Is(err, store.ErrFull) {
		d.close() // a refusal by the system sticks until the disk is opened again
	}
	return dropped, done, err
}

// giveUpShard deletes the file of one shard, a spare one if there is any. A disk that had no room to be split goes whole.
// The cluster first vouches again for all that goes, since Health is slow to learn of deaths.
func (s *Server) giveUpShard(d *setAsideDisk, spare []quorum.Shard, obstacle error) error {
	shards, whole := d.nextToGiveUp(spare, obstacle)
	if len(shards) == 0 || slices.ContainsFunc(shards, func(shard quorum.Shard) bool { return !s.vouchForShard(d, shard) }) {
		return obstacle
	}
	s.log.Warn("there is no room for a new copy beside the disk that was set aside; giving up some of that, which a majority has", "folder", d.Dir, "error", obstacle)
	if whole {
		return errNothingToKeep
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.remains == nil { // a reader has met an error meanwhile
		return obstacle
	}
	return d.drop(shards[0])
}

// nextToGiveUp names no shard unless the disk can be read, and nothing but a lack of room is in the way.
func (d *setAsideDisk) nextToGiveUp(spare []quorum.Shard, obstacle error) (shards []quorum.Shard, whole bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	noRoom := errors.Is(obstacle, store.ErrFull) || errors.Is(obstacle, syscall.ENOSPC) || errors.Is(obstacle, syscall.EDQUOT)
	if obstacle != nil && !noRoom || d.released || d.open() != nil || d.remains.MayHideCommits() {
		return nil, false
	}
	shards = slices.Sorted(maps.Keys(d.names))
	if !d.remains.IsSplit() {
		return shards, true
	}
	shards = slices.DeleteFunc(slices.Concat(spare, shards), func(shard quorum.Shard) bool { return d.names[shard] == nil })
	return shards[:min(len(shards), 1)], false
}

func (d *setAsideDisk) drop(shard quorum.Shard) error {
	delete(d.names, shard)
	err := d.remains.Drop(shard)
	if err != nil {
		d.close() // to learn what is left
	}
	return err
}
