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
type voters struct {
	*env
	heartbeats  *heartbeats
	prospects   prospects
	unreachable quorum.Set
}

func (n *Node) voters() voters {
	v := voters{env: n.env, heartbeats: n.heartbeats, prospects: n.prospects()}
	for _, m := range n.members.running {
		if m.State.Up() && n.unreachable(m.ID) {
			v.unreachable.Add(m.ID)
		}
	}
	return v
}

func (v voters) voteOf(s *shard, id quorum.ServerID) vote {
	switch server := v.members.servers[id]; {
	case !v.members.Up(id) || s.rescue.ForgottenBy(id) || s.rescue.CatchingUp().Has(id):
		return noVote
	case v.unreachable.Has(id):
		return voteCutOff
	case server.silent || server.sickness.Hung && plant.Bug != "a hung disk is a spare vote":
		return voteTooLate
	}
	return voteCountable
}

// having returns the test of whether a member has at least so good a vote.
func (v voters) having(s *shard, least vote) func(quorum.ServerID) bool {
	return func(id quorum.ServerID) bool { return s.View().Has(id) && v.voteOf(s, id) >= least }
}

// goesOnWithout reports whether the shard would serve without some members, also in any view that may yet be chosen.
// One of the rest must have links to a quorum of them.
func (v voters) goesOnWithout(s *shard, gone func(quorum.ServerID) bool) bool {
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
func (v voters) canLoseAny(s *shard) bool {
	return !slices.ContainsFunc(s.View().Members(), func(lost quorum.ServerID) bool {
		return !v.goesOnWithout(s, func(id quorum.ServerID) bool { return id == lost })
	})
}

// split reports whether two members that can vote don't hear each other.
func (v voters) split(s *shard) bool {
	members, countable := s.View().Members(), v.having(s, voteCountable)
	return slices.ContainsFunc(members, func(a quorum.ServerID) bool {
		return slices.ContainsFunc(members, func(b quorum.ServerID) bool { return a < b && v.apart(a, b) && countable(a) && countable(b) })
	})
}

// apart reports whether either server's heartbeats say that it can't hear the other. Only those who share a shard with it know.
func (v voters) apart(a, b quorum.ServerID) bool {
	return a != b && (v.heartbeats.Accuses(a, b, v.Now()) || v.heartbeats.Accuses(b, a, v.Now()))
}
