package register

import "github.com/theseus-mem/theseus/internal/core/tags"

// Tag orders the writes to one object.
type Tag = tags.Tag

// Value is what a write stores. Data is shared between queues and never changed.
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
	Expires uint64 // never sent to a peer
}
