package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// This file has the messages that settle a tentative tag (tentative.go).

// pollTentatives asks those who could settle this copy's tentative tags, and goes back from those that are proven.
func (s *Shard) pollTentatives() {
	for _, d := range s.record.Tentatives {
		if s.lacks(d.entry()) {
			continue
		}
		asked := quorum.Set(slices.Clone(s.record.View.Members())) // one of whom may have the proof
		for _, p := range d.Polls {
			for _, id := range p.Config.Members {
				if d.awaits(id) {
					asked.Add(id)
				}
			}
		}
		s.tellAll(asked.Without(s.self), &PollTag{Tentative: d})
		s.goBackIfProven(d, register.Version{})
	}
}

// needsAnswer asks a former member about the tentative tags that it could settle, and reports whether it must keep its copy for that.
func (s *Shard) needsAnswer(id quorum.ServerID) (needed bool) {
	for _, d := range s.record.Tentatives {
		if d.awaits(id) && !s.lacks(d.entry()) && !slices.Contains(s.unable, unableToAnswer{id, d.Name}) {
			needed = true
			s.host.Tell(id, &PollTag{Tentative: d})
		}
	}
	return needed
}

// unableToAnswer has said, in this view, that it can't help with the tentative tag of an object.
type unableToAnswer struct {
	id   quorum.ServerID
	name string
}

// answerPoll answers a PollTag. The view is synced first, which is the seal. The answer has no polls
// unless this copy has an older version that it can read, or the tag is tentative here too.
func (s *Shard) answerPoll(to quorum.ServerID, asked Tentative) {
	s.afterSync(func() {
		names := []string{asked.Name}
		if own, tentative := findTentative(s.record.Tentatives, asked.entry()); tentative {
			names = append(names, s.findSaved(asked.Name, own.Fallback))
		}
		s.LoadUnlessRefused(names, func(versions []register.Version) {
			v, reply := versions[0], &PollAnswer{Tentative: Tentative{Name: asked.Name, Tag: asked.Tag}}
			own, tentative := findTentative(s.record.Tentatives, asked.entry())
			switch {
			case v.Tag != s.copy.Entry(asked.Name).Tag:
				return // it is being written
			case v.Tag.Less(asked.Tag) && !v.Value.Damaged:
				own = own.with(Tentative{Fallback: v.Tag, FallbackDeleted: v.Value.Deleted})
			case tentative:
				v = versions[len(versions)-1]
			default:
				s.host.Tell(to, reply)
				return
			}
			reply.Tentative = s.withOwnAnswer(asked.with(own))
			if !v.Tag.IsZero() && v.Tag == reply.Tentative.Fallback && !v.Value.Damaged {
				reply.Objects = []Object{{asked.Name, v}}
			}
			s.host.Tell(to, reply)
		})
	})
}

// hearPollAnswer takes in what a polled member knows. It is also a cue for the copy that really had the write.
func (s *Shard) hearPollAnswer(from quorum.ServerID, m *PollAnswer) {
	said := m.Tentative
	d, tentative := findTentative(s.record.Tentatives, said.entry())
	switch unable := (unableToAnswer{from, said.Name}); {
	case !s.Serves() || s.lacks(said.entry()):
	case !tentative:
		s.copy.Repair(said.Name)
	case len(said.Polls) == 0 || said.awaits(from):
		if !slices.Contains(s.unable, unable) {
			s.unable = append(s.unable, unable)
		}
	default:
		var v register.Version
		if len(m.Objects) > 0 {
			v = m.Objects[0].Version
			s.SaveDisplaced(d.Name, v)
		}
		d = s.withOwnAnswer(d.with(said))
		s.keepTentative(d)
		s.goBackIfProven(d, v)
	}
}

// goBackIfProven finds the fallback's value, which may be at hand.
func (s *Shard) goBackIfProven(d Tentative, atHand register.Version) {
	switch {
	case !d.proven():
	case d.Fallback == atHand.Tag:
		s.goBack(d.entry(), atHand)
	case d.FallbackDeleted:
		s.goBack(d.entry(), register.Version{Tag: d.Fallback, Value: register.Value{Deleted: true}})
	default:
		s.LoadUnlessRefused([]string{s.findSaved(d.Name, d.Fallback)}, func(saved []register.Version) { s.goBack(d.entry(), saved[0]) })
	}
}

// goBack does nothing unless v is the fallback of a tag whose polls are complete.
func (s *Shard) goBack(e register.Entry, v register.Version) {
	if d, ok := findTentative(s.record.Tentatives, e); ok && d.proven() && v.Tag == d.Fallback && !v.Value.Damaged && s.copy.GoBack(e, v) {
		s.host.Reached(Retracted)
		for id := range s.record.View.Others(s.self) {
			s.answerPoll(id, d)
		}
	}
}
