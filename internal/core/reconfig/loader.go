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
// every load of the value, as a slow disk would. So nothing that needs it goes ahead without it.
// The copy asks the other members for their versions meanwhile (damage.go).
//
// A catch-up can't wait for that, since those members answer once they have caught up. Nor can a salvage, since they are gone.
// Nor should a fill, since its shard may be short of a copy. After a lasting refusal
// each is told that the value is unreadable, and takes the tag alone. This copy doesn't call the value
// damaged. So it supplies it if the error passes, and doesn't leave before it has (damage.go).
// If the refused value is the one that such a tag displaces, its bytes go under "lost+found/" unread.

// Loader reads values from the disk, for work that must not wait for ever on a read that the disk refuses.
type Loader struct {
	*local
	saved *Saved

	refused map[string]refusal // in this era
}

func (ld *Loader) endEra() { ld.refused = nil }

// refusal is the host's latest report of an error.
type refusal struct {
	tag     register.Tag
	at      time.Duration
	lasting bool
}

// refusalLapses ends a refusal that the host has stopped reporting.
const refusalLapses = 5 * time.Second

func (ld *Loader) noteRefusal(name string, tag register.Tag, lasting bool) {
	if ld.refused == nil {
		ld.refused = map[string]refusal{}
	}
	r := refusal{tag, ld.host.Now(), lasting}
	ld.refused[name] = r
	ld.after(refusalLapses, func() {
		if ld.refused[name] == r {
			delete(ld.refused, name)
		}
	})
}

// Refuses reports whether the disk is refusing the named object's latest value.
func (ld *Loader) Refuses(name string) bool {
	r, ok := ld.refused[name]
	return ok && ld.copy != nil && r.tag == ld.copy.Entry(name).Tag
}

func (ld *Loader) longRefused(name string) bool { return ld.Refuses(name) && ld.refused[name].lasting }

// anyLongRefused reports whether some error has lasted.
func (ld *Loader) anyLongRefused() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(ld.refused)), ld.longRefused)
}

// loadToDisplace calls done once, with the tag of a version of the named object and a way to save that version
// under "lost+found/" at once. It doesn't wait for a value that has long been refused, which is saved unread.
func (ld *Loader) loadToDisplace(name string, unreadable register.Tag, done func(tag register.Tag, save func())) {
	ended := false
	ld.LoadInEra([]string{name}, func(versions []register.Version) {
		if v := versions[0]; !ended {
			ended = true
			done(v.Tag, func() { ld.saved.KeepDisplaced(name, v, unreadable) })
		}
	})
	var poll func()
	poll = func() {
		switch {
		case ended:
		case ld.longRefused(name):
			ended = true
			done(ld.copy.Entry(name).Tag, func() { ld.saved.keepDisplacedUnread(name, unreadable) })
		default:
			ld.after(timing.Retry, poll)
		}
	}
	poll()
}

// LoadUnlessRefused is LoadInEra for a request that its sender repeats. It does nothing while one of the
// values has long been refused, since the host keeps every load that it puts off, and stops when they are too many.
func (ld *Loader) LoadUnlessRefused(names []string, done func([]register.Version)) {
	if !slices.ContainsFunc(names, ld.longRefused) {
		ld.LoadInEra(names, done)
	}
}

// loadForFetch is LoadUnlessRefused, but does not keep a catch-up waiting for values that have long been refused.
// Those come as if they were damaged, and are listed in refused.
//
// Nor does it keep a new member waiting for a client's value. A record or a saved version that came as a tag alone could be given up.
func (ld *Loader) loadForFetch(by quorum.ServerID, m *Fetch, names []string, done func(versions []register.Version, refused []string)) {
	members := ld.record.View.Current
	joins := !members.Has(by) || members.IsStandIn(by)
	ld.loadWithout(names, func(name string) bool {
		return ld.longRefused(name) && (m.CatchUp || joins && ld.Serves() && !register.Reserved(name) && !strings.HasPrefix(name, LostAndFoundFolder))
	}, done)
}

// LoadForSalvage is the same for a salvage, and gives up on a value even while it is being loaded. A salvage may
// have little time, so the wait for one value will do for the rest. It calls done at most once.
func (ld *Loader) LoadForSalvage(names []string, done func(versions []register.Version, refused []string)) {
	ended, passed := false, map[string]bool{}
	passesOver := func(name string) bool { return !passed[name] && ld.Refuses(name) && ld.anyLongRefused() }
	load := func() {
		for _, name := range names {
			passed[name] = passed[name] || passesOver(name)
		}
		ld.loadWithout(names, func(name string) bool { return passed[name] && ld.Refuses(name) }, func(versions []register.Version, refused []string) {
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
			ld.after(timing.Retry, poll)
		}
	}
	load()
	ld.after(timing.Retry, poll)
}

func (ld *Loader) loadWithout(names []string, skip func(name string) bool, done func(versions []register.Version, refused []string)) {
	var wanted, refused []string
	versions := make([]register.Version, len(names))
	for i, name := range names {
		if skip(name) {
			versions[i], refused = register.Version{Tag: ld.copy.Entry(name).Tag, Value: register.Value{Damaged: true}}, append(refused, name)
		} else {
			wanted = append(wanted, name)
		}
	}
	ld.LoadUnlessRefused(wanted, func(loaded []register.Version) {
		for i := range versions {
			if !versions[i].Value.Damaged {
				versions[i], loaded = loaded[0], loaded[1:]
			}
		}
		done(versions, refused)
	})
}
