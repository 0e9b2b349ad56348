package watch

import (
	"slices"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
)

const (
	// batchBytes bounds a batch, unless it has only one entry.
	batchBytes = 64 << 10
	// largeValue is the size beyond which a changed value travels alone, so that others needn't wait for it.
	largeValue = 8 << 10
	// entryOverhead covers an entry's version and framing.
	entryOverhead = 64
)

// Entry is a state of one object of a place.
type Entry struct {
	Name    string
	Version api.Version // empty if the object is deleted, and no longer on record
	Value   []byte
	Sum     uint32
	Deleted bool

	// Number, unless it is 0, stands for Name from this entry on. Known says that the watcher has been told so before.
	Number uint32
	Known  bool

	alone *Batch // of a large change
}

func (e *Entry) size() int { return len(e.Name) + len(e.Value) + entryOverhead }

// Batch is some entries, each of another object. Watchers share it, and must not change it.
type Batch struct {
	Entries []Entry
	// State marks the first batches of a watch, which together have every object that
	// exists. More is set on all of them but the last.
	State, More bool
	// Whole marks changes that must be shown together, with those that follow for as long as More is set.
	Whole bool
	// Large marks one large change. Later changes of other objects may overtake it: see PlaceWatch.NextBeside.
	Large bool

	bytes     int
	charge    int // to each watcher's byte rate
	encodings [formats]encoding
}

// Format names a frontend's encoding of a batch.
type Format int

const (
	Protobuf Format = iota
	Packed
	JSON
	formats
)

type encoding struct {
	once  sync.Once
	bytes []byte
}

// Encoded returns encode's result, which is computed once for all the watchers that use a format.
func (b *Batch) Encoded(format Format, encode func(*Batch) []byte) []byte {
	e := &b.encodings[format]
	e.once.Do(func() { e.bytes = encode(b) })
	return e.bytes
}

// Bytes is at least the size of the batch in the native protocol.
func (b *Batch) Bytes() int { return b.bytes }

// split deals entries into batches. Each entry is charged readCost on top of its bytes.
func split(entries []Entry, readCost int) (batches []*Batch) {
	for len(entries) > 0 {
		n, bytes := 0, 0
		for ; n < len(entries); n++ {
			size := entries[n].size()
			if n > 0 && bytes+size > batchBytes {
				break
			}
			bytes += size
		}
		batches = append(batches, &Batch{Entries: entries[:n:n], bytes: bytes, charge: bytes + n*readCost})
		entries = entries[n:]
	}
	return batches
}

// chain marks batches that belong together: a state, or else changes that are whole.
func chain(batches []*Batch, state, whole bool) []*Batch {
	if len(batches) == 0 {
		batches = []*Batch{{}}
	}
	for i, b := range batches {
		b.State, b.Whole, b.More = state, whole, i < len(batches)-1
	}
	return batches
}

// deal is split for changes. Unless they are whole, each large one has a batch of its own, after the others.
func deal(changes []Entry, readCost int, whole bool) []*Batch {
	if whole {
		return chain(split(changes, readCost), false, true)
	}
	var large []*Batch
	changes = slices.DeleteFunc(changes, func(e Entry) bool {
		if len(e.Value) <= largeValue {
			return false
		}
		b := split([]Entry{e}, readCost)[0]
		b.Large, b.Entries[0].alone, large = true, b, append(large, b)
		return true
	})
	return append(split(changes, readCost), large...)
}

// without returns a batch of a state, less the entries that the watcher holds already.
func (b *Batch) without(held func(*Entry) bool) *Batch {
	rest := &Batch{State: b.State, More: b.More, Whole: b.Whole}
	for i := range b.Entries {
		if e := &b.Entries[i]; !held(e) {
			rest.Entries, rest.bytes = append(rest.Entries, *e), rest.bytes+e.size()
		}
	}
	rest.charge = rest.bytes
	return rest
}
