package store

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/theseus-mem/theseus/internal/core/names"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// index is the disk's state as of its last synced commit: everything but the bytes of values.
// Only the writer changes it, so the writer may read it without the lock.
type index struct {
	sync.RWMutex
	end      position
	shards   map[quorum.Shard]*names.Table[head]
	records  map[string][]byte
	segments map[uint32]*segment

	live map[uint32]int64 // by segment: the current values, with their share of the frames

	objects, nameBytes, valueBytes int64
}

// position is a point of the log between two commits.
type position struct {
	place           // where the next commit would go
	progress uint64 // of the commit before
}

func newIndex() *index {
	return &index{
		shards: map[quorum.Shard]*names.Table[head]{}, records: map[string][]byte{},
		segments: map[uint32]*segment{}, live: map[uint32]int64{},
	}
}

// get returns the zero head for an object that is absent.
func (x *index) get(o object) head {
	if objects := x.shards[o.shard]; objects != nil {
		return objects.Get(o.name)
	}
	return head{}
}

func (x *index) apply(c *change) {
	objects := x.shards[c.shard]
	switch {
	case c.kind == setRecord:
		x.records[c.name] = c.data
	case c.kind == deleteRecord:
		delete(x.records, c.name)
	case c.kind == putObject:
		if objects == nil {
			objects = new(names.Table[head])
			x.shards[c.shard] = objects
		}
		before := objects.Len()
		if old := objects.Swap(c.name, c.head); objects.Len() == before {
			x.count(len(c.name), old, -1)
		}
		x.count(len(c.name), c.head, 1)
	case objects == nil:
	case c.kind == removeObject:
		before := objects.Len()
		if old := objects.Delete(c.name); objects.Len() < before {
			x.count(len(c.name), old, -1)
		}
	case c.kind == dropShard:
		for name, h := range objects.All() {
			x.count(len(name), h, -1)
		}
		delete(x.shards, c.shard)
	}
}

// count adds an object to the totals, or with a sign of -1 takes it out.
func (x *index) count(nameSize int, h head, sign int64) {
	x.objects += sign
	x.nameBytes += sign * int64(nameSize)
	x.valueBytes += sign * int64(h.size)
	if n := h.at.segment; n != 0 {
		if x.live[n] += sign * (int64(h.size) + int64(nameSize) + putOverhead); x.live[n] == 0 {
			delete(x.live, n)
		}
	}
}

// checkpointBytes is about the size of one copy of a checkpoint.
func (x *index) checkpointBytes() int64 { return x.objects*putOverhead + x.nameBytes }

// listShards returns, in order, the shards that have objects or a record.
func (x *index) listShards() []quorum.Shard {
	x.RLock()
	defer x.RUnlock()
	shards := slices.Collect(maps.Keys(x.shards))
	for name := range x.records {
		if shard, ok := ShardOfRecord(name); ok {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// scan lends each object of a shard to visit. It lets the writer in now and then, so it may
// show any version that was current during the call, and may miss an object that came or went.
func (x *index) scan(shard quorum.Shard, visit func(name []byte, h head)) {
	x.RLock()
	defer x.RUnlock()
	objects, seen := x.shards[shard], 0
	if objects == nil {
		return
	}
	for name, h := range objects.All() {
		visit(name, h)
		if seen++; seen%scanSlice == 0 {
			x.RUnlock()
			x.RLock()
		}
	}
}

// find lists the objects that match, in the order in which their values lie in the log.
func (x *index) find(match func(head) bool) (found []change) {
	for _, shard := range x.listShards() {
		x.scan(shard, func(name []byte, h head) {
			if match(h) {
				found = append(found, change{kind: putObject, object: object{shard, string(name)}, head: h})
			}
		})
	}
	slices.SortFunc(found, func(a, b change) int { return a.head.at.compare(b.head.at) })
	return found
}

const shardRecordPrefix = "shard/"

// ShardRecord names the record that belongs to a shard. Open leaves
// that record out if the disk may have forgotten something of the shard.
func ShardRecord(shard quorum.Shard) string { return shardRecordPrefix + strconv.Itoa(int(shard)) }

// ShardOfRecord is the inverse of ShardRecord.
func ShardOfRecord(name string) (quorum.Shard, bool) {
	digits, ok := strings.CutPrefix(name, shardRecordPrefix)
	if !ok {
		return 0, false
	}
	shard, err := strconv.ParseUint(digits, 10, 32)
	return quorum.Shard(shard), err == nil
}
