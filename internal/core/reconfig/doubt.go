package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A fill takes a tag alone (unreadable.go) when an absent member of the old configuration may have
// acknowledged that write. The puller then keeps a doubt, which that member can settle when it returns.
//
// The members who lack the tag after the seal are witnesses. Once they meet every majority of the old
// configuration, the write never finished there, and the highest of their versions is what a fill from them alone
// would have given. Each doubter goes back to that. The copy that really had the write can then retract it.
//
// No operation counts a doubter (register/doubt.go), but a later fill does. So each later configuration that
// hands over to other members needs its witnesses too. A doubter can be one, and passes on its own doubt with its word.
//
// Invariant: a doubt has a poll for each set of members in which a version could have finished that its copy
// would hold but for the doubted tag. A copy that can't keep that true ends the doubt, and keeps the tag.

// maxPolls bounds the changes of members that a doubt outlasts.
const maxPolls = 16

// Doubt is about one tag that a copy has taken alone.
type Doubt struct {
	Name  string
	Tag   register.Tag
	Polls []Poll
	// Fallback is the highest version of the witnesses and of the doubter. Its value is under "lost+found/".
	Fallback        register.Tag
	FallbackDeleted bool
}

// Poll has the members of one configuration that never vouched for a doubted tag before they sealed it.
type Poll struct {
	Config    quorum.Config
	Witnesses quorum.Set
}

func newPoll(c quorum.Config, witnesses ...quorum.ServerID) Poll {
	return Poll{quorum.Config{Number: c.Number, Members: c.Members}, slices.Clone(witnesses)}
}

func (p Poll) open() bool { return !p.Config.Disproves(p.Witnesses.Has) }

func (d Doubt) entry() register.Entry { return register.Entry{Name: d.Name, Tag: d.Tag} }

func (d Doubt) proven() bool { return !slices.ContainsFunc(d.Polls, Poll.open) }

func (d Doubt) awaits(id quorum.ServerID) bool {
	return slices.ContainsFunc(d.Polls, func(p Poll) bool { return p.open() && p.Config.Has(id) && !p.Witnesses.Has(id) })
}

// with adds what another doubt of the same tag knows.
func (d Doubt) with(other Doubt) Doubt {
	d.Polls = slices.Clone(d.Polls)
	for _, theirs := range other.Polls {
		i := slices.IndexFunc(d.Polls, func(p Poll) bool { return p.Config.Number == theirs.Config.Number })
		if i < 0 {
			d.Polls = append(d.Polls, theirs)
			continue
		}
		d.Polls[i].Witnesses = slices.Clone(d.Polls[i].Witnesses)
		for _, id := range theirs.Witnesses {
			d.Polls[i].Witnesses.Add(id)
		}
	}
	if d.Fallback.Less(other.Fallback) {
		d.Fallback, d.FallbackDeleted = other.Fallback, other.FallbackDeleted
	}
	return d
}

func findDoubt(doubts []Doubt, e register.Entry) (Doubt, bool) {
	if i := slices.IndexFunc(doubts, func(d Doubt) bool { return d.Name == e.Name && d.Tag == e.Tag }); i >= 0 {
		return doubts[i], true
	}
	return Doubt{}, false
}

// doubtsOf lists this copy's doubts of some versions, for a puller to take over.
func (s *Shard) doubtsOf(entries []register.Entry) (doubts []Doubt) {
	for _, e := range entries {
		if d, ok := findDoubt(s.record.Doubts, e); ok {
			doubts = append(doubts, d)
		}
	}
	return doubts
}

