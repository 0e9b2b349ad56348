package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// This file has the messages that settle a tentative tag (tentative.go).

// pursue asks those who could settle this copy's tentative tags, and goes back from those that are proven.
func (ps *polls) pursue() {
	for _, d := range ps.record.Tentatives {
		if ps.lacks(d.entry()) {
			continue
		}
		asked := quorum.Set(slices.Clone(ps.record.View.Members())) // one of whom may have the proof
		for _, p := range d.Polls {
			for _, id := range p.Config.Members {
				if d.awaits(id) {
					asked.Add(id)
				}
			}
		}
		ps.tellAll(asked.Without(ps.self), &PollTag{Tentative: d})
		ps.goBackIfProven(d, register.Version{})
	}
}

// needsAnswer asks a former member about the tentative tags that it could settle, and reports whether it must keep its copy for that.
func (ps *polls) needsAnswer(id quorum.ServerID) (needed bool) {
	for _, d := range ps.record.Tentatives {
		if d.awaits(id) && !ps.lacks(d.entry()) && !slices.Contains(ps.unable, unableToAnswer{id, d.Name}) {
			needed = true
			ps.host.Tell(id, &PollTag{Tentative: d})
		}
	}
	return needed
}

// unableToAnswer has said, in this view, that it can't help with the tentative tag of an object.
type unableToAnswer struct {
	id   quorum.ServerID
	name string
}

func (ps *polls) hearPollTag(from quorum.ServerID, m *PollTag) {
	if ps.votes() {
		ps.answer(from, m.Tentative)
	}
}

// answer answers a PollTag. The view is synced first, which is the seal. The answer has no polls
// unless this copy has an older version that it can read, or the tag is tentative here too.
func (ps *polls) answer(to quorum.ServerID, asked Tentative) {
	ps.afterSync(func() {
		names := []string{asked.Name}
		if own, tentative := findTentative(ps.record.Tentatives, asked.entry()); tentative {
			names = append(names, ps.saved.find(asked.Name, own.Fallback))
		}
		ps.loader.LoadUnlessRefused(names, func(versions []register.Version) {
			v, reply := versions[0], &PollAnswer{Tentative: Tentative{Name: asked.Name, Tag: asked.Tag}}
			own, tentative := findTentative(ps.record.Tentatives, asked.entry())
			switch {
			case v.Tag != ps.copy.Entry(asked.Name).Tag:
				return // it is being written
			case v.Tag.Less(asked.Tag) && !v.Value.Damaged:
				if plant.Bug != "a tentative tag's fallback ignores the poll" {
					own = own.with(Tentative{Fallback: v.Tag, FallbackDeleted: v.Value.Deleted})
				}
			case tentative:
				v = versions[len(versions)-1]
			default:
				ps.host.Tell(to, reply)
				return
			}
			reply.Tentative = ps.withOwnAnswer(asked.with(own))
			if !v.Tag.IsZero() && v.Tag == reply.Tentative.Fallback && !v.Value.Damaged {
				reply.Objects = []Object{{asked.Name, v}}
			}
			ps.host.Tell(to, reply)
		})
	})
}

// hearAnswer takes in what a polled member knows. It is also a cue for the copy that really had the write.
func (ps *polls) hearAnswer(from quorum.ServerID, m *PollAnswer) {
	said := m.Tentative
	d, tentative := findTentative(ps.record.Tentatives, said.entry())
	switch unable := (unableToAnswer{from, said.Name}); {
	case !ps.Serves() || ps.lacks(said.entry()):
	case !tentative:
		ps.copy.Repair(said.Name)
	case len(said.Polls) == 0 || said.awaits(from):
		if !slices.Contains(ps.unable, unable) {
			ps.unable = append(ps.unable, unable)
		}
		if len(m.Objects) > 0 {
			ps.saved.KeepDisplaced(d.Name, m.Objects[0].Version, d.Tag)
		}
		if said.awaits(from) && ps.isHopeless(d) {
			ps.keepForGood(d.Name) // so that an operator can put the fallback back
		}
	default:
		var v register.Version
		if len(m.Objects) > 0 {
			v = m.Objects[0].Version
			ps.saved.KeepDisplaced(d.Name, v, d.Tag)
		}
		d = ps.withOwnAnswer(d.with(said))
		ps.keep(d)
		ps.goBackIfProven(d, v)
	}
}

// isHopeless reports whether one of d's polls has too few members left that are able to answer.
func (ps *polls) isHopeless(d Tentative) bool {
	return slices.ContainsFunc(d.Polls, func(p Poll) bool {
		return !p.disproves(func(id quorum.ServerID) bool {
			return p.Lacking.Has(id) || !slices.Contains(ps.unable, unableToAnswer{id, d.Name})
		})
	})
}

// goBackIfProven finds the fallback's value, which may be at hand.
func (ps *polls) goBackIfProven(d Tentative, atHand register.Version) {
	switch {
	case !d.proven():
	case d.Fallback == atHand.Tag:
		ps.goBack(d.entry(), atHand)
	case d.FallbackDeleted:
		ps.goBack(d.entry(), register.Version{Tag: d.Fallback, Value: register.Value{Deleted: true}})
	default:
		ps.loader.LoadUnlessRefused([]string{ps.saved.find(d.Name, d.Fallback)}, func(saved []register.Version) { ps.goBack(d.entry(), saved[0]) })
	}
}

// goBack does nothing unless v is the fallback of a tag whose polls are complete.
func (ps *polls) goBack(e register.Entry, v register.Version) {
	if d, ok := findTentative(ps.record.Tentatives, e); ok && d.proven() && v.Tag == d.Fallback && !v.Value.Damaged && ps.copy.GoBack(e, v) {
		ps.host.Reached(Retracted)
		for id := range ps.record.View.Others(ps.self) {
			ps.answer(id, d)
		}
	}
}
