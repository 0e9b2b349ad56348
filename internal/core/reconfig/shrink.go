package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A newcomer copies every value, so a swap leaves a copy that has just been read. A removal doesn't, and those who stay
// may have damage that nobody has noticed. So they read their values, and until then don't let a leaver drop its copy.
//
// The duty is saved with the view that brings it. What the reading finds is known only in memory, so the
// duty ends only once all damage is repaired. Until then each start reads the copy again.

// rereadState is how far this process has got with Record.OwesReread.
type rereadState int

const (
	rereadNotBegun rereadState = iota
	rereadUnderWay
	rereadDone
)

// noteShrink is told of the view that is about to be entered, and returns its Record.OwesReread.
func (s *Shard) noteShrink(view quorum.View) bool {
	if s.copy == nil {
		return false
	}
	before := s.record.View.Newest()
	if len(view.Newest().Members) >= len(before.Members) || Overrules(view, before.Number) || !view.Newest().Has(s.self) {
		return s.record.OwesReread && !s.readClean()
	}
	if s.copy.reread == rereadDone {
		s.copy.reread = rereadNotBegun
	}
	return true
}

// mustReread reports whether the copy may have damage that a leaver has yet to hear of.
func (s *Shard) mustReread() bool { return s.record.OwesReread && s.copy.reread != rereadDone }

func (s *Shard) readClean() bool { return s.copy.reread == rereadDone && s.copy.Damaged() == 0 }

func (s *Shard) beginReread() {
	if s.record.OwesReread && s.votes() && s.copy.reread == rereadNotBegun {
		s.copy.reread = rereadUnderWay
		s.reread(s.copy, "")
	}
}

// endReread leaves a copy with damage to the next change of view, or the next start.
func (s *Shard) endReread() {
	if s.copy.reread = rereadDone; s.readClean() {
		s.record.OwesReread = false
		s.save() // which follows the repairs to the disk
	}
}

// reread reads the values beyond a name, a chunk in each turn. It goes on through changes of view.
func (s *Shard) reread(c *Copy, after string) {
	s.host.Pace(func() background.Work {
		if c != s.copy {
			return background.Work{}
		}
		most := s.host.Limits()
		entries, more := c.Entries(after, most.FetchNames, func(register.Entry) bool { return true })
		var names []string
		bytes := 0
		for _, e := range entries {
			if bytes >= most.FetchBytes {
				more = true
				break
			}
			if after = e.Name; !e.Deleted {
				names, bytes = append(names, e.Name), bytes+e.Size
			}
		}
		next := func(versions []register.Version) {
			for i, v := range versions {
				if v.Value.Damaged && c == s.copy {
					s.ValueDamaged(names[i], v.Tag)
				}
			}
			if more {
				s.reread(c, after)
			} else if c == s.copy {
				s.endReread()
			}
		}
		if len(names) == 0 {
			s.host.After(0, func() { next(nil) })
		} else {
			s.host.LoadMany(names, next)
		}
		return background.Work{Objects: len(names), Bytes: bytes}
	})
}
