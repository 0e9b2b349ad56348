package register

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A version is safe once a quorum, and members in two regions, have held its tag or a higher one. Until then it is
// exposed: the loss of one region could undo it. A shard that survives a region shows clients only safe versions.
//
// So that reads needn't ask another region, each member remembers which of its versions are exposed, and asks
// about those in the background. None of that is durable. A copy knows nothing until its owner has compared it with others.
//
// Invariant: once known is set, the latest version of each object that isn't in names is safe. spec/shown.pml models this.
type exposure struct {
	known bool
	names map[string]exposed // nil until the first comparison begins. It has no name that the index lacks
	due   []string           // to be asked about

	asking, repeating bool // that timer is set
}

type exposed struct {
	safe    Tag    // the newest that is known to be
	expires uint64 // of that version, if this copy has had it
	due     bool
}

// Safe describes the named object's newest version that is known to be safe. It has only the tag, and perhaps the expiry.
func (r *Replica) Safe(name string) Entry {
	if e, has := r.exposure.names[name]; has || !r.exposure.known {
		return Entry{Tag: e.safe, Expires: e.expires}
	}
	return r.Entry(name)
}

// Exposed lists, in order, the objects whose latest versions are exposed. That needs KnowsExposure.
func (r *Replica) Exposed() []string { return slices.Sorted(maps.Keys(r.exposure.names)) }

// KnowsExposure reports whether a comparison has ended since this copy took its seat.
func (r *Replica) KnowsExposure() bool { return r.exposure.known }

// BeginComparison must come before the first question of a comparison with a quorum in two regions, or with a member that knows.
func (r *Replica) BeginComparison() { r.exposure.names, r.exposure.due = map[string]exposed{}, nil }

// EndComparison takes the objects in which one of those members was behind this copy, or knew it to be exposed. The view must not have changed.
func (r *Replica) EndComparison(ahead []string) {
	for _, name := range ahead {
		r.expose(name, r.exposure.names[name])
	}
	r.exposure.known = true
}

func (r *Replica) forgetExposure() {
	r.exposure.known, r.exposure.names, r.exposure.due = false, nil, nil
}

func (r *Replica) tracksExposure(name string) bool { return r.exposure.names != nil && !Internal(name) }

// expose lists an object, unless e covers its latest version.
func (r *Replica) expose(name string, e exposed) {
	x := &r.exposure
	if !e.safe.Less(r.known.Get(name).latest) {
		delete(x.names, name)
		return
	}
	if !e.due {
		e.due, x.due = true, append(x.due, name)
	}
	x.names[name] = e
	r.askAboutExposedSoon()
}

// noteSafe is for a tag that a quorum has held, and members in two regions too.
func (r *Replica) noteSafe(o *object, tag Tag) {
	switch e, has := r.exposure.names[o.name]; {
	case !has || !e.safe.Less(tag):
	case tag.Less(o.latest):
		r.exposure.names[o.name] = exposed{safe: tag, due: e.due}
	default:
		delete(r.exposure.names, o.name)
	}
}

// advanceExposure takes in what the members have said of an object.
func (r *Replica) advanceExposure(o *object) {
	if _, has := r.exposure.names[o.name]; has {
		r.noteSafe(o, slices.MinFunc([]Tag{r.settled(o), r.heldInTwoRegions(o)}, Tag.Compare))
	}
}

func (r *Replica) askAboutExposedSoon() {
	x := &r.exposure
	if !x.asking && len(x.due) > 0 {
		x.asking = true
		r.host.After(timing.ShortPoll, r.askAboutExposed)
	}
	if !x.repeating && len(x.names) > 0 {
		x.repeating = true
		r.host.After(timing.Retry, r.repeatExposed)
	}
}

// askAboutExposed has the members say when they hold a page of the exposed versions. It sends no value: reads and anti-entropy do that.
func (r *Replica) askAboutExposed() {
	x := &r.exposure
	page := x.due[:min(len(x.due), r.limits.FetchNames)]
	x.due, x.asking = x.due[len(page):], false
	for _, name := range page {
		e := x.names[name]
		if !e.due {
			continue
		}
		e.due = false
		if x.names[name] = e; !r.TwoRegionsAnswer() || r.Withholds(name) {
			continue
		}
		o := r.activate(name)
		for id := range r.view.Others(r.self) {
			if r.vouchedBy(o, id).Less(o.latest) && !r.suspect(id) {
				r.send(o, id, Message{Kind: Probe, Tag: o.latest})
			}
		}
		r.advanceExposure(o)
	}
	r.askAboutExposedSoon()
}

func (r *Replica) repeatExposed() {
	x := &r.exposure
	if x.repeating = false; len(x.due) == 0 && r.TwoRegionsAnswer() {
		for _, name := range r.Exposed() {
			r.expose(name, x.names[name])
		}
	}
	r.askAboutExposedSoon()
}
