package update

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Replayed ends a Replay.
type Replayed struct {
	Status   register.Status
	Commits  []Commit // all that changed something in the span, in order, each with all of those changes
	Position Position // that they lead up to
	Reset    bool     // this member no longer has the commits that were asked for, so the caller needs a new snapshot
}

// follower is a Replay that waits for a commit.
type follower struct {
	*object
	span    logs.Span
	since   Position
	until   uint64
	checked bool           // a snapshot has shown that this member isn't behind
	done    func(Replayed) // nil once it has ended
}

// Replay reports the commits in a span of the named object's place, since a position. If there are none it waits for one, or for the place to reach
// the revision until, unless that is zero. After timing.Follow it makes sure that it has missed none, and answers anyway.
// With an until, versions may be left out that are replaced by then. done must not call back into the copy.
func (m *Member) Replay(name string, span logs.Span, since Position, until uint64, deadline time.Duration, done func(Replayed)) {
	f := &follower{object: m.open(m.Subject(name)), span: span, since: since, until: until, done: done}
	p, wait := f.place, min(timing.Follow, (deadline-m.host.Now())/2)
	p.replays++
	if p.followedUntil = m.host.Now() + timing.ChangeLog; len(p.followers) < m.limits.Followers {
		p.followers = append(p.followers, f)
	}
	if f.advance(); f.done == nil {
		return
	}
	if !p.known {
		wait = 0
	}
	f.later(wait, func() {
		if f.done == nil {
			return
		}
		m.Snapshot(Selection{Place: name, Covers: func(string) bool { return false }}, deadline, func(s State) {
			if f.checked = true; s.Status == register.OK {
				f.advance()
			} else if f.done != nil {
				f.end(Replayed{Status: s.Status})
			}
		})
	})
}

// Followed reports whether the named object's place has lately had a Replay.
func (m *Member) Followed(name string) bool {
	o := m.objects[m.Subject(name)]
	return o != nil && o.place != nil && m.host.Now() < o.place.followedUntil
}

func (f *follower) advance() {
	switch p := f.place; {
	case f.done == nil:
	case !f.inView(f.self):
		f.end(Replayed{Status: register.Moved})
	case !p.known:
	case f.since.Era == p.era && f.isPinned():
		f.end(f.take(p.pins.following(f.since.Revision, p.from)))
	case f.since.Era != p.era || f.since.Revision < p.from:
		f.end(Replayed{Reset: true})
	default:
		if r := f.take(after(p.history, f.since.Revision), p.revision); len(r.Commits) > 0 || r.Reset || f.checked || f.until != 0 && f.since.Revision >= f.until {
			f.end(r)
		}
	}
}

// isPinned reports whether the follower is behind the history, and the pins can lead it to a moment of the place.
func (f *follower) isPinned() bool {
	p := f.place
	return f.since.Revision < min(p.from, f.until) && p.pins.reachesBackTo(f.since.Revision) && p.pins.has(f.until)
}

// take moves the follower on through the commits that lead up to a revision, as far as one reply can take it.
func (f *follower) take(next []Commit, upTo uint64) (r Replayed) {
	room, mark := f.limits.Place.PageBytes, f.markName()
	for _, c := range next {
		if c.touchesMark(mark) && plant.Bug != "a follower is led into a closed place" {
			return Replayed{Reset: true}
		}
		if c = slices.DeleteFunc(slices.Clone(c), func(o Object) bool { return !f.span.Covers(o.Name) }); len(c) == 0 {
			continue
		}
		if room -= c.bytes(); room < 0 && len(r.Commits) > 0 {
			upTo = 0
			break
		}
		r.Commits, f.since.Revision = append(r.Commits, c), c.Revision()
	}
	f.since.Revision = max(f.since.Revision, upTo)
	r.Position = f.since
	return r
}

func (f *follower) end(r Replayed) {
	done := f.done
	f.place.followers = slices.DeleteFunc(f.place.followers, func(other *follower) bool { return other == f })
	f.done = nil
	f.place.replays--
	done(r)
}
