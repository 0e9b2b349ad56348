package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// This file has the messages that settle a doubt (doubt.go).

// pursueDoubts asks those who could settle this copy's doubts, and goes back from those that are proven.
func (s *Shard) pursueDoubts() {
	for _, d := range s.record.Doubts {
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
		s.tellAll(asked.Without(s.self), &Message{Kind: AskWitness, Doubts: []Doubt{d}})
		s.goBackIfProven(d, register.Version{})
	}
}

// needsWitness asks a former member about the doubts that it could settle, and reports whether it must keep its copy for that.
func (s *Shard) needsWitness(id quorum.ServerID) (needed bool) {
	for _, d := range s.record.Doubts {
		if d.awaits(id) && !s.lacks(d.entry()) && !slices.Contains(s.unable, unableWitness{id, d.Name}) {
			needed = true
			s.host.Tell(id, &Message{Kind: AskWitness, Doubts: []Doubt{d}})
		}
	}
	return needed
}

// unableWitness has said, in this view, that it can't help with the doubt about an object.
type unableWitness struct {
	id   quorum.ServerID
	name string
}

// testify answers an AskWitness. The view is synced first, which is the seal. The answer has no polls
// unless this copy has an older version that it can read, or doubts the tag too.
func (s *Shard) testify(to quorum.ServerID, asked Doubt) {
	s.afterSync(func() {
		names := []string{asked.Name}
		if own, doubts := findDoubt(s.record.Doubts, asked.entry()); doubts {
			names = append(names, s.findSaved(asked.Name, own.Fallback))
		}
		s.LoadUnlessRefused(names, func(versions []register.Version) {
			v, reply := versions[0], &Message{Kind: Testimony, Doubts: []Doubt{{Name: asked.Name, Tag: asked.Tag}}}
			own, doubts := findDoubt(s.record.Doubts, asked.entry())
			switch {
			case v.Tag != s.copy.Entry(asked.Name).Tag:
				return // it is being written
			case v.Tag.Less(asked.Tag) && !v.Value.Damaged:
				own = own.with(Doubt{Fallback: v.Tag, FallbackDeleted: v.Value.Deleted})
			case doubts:
				v = versions[len(versions)-1]
			default:
				s.host.Tell(to, reply)
				return
			}
			reply.Doubts[0] = s.witnessed(asked.with(own))
			if !v.Tag.IsZero() && v.Tag == reply.Doubts[0].Fallback && !v.Value.Damaged {
				reply.Objects = []Object{{asked.Name, v}}
			}
			s.host.Tell(to, reply)
		})
	})
}

// hearTestimony takes in what a witness knows. It is also a cue for the copy that really had the write.
func (s *Shard) hearTestimony(from quorum.ServerID, m *Message) {
	said := m.Doubts[0]
	d, doubts := findDoubt(s.record.Doubts, said.entry())
	switch unable := (unableWitness{from, said.Name}); {
	case !s.Serves() || s.lacks(said.entry()):
	case !doubts:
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
		d = s.witnessed(d.with(said))
		s.keepDoubt(d)
		s.goBackIfProven(d, v)
	}
}

// goBackIfProven finds the fallback's value, which may be at hand.
func (s *Shard) goBackIfProven(d Doubt, atHand register.Version) {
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

// goBack does nothing unless v is the fallback of a proven doubt.
func (s *Shard) goBack(e register.Entry, v register.Version) {
	if d, ok := findDoubt(s.record.Doubts, e); ok && d.proven() && v.Tag == d.Fallback && !v.Value.Damaged && s.copy.GoBack(e, v) {
		s.host.Reached(Retracted)
		for id := range s.record.View.Others(s.self) {
			s.testify(id, d)
		}
	}
}
