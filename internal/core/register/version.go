package register

import (
	"bytes"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// Tag orders the writes to one object.
type Tag = tags.Tag

// Value is what a write stores. Data never changes, and is only lent: it is valid until the call that
// passed it returns, whether that is a message, a request, a load or a result. Whoever needs it for longer makes a copy.
type Value struct {
	Data    []byte
	Sum     uint32 // CRC-32C of Data, made by the writer and checked at every stop
	Deleted bool   // a tombstone: deletes are writes
	Damaged bool   // the disk has the tag, but not the bytes; never sent to a peer
	// Expires is the Host.Time at which servers delete this version, or zero.
	Expires uint64
}

// Overdue reports whether v has expired by the given time. A client must not be shown such a value.
func (v Value) Overdue(time uint64) bool { return v.Expires != 0 && v.Expires <= time }

// Sooner brings an expiry forward to by, unless that is zero. A version still expires after it was made.
func Sooner(expires, by, made uint64) uint64 {
	if by == 0 {
		return expires
	}
	return min(expires, max(by, made+1))
}

// Clone returns a copy that is left to the garbage collector.
func (v Value) Clone() Value {
	v.Data = bytes.Clone(v.Data)
	return v
}

// Pooled returns a copy that makes no garbage, if its owner calls Free.
func (v Value) Pooled() Value {
	v.Data = bufpool.Clone(v.Data)
	return v
}

// Free ends the life of a Pooled value.
func (v *Value) Free() {
	bufpool.Put(v.Data)
	*v = Value{}
}

// Version is a value with the tag that it was written under.
type Version struct {
	Tag   Tag
	Value Value
}

func (v Version) entry(name string) Entry {
	return Entry{Name: name, Tag: v.Tag, Size: len(v.Value.Data), Deleted: v.Value.Deleted, Expires: v.Value.Expires}
}

// Entry describes an object without its bytes.
type Entry struct {
	Name    string
	Tag     Tag
	Size    int
	Deleted bool
	Damaged bool   // this copy can't read the value; never sent to a peer
	Expires uint64 // not in a pull's listing
}
