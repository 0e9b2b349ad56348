package store

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/wait"
)

// segment is one file of the log. Segments are written in the order of their numbers, from 1,
// and each by one start of the server. A file that is used again gets a new number first.
type segment struct {
	number  uint32
	file    vfs.File
	size    int64          // of the file; guarded by the index's lock
	readers sync.WaitGroup // added to under the index's lock
}

func (seg *segment) readAt(b []byte, offset int64) (int, error) {
	n, err := seg.file.ReadAt(b, offset)
	return n, ofOpenFile(err)
}

const segmentSuffix = ".log"

func (f folder) segmentPath(number uint32) string {
	return f.path(storeDir, fmt.Sprintf("%08d%s", number, segmentSuffix))
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.segment, q.segment), cmp.Compare(p.offset, q.offset))
}

// supply hands out the next segment. Overwriting a file costs far less than extending
// one, in both the page cache and the file system's journal, so it keeps a few emptied ones.
type supply struct {
	wanted wait.Signal // the segment that is being written is half full

	naming sync.Mutex // held while a file gets its name, which takes a sync
	last   uint32     // the highest number so far

	sync.Mutex            // never held while waiting for the disk
	spares     []*segment // in order; their names are durable
}

// openSegments opens every file of the log, and returns them in order.
func (s *Store) openSegments() (all []*segment, err error) {
	names, err := s.fs.List(s.path(storeDir))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		seg := &segment{number: uint32(number)}
		if seg.file, err = s.fs.Open(s.path(storeDir, name)); err != nil {
			return nil, err
		}
		s.index.segments[seg.number], s.supply.last = seg, max(s.supply.last, seg.number)
		info, err := seg.file.Stat()
		if err != nil {
			return nil, err
		}
		seg.size, all = info.Size(), append(all, seg)
	}
	slices.SortFunc(all, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	return all, nil
}

// nextSegment adds a segment to the log, for the writer. It waits for the disk only if no spare is ready.
func (s *Store) nextSegment() (*segment, error) {
	seg := s.supply.take()
	for ; seg == nil; seg = s.supply.take() {
		if err := s.addNewSpare(); err != nil {
			return nil, err
		}
	}
	s.index.Lock()
	defer s.index.Unlock()
	s.index.segments[seg.number] = seg
	return seg, nil
}

func (p *supply) take() (seg *segment) {
	p.Lock()
	defer p.Unlock()
	if len(p.spares) > 0 {
		seg, p.spares = p.spares[0], p.spares[1:]
	}
	return seg
}

func (p *supply) count() int {
	p.Lock()
	defer p.Unlock()
	return len(p.spares)
}

// provide is a goroutine that has a spare ready before the writer needs it, so that no commit waits for a sync of the folder.
func (s *Store) provide() {
	for {
		select {
		case <-s.supply.wanted:
			_ = s.addNewSpare() // health reports a failure
		case <-s.stop:
			return
		case <-s.health.failed:
			return
		}
	}
}

// addNewSpare makes one, unless there is one by the time that it has its turn.
func (s *Store) addNewSpare() error {
	s.supply.naming.Lock()
	defer s.supply.naming.Unlock()
	if s.supply.count() > 0 {
		return nil
	}
	return s.health.change(func() error { return s.nameSpare(nil) })
}

// nameSpare gives the next number to the closed file of old, or to a new file. The caller holds supply.naming.
func (s *Store) nameSpare(old *segment) (err error) {
	s.supply.last++
	seg := &segment{number: s.supply.last}
	if old != nil {
		if err := s.fs.Rename(s.segmentPath(old.number), s.segmentPath(seg.number)); err != nil {
			return err
		}
		seg.size = old.size
	}
	if seg.file, err = s.fs.OpenReadWrite(s.segmentPath(seg.number), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := s.sub(storeDir).sync(); err != nil {
		return cmp.Or(err, seg.file.Close())
	}
	s.supply.Lock()
	defer s.supply.Unlock()
	s.supply.spares = append(s.supply.spares, seg)
	return nil
}

// retire takes a segment out of the log. No head may point into it, and no start may need to replay it.
func (s *Store) retire(seg *segment, keep bool) error {
	s.index.Lock()
	delete(s.index.segments, seg.number)
	s.index.Unlock()
	seg.readers.Wait()
	if err := cmp.Or(s.health.refused(seg.file.Close()), s.health.err()); err != nil {
		return err
	}
	// A file that has gone missing can't be used again, and needn't be removed.
	if _, err := s.fs.Stat(s.segmentPath(seg.number)); err != nil {
		return s.health.refused(err)
	}
	if keep && s.supply.count() < maxSpares {
		s.supply.naming.Lock()
		defer s.supply.naming.Unlock()
		return s.health.change(func() error { return s.nameSpare(seg) })
	}
	return s.health.change(func() error { return s.fs.Remove(s.segmentPath(seg.number)) })
}

// dropSpares gives their space back. A new file has none to give, and stays.
func (s *Store) dropSpares() (err error) {
	isNew := func(seg *segment) bool { return seg.size == 0 }
	s.supply.Lock()
	used := slices.DeleteFunc(slices.Clone(s.supply.spares), isNew)
	s.supply.spares = slices.DeleteFunc(s.supply.spares, func(seg *segment) bool { return !isNew(seg) })
	s.supply.Unlock()
	for _, seg := range used {
		err = cmp.Or(err, s.retire(seg, false))
	}
	return err
}

// closeSegments waits for readers, and leaves them nothing to read.
func (s *Store) closeSegments() (err error) {
	s.index.Lock()
	all := s.supply.spares
	for _, seg := range s.index.segments {
		all = append(all, seg)
	}
	s.index.segments = nil
	s.index.Unlock()
	for _, seg := range all {
		seg.readers.Wait()
		err = cmp.Or(err, seg.file.Close())
	}
	return err
}
