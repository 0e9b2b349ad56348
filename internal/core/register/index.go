package register

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Digest sums a copy's names and tags in a few buckets, so that two copies can
// find where they differ without listing everything.
type Digest [16]uint64

func bucketOf(nameHash uint64) int { return int(nameHash % uint64(len(Digest{}))) }

func fingerprint(nameHash uint64, t Tag) uint64 {
	if t.IsZero() {
		return 0
	}
	h := nameHash
	for _, word := range [...]uint64{t.Time, uint64(t.Bump), t.Boot, t.Seq} {
		h = quorum.Mix(h ^ word)
	}
	if t.RMW != 0 { // a plain tag's fingerprint is the same in every release
		h = quorum.Mix(h ^ t.RMW)
	}
	return h
}

// index makes e the latest version of its name. With the zero Tag there is none.
func (r *Replica) index(e Entry) {
	var old summary
	now := summary{e.Tag, e.Expires, int32(e.Size), e.Deleted, e.Damaged}
	if e.Tag.IsZero() {
		old = r.known.Delete(e.Name)
		r.sorted.Remove(e.Name)
	} else if old = r.known.Swap(e.Name, now); old.latest.IsZero() {
		r.sorted.Add(e.Name)
	}
	if o := r.objects[e.Name]; o != nil {
		o.summary = now
	}
	r.observer.Indexed(e)
	h := quorum.HashName(e.Name)
	r.digest[bucketOf(h)] ^= fingerprint(h, old.latest) ^ fingerprint(h, e.Tag)
	r.bytes += int64(e.Size) - int64(old.size)
	if old.deleted {
		r.tombstones--
	}
	if e.Deleted {
		r.tombstones++
	}
	if old.damaged {
		r.damaged--
	}
	if e.Damaged {
		r.damaged++
	}
}

func (s summary) entry(name string) Entry {
	return Entry{Name: name, Tag: s.latest, Size: int(s.size), Deleted: s.deleted, Damaged: s.damaged, Expires: s.expires}
}

func (r *Replica) inUse(name string) bool { return r.objects[name] != nil }

// Restore adds an object that was found on disk.
func (r *Replica) Restore(e Entry) {
	r.index(e)
	if !Internal(e.Name) {
		r.Log.FoundOnDisk(e.Tag)
	}
}

// Keep takes in a version that was copied from another member.
func (r *Replica) Keep(name string, v Version) {
	o := r.activate(name)
	r.keep(o, v)
	r.advance(o)
}

// Entry describes the latest version of the named object that this copy has.
func (r *Replica) Entry(name string) Entry { return r.known.Get(name).entry(name) }

// Digest sums the latest versions.
func (r *Replica) Digest() Digest { return r.digest }

// Names counts the objects and tombstones.
func (r *Replica) Names() int { return r.known.Len() }

// Bytes is the size of the latest versions.
func (r *Replica) Bytes() int64 { return r.bytes }

// Entries lists, by name, up to limit objects that are beyond after and match.
func (r *Replica) Entries(after string, limit int, match func(Entry) bool) (entries []Entry, more bool) {
	for name := range r.sorted.Under("", after) {
		if e := r.Entry(name); match(e) {
			if len(entries) == limit {
				return entries, true
			}
			entries = append(entries, e)
		}
	}
	return entries, false
}

// Differences is Entries for the buckets in which this copy differs from theirs. Its
// search is bounded: a page may end early, with an entry from any bucket.
func (r *Replica) Differences(theirs Digest, after string, limit int) (entries []Entry, more bool) {
	if theirs == r.digest {
		return nil, false
	}
	search := limit * len(theirs) / 2
	for name := range r.sorted.Under("", after) {
		if len(entries) == limit || search == 0 {
			return entries, true
		}
		search--
		if b := bucketOf(quorum.HashName(name)); theirs[b] != r.digest[b] || search == 0 {
			entries = append(entries, r.Entry(name))
		}
	}
	return entries, false
}

// MessageBytes is about how much of a message the entry takes.
func (e Entry) MessageBytes() int { return len(e.Name) + 64 }

// Page lists, by name, clients' objects and tombstones that start with prefix and are beyond after.
// It ends once it has filled a message, or has limit objects that exist.
func (r *Replica) Page(prefix, after string, limit int) (entries []Entry, more bool) {
	room := r.limits.EntryPageBytes
	for name := range r.sorted.Under(prefix, after) {
		switch {
		case len(entries) > 0 && (room <= 0 || limit <= 0 || Internal(name)):
			return entries, true
		case Internal(name): // there may be any number of those, so they are skipped at once
			return r.Page(prefix, InternalPrefix+"\xff", limit)
		}
		e := r.Entry(name)
		if e.Damaged, room = false, room-e.MessageBytes(); !e.Deleted {
			limit--
		}
		entries = append(entries, e)
	}
	return entries, false
}

// SumEntries is a digest of names and tags. It is zero if there are none.
func SumEntries(entries []Entry) (sum uint64) {
	for _, e := range entries {
		sum ^= fingerprint(quorum.HashName(e.Name), e.Tag)
	}
	return sum
}
