package update

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// maxPins bounds the pins of one place. A reader needs two.
const maxPins = 64

// pins lets a slow reader go from one page's revision to the next one's, after the commits between have left the history.
// It is a compacted log: between two pinned revisions it keeps each name's last version. So its size goes by the place's, and not by the writes.
//
// Invariant: it stands for every commit after its first pin that is no longer in the history.
type pins struct {
	spans []span
	bytes int
	until time.Duration
}

// span reaches from a pinned revision up to the next.
type span struct {
	after  uint64
	latest map[string]register.Version
	bytes  int
}

// add takes the place's latest revision.
func (p *pins) add(revision uint64, until time.Duration) {
	if p.until = until; !p.has(revision) {
		p.spans = append(p.spans, span{after: revision, latest: map[string]register.Version{}})
	}
	if len(p.spans) > maxPins {
		p.dropFirst()
	}
}

func (p *pins) has(revision uint64) bool {
	return slices.ContainsFunc(p.spans, func(s span) bool { return s.after == revision })
}

func (p *pins) reachesBackTo(revision uint64) bool {
	return len(p.spans) > 0 && p.spans[0].after <= revision
}

func (p *pins) dropFirst() {
	p.bytes -= p.spans[0].bytes
	p.spans = slices.Delete(p.spans, 0, 1)
}

// take is given each commit that leaves the history.
func (p *pins) take(c Commit, mostBytes int) {
	next, _ := slices.BinarySearchFunc(p.spans, c.Revision(), func(s span, revision uint64) int { return cmp.Compare(s.after, revision) })
	if next == 0 {
		return
	}
	s := &p.spans[next-1]
	for _, o := range c {
		growth := o.Bytes()
		if old, has := s.latest[o.Name]; has {
			growth -= Object{o.Name, old}.Bytes()
		}
		s.latest[o.Name], s.bytes, p.bytes = o.Version, s.bytes+growth, p.bytes+growth
	}
	for p.bytes > mostBytes {
		p.dropFirst()
	}
}

// following returns what is left of the commits after a revision, in that revision's span. They lead to the next pin, or else to the history's start.
func (p *pins) following(revision, historyStart uint64) (commits []Commit, upTo uint64) {
	i := len(p.spans) - 1
	for upTo = historyStart; p.spans[i].after > revision; i-- {
		upTo = min(upTo, p.spans[i].after)
	}
	var objects []Object
	for name, v := range p.spans[i].latest {
		if v.Tag.Time > revision {
			objects = append(objects, Object{name, v})
		}
	}
	slices.SortFunc(objects, func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.Tag.Time, b.Tag.Time), strings.Compare(a.Name, b.Name))
	})
	for _, o := range objects {
		if last := len(commits) - 1; last >= 0 && commits[last].Revision() == o.Tag.Time {
			commits[last] = append(commits[last], o)
		} else {
			commits = append(commits, Commit{o})
		}
	}
	return commits, upTo
}
