// Package tags has the timestamps that order the versions of an object.
package tags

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
	Bump uint32 // steps just above another tag without moving Time; it starts from register.LeastBump
	// Boot and Seq are the write's id (WriteID), and make the tag unique. For an id that a
	// server makes, Boot is random at each start of the process, and Seq counts its writes.
	Boot, Seq uint64

	// RMW counts the read-modify-writes since the plain write that the other
	// fields name, as in Gryff's carstamps. It is the least significant part, so no
	// plain write can be ordered between a read-modify-write and the version it read.
	RMW uint64
}

// An encoded tag has PlainSize bytes if its RMW is zero, and otherwise MaxSize.
const (
	PlainSize = 28
	MaxSize   = PlainSize + 8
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
func (t Tag) Max(u Tag) Tag {
	if t.Less(u) {
		return u
	}
	return t
}

// IsZero reports whether t stands for no write at all.
func (t Tag) IsZero() bool { return t == Tag{} }

// RenewalMark is the lower half of the RMW that a change of expiry gives to t's successor, in a sequenced place.
// No other write's has the top bit set. See "Updates" in proto/client.proto.
func (t Tag) RenewalMark() uint32 { return 1<<31 | uint32(t.Time%(1<<30)) }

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

// Parse is the inverse of Append. It reports false for bytes that Append can't produce.
func Parse(b []byte) (Tag, bool) {
	if len(b) != PlainSize && len(b) != MaxSize {
		return Tag{}, false
	}
	be := binary.BigEndian
	t := Tag{Time: be.Uint64(b), Bump: be.Uint32(b[8:]), Boot: be.Uint64(b[12:]), Seq: be.Uint64(b[20:])}
	if len(b) == MaxSize {
		if t.RMW = be.Uint64(b[PlainSize:]); t.RMW == 0 {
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

// WriteID names one write across all its attempts. It is the Boot and Seq of every
// tag that the write is given, so a tag shows which write it belongs to.
//
// Whoever makes an id must use it for one value of one object only.
type WriteID struct{ Boot, Seq uint64 }

// batchBits is how many of an id's lowest bits are kept free; each write of a batch is told a version of its own.
const batchBits = 20

// NewWriteID makes an id from a pair that is never used twice.
func NewWriteID(boot, seq uint64) WriteID {
	return WriteID{boot, seq<<batchBits | (1<<batchBits - 1)}
}

// WriteID is the id of the write that t belongs to, or that it descends from.
func (t Tag) WriteID() WriteID { return WriteID{t.Boot, t.Seq} }
