package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A fill takes a tag alone (unreadable.go) when an absent member of the old configuration may have
// acknowledged that write. If it never did, the tag hides the last version that was acknowledged. So the
// tag is only tentative, until a poll of the old members shows whether its write can have finished.
//
// A poll lists the members who lack the tag after the seal. Once they meet every majority of the old
// configuration, the write never finished there, and the highest of their versions is what a fill from them alone
// would have given. Each copy whose tag is tentative goes back to that. The copy that really had the write can then retract it.
//
// No operation counts a tentative tag (register/tentative.go), but a later fill does. So each later configuration
// that hands over to other members is polled too. A member whose own tag is tentative answers with its own polls.
//
// Invariant: a tentative tag has a poll for each set of members in which a version could have finished that its copy
// would hold but for that tag. A copy that can't keep that true keeps the tag for good.

// maxPolls bounds the changes of members that a tag stays tentative through.
const maxPolls = 16

// Tentative is a tag that a copy has taken alone, and may go back from.
type Tentative struct {
	Name  string
	Tag   register.Tag
	Polls []Poll
	// Fallback is the highest version of this copy and of those that lack the tag. Its value is under "lost+found/".
	Fallback        register.Tag
	FallbackDeleted bool
}

// Poll has the members of one configuration that never vouched for a tentative tag before they sealed it.
type Poll struct {
	Config  quorum.Config
	Lacking quorum.Set
}

func newPoll(c quorum.Config, lacking ...quorum.ServerID) Poll {
	return Poll{quorum.Config{Number: c.Number, Members: c.Members}, slices.Clone(lacking)}
}

func (p Poll) open() bool { return !p.disproves(p.Lacking.Has) }

// disproves takes no heirs for levelled, since a poll may be older than the copy's last recovery.
func (p Poll) disproves(lack func(quorum.ServerID) bool) bool { return p.Config.Disproves(false, lack) }

func (d Tentative) entry() register.Entry { return register.Entry{Name: d.Name, Tag: d.Tag} }

func (d Tentative) proven() bool {
	return !slices.ContainsFunc(d.Polls, Poll.open) || plant.Bug == "a tentative tag is given up without a poll"
}

func (d Tentative) awaits(id quorum.ServerID) bool {
	return slices.ContainsFunc(d.Polls, func(p Poll) bool { return p.open() && p.Config.Has(id) && !p.Lacking.Has(id) })
}

// with adds what another copy knows of the same tag.
func (d Tentative) with(other Tentative) Tentative {
	d.Polls = slices.Clone(d.Polls)
	for _, theirs := range other.Polls {
		i := slices.IndexFunc(d.Polls, func(p Poll) bool { return p.Config.Number == theirs.Config.Number })
		if i < 0 {
			d.Polls = append(d.Polls, theirs)
			continue
		}
		d.Polls[i].Lacking = slices.Clone(d.Polls[i].Lacking)
		for _, id := range theirs.Lacking {
			d.Polls[i].Lacking.Add(id)
		}
	}
	if d.Fallback.Less(other.Fallback) {
		d.Fallback, d.FallbackDeleted = other.Fallback, other.FallbackDeleted
	}
	return d
}

func findTentative(tentatives []Tentative, e register.Entry) (Tentative, bool) {
	if i := slices.IndexFunc(tentatives, func(d Tentative) bool { return d.Name == e.Name && d.Tag == e.Tag }); i >= 0 {
		return tentatives[i], true
	}
	return Tentative{}, false
}

// polls keeps the list of a copy's tentative tags in its record, and settles them (poll.go).
type polls struct {
	*local
	saved  *Saved
	loader *Loader

	changes int              // see tellCopy
	unable  []unableToAnswer // in this era
}

func (ps *polls) endEra() { ps.unable = nil }

// of lists those of some versions that are tentative here, for a puller to take over.
func (ps *polls) of(entries []register.Entry) (tentatives []Tentative) {
	for _, e := range entries {
		if d, ok := findTentative(ps.record.Tentatives, e); ok {
			tentatives = append(tentatives, d)
		}
	}
	return tentatives
}

