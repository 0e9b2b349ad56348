package store

import (
	"sync"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Put replaces an object, whatever its tag. It shares a Pooled value, and copies any other. Like every change it
// never blocks, and returns its place in the order, to compare with what Synced reports.
func (s *Store) Put(shard quorum.Shard, name string, v register.Version) uint64 {
	h := head{tag: v.Tag, expires: v.Value.Expires, size: uint32(len(v.Value.Data)), sum: v.Value.Sum, deleted: v.Value.Deleted, lost: v.Value.Damaged}
	data, buffer := v.Value.Hold()
	return s.queue.add(change{kind: putObject, object: object{shard, name}, head: h, data: data, buffer: buffer})
}

// Alias is a Put of the version that another object of the shard has now, which must exist.
// It doesn't read the value: both names point to the same bytes of the log. Older builds refuse the disk meanwhile (alias.go).
func (s *Store) Alias(shard quorum.Shard, name, of string) uint64 {
	return s.queue.add(change{kind: putObject, object: object{shard, name}, aliasOf: of})
}

// Remove forgets an object or its tombstone.
func (s *Store) Remove(shard quorum.Shard, name string) uint64 {
	return s.queue.add(change{kind: removeObject, object: object{shard, name}})
}

// DropShard forgets all of a shard's objects.
func (s *Store) DropShard(shard quorum.Shard) uint64 {
	return s.queue.add(change{kind: dropShard, object: object{shard: shard}})
}

// SetRecord stores a small opaque value, which must not change; nil deletes it.
func (s *Store) SetRecord(key string, value []byte) uint64 {
	if value == nil {
		return s.queue.add(change{kind: deleteRecord, object: object{name: key}})
	}
	return s.queue.add(change{kind: setRecord, object: object{name: key}, data: value})
}

// Flush hands the changes so far to the writer. Until then they only queue,
// and they will all be in one commit.
func (s *Store) Flush() { s.queue.flush() }

// Hurry lets the next commit begin without waiting out timing.CommitGap.
func (s *Store) Hurry() {
	s.steady.Store(false)
	s.hurry.Wake()
}

// Steady says that changes are coming in a stream. After its next commit the writer then sleeps out timing.CommitGap, and
// nobody need wake it for the one after that. To wake it takes Go several threads (journal/wake-ups.md). Hurry doesn't end that sleep.
func (s *Store) Steady() { s.steady.Store(true) }

// Backlog is the bytes queued and not yet synced. The store sets no bound on
// it: the caller does, by refusing work.
func (s *Store) Backlog() int { return int(s.queue.bytes.Load()) }

func (c *change) bytes() int64 { return int64(changeOverhead + len(c.name) + len(c.data)) }

// queue carries changes to the writer.
type queue struct {
	wake  chan struct{}
	bytes atomic.Int64

	mu      sync.Mutex
	changes []change
	flushed int    // how many of changes the writer may take
	seq     uint64 // of the last change added
}

func (q *queue) add(c change) uint64 {
	q.bytes.Add(c.bytes())
	q.mu.Lock()
	defer q.mu.Unlock()
	q.changes = append(q.changes, c)
	q.seq++
	return q.seq
}

func (q *queue) flush() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.flushed == len(q.changes) {
		return
	}
	q.flushed = len(q.changes)
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take returns the flushed changes and the last one's seq. The queue goes on in
// spare, the slice that take returned last time.
func (q *queue) take(spare []change) ([]change, uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken, rest := q.changes[:q.flushed], q.changes[q.flushed:]
	q.changes, q.flushed = append(spare[:0], rest...), 0
	clear(rest)
	return taken, q.seq - uint64(len(rest))
}
