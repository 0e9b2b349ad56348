package logs

import (
	"cmp"
	"encoding/binary"
	"math"
)

// MostAppends bounds those of one transaction.
const MostAppends = 256

// A Head is the state of a log. Its encoding is part of the disk and backup formats.
//
// An entry's number is its index less Base. Invariants:
//   - Swept <= Trimmed <= Last, and Base <= Trimmed.
//   - But for a restore, no index is used twice under one name, even if the log is deleted and made again. So an entry never changes, and Base tells one log from the next.
//   - No entry up to Swept exists, unless it is overdue.
type Head struct {
	Base    uint64
	Swept   uint64 // the entries up to here have been deleted
	Trimmed uint64 // and those up to here are no longer shown
	Last    uint64
	// Restored is when a restore put the log back, or zero. A restore keeps Base, and later indexes are then used again.
	Restored uint64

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

// Exists is false once the log has been deleted, even while its entries are being swept.
func (h Head) Exists() bool { return h.Last > h.Base }

// Has reports whether the entry at an index has been appended, and not trimmed.
func (h Head) Has(index uint64) bool { return h.Trimmed < index && index <= h.Last }

// Unswept reports whether there are entries to delete.
func (h Head) Unswept() bool { return h.Swept < h.Trimmed }

// Append makes room for an entry at Last. It expires then, unless that is zero.
func (h *Head) Append(expires uint64) {
	if h.mark <= h.Swept {
		h.mark, h.markDue, h.due = h.Last, h.due, 0
	}
	h.Last, h.due = h.Last+1, max(h.due, cmp.Or(expires, math.MaxUint64))
}

// Age moves past entries that have expired.
func (h *Head) Age(now uint64) {
	if h.markDue < now {
		h.Swept, h.Trimmed = max(h.Swept, h.mark), max(h.Trimmed, h.mark)
	}
}

// Trim drops the entries up to a number.
func (h *Head) Trim(through int64) {
	h.Trimmed = max(h.Trimmed, h.Base+uint64(min(max(through, 0), h.Number(h.Last))))
}

// Delete drops every entry, and has the next be number 1.
func (h *Head) Delete() { h.Base, h.Trimmed = h.Last, h.Last }

// Encode is the value of the head's record.
func (h Head) Encode() []byte {
	b := make([]byte, 0, 48)
	for _, n := range [...]uint64{h.Last, h.Last - h.Base, h.Last - h.Swept, h.Last - h.Trimmed, h.Last - h.mark, h.markDue, h.due, h.Restored} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Decode undoes Encode. It returns the zero Head for anything else, such as the value of a tombstone.
func Decode(b []byte) (_ Head, ok bool) {
	var n [8]uint64
	for i := range n {
		size := 0
		if n[i], size = binary.Uvarint(b); size <= 0 {
			return Head{}, false
		}
		b = b[size:]
	}
	if last := n[0]; len(b) == 0 && max(n[1], n[2], n[4]) <= last && n[3] <= min(n[1], n[2]) {
		return Head{last - n[1], last - n[2], last - n[3], last, n[7], last - n[4], n[5], n[6]}, true
	}
	return Head{}, false
}
