package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A newcomer copies every value, so a swap leaves a copy that has just been read. A removal doesn't, and those who stay
// may have damage that nobody has noticed. So they read their values, and until then don't let a leaver drop its copy.

// noteShrink is told of the view before the current one.
func (s *Shard) noteShrink(before quorum.View) {
	view := s.record.View
	shrinks := len(view.Newest().Members) < len(before.Newest().Members) && !Overrules(view, before.Newest().Number)
	if shrinks && s.copy != nil && view.Newest().Has(s.self) && !s.copy.rereading {
		s.copy.rereading = true
		s.reread(s.copy, "")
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
			if c.rereading = more; more {
				s.reread(c, after)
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
