package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A page of the tail that can't be read may hide a commit. If the error passes, such as an outage of storage that servers
// share, calling that damage would cost sound disks their votes. So a start fails, until there is evidence that the error
// lasts: the same page in several starts in a row, while the rest of the disk works. See journal/bugs/store-bad-sector-in-tail.md.

// badSectorsFile counts the starts that have failed in a row, and lists the last one's bad pages. A start that succeeds removes it.
const badSectorsFile = "bad-sectors"

// badSectors has the pages of the log that could not be read, in order.
type badSectors struct {
	pages []place
	err   error
	sound int // pages that could be read
}

// readAroundBadSectors reads a whole segment, with zeros for the pages that can't be read. It adds those to bad.
func (s *Store) readAroundBadSectors(seg *segment, bad *badSectors) ([]byte, error) {
	data := make([]byte, seg.size)
	n, err := seg.readAt(data, 0)
	if !isBadSector(err) {
		bad.sound += n / pageSize
		return data[:n], s.health.refused(err)
	}
	for offset := 0; offset < len(data); offset += pageSize {
		page := data[offset:min(offset+pageSize, len(data))]
		clear(page)
		err := retryRead(func() error {
			_, err := seg.readAt(page, int64(offset))
			return err
		})
		if isBadSector(err) {
			clear(page)
			bad.pages, bad.err = append(bad.pages, place{seg.number, uint32(offset)}), err
		} else if err := s.health.refused(err); err != nil {
			return nil, err
		} else {
			bad.sound++
		}
	}
	return data, nil
}

// reach reports whether a bad page lies at or beyond p.
func (b badSectors) reach(p place) bool {
	return slices.ContainsFunc(b.pages, func(page place) bool { return place{page.segment, page.offset + pageSize - 1}.compare(p) >= 0 })
}

// refuseStart returns ErrDamaged if the pages are bad for good, and otherwise fails the store.
func (s *Store) refuseStart(bad badSectors) error {
	starts, before := s.readBadSectors()
	if !slices.ContainsFunc(bad.pages, func(page place) bool { return slices.Contains(before, page) }) {
		starts = 0
	}
	if starts+1 >= badSectorStarts {
		time.Sleep(lastingTicks * s.opts.tick) // starts may follow each other at once
	}
	refuses := func(page place) bool { return s.stillRefuses(head{at: page, size: pageSize}) }
	if bad.sound > 0 && len(bad.pages) <= maxBadPages && s.health.err() == nil && s.writeBadSectors(starts+1, bad.pages) == nil &&
		starts+1 >= badSectorStarts && slices.ContainsFunc(bad.pages, refuses) {
		return because(ErrDamaged, "%d starts in a row could not read a part of %s that may hold a commit", starts+1, s.segmentPath(bad.pages[0].segment))
	}
	return s.health.refused(bad.err)
}

// writeBadSectors also reads the file back from the device, which shows that the disk works otherwise.
func (f folder) writeBadSectors(starts int, pages []place) error {
	b := be.AppendUint32(nil, uint32(starts))
	for _, page := range pages {
		b = be.AppendUint32(be.AppendUint32(b, page.segment), page.offset)
	}
	b = be.AppendUint32(b, checksum(b))
	file, err := f.fs.Create(f.path(storeDir, badSectorsFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(b)
	if err = cmp.Or(err, file.Sync(), f.sub(storeDir).sync()); err == nil {
		dropCached(file)
		_, err = file.ReadAt(b, 0)
	}
	if err = cmp.Or(err, file.Close()); err != nil {
		f.forgetBadSectors()
	}
	return err
}

// readBadSectors takes a file that it can't read for none.
func (f folder) readBadSectors() (starts int, pages []place) {
	b, err := f.sub(storeDir).read(badSectorsFile)
	if err != nil || len(b) < 8 || len(b)%8 != 0 || checksum(b[:len(b)-4]) != be.Uint32(b[len(b)-4:]) {
		return 0, nil
	}
	r := reader{rest: b[:len(b)-4]}
	for starts = int(r.uint32()); len(r.rest) > 0; {
		pages = append(pages, place{r.uint32(), r.uint32()})
	}
	return starts, pages
}

// forgetBadSectors may fail, since a later start that meets the same pages has much the same evidence.
func (f folder) forgetBadSectors() { _ = f.fs.Remove(f.path(storeDir, badSectorsFile)) }

// writtenOff reports whether some bytes of a set-aside disk lie on a page for which it was set aside.
func (s *Store) writtenOff(at place, size uint32) bool {
	return badSectors{pages: s.lostPages}.covers(at, size)
}

// covers reports whether some of these bytes lie on a bad page.
func (b badSectors) covers(at place, size uint32) bool {
	return slices.ContainsFunc(b.pages, func(page place) bool {
		return page.segment == at.segment && page.offset < at.offset+size && at.offset < page.offset+pageSize
	})
}

// readSegment is for scavenging. Only the pages that are written off may be unreadable, or any few of a set-aside disk.
func (s *Store) readSegment(seg *segment) ([]byte, error) {
	var bad badSectors
	data, err := s.readAroundBadSectors(seg, &bad)
	if s.readAround != nil && len(s.readAround.pages)+len(bad.pages) <= maxBadPages {
		s.readAround.pages, s.readAround.err = append(s.readAround.pages, bad.pages...), cmp.Or(bad.err, s.readAround.err)
	} else if err == nil && slices.ContainsFunc(bad.pages, func(page place) bool { return !s.writtenOff(page, pageSize) }) {
		err = s.health.refused(bad.err)
	}
	return data, err
}
