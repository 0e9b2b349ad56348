package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A vote is how far a member can take part in a shard's calls just now. Each includes those before it.
type vote int

const (
	noVote        vote = iota // its server is down, or its copy has amnesia or has yet to catch up
	voteCutOff                // it would vote, but no call gets through to it
	voteTooLate               // it answers, but its disk syncs no write within a call's time
	voteCountable             // another server may be spared for it
)

// voters is the one judge of who can vote, for the status, for readiness and for a restart's turn. No quorum depends on it.
// It is a copy of what the node knew when it was made.
type voters struct {
	votes       map[quorum.ServerID]vote // in a shard without doubts
	accusedBy   map[quorum.ServerID]quorum.Set
	prospects   prospects
	unreachable quorum.Set
}

// A seating is all that voters needs to know of a shard.
type seating struct {
	quorum.View
	*doubts // nil in most
}

// doubts are what a shard's view doesn't tell.
type doubts struct {
	forgotten  quorum.Set  // members with amnesia
	catchingUp quorum.Set  // servers whose copies are muted
	lagging    quorum.Set  // members that vote, but have missed many writes. Only a survey has them
	accepted   quorum.View // joint, if this server has accepted a proposal
}

func (s seating) lags(id quorum.ServerID) bool { return s.doubts != nil && s.lagging.Has(id) }

func (s *shard) doubts() *doubts {
	d := doubts{catchingUp: slices.Clone(s.rescue.CatchingUp())}
	for _, id := range s.View().Members() {
		if s.rescue.ForgottenBy(id) {
			d.forgotten.Add(id)
		}
	}
	if !s.View().Joint() {
		d.accepted = s.Agreement.Prospect()
	}
	if len(d.forgotten)+len(d.catchingUp) == 0 && !d.accepted.Joint() {
		return nil
	}
	return new(d)
}

func (n *Status) voters() voters {
	v := voters{votes: map[quorum.ServerID]vote{}, accusedBy: map[quorum.ServerID]quorum.Set{}, prospects: n.prospects()}
	for _, m := range n.members.running {
		if m.State.Up() && n.unreachable(m.ID) {
			v.unreachable.Add(m.ID)
		}
	}
	for id, server := range n.members.servers {
		if accused := n.heartbeats.AccusedBy(id, n.Now()); len(accused) > 0 {
			v.accusedBy[id] = slices.Clone(accused)
		}
		switch {
		case !n.members.Up(id):
		case v.unreachable.Has(id):
			v.votes[id] = voteCutOff
		case server.silent || server.sickness.Hung && plant.Bug != "a hung disk is a spare vote":
			v.votes[id] = voteTooLate
		default:
			v.votes[id] = voteCountable
		}
	}
	return v
}

// having returns the test of whether a member has at least so good a vote.
func (v voters) having(s seating, least vote) func(quorum.ServerID) bool {
	return func(id quorum.ServerID) bool {
		return s.Has(id) && v.votes[id] >= least && (s.doubts == nil || !s.forgotten.Has(id) && !s.catchingUp.Has(id))
	}
}

// goesOnWithout reports whether the shard would serve without some members, also in any view that may yet be chosen.
// One of the rest must have links to a quorum of them.
func (v voters) goesOnWithout(s seating, gone func(quorum.ServerID) bool) bool {
	countable := v.having(s, voteCountable)
	left := func(id quorum.ServerID) bool { return !gone(id) && countable(id) }
	return !slices.ContainsFunc(v.prospects.views(s), func(view quorum.View) bool {
		return !slices.ContainsFunc(view.Members(), func(coordinator quorum.ServerID) bool {
			return left(coordinator) && view.Quorum(func(id quorum.ServerID) bool {
				return left(id) && (!v.apart(coordinator, id) || plant.Bug == "members that are apart are a majority")
			})
		})
	})
}

// canLoseAny reports whether the shard would serve whichever member died next. A stand-in counts, since a majority without it has the old data.
// A member that lags doesn't, since no stand-in could be installed until it had caught up.
func (v voters) canLoseAny(s seating) bool {
	return !slices.ContainsFunc(s.Members(), func(lost quorum.ServerID) bool {
		return !v.goesOnWithout(s, func(id quorum.ServerID) bool { return id == lost || s.lags(id) })
	})
}

// split reports whether two members that can vote don't hear each other.
func (v voters) split(s seating) bool {
	members, countable := s.Members(), v.having(s, voteCountable)
	return slices.ContainsFunc(members, func(a quorum.ServerID) bool {
		return slices.ContainsFunc(members, func(b quorum.ServerID) bool { return a < b && v.apart(a, b) && countable(a) && countable(b) })
	})
}

// apart reports whether either server's heartbeats say that it can't hear the other. Only those who share a shard with it know.
func (v voters) apart(a, b quorum.ServerID) bool {
	return a != b && (v.accusedBy[a].Has(b) || v.accusedBy[b].Has(a))
}
