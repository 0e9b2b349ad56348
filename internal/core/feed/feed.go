package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// Feed is the changes of one copy. Its owner must call Synced for each, and Heard and ViewChanged.
type Feed struct {
	host    register.Host
	reg     *register.Replica
	owner   Owner
	log     *changeLog // nil unless a prefix is being followed
	waiting map[string][]*waiter
	tallies map[string]*tally // of the watched objects that have changed lately; nil if there are none
}

// Owner says whether the copy may coordinate reads, and whether they may return a version without asking another region.
type Owner interface {
	Serves() bool
	MayShow(register.Entry) bool
}

type waiter struct {
	changed func()
	above   register.Tag
	agreed  func(register.Version) // nil for an Await
}

// New returns a feed that nobody follows yet.
func New(host register.Host, reg *register.Replica, owner Owner) *Feed {
	return &Feed{host: host, reg: reg, owner: owner, waiting: map[string][]*waiter{}}
}

// Await calls then once the copy holds a new version of the named object, or else after wait.
func (f *Feed) Await(name string, wait time.Duration, then func()) {
	f.wait(name, wait, &waiter{changed: then})
}

// AwaitAgreed is Await, except that it calls agreed instead if a read could have returned the new version, and that is above known.
func (f *Feed) AwaitAgreed(name string, known register.Tag, wait time.Duration, then func(), agreed func(register.Version)) {
	f.wait(name, wait, &waiter{then, known, agreed})
}

func (f *Feed) wait(name string, wait time.Duration, w *waiter) {
	f.waiting[name] = append(f.waiting[name], w)
	f.host.After(wait, func() {
		if len(f.take(name, func(other *waiter) bool { return other == w })) > 0 {
			w.changed()
		}
	})
}

// take removes some of an object's waiters, and returns them.
func (f *Feed) take(name string, which func(*waiter) bool) (taken []*waiter) {
	rest := slices.DeleteFunc(f.waiting[name], func(w *waiter) bool {
		if !which(w) {
			return false
		}
		taken = append(taken, w)
		return true
	})
	if len(rest) == 0 {
		delete(f.waiting, name)
	} else {
		f.waiting[name] = rest
	}
	return taken
}

// Awaited reports whether an Await of the named object is waiting.
func (f *Feed) Awaited(name string) bool { return len(f.waiting[name]) > 0 }

// Wake ends every Await of the named object.
func (f *Feed) Wake(name string) {
	for _, w := range f.take(name, func(*waiter) bool { return true }) {
		w.changed()
	}
}

// WakeAll ends every Await and Follow.
func (f *Feed) WakeAll() {
	for _, name := range slices.Sorted(maps.Keys(f.waiting)) {
		f.Wake(name)
	}
	if f.log != nil {
		for _, w := range f.log.followers {
			for len(w.requests) > 0 {
				f.answer(w, 0)
			}
		}
	}
}

// Synced notes that the copy holds a new version, and answers those who were waiting for that.
func (f *Feed) Synced(e register.Entry) {
	for _, w := range f.take(e.Name, func(w *waiter) bool { return w.agreed == nil }) {
		w.changed()
	}
	if t := f.tallyOf(e.Name); t != nil {
		f.voteFor(t, e)
	}
}

// hint tells watchers to read an object.
func (f *Feed) hint(e register.Entry) {
	f.Wake(e.Name)
	f.append(change{Entry: e})
}

// publish gives watchers a version that a read could have returned. It keeps the value.
func (f *Feed) publish(name string, v register.Version) {
	for _, w := range f.take(name, func(w *waiter) bool { return w.agreed != nil && w.above.Less(v.Tag) }) {
		w.agreed(v)
	}
	f.append(change{entryOf(name, v), &v.Value})
}

func entryOf(name string, v register.Version) register.Entry {
	return register.Entry{Name: name, Tag: v.Tag, Size: len(v.Value.Data), Deleted: v.Value.Deleted}
}
