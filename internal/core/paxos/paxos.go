// Package paxos has the rules of single-decree Paxos (Lamport, "Paxos Made Simple"). They
// choose each shard's next configuration, and a new cluster's first.
//
// The caller sends the messages, repeats them, and says which sets of acceptors are quorums.
//
// Invariant: if any two quorums share an acceptor, and an acceptor's state is on disk before
// it answers, then every value that a quorum accepts is the same.
package paxos

import (
	"cmp"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Ballot orders proposals. Boot, rather than the server's id, breaks ties, so
// that a restarted proposer can't use a ballot twice.
type Ballot struct{ Round, Boot uint64 }

// Less reports whether c outbids b.
func (b Ballot) Less(c Ballot) bool {
	return cmp.Or(cmp.Compare(b.Round, c.Round), cmp.Compare(b.Boot, c.Boot)) < 0
}

// Acceptor is kept on disk, beside the value that it has accepted.
type Acceptor struct{ Promised, Accepted Ballot }

// Vote promises b, and accepts it too if asked to. It refuses a ballot that has been outbid.
func (a *Acceptor) Vote(b Ballot, accept bool) bool {
	if b.Less(a.Promised) && plant.Bug != "a founder breaks its promise" && !(plant.Bug == "an acceptor breaks its promise" && accept) {
		return false
	}
	if a.Promised = b; accept {
		a.Accepted = b
	}
	return true
}

// Proposer is one ballot. The zero Proposer comes before the first.
type Proposer[V any] struct {
	Ballot   Ballot
	Value    V
	Prepared bool // the caller sets it once a quorum has promised, which fixes Value

	Promises, Acceptances quorum.Set
	adopted, outbidBy     Ballot
}

// Next returns a proposer for value, whose ballot is above promised and all that p has seen.
func (p Proposer[V]) Next(boot uint64, promised Ballot, value V) Proposer[V] {
	return Proposer[V]{Ballot: Ballot{max(p.Ballot.Round, p.outbidBy.Round, promised.Round) + 1, boot}, Value: value}
}

// Promise counts a promise of b, and reports whether it was to this ballot and in time.
// Of the values that acceptors have accepted before, the latest replaces the proposer's own.
func (p *Proposer[V]) Promise(from quorum.ServerID, b, accepted Ballot, value V) bool {
	if b != p.Ballot || p.Prepared {
		return false
	}
	if p.adopted.Less(accepted) && plant.Bug != "a proposer ignores what was accepted" {
		p.adopted, p.Value = accepted, value
	}
	p.Promises.Add(from)
	return true
}

// Accept counts an acceptance of b, and reports whether it was of this ballot.
func (p *Proposer[V]) Accept(from quorum.ServerID, b Ballot) bool {
	if b == p.Ballot {
		p.Acceptances.Add(from)
	}
	return b == p.Ballot
}

// Adopted reports whether Value is an earlier proposer's.
func (p *Proposer[V]) Adopted() bool { return p.adopted != Ballot{} }

// Outbid notes a ballot that an acceptor has promised, and reports whether any so far is above this one.
func (p *Proposer[V]) Outbid(promised Ballot) bool {
	if p.outbidBy.Less(promised) {
		p.outbidBy = promised
	}
	return p.Ballot.Less(p.outbidBy)
}
