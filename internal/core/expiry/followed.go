package expiry

import (
	"maps"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Each object of a sequenced place needs an update to delete it, so a backlog of those may take minutes.
// The objects that watchers follow have a queue of their own, and don't wait for the rest.

// follows is what has lately been followed at this copy.
type follows struct {
	all      map[followed]*search
	prunedAt time.Duration
}

type followed struct{ place, prefix string }

// search is for the objects that were there before the follower.
type search struct {
	after string
	done  bool
	until time.Duration // when it is forgotten
}

// Follow must come before each update.Member.Replay, and searches one more page. Set sees to the objects that are written afterwards.
func (s *Schedule) Follow(name, prefix string) {
	f, key, now := &s.follows, followed{space.PlaceOf(name), prefix}, s.host.Now()
	if now-f.prunedAt >= timing.ChangeLog {
		f.prunedAt = now
		maps.DeleteFunc(f.all, func(_ followed, old *search) bool { return now >= old.until })
	}
	found := f.all[key]
	if found == nil || now >= found.until {
		found = &search{done: len(s.contended) == 0}
		f.all[followed{strings.Clone(key.place), strings.Clone(prefix)}] = found
	}
	if found.until = now + timing.ChangeLog; found.done {
		return
	}
	entries, more := s.reg.PlacePage(name, logs.Span{Prefix: prefix}, found.after)
	for _, entry := range entries {
		if e := s.byName[entry.Name]; e != nil && e.queue == &s.contended && register.InPlace(e.name, name) {
			e.moveTo(&s.followed, e.at)
		}
		found.after = entry.Name
	}
	found.done = !more
}

// ExpireFollowed is Expire for the objects that watchers follow.
func (s *Schedule) ExpireFollowed(limit int) (started int) { return s.expire(&s.followed, limit) }
