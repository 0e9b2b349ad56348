package register

import (
	"slices"
	"strings"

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
	} else {
		old = r.known.Swap(e.Name, now)
	}
	if old.latest.IsZero() != e.Tag.IsZero() {
		r.keepSorted(e.Name, !e.Tag.IsZero())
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

// keepSorted follows a name that has come or gone. The sorted index is begun while the shard is still
// small, and then changed a name at a time, so no event ever has to sort a large shard.
func (r *Replica) keepSorted(name string, came bool) {
	switch {
	case r.sorted == nil && r.known.Len() > r.limits.UnsortedNames:
		r.sorted = r.known.Sorted()
	case r.sorted == nil:
	case r.known.Len() < r.limits.UnsortedNames/2:
		r.sorted = nil
	case came:
		r.sorted.Add(name)
	default:
		r.sorted.Remove(name)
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

// Entries lists, by name, up to limit objects that are beyond after and match. match is
// called for every name up to the last that is listed, and for all if there are no more.
func (r *Replica) Entries(after string, limit int, match func(Entry) bool) (entries []Entry, more bool) {
	// Trimming on the way spares a large shard from being sorted whole for each page.
	var cutoff string // with more, no name from this one on can be listed
	trim := func() {
		slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
		if len(entries) > limit {
			entries, cutoff, more = entries[:limit], entries[limit].Name, true
		}
	}
	for name, s := range r.known.All() {
		if string(name) <= after || more && string(name) >= cutoff {
			continue
		}
		if e := s.entry(string(name)); match(e) {
			if entries = append(entries, e); len(entries)/2 > limit {
				trim()
			}
		}
	}
	trim()
	return entries, more
}

// EntriesUnder is Entries for the names that start with prefix. In a large shard it
// looks only at the page's own range, so a client's listing costs what it is charged.
func (r *Replica) EntriesUnder(prefix, after string, limit int, match func(Entry) bool) (entries []Entry, more bool) {
	if r.known.Len() <= r.limits.UnsortedNames {
		return r.Entries(after, limit, func(e Entry) bool { return strings.HasPrefix(e.Name, prefix) && match(e) })
	}
	for name := range r.sorted.Under(prefix, after) {
		if e := r.Entry(name); match(e) {
			if len(entries) == limit {
				return entries, true
			}
			entries = append(entries, e)
		}
	}
	return entries, false
}

// Differences is Entries for the buckets in which this copy differs from theirs. In a large
// shard a page ends its search where it ends, so all the pages together look at each name once.
func (r *Replica) Differences(theirs Digest, after string, limit int) (entries []Entry, more bool) {
	if theirs == r.digest {
		return nil, false
	}
	differs := func(name string) bool {
		b := bucketOf(quorum.HashName(name))
		return theirs[b] != r.digest[b]
	}
	if r.known.Len() <= r.limits.UnsortedNames {
		return r.Entries(after, limit, func(e Entry) bool { return differs(e.Name) })
	}
	for name := range r.sorted.Under("", after) {
		if !differs(name) {
			continue
		}
		if len(entries) == limit {
			return entries, true
		}
		entries = append(entries, r.Entry(name))
	}
	return entries, false
}

// entryOverhead is the bytes of a message that an entry takes beside its name.
const entryOverhead = 64

// Under lists the objects and tombstones whose names start with prefix, by name.
func (r *Replica) Under(prefix string) (entries []Entry) {
	if r.known.Len() > r.limits.UnsortedNames {
		for name := range r.sorted.Under(prefix, "") {
			if s := r.known.Get(name); !Internal(name) {
				entries = append(entries, Entry{Name: name, Tag: s.latest, Size: int(s.size)})
			}
		}
		return entries
	}
	for name, s := range r.known.All() {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix && !Internal(string(name)) {
			entries = append(entries, Entry{Name: string(name), Tag: s.latest, Size: int(s.size)})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// Page returns as many of the entries as fit in a message, and at least one.
func (r *Replica) Page(entries []Entry) []Entry {
	bytes := 0
	for i, e := range entries {
		if bytes += len(e.Name) + entryOverhead; bytes > r.limits.EntryPageBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// SumEntries is a digest of names and tags. It is zero if there are none.
func SumEntries(entries []Entry) (sum uint64) {
	for _, e := range entries {
		sum ^= fingerprint(quorum.HashName(e.Name), e.Tag)
	}
	return sum
}
