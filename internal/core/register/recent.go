package register

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/names"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// The writes that are under way make two busy copies differ in most buckets of their digests, and to list those is to list the
// shard. So a large copy remembers which names have changed lately. A puller sends its own such names with its digest. The source
// answers with its digest, and its tags for those names and for its own. The puller then puts these tags into the digest that it sent.
//
// Invariant: a bucket is explained only if every version that the source had in it is listed, or is one that the puller had when
// it asked. Which names are recent is only a hint, and a bucket that they don't explain is listed. spec/recent.pml models it.

// Buckets is a set of a Digest's buckets.
type Buckets uint16

// AllBuckets has every bucket.
const AllBuckets Buckets = 1<<len(Digest{}) - 1

// Taking is d with some buckets from another digest.
func (d Digest) Taking(buckets Buckets, from Digest) Digest {
	for i := range d {
		if buckets>>i&1 == 1 {
			d[i] = from[i]
		}
	}
	return d
}

// A copy keeps so many earlier generations at most, whose names fill so many pages. Two copies' lists then fit in one frame.
const mostGenerations, mostRecentPages = 32, 12

// recent has the names that changed last, in generations. A busy name takes one place in each.
//
// Those of the last timing.ValueInFlight, and two at least, cover the writes that are under way. But a member that dies leaves some writes on only one
// survivor, and the fill comes a second or two later. So earlier generations are kept for timing.RecentChange.
type recent struct {
	young     generation
	earlier   []generation // newest first
	aging     bool         // a timer is set
	baselines []*Baseline
}

type generation struct {
	names   names.Table[struct{}]
	bytes   int // that they would take in a message
	endedAt time.Duration
}

func (r *Replica) ageRecent() {
	c, now := r.recent, r.host.Now()
	c.young.endedAt = now
	c.young, c.earlier = generation{}, slices.Insert(c.earlier, 0, c.young)
	kept, room := 1, mostRecentPages*r.limits.EntryPageBytes-c.earlier[0].bytes
	for ; kept < min(len(c.earlier), mostGenerations) && now-c.earlier[kept].endedAt < timing.RecentChange; kept++ {
		if room -= c.earlier[kept].bytes; room < 0 {
			break
		}
	}
	c.earlier = slices.Delete(c.earlier, kept, len(c.earlier))
}

// Large reports whether a listing of the copy takes several pages.
func (x *index) Large() bool { return x.Names() > x.limits.ListingPage }

// noteChange comes before the name's tag is replaced.
func (r *Replica) noteChange(name string) {
	if !r.Large() {
		return
	}
	if r.recent == nil {
		r.recent = &recent{}
	}
	c := r.recent
	for _, b := range c.baselines {
		if _, changed := b.before[name]; !changed && len(b.before) < mostRecentPages*r.limits.ListingPage {
			b.before[name] = r.known.Get(name).latest
		}
	}
	young := &c.young
	had := young.names.Len()
	if young.names.Swap(name, struct{}{}); young.names.Len() > had {
		young.bytes += Entry{Name: name}.MessageBytes()
	}
	if 2*young.names.Len() >= r.limits.ListingPage || young.bytes >= r.limits.EntryPageBytes {
		r.ageRecent()
	}
	if !c.aging {
		c.aging = true
		r.host.After(timing.RecentChange, r.ageChanges)
	}
}

// ageChanges leaves a calm copy with nothing to remember or to send.
func (r *Replica) ageChanges() {
	c := r.recent
	if r.ageRecent(); slices.ContainsFunc(c.earlier, func(g generation) bool { return g.bytes > 0 }) && !r.closed {
		r.host.After(timing.RecentChange, r.ageChanges)
	} else {
		c.aging = false
	}
}

// RecentNames lists, in order, the names that have changed lately and any others that it is given. It goes further back while a silent member is being replaced.
func (r *Replica) RecentNames(others []string) []string {
	all := slices.Clone(others)
	if c := r.recent; c != nil {
		earlier := c.earlier
		if !r.view.Joint() || !slices.ContainsFunc(r.view.Current.Members, r.suspect) || plant.Bug == "a busy copy forgets the writes that a death cut short" {
			for len(earlier) > 1 && r.host.Now()-earlier[len(earlier)-1].endedAt > timing.ValueInFlight {
				earlier = earlier[:len(earlier)-1]
			}
		}
		for _, g := range append([]generation{c.young}, earlier...) {
			for name := range g.names.All() {
				all = append(all, string(name))
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// RecentEntries has the latest version of each of RecentNames, with the zero Tag if there is none.
func (r *Replica) RecentEntries(others []string) []Entry {
	names := r.RecentNames(others)
	entries := make([]Entry, len(names))
	for i, name := range names {
		entries[i] = r.Entry(name)
	}
	return entries
}

// Baseline is a copy's digest and tags as they were at one moment. It must be closed.
type Baseline struct {
	copy   *Replica
	digest keyedDigest
	before map[string]Tag // of up to some pages of the names that have changed since. Any more may leave their buckets unexplained
}

// Baseline is for the present moment.
func (r *Replica) Baseline() *Baseline {
	if r.recent == nil {
		r.recent = &recent{}
	}
	b := &Baseline{copy: r, digest: r.digest, before: map[string]Tag{}}
	r.recent.baselines = append(r.recent.baselines, b)
	return b
}

// Close does nothing to a nil Baseline.
func (b *Baseline) Close() {
	if b != nil {
		c := b.copy.recent
		c.baselines = slices.DeleteFunc(c.baselines, func(x *Baseline) bool { return x == b })
	}
}

// Explains takes another copy's digest and some of its entries, all of one
// moment. It returns the buckets in which nothing but those names differed from b.
func (b *Baseline) Explains(theirs Digest, listed []Entry) (explained Buckets) {
	d := b.digest
	for _, e := range listed {
		own, changed := b.before[e.Name]
		if !changed || plant.Bug == "a baseline moves with its copy" {
			own = b.copy.known.Get(e.Name).latest
		}
		if own != e.Tag {
			d.replace(e.Name, own, e.Tag)
		}
	}
	for i, sum := range theirs {
		if sum == d.sums[i] || plant.Bug == "recent changes are taken to explain every difference" {
			explained |= 1 << i
		}
	}
	return explained
}
