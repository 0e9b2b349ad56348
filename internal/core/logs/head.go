package logs

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/plant"
)

// MostAppends bounds those of one transaction.
const MostAppends = 256

// Retention is how much a log keeps. Zero is no limit.
type Retention struct {
	Keep int64         // the newest so many entries
	TTL  time.Duration // each entry for so long, as this was when it was appended
}

// A Head is the state of a log. Its encoding is part of the disk and backup formats.
//
// An entry's number is its index less Base. Invariants:
//   - Swept <= Trimmed <= Last, and Base <= Trimmed.
//   - No index is used twice under one name, even if the log is deleted and made again, or restored. So an entry never changes, and Base and Restored tell one log from the next.
//   - No entry up to Swept exists, unless it is overdue.
type Head struct {
	Base    uint64
	Swept   uint64 // the entries up to here have been deleted
	Trimmed uint64 // and those up to here are no longer shown
	Last    uint64
	// Restored is the revision at which a restore or an operator put the log back, or zero.
	Restored   uint64
	AppendedAt uint64 // the Time of the entry at Last
	Retention

	// Entries expire by themselves, in any order. These let the head move past them in the end, or to delete an old log would
	// take a tombstone for every entry that it ever had. Those up to mark are due by markDue, and the rest by due.
	mark, markDue, due uint64
}

// New is the head of a log that is begun by the commit after the given revision.
func New(revision uint64) Head {
	base := revision * MostAppends
	return Head{Base: base, Swept: base, Trimmed: base, Last: base, mark: base}
}

// Around is a head for the entries between two indexes, whose own has been lost. The first is number 1.
func Around(first, last uint64) Head {
	return Head{Base: first - 1, Swept: first - 1, Trimmed: first - 1, Last: last, mark: first - 1, due: math.MaxUint64}
}

// Number is that of the entry at an index.
func (h Head) Number(index uint64) int64 { return int64(index - h.Base) }

// Exists is true from a log's first entry or its first Retention. It is false once the log has been deleted, even while its entries are being swept.
func (h Head) Exists() bool { return h.Last > h.Base || h.Retention != Retention{} }

// Has reports whether the entry at an index has been appended, and not trimmed.
func (h Head) Has(index uint64) bool { return h.Trimmed < index && index <= h.Last }

// Unswept reports whether there are entries to delete.
func (h Head) Unswept() bool { return h.Swept < h.Trimmed }

// Append makes room for an entry at Last, and returns when that expires, or zero.
func (h *Head) Append(now uint64) (expires uint64) {
	if h.markDue < now {
		h.Swept, h.Trimmed = max(h.Swept, h.mark), max(h.Trimmed, h.mark)
	}
	if h.mark <= h.Swept {
		h.mark, h.markDue, h.due = h.Last, h.due, 0
	}
	if h.TTL > 0 {
		expires = now + uint64(h.TTL.Microseconds())
	}
	h.Last, h.AppendedAt = h.Last+1, now
	h.NoteExpiry(expires)
	h.Retain(h.Retention)
	return expires
}

// NoteExpiry takes that of one of the latest entries, or zero if it has none.
func (h *Head) NoteExpiry(expires uint64) {
	if expires == 0 && plant.Bug != "a head moves past an entry that never expires" {
		expires = math.MaxUint64
	}
	h.due = max(h.due, expires)
}

// Retain sets how much the log keeps, and trims it to the count.
func (h *Head) Retain(r Retention) {
	if h.Retention = r; r.Keep > 0 {
		h.Trim(h.Number(h.Last) - r.Keep)
	}
}

// Restore drops every entry, and gives the log the numbers and the Retention of a saved head. Its entries are to follow, under new indexes.
// It reports false, and changes nothing, for numbers that no log can have reached.
func (h *Head) Restore(saved Head, revision uint64) bool {
	dropped, kept := saved.Trimmed-saved.Base, saved.Last-saved.Trimmed
	if dropped > h.Last || kept > mostRestored {
		return false
	}
	h.Base, h.Trimmed, h.Last = h.Last-dropped, h.Last, h.Last+kept
	h.Restored, h.AppendedAt, h.Retention = revision, saved.AppendedAt, saved.Retention
	return true
}

// mostRestored is more entries than any server has room for.
const mostRestored = 1 << 32

// SameAs reports whether two heads are of one log at one moment, though either may have been restored.
func (h Head) SameAs(other Head) bool {
	return h.Number(h.Last) == other.Number(other.Last) && h.AppendedAt == other.AppendedAt && h.Retention == other.Retention
}

// Trim drops the entries up to a number.
func (h *Head) Trim(through int64) {
	h.Trimmed = max(h.Trimmed, h.Base+uint64(min(max(through, 0), h.Number(h.Last))))
}

// Delete drops every entry and the Retention, and has the next entry be number 1.
func (h *Head) Delete() {
	h.Base, h.Trimmed, h.AppendedAt, h.Retention = h.Last, h.Last, 0, Retention{}
}

// Encode is the value of the head's record.
func (h Head) Encode() []byte {
	b := make([]byte, 0, 64)
	for _, n := range [...]uint64{
		h.Last, h.Last - h.Base, h.Last - h.Swept, h.Last - h.Trimmed, h.Last - h.mark, h.markDue, h.due,
		h.Restored, h.AppendedAt, uint64(h.Keep), uint64(h.TTL),
	} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Decode undoes Encode. It returns the zero Head for anything else, such as the value of a tombstone. A later release may add numbers at the end.
func Decode(b []byte) (_ Head, ok bool) {
	var n [11]uint64
	for i := range n {
		size := 0
		if n[i], size = binary.Uvarint(b); size <= 0 {
			return Head{}, false
		}
		b = b[size:]
	}
	if last := n[0]; max(n[1], n[2], n[4]) <= last && n[3] <= min(n[1], n[2]) && max(n[9], n[10]) <= math.MaxInt64 {
		return Head{
			Base: last - n[1], Swept: last - n[2], Trimmed: last - n[3], Last: last, mark: last - n[4], markDue: n[5], due: n[6],
			Restored: n[7], AppendedAt: n[8], Retention: Retention{int64(n[9]), time.Duration(n[10])},
		}, true
	}
	return Head{}, false
}
