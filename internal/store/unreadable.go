package store

import (
	"errors"
	"maps"
	"sync"

	"github.com/theseus-mem/theseus/internal/bufpool"
)

// An I/O error under a value may be a bad sector, or may pass. The value is neither returned nor called
// damaged, since the node would then give up what may be the last copy. It is unreadable: the store
// keeps its bytes and tries them again, and its readers wait, as they would for a slow disk. Meanwhile
// the owner fetches the value from a peer, and puts it again. See journal/bugs/store-bad-sector-crash-loop.md.

// UnreadableError is what Get returns for such a value. It is no failure of the disk.
type UnreadableError struct {
	// Over is closed once the value has been read, replaced or removed.
	Over <-chan struct{}
}

func (*UnreadableError) Error() string { return "the disk gives an I/O error for a value" }

func isUnreadable(err error) bool {
	_, is := errors.AsType[*UnreadableError](err)
	return is
}

// unreadables has the values that are unreadable now, and the pages where any has been since the start.
type unreadables struct {
	sync.Mutex
	values map[object]unreadable
	pages  map[place]bool
	fresh  bool // a page has been added since the last tick
	ticks  int
}

type unreadable struct {
	head  head
	since int // in ticks
	over  chan struct{}
}

// known spares the device, which may take seconds to refuse a read.
func (u *unreadables) known(o object, h head) error {
	u.Lock()
	defer u.Unlock()
	if v, ok := u.values[o]; ok && v.head == h {
		return &UnreadableError{v.over}
	}
	return nil
}

func (u *unreadables) end(ended func(object, head) bool) {
	u.Lock()
	defer u.Unlock()
	maps.DeleteFunc(u.values, func(o object, v unreadable) bool {
		over := ended(o, v.head)
		if over {
			close(v.over)
		}
		return over
	})
}

// worn reports whether a segment's file should not be used again.
func (u *unreadables) worn(segment uint32) bool {
	u.Lock()
	defer u.Unlock()
	for page := range u.pages {
		if page.segment == segment {
			return true
		}
	}
	return false
}

// noteUnreadable fails the store if nobody can fetch the value, or if the errors are too many to be bad sectors.
func (s *Store) noteUnreadable(o object, h head, why error) error {
	u, page := &s.unreadables, place{h.at.segment, h.at.offset / pageSize}
	u.Lock()
	if s.opts.Unreadable == nil || !u.pages[page] && len(u.pages) >= maxBadPages {
		u.Unlock()
		return s.health.refused(why)
	}
	v, known := u.values[o]
	if !known {
		v.over = make(chan struct{})
	}
	first := !u.pages[page]
	u.values[o], u.pages[page], u.fresh = unreadable{h, u.ticks, v.over}, true, u.fresh || first
	u.Unlock()
	if first || !known { // an operator may need the name, even if it is only another for the same bytes
		s.opts.Logger.Warn("the disk can't read a value; fetching it from another copy", "shard", o.shard, "name", o.name, "reason", why)
	}
	s.endReplaced() // by a commit during the read
	s.opts.Unreadable(o.shard, o.name, h.tag, false)
	return &UnreadableError{v.over}
}

// endReplaced follows each commit.
func (s *Store) endReplaced() {
	s.index.RLock()
	defer s.index.RUnlock()
	s.unreadables.end(func(o object, h head) bool { return s.index.get(o) != h })
}

// retryUnreadable reads the values again, in any order until one is refused, and reports the rest once more.
func (s *Store) retryUnreadable() error {
	u := &s.unreadables
	u.Lock()
	values, fresh := maps.Clone(u.values), u.fresh
	u.fresh, u.ticks = false, u.ticks+1
	u.Unlock()
	if fresh {
		s.last.age = checkpointTicks // a checkpoint takes the page out of the tail, which a start must read
	}
	refused := false
	for o, v := range values {
		if refused = refused || s.stillRefuses(v.head); !refused {
			u.end(func(other object, h head) bool { return other == o && h == v.head })
		} else if age := u.ticks - v.since; age != lastingTicks || !s.rebuildUnreadable(o, v.head) {
			s.opts.Unreadable(o.shard, o.name, v.head.tag, age >= lastingTicks)
		}
	}
	return nil
}

// rebuildUnreadable is for a value that no peer has supplied. It reports whether the value has been replaced.
func (s *Store) rebuildUnreadable(o object, h head) bool {
	s.index.RLock()
	seg := s.index.pin(h)
	s.index.RUnlock()
	if seg == nil {
		return false
	}
	defer seg.readers.Done()
	if data := make([]byte, h.size); s.rebuild(seg, h, data) {
		s.keepRebuilt(o, h, data)
	}
	return s.unreadables.known(o, h) == nil
}

func (s *Store) stillRefuses(h head) bool {
	s.index.RLock()
	seg := s.index.pin(h)
	s.index.RUnlock()
	if seg == nil {
		return false
	}
	defer seg.readers.Done()
	data := bufpool.Get(int(h.size))
	defer bufpool.Put(data)
	_, err := s.readWatched(seg, data, h.at.offset)
	return isBadSector(err)
}

// Unreadable counts the values that the disk refuses to read, and that have not been replaced.
func (s *Store) Unreadable() int {
	s.unreadables.Lock()
	defer s.unreadables.Unlock()
	return len(s.unreadables.values)
}