// begin is for a tag that g has just taken alone, in place of displaced. It goes on from a source's polls if there are any.
func (ps *polls) begin(g *gather, e register.Entry, displaced register.Version) {
	d := Tentative{Name: e.Name, Tag: e.Tag, Fallback: displaced.Tag, FallbackDeleted: displaced.Value.Deleted}
	if view := ps.record.View; view.Joint() {
		d.Polls = []Poll{newPoll(view.Current, g.pulled...)} // this copy has all that they have
	}
	if theirs, ok := findTentative(g.unreadable.tentatives, e); ok {
		d = d.with(theirs)
	}
	if len(d.Polls) > 0 && !register.Internal(e.Name) {
		ps.keep(ps.withOwnAnswer(d))
	} else if _, earlier := findTentative(ps.record.Tentatives, e); earlier {
		ps.keepForGood(e.Name) // its fallback may be below what has just been displaced
	}
}

// withOwnAnswer adds this server to the polls of the configurations that its present copy was a member of, and has forgotten nothing of.
func (ps *polls) withOwnAnswer(d Tentative) Tentative {
	var own Tentative
	for _, p := range d.Polls {
		if p.Config.Has(ps.self) && ps.record.Since != 0 && ps.record.Since <= p.Config.Number && (ps.record.DoubtedThrough < p.Config.Number || plant.Bug == "an old disk without a seat bears witness") {
			own.Polls = append(own.Polls, newPoll(p.Config, ps.self))
		}
	}
	return d.with(own)
}

// keep replaces any tentative tag of the same object.
func (ps *polls) keep(d Tentative) {
	tentatives := ps.allBut(d.Name)
	if len(tentatives) < ps.host.Limits().Withheld && len(d.Polls) <= maxPolls {
		tentatives = append(tentatives, d)
	}
	ps.set(tentatives)
}

// keepForGood is for an object whose tag the copy will not go back from.
func (ps *polls) keepForGood(name string) { ps.set(ps.allBut(name)) }

func (ps *polls) allBut(name string) []Tentative {
	return slices.DeleteFunc(slices.Clone(ps.record.Tentatives), func(d Tentative) bool { return d.Name == name })
}

func (ps *polls) set(tentatives []Tentative) {
	if ps.record.Tentatives = tentatives; len(tentatives) == 0 {
		ps.record.Tentatives = nil
	}
	ps.save()
	ps.tellCopy()
}

// tellCopy is for a list that has just been saved. The copy vouches for a tag only once the disk no longer calls it tentative.
func (ps *polls) tellCopy() {
	c := ps.copy
	c.AddTentative(ps.entries())
	ps.changes++
	change := ps.changes
	ps.host.AfterSync(func() {
		if ps.copy == c && ps.changes == change {
			c.SetTentative(ps.entries())
		}
	})
}

func (ps *polls) entries() (entries []register.Entry) {
	for _, d := range ps.record.Tentatives {
		entries = append(entries, d.entry())
	}
	return entries
}

// settle is told of each version that the copy takes in. The value itself settles a tentative tag, as does a later write.
func (ps *polls) settle(e register.Entry) {
	ended := func(d Tentative) bool { return d.Name == e.Name && (d.Tag.Less(e.Tag) || d.Tag == e.Tag && !e.Damaged) }
	if slices.ContainsFunc(ps.record.Tentatives, ended) {
		ps.keepForGood(e.Name)
	}
}

// carriedInto returns the tentative tags that the copy will have in a later view. It has no polls for views that it skips.
func (ps *polls) carriedInto(view quorum.View) (tentatives []Tentative) {
	was, is := ps.record.View.Newest(), view.Newest()
	for _, d := range ps.record.Tentatives {
		if len(is.Members) != len(was.Members) || slices.ContainsFunc(is.Members, func(id quorum.ServerID) bool { return !was.Has(id) }) {
			d = ps.withOwnAnswer(d.with(Tentative{Polls: []Poll{newPoll(was)}}))
		}
		if plant.Bug == "a tag stops being tentative with a change of members" && len(d.Polls) != 1 {
			continue
		}
		if is.Number <= was.Number+1 && len(d.Polls) <= maxPolls {
			tentatives = append(tentatives, d)
		}
	}
	return tentatives
}

// dropSettled is for when no member has a tag that this copy lacks. Nobody then needs the proof any more.
func (ps *polls) dropSettled() {
	settled := func(d Tentative) bool { return ps.lacks(d.entry()) }
	if slices.ContainsFunc(ps.record.Tentatives, settled) {
		ps.set(slices.DeleteFunc(slices.Clone(ps.record.Tentatives), settled))
	}
}
