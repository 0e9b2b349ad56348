package rescue

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A member retracts a damaged version that a majority of the others lacks (register/retract.go).
// It withholds the object, and then in each view asks such a majority for its versions.
// Of four members two will do, since all that matters is that they meet every majority.
// The highest of those versions is the fallback. What it does next depends on the view:
//
//   - In a joint view, it answers fills with the fallback. That is as good as filling from
//     the sealed majority itself, so the handover needs no more links than it usually does.
//   - In a stable view that its messages about the object may still cover, it proposes a
//     successor with the same members. It takes three such handovers.
//   - In any later stable view, it replaces the damaged version by the fallback.
//
// If one of the others turns out to have the value, or a newer one, that ends the retraction.
// The other members need to know nothing of all this: they see pulls and handovers.

// retraction lasts for as long as the copy withholds any object.
type retraction struct {
	copy     *reconfig.Copy
	deadline time.Duration
	// earliest is a configuration that no message from before a restart covers, or zero until
	// one is known. The server may have sent those in a view that it never synced. But once a
	// majority has answered in stable configuration n, no view so far has gone beyond n+1.
	earliest uint64
}

// fallbacks is what a majority without this server holds of the withheld objects, in one view.
type fallbacks struct {
	entries  []register.Entry
	highest  map[string]register.Version
	complete bool
}

// retract adds a damaged object to the retraction, which it starts if there is none.
func (s *Shard) retract(name string) {
	if entries, _ := s.shard.Copy().Withheld(); len(entries) >= s.host.Limits().Withheld || s.shard.Copy().Withholds(name) {
		return
	}
	s.shard.Copy().Withhold(name)
	s.era().fallbacks = nil
	if s.retraction == nil || s.retraction.copy != s.shard.Copy() {
		s.retraction = &retraction{copy: s.shard.Copy(), deadline: s.host.Now() + timing.Retraction}
		s.pollRetraction(s.retraction)
	}
}

func (s *Shard) pollRetraction(r *retraction) {
	s.host.After(timing.SlowPoll, func() {
		if s.retraction != r {
			return
		}
		entries, _ := r.copy.Withheld()
		if len(entries) == 0 || r.copy != s.shard.Copy() || !s.shard.Serves() || s.host.Now() > r.deadline {
			r.copy.StopWithholding()
			s.retraction, s.era().fallbacks = nil, nil
			s.repairLater()
			return
		}
		s.advanceRetraction(entries)
		s.pollRetraction(r)
	})
}

func (s *Shard) advanceRetraction(entries []register.Entry) {
	f := s.era().fallbacks
	if f == nil {
		s.gatherFallbacks(entries)
		return
	}
	if !f.complete || s.shard.View().Joint() {
		return
	}
	r, number := s.retraction, s.shard.View().Current.Number
	if plant.Bug == "a tag is retracted while a message from before a restart still counts" {
		r.earliest = cmp.Or(r.earliest, number+2)
	}
	r.earliest = cmp.Or(r.earliest, number+3)
	for _, e := range f.entries {
		if number >= r.earliest && s.shard.Copy().Retract(e, f.highest[e.Name]) {
			s.host.Reached(reconfig.Retracted)
		}
	}
	if entries, atRest := s.shard.Copy().Withheld(); len(entries) > 0 && atRest { // only a change of configuration is missing
		s.shard.Renew()
	}
}

func (s *Shard) gatherFallbacks(entries []register.Entry) {
	f, current := &fallbacks{entries: entries, highest: map[string]register.Version{}}, s.shard.View().Current
	s.era().fallbacks = f
	enough := func(pulled quorum.Set) bool {
		return current.MeetsEveryMajority(func(id quorum.ServerID) bool {
			return (id != s.self || plant.Bug == "a retraction counts its own copy") && pulled.Has(id)
		})
	}
	s.shard.Puller.Survey(entries, enough, f.note, func(ok bool) {
		switch r := s.retraction; {
		case s.era().fallbacks != f:
		case !ok:
			s.era().fallbacks = nil
		default:
			if f.complete = true; r.earliest == 0 || current.Number <= r.earliest {
				r.deadline = s.host.Now() + timing.Retraction
			}
		}
	})
}

// note takes in another member's version of a withheld object. It reports false if that
// version is no fallback, because it repairs or overwrites the damaged one.
func (f *fallbacks) note(o reconfig.Object) bool {
	if !slices.ContainsFunc(f.entries, func(e register.Entry) bool { return e.Name == o.Name && o.Version.Tag.Less(e.Tag) }) {
		return false
	}
	if f.highest[o.Name].Tag.Less(o.Version.Tag) {
		f.highest[o.Name] = register.Version{Tag: o.Version.Tag, Value: o.Version.Value.Clone()}
	}
	return true
}

// ForFill returns what a fill may be given for a version from the disk: the fallback
// if the version is damaged and has one, and otherwise the version itself.
func (s *Shard) ForFill(name string, v register.Version) register.Version {
	f := s.era().fallbacks
	same := func(e register.Entry) bool { return e.Name == name && e.Tag == v.Tag }
	if v.Value.Damaged && s.shard.View().Joint() && f != nil && (f.complete || plant.Bug == "a fill gets a fallback that one member has reported") && slices.ContainsFunc(f.entries, same) && s.shard.Copy().Withholds(name) {
		if now := s.shard.Copy().Entry(name); now.Damaged && now.Tag == v.Tag {
			return f.highest[name]
		}
	}
	return v
}
