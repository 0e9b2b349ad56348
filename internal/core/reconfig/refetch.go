package reconfig

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A disk may refuse to read a value, with an error that may pass. That is not damage: the host puts off
// every load of the value, as a slow disk would. So nothing that needs it goes ahead without it, be it a fill
// or a drain. The copy asks the other members for their versions meanwhile.
//
// A catch-up can't wait for that, since those members answer once they have caught up. Nor can a salvage, since they are gone.
// After a lasting refusal it is told that the value is unreadable, and takes the tag alone. This copy doesn't call the value
// damaged. So it supplies it if the error passes, and doesn't leave before it has (unreadable.go).
// If the refused value is the one that such a tag displaces, its bytes go under "lost+found/" unread.
//
// Invariant: the bytes on this disk are replaced only by the same version or a newer one, or given
// up because every majority has a member with an older one. The write has then not finished.

// maxRefetches bounds a shard's surveys. The host reports a value again for as long as it is unreadable.
const maxRefetches = 8

// ValueUnreadable says that the disk refuses to read a version's value. Only if that is lasting may the value be given up.
func (s *Shard) ValueUnreadable(name string, tag register.Tag, lasting bool) {
	s.noteRefusal(name, tag, lasting)
	if !s.Serves() || s.copy.Entry(name).Tag != tag || len(s.refetching) >= maxRefetches || slices.Contains(s.refetching, name) {
		return
	}
	era, view, found := s.viewState, s.record.View, false
	era.refetching = append(era.refetching, name)
	take := func(o Object) (older bool) {
		if o.Name != name || o.Version.Tag.Less(tag) {
			return true
		}
		if found = true; o.Version.Tag == tag {
			s.copy.MarkDamaged(name, tag) // only so that the pull, which keeps o next, writes it again
		}
		return false
	}
	enough := func(pulled quorum.Set) bool {
		return found || view.Current.MeetsEveryMajority(func(id quorum.ServerID) bool { return id != s.self && pulled.Has(id) })
	}
	s.Survey([]register.Entry{s.copy.Entry(name)}, enough, take, func(ok bool) {
		era.refetching = slices.DeleteFunc(era.refetching, func(other string) bool { return other == name })
		// No write has put a displaced version on a majority, so the others' lack of it shows nothing.
		unshared := ok && !found && view.Current.Disproves(func(id quorum.ServerID) bool { return id != s.self })
		if unshared && lasting && !view.Joint() && !strings.HasPrefix(name, LostAndFoundFolder) {
			s.copy.GiveUp(name, tag) // so that it is retracted
		}
	})
}

// refusal is the host's latest report of an error.
type refusal struct {
	tag     register.Tag
	at      time.Duration
	lasting bool
}

// refusalLapses ends a refusal that the host has stopped reporting.
const refusalLapses = 5 * time.Second

func (s *Shard) noteRefusal(name string, tag register.Tag, lasting bool) {
	if s.refused == nil {
		s.refused = map[string]refusal{}
	}
	r := refusal{tag, s.host.Now(), lasting}
	s.refused[name] = r
	s.after(refusalLapses, func() {
		if s.refused[name] == r {
			delete(s.refused, name)
		}
	})
}

// Refuses reports whether the disk is refusing the named object's latest value.
func (s *Shard) Refuses(name string) bool {
	r, ok := s.refused[name]
	return ok && s.copy != nil && r.tag == s.copy.Entry(name).Tag
}

func (s *Shard) longRefused(name string) bool { return s.Refuses(name) && s.refused[name].lasting }

// anyLongRefused reports whether some error has lasted.
func (s *Shard) anyLongRefused() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.refused)), s.longRefused)
}

// loadToDisplace calls done once, with the tag of a version of the named object and a way to save that version
// under "lost+found/" at once. It doesn't wait for a value that has long been refused, which is saved unread.
func (s *Shard) loadToDisplace(name string, done func(tag register.Tag, save func())) {
	ended := false
	s.LoadInEra([]string{name}, func(versions []register.Version) {
		if v := versions[0]; !ended {
			ended = true
			done(v.Tag, func() { s.SaveDisplaced(name, v) })
		}
	})
	var poll func()
	poll = func() {
		switch {
		case ended:
		case s.longRefused(name):
			ended = true
			done(s.copy.Entry(name).Tag, func() { s.saveUnread(name) })
		default:
			s.after(timing.Retry, poll)
		}
	}
	poll()
}

// LoadUnlessRefused is LoadInEra for a request that its sender repeats. It does nothing while one of the
// values has long been refused, since the host keeps every load that it puts off, and stops when they are too many.
func (s *Shard) LoadUnlessRefused(names []string, done func([]register.Version)) {
	if !slices.ContainsFunc(names, s.longRefused) {
		s.LoadInEra(names, done)
	}
}

// loadForFetch is LoadUnlessRefused, but does not keep a catch-up waiting for values that have long been refused.
// Those come as if they were damaged, and are listed in refused.
func (s *Shard) loadForFetch(m *Fetch, names []string, done func(versions []register.Version, refused []string)) {
	s.loadWithout(names, func(name string) bool { return m.CatchUp && s.longRefused(name) }, done)
}

// LoadForSalvage is the same for a salvage, and gives up on a value even while it is being loaded. A salvage may
// have little time, so the wait for one value will do for the rest. It calls done at most once.
func (s *Shard) LoadForSalvage(names []string, done func(versions []register.Version, refused []string)) {
	ended, passed := false, map[string]bool{}
	passesOver := func(name string) bool { return !passed[name] && s.Refuses(name) && s.anyLongRefused() }
	load := func() {
		for _, name := range names {
			passed[name] = passed[name] || passesOver(name)
		}
		s.loadWithout(names, func(name string) bool { return passed[name] && s.Refuses(name) }, func(versions []register.Version, refused []string) {
			if !ended {
				ended = true
				done(versions, refused)
			}
		})
	}
	var poll func()
	poll = func() {
		if !ended && slices.ContainsFunc(names, passesOver) {
			load()
		}
		if !ended {
			s.after(timing.Retry, poll)
		}
	}
	load()
	s.after(timing.Retry, poll)
}

func (s *Shard) loadWithout(names []string, skip func(name string) bool, done func(versions []register.Version, refused []string)) {
	var wanted, refused []string
	versions := make([]register.Version, len(names))
	for i, name := range names {
		if skip(name) {
			versions[i], refused = register.Version{Tag: s.copy.Entry(name).Tag, Value: register.Value{Damaged: true}}, append(refused, name)
		} else {
			wanted = append(wanted, name)
		}
	}
	s.LoadUnlessRefused(wanted, func(loaded []register.Version) {
		for i := range versions {
			if !versions[i].Value.Damaged {
				versions[i], loaded = loaded[0], loaded[1:]
			}
		}
		done(versions, refused)
	})
}
