package register

import (
	"bytes"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// Tag orders the writes to one object.
type Tag = tags.Tag

// Value is what a write stores. Data never changes, and is only lent: it is valid until the call that
// passed it returns, whether that is a message, a request, a load or a result. Whoever needs it for longer calls Clone or Pooled.
type Value struct {
	Data    []byte
	Sum     uint32 // CRC-32C of Data, made by the writer and checked at every stop
	Deleted bool   // a tombstone: deletes are writes
	Damaged bool   // the disk has the tag, but not the bytes; never sent to a peer
	// Expires is the Host.Time at which servers delete this version, or zero.
	Expires uint64

	buffer *bufpool.Shared // that Data lies in, if it is Pooled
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
	v.Data, v.buffer = bytes.Clone(v.Data), nil
	return v
}

// Pooled returns a value that lasts until Free, and then makes no garbage. If v is itself Pooled the two share
// their bytes. So a put is copied once on its way from a client's frame to the store, however many parts keep it.
func (v Value) Pooled() Value {
	v.Data, v.buffer = v.Hold()
	return v
}

// Adopted makes a Pooled value of one whose bytes are a buffer of bufpool's, which the caller owns.
func (v Value) Adopted() Value {
	if v.buffer == nil && len(v.Data) > 0 {
		v.buffer = bufpool.Share(v.Data)
	}
	return v
}

// Hold makes the bytes outlast the loan. They last until the buffer is released, which need never be.
func (v Value) Hold() ([]byte, *bufpool.Shared) {
	switch {
	case len(v.Data) == 0:
		return nil, nil
	case !v.buffer.Has(v.Data):
		data := bufpool.Clone(v.Data)
		return data[:len(data):len(data)], bufpool.Share(data)
	}
	return v.buffer.Hold(), v.buffer
}

// Free ends the life of a Pooled value.
func (v *Value) Free() {
	v.buffer.Release()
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
