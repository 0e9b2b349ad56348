package reconfig

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/expiry"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

const (
	scanReadTimeout = 5 * time.Second
	sweepPollEvery  = 20 * time.Millisecond

	// A scan's work is counted in names looked at. So many take about as much CPU as one read.
	namesPerRead = 500
	// namesPerEntry is the work of sending an entry to another member, which compares it with its own.
	namesPerEntry = 10
)

// scanPage is the answer to a Scan while it is being put together.
type scanPage struct {
	names    []string
	more     bool
	limit    int
	work     int           // in names looked at
	expired  uint64        // objects that expire by this time are left out
	deadline time.Duration // for them to be deleted
	done     func(page Scanned, ok bool)
}

// Scanned is a page of a shard's names.
type Scanned struct {
	Names []string
	More  bool
	// Cost is what the members spent on the two phases, as so many reads.
	Cost int
}

func (p *scanPage) fail() { p.done(Scanned{}, false) }

// Scan lists, in order, up to limit names beyond after that start with prefix.
//
// Invariant: a name that is left out was absent at some moment during the scan,
// and stays absent until it is written again. Backups depend on that. Like a
// read, a scan therefore has two phases:
//
//  1. The copy catches up with a majority, and so with every finished write.
//  2. Each tombstone in the page's range is read atomically, which writes it back
//     to a quorum. The delete may have failed after reaching only one copy. If
//     that copy were then lost, the object would never have been absent at all.
//
// An object whose time to live is over counts as a tombstone, and the scan waits until it is one.
func (s *Shard) Scan(prefix, after string, limit int, done func(page Scanned, ok bool)) {
	view, page := s.record.View, &scanPage{limit: limit, deadline: s.host.Now() + scanReadTimeout, done: done}
	if !s.Serves() || view.Joint() || !s.Complete() { // a stand-in would first have to copy the shard
		page.fail()
		return
	}
	s.gather(&gather{
		giveUp: true,
		listed: func(entries int, first bool) {
			if page.work += entries * namesPerEntry; first {
				page.work += s.copy.Names() // a member whose digest differs looks through the whole shard
			}
		},
		enough: func(pulled quorum.Set) bool { return view.Current.Majority(pulled.Has) },
		done: func(ok bool) {
			if !ok {
				page.fail()
				return
			}
			tombstones := s.fillPage(page, prefix, after)
			s.confirmDeletes(page, tombstones)
		},
	})
}

// fillPage takes the page's names from this copy, and returns the deleted names among them.
func (s *Shard) fillPage(page *scanPage, prefix, after string) (tombstones []string) {
	page.expired = s.host.Time()
	entries, more := s.copy.EntriesUnder(prefix, after, page.limit, func(e register.Entry) bool {
		visible := !register.Internal(e.Name)
		e.Deleted = e.Deleted || s.copy.Expiry.ExpiresBy(e.Name, page.expired)
		if visible && e.Deleted {
			tombstones = append(tombstones, e.Name)
		}
		return visible && !e.Deleted
	})
	page.more = more
	for _, e := range entries {
		page.names = append(page.names, e.Name)
	}
	slices.Sort(tombstones)
	if more {
		end, _ := slices.BinarySearch(tombstones, entries[len(entries)-1].Name)
		return tombstones[:end]
	}
	return tombstones
}

// confirmDeletes reads the deleted names, a window at a time, and then delivers the page.
func (s *Shard) confirmDeletes(page *scanPage, deleted []string) {
	if len(deleted) == 0 {
		slices.Sort(page.names)
		page.done(Scanned{page.names[:min(len(page.names), page.limit)], page.more || len(page.names) > page.limit, page.work / namesPerRead}, true)
		return
	}
	if !s.Serves() {
		page.fail()
		return
	}
	window := deleted[:min(len(deleted), s.host.Limits().ScanWindow)]
	if slices.ContainsFunc(window, func(name string) bool { return s.copy.Expiry.ExpiresBy(name, page.expired) }) {
		for _, name := range window {
			s.copy.Expiry.Hasten(name, expiry.ForListing)
		}
		s.awaitSweep(page, deleted)
		return
	}
	page.work += len(window) * namesPerRead
	var overdue []string // by a quorum's word, because this copy's tombstone isn't synced yet
	open, failed := len(window), false
	next := func() {
		switch rest := deleted[len(window):]; {
		case failed:
			page.fail()
		case len(overdue) > 0:
			s.awaitSweep(page, append(overdue, rest...))
		default:
			s.confirmDeletes(page, rest)
		}
	}
	for _, name := range window {
		s.copy.Read(name, register.Tag{}, s.host.Now()+scanReadTimeout, func(r register.Result) {
			switch v := r.Version; {
			case r.Status != register.OK:
				failed = true
			case v.Value.Expires != 0 && v.Value.Expires <= page.expired:
				overdue = append(overdue, name)
			case !v.Tag.IsZero() && !v.Value.Deleted:
				page.names = append(page.names, name) // it has been written again
			}
			if open--; open == 0 {
				s.host.After(0, next) // a read's callback must not call into the copy
			}
		})
	}
}

// awaitSweep puts confirmDeletes off for a moment, because some of the names have yet to be deleted.
func (s *Shard) awaitSweep(page *scanPage, deleted []string) {
	if s.host.Now() >= page.deadline {
		page.fail()
		return
	}
	s.host.After(sweepPollEvery, func() { s.confirmDeletes(page, deleted) })
}
