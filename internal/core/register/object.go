package register

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// summary is all that a copy remembers of a name at rest, when its value is synced.
type summary struct {
	latest  Tag // the newest version taken in, synced or not
	expires uint64
	size    int32
	deleted bool
	damaged bool // the disk can't read the latest value (damage.go)
}

// object is a name that is in use, or in the Cache.
type object struct {
	name string
	summary

	recentReads uint8              // for the Cache
	queue       *cacheQueue        // nil unless it is in the Cache
	cached      Value              // the latest, while it rests, if there is room
	home        map[string]*object // its Replica's objects

	*activity
}

// activity is an object's state while it is in use. It can be dropped whenever
// nothing is open or unsynced, at no cost but that of learning it again.
type activity struct {
	held Tag // the newest version synced

	// recent has values in tag order: the latest, unless it is only on disk,
	// and those that an open read may yet have to return. Without the older ones
	// a read of a hot object would chase its ever newer tag and never finish.
	recent      []sighting
	recentBytes int
	loading     bool
	copied      Tag // came in a bulk copy, whose whole message its value would keep alive

	peers  []*peer
	silent quorum.Set   // see noteSilence
	open   []*operation // oldest first

	reads, writes batch
	passed        []Version    // offers that went on to another member
	accepting     []acceptance // offers accepted here, to be answered once synced

	used  bool // since the last look at whether it can rest
	index int  // in Replica.busy
}

func (a *activity) coordinating() bool {
	return len(a.open) > 0 || a.reads.next != nil || a.writes.next != nil
}

// activate returns the named object, with an activity.
func (r *Replica) activate(name string) *object {
	o := r.objects[name]
	if o == nil {
		o = &object{name: name, summary: r.known.Get(name), home: r.objects}
		r.objects[name] = o
	}
	if o.activity != nil {
		o.used = true
		return o
	}
	o.activity = &activity{held: o.latest, index: len(r.busy)}
	r.busy = append(r.busy, o)
	if o.deleted || o.latest.IsZero() {
		o.remember(Version{Tag: o.latest, Value: Value{Deleted: o.deleted}})
	} else if o.cached.Data != nil {
		o.remember(Version{o.latest, r.cache.take(o)})
	}
	r.host.After(linger, func() { r.rest(o) })
	return o
}

// rest drops an activity that is no longer needed.
func (r *Replica) rest(o *object) {
	if r.closed {
		return
	}
	if o.used || o.loading || o.held != o.latest || o.coordinating() || !r.observer.Release(o.name) {
		o.used = false
		r.host.After(linger, func() { r.rest(o) })
		return
	}
	last := r.busy[len(r.busy)-1]
	r.busy[o.index], last.index = last, o.index
	r.busy = r.busy[:len(r.busy)-1]
	if v, ok := o.latestVersion(); ok && v.Value.Data != nil && v.Tag != o.copied {
		r.cache.add(o, v.Value)
	}
	r.noteRest(o.name)
	o.activity = nil
	o.leaveIfUnused()
}

func (o *object) leaveIfUnused() {
	if o.activity == nil && o.queue == nil {
		delete(o.home, o.name)
	}
}

// keep takes in a version whose tag is final, and saves it if it is the newest.
func (r *Replica) keep(o *object, v Version) {
	invariant.Check(!v.Value.Damaged, "a damaged value is never stored")
	o.remember(v)
	if o.damaged && o.latest == v.Tag {
		r.rewrite(o, v)
	}
	r.logStored(o, v.Tag)
	r.tellReaders(o, v.Tag)
	if !o.latest.Less(v.Tag) {
		return
	}
	r.index(Entry{Name: o.name, Tag: v.Tag, Size: len(v.Value.Data), Deleted: v.Value.Deleted, Expires: v.Value.Expires})
	tag := v.Tag
	r.host.Save(o.name, v, func() { r.synced(o, tag) })
}

func (r *Replica) synced(o *object, tag Tag) {
	if r.closed {
		return
	}
	o.held = tag
	r.sendAccepts(o)
	r.serve(o)
	r.observer.Synced(Entry{Name: o.name, Tag: tag, Size: int(o.size)})
	r.advance(o)
}

// load brings the latest value into memory.
func (r *Replica) load(o *object) {
	if _, ok := o.latestVersion(); ok || o.loading {
		return
	}
	o.loading = true
	r.host.Load(o.name, func(v Version) {
		if r.closed {
			return
		}
		o.loading = false
		if !v.Value.Damaged {
			o.remember(v)
		} else if r.MarkDamaged(o.name, v.Tag) {
			r.repair(o)
		}
		r.serve(o)
		r.advance(o)
	})
}

func (o *object) latestVersion() (Version, bool) {
	if n := len(o.recent); n > 0 && o.recent[n-1].Tag == o.latest {
		return o.recent[n-1].Version, true
	}
	return Version{}, false
}

// after returns the index in recent of the first version above tag.
func (a *activity) after(tag Tag) int {
	i, found := slices.BinarySearchFunc(a.recent, tag, func(v sighting, t Tag) int { return v.Tag.Compare(t) })
	if found {
		i++
	}
	return i
}

func (a *activity) remember(v Version) {
	if i := a.after(v.Tag); i == 0 || a.recent[i-1].Tag != v.Tag {
		a.recent = slices.Insert(a.recent, i, sighting{Version: v})
		a.recentBytes += len(v.Value.Data)
	}
}

// forget drops the values that no read can need: a read returns nothing older
// than what this copy held when it began.
func (a *activity) forget(maxBytes int) {
	oldest := a.held
	if len(a.open) > 0 {
		oldest = a.open[0].heldAtStart
	}
	for len(a.recent) > 1 && (a.recent[0].Tag.Less(oldest) || a.recentBytes > maxBytes) {
		a.recentBytes -= len(a.recent[0].Value.Data)
		a.recent[0] = sighting{}
		a.recent = a.recent[1:]
	}
}

func (a *activity) peer(id quorum.ServerID) *peer {
	for _, p := range a.peers {
		if p.id == id {
			return p
		}
	}
	p := &peer{id: id}
	a.peers = append(a.peers, p)
	return p
}
