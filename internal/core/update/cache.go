package update

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// cache is the versions that a place's sequencer knows. Nobody else writes the place, so it reads a name once in its ballot.
//
// Invariant: it has every name that is in the proposal. Any other name's latest version is on a quorum, where a read finds it.
// After a recovery the copies may be ahead of the proposal that they have inherited, so its names must be read too.
type cache struct {
	known      map[string]cached
	knownBytes int
	fetching   map[string][]request // the names that are being read, each with the requests that wait for it
	generation int                  // of the reads that may be believed
}

type cached struct {
	register.Version
	wanted bool // a step has depended on it, so another may
	unread bool // it is from an inherited proposal, and a later one may be stored
}

func (c *cache) set(name string, v register.Version) {
	wanted := c.known[name].wanted
	c.drop(name)
	c.known[name] = cached{Version: v, wanted: wanted}
	c.knownBytes += Object{name, v}.Bytes()
}

func (c *cache) drop(name string) {
	if old, has := c.known[name]; has {
		c.knownBytes -= Object{name, old.Version}.Bytes()
		delete(c.known, name)
	}
}

func (c *cache) remember(commit Commit) {
	for _, o := range commit {
		o.Value = o.Value.Clone() // or it would keep its whole transaction in memory
		c.set(o.Name, o.Version)
	}
}

func (c *cache) markUnread(commit Commit) {
	for _, o := range commit {
		v := c.known[o.Name]
		v.unread = true
		c.known[o.Name] = v
	}
}

func (c *cache) forgetReads() {
	clear(c.known)
	c.knownBytes = 0
	c.generation++
}

// release is for a commit that has left the proposal. A read that is under way may be older, so its name stays.
func (c *cache) release(commit Commit) {
	for _, o := range commit {
		if _, reading := c.fetching[o.Name]; !reading && !c.known[o.Name].wanted && c.known[o.Name].Tag == o.Tag {
			c.drop(o.Name)
		}
	}
}

// evict empties a cache that has outgrown the limit, but for the names that are needed.
func (s *sequencer) evict(limit int) {
	l := s.ledger
	if l.knownBytes <= limit+l.bytes {
		return
	}
	needed := map[string]bool{}
	for _, requests := range append(slices.Collect(maps.Values(l.fetching)), s.ready, l.crowded) {
		for _, req := range requests {
			for _, step := range req.steps {
				needed[step.Name] = true
			}
		}
	}
	for name, v := range l.known {
		if _, reading := l.fetching[name]; !reading && !needed[name] && (v.Tag.Time <= l.base || plant.Bug == "a sequencer forgets a version that is only in the proposal") {
			l.drop(name)
		}
	}
}

// fetch reports whether the sequencer knows all that a request depends on. If not, it reads the rest, and the request becomes ready again later.
func (s *sequencer) fetch(req request) bool {
	l := s.ledger
	var missing, unread []string
	for _, step := range req.steps {
		if v, has := l.known[step.Name]; step.blind() {
			continue
		} else if has && !v.unread {
			l.known[step.Name] = cached{Version: v.Version, wanted: true}
			continue
		}
		missing = append(missing, step.Name)
		if _, reading := l.fetching[step.Name]; !reading {
			l.fetching[step.Name], unread = nil, append(unread, step.Name)
		}
	}
	if len(missing) == 0 {
		return true
	}
	last := missing[len(missing)-1]
	l.fetching[last] = append(l.fetching[last], req)
	s.reading++
	for _, name := range unread {
		s.fetchName(name, req)
	}
	return false
}

func (s *sequencer) fetchName(name string, req request) {
	l := s.ledger
	generation := l.generation
	fetched := func(res register.Result) {
		waiting := l.fetching[name]
		delete(l.fetching, name)
		if s.reading -= len(waiting); res.Status != register.OK {
			return // their members send them again
		}
		if old, written := l.known[name]; (!written || old.unread) && generation == l.generation {
			v := register.Version{Tag: res.Version.Tag, Value: res.Version.Value.Clone()}
			v.Value.Deleted = v.Value.Deleted || v.Tag.IsZero()
			if written && !old.Tag.Less(v.Tag) {
				v = old.Version
			}
			l.set(name, v)
		}
		s.ready = append(s.ready, waiting...)
		s.proposeSoon()
	}
	if plant.Bug == "a sequencer reads only its own copy" {
		s.reg.Propagate(name, s.reg.Held(name), req.deadline, fetched)
		return
	}
	s.reg.ReadNow(name, register.HeadStart{TagWillDo: true}, req.deadline, fetched)
}