// doubt is for a tag that g has just taken alone, in place of displaced. It goes on from a source's doubt if there is one.
func (s *Shard) doubt(g *gather, e register.Entry, displaced register.Version) {
	d := Doubt{Name: e.Name, Tag: e.Tag, Fallback: displaced.Tag, FallbackDeleted: displaced.Value.Deleted}
	if view := s.record.View; view.Joint() {
		d.Polls = []Poll{newPoll(view.Current, g.pulled...)} // this copy has all that they have
	}
	if theirs, ok := findDoubt(g.unreadable.doubts, e); ok {
		d = d.with(theirs)
	}
	if len(d.Polls) > 0 && !register.Internal(e.Name) {
		s.keepDoubt(s.witnessed(d))
	} else if _, earlier := findDoubt(s.record.Doubts, e); earlier {
		s.setDoubts(s.doubtsBut(e.Name)) // its fallback may be below what has just been displaced
	}
}

// witnessed adds this server to the polls of the configurations that its present copy was a member of.
func (s *Shard) witnessed(d Doubt) Doubt {
	var own Doubt
	for _, p := range d.Polls {
		if p.Config.Has(s.self) && s.record.Since != 0 && s.record.Since <= p.Config.Number {
			own.Polls = append(own.Polls, newPoll(p.Config, s.self))
		}
	}
	return d.with(own)
}

// keepDoubt replaces any doubt about the same object.
func (s *Shard) keepDoubt(d Doubt) {
	doubts := s.doubtsBut(d.Name)
	if len(doubts) < s.host.Limits().Withheld && len(d.Polls) <= maxPolls {
		doubts = append(doubts, d)
	}
	s.setDoubts(doubts)
}

func (s *Shard) doubtsBut(name string) []Doubt {
	return slices.DeleteFunc(slices.Clone(s.record.Doubts), func(d Doubt) bool { return d.Name == name })
}

func (s *Shard) setDoubts(doubts []Doubt) {
	if s.record.Doubts = doubts; len(doubts) == 0 {
		s.record.Doubts = nil
	}
	s.host.SaveRecord(s.record)
	s.tellDoubts()
}

// tellDoubts is for doubts that have just been saved. The copy vouches for a tag only once the disk has no doubt of it.
func (s *Shard) tellDoubts() {
	c := s.copy
	c.AddDoubted(s.doubted())
	s.doubtChanges++
	change := s.doubtChanges
	s.host.AfterSync(func() {
		if s.copy == c && s.doubtChanges == change {
			c.SetDoubted(s.doubted())
		}
	})
}

func (s *Shard) doubted() (entries []register.Entry) {
	for _, d := range s.record.Doubts {
		entries = append(entries, d.entry())
	}
	return entries
}

// endDoubt is told of each version that the copy takes in. The value itself ends a doubt, as does a later write.
func (s *Shard) endDoubt(e register.Entry) {
	ended := func(d Doubt) bool { return d.Name == e.Name && (d.Tag.Less(e.Tag) || d.Tag == e.Tag && !e.Damaged) }
	if slices.ContainsFunc(s.record.Doubts, ended) {
		s.setDoubts(s.doubtsBut(e.Name))
	}
}

// doubtsIn returns the doubts that the copy will have in a later view. It has no polls for views that it skips.
func (s *Shard) doubtsIn(view quorum.View) (doubts []Doubt) {
	was, is := s.record.View.Newest(), view.Newest()
	for _, d := range s.record.Doubts {
		if len(is.Members) != len(was.Members) || slices.ContainsFunc(is.Members, func(id quorum.ServerID) bool { return !was.Has(id) }) {
			d = s.witnessed(d.with(Doubt{Polls: []Poll{newPoll(was)}}))
		}
		if is.Number <= was.Number+1 && len(d.Polls) <= maxPolls {
			doubts = append(doubts, d)
		}
	}
	return doubts
}

// dropSettledDoubts is for when no member has a tag that this copy lacks. Nobody then needs the proof any more.
func (s *Shard) dropSettledDoubts() {
	settled := func(d Doubt) bool { return s.lacks(d.entry()) }
	if slices.ContainsFunc(s.record.Doubts, settled) {
		s.setDoubts(slices.DeleteFunc(slices.Clone(s.record.Doubts), settled))
	}
}
