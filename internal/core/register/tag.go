package register

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// Tag orders the writes to one object. The zero Tag is "never written".
//
// Updates also use this type for their ids and their Paxos ballots.
type Tag struct {
	Time uint64 // microseconds; a hint that keeps races rare, never trusted
	Bump uint32 // steps just above another tag without moving Time
	// Boot and Seq are the write's id (WriteID), and make the tag unique. For an id that a
	// server makes, Boot is random at each start of the process, and Seq counts its writes.
	Boot, Seq uint64

	// RMW counts the read-modify-writes since the plain write that the other
	// fields name, as in Gryff's carstamps. It is the least significant part, so no
	// plain write can be ordered between a read-modify-write and the version it read.
	RMW uint64
}

// An encoded tag has PlainTagSize bytes if its RMW is zero, and otherwise MaxTagSize.
const (
	PlainTagSize = 28
	MaxTagSize   = PlainTagSize + 8
)

// Compare returns -1, 0 or +1 as t is older than, equal to or newer than u.
func (t Tag) Compare(u Tag) int {
	if t.Time != u.Time {
		return cmp.Compare(t.Time, u.Time)
	}
	return cmp.Or(cmp.Compare(t.Bump, u.Bump), cmp.Compare(t.Boot, u.Boot), cmp.Compare(t.Seq, u.Seq), cmp.Compare(t.RMW, u.RMW))
}

// Less reports whether t is older than u.
func (t Tag) Less(u Tag) bool { return t.Compare(u) < 0 }

// Max is the newer of t and u.
func (t Tag) Max(u Tag) Tag { return higher(t, u) }

// IsZero reports whether t stands for no write at all.
func (t Tag) IsZero() bool { return t == Tag{} }

// Append encodes t so that byte order is tag order.
func (t Tag) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, t.Time)
	b = binary.BigEndian.AppendUint32(b, t.Bump)
	b = binary.BigEndian.AppendUint64(b, t.Boot)
	b = binary.BigEndian.AppendUint64(b, t.Seq)
	if t.RMW != 0 {
		b = binary.BigEndian.AppendUint64(b, t.RMW)
	}
	return b
}

// ParseTag is the inverse of Append. It reports false for bytes that Append can't produce.
func ParseTag(b []byte) (Tag, bool) {
	if len(b) != PlainTagSize && len(b) != MaxTagSize {
		return Tag{}, false
	}
	be := binary.BigEndian
	t := Tag{Time: be.Uint64(b), Bump: be.Uint32(b[8:]), Boot: be.Uint64(b[12:]), Seq: be.Uint64(b[20:])}
	if len(b) == MaxTagSize {
		if t.RMW = be.Uint64(b[PlainTagSize:]); t.RMW == 0 {
			return Tag{}, false
		}
	}
	return t, true
}

func (t Tag) String() string {
	s := fmt.Sprintf("%d.%d/%x.%d", t.Time, t.Bump, t.Boot, t.Seq)
	if t.RMW != 0 {
		s += fmt.Sprintf("+%d", t.RMW)
	}
	return s
}

// Value is what a write stores. Data is shared between queues and never changed.
type Value struct {
	Data    []byte
	Sum     uint32 // CRC-32C of Data, made by the writer and checked at every stop
	Deleted bool   // a tombstone: deletes are writes
	Damaged bool   // the disk has the tag, but not the bytes; never sent to a peer
	// Expires is the Host.Time at which servers delete this version, or zero. Only an update sets it.
	Expires uint64
}

// Overdue reports whether v has expired by the given time. A client must not be shown such a value.
func (v Value) Overdue(time uint64) bool { return v.Expires != 0 && v.Expires <= time }

// Version is a value with the tag that it was written under.
type Version struct {
	Tag   Tag
	Value Value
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
