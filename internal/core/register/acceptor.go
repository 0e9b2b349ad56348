package register

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// An acceptor's durable state is kept in two internal objects beside the object
// itself. The promise is a tombstone whose tag is the ballot. The proposal's tag is
// its ballot, with RMW counting the proposals of that ballot.
//
// Both only ever grow, like any object's tag. They therefore travel through warm-up,
// seal, fill and anti-entropy with no further code. It is safe to be given another
// acceptor's promise or proposal in that way, because only explicit votes choose a
// proposal.
//
// The votes of one phase count only if they were all cast in one view, and make a
// quorum of that view. Any quorum of a view includes a member that has been filled
// with all that a quorum of an earlier view had. So a stand-in that has accepted
// nothing can never hide an earlier promise or proposal.

// InternalPrefix starts the names of internal objects, which clients may not use or see.
const InternalPrefix = "\x00\xfftheseus\x00"

const (
	promisePrefix  = InternalPrefix + "p"
	proposalPrefix = InternalPrefix + "a"
	pagePrefix     = InternalPrefix + "o"
)

// Internal reports whether name is an internal object's.
func Internal(name string) bool { return strings.HasPrefix(name, InternalPrefix) }

// A ballot is a Tag whose Boot is the id of its sequencer.
func ballotOf(proposal Tag) Tag {
	proposal.RMW = 0
	return proposal
}

func ownerOf(ballot Tag) quorum.ServerID { return quorum.ServerID(ballot.Boot) }

// consensus is the part of an object's activity that concerns updates. None of it is durable.
type consensus struct {
	// The sequencer that this copy last heard from.
	ballot  Tag
	reach   time.Duration // see Replica.reach
	heardAt time.Duration

	accepted            []acceptedProposal // here, and not known to be chosen; oldest first
	votes, earlierVotes tally              // cast in the current view, and in the one before

	submitted  []*submission // the updates that this copy was given
	sequencer  *sequencer    // nil unless this copy is one
	replaced   *sequencer    // its proposals may yet be chosen, and it then answers them
	tookOverAt time.Duration
}

type acceptedProposal struct {
	tag     Tag
	version Version // zero if the proposal has nothing new to store
}

// tally has each member's latest vote in one view. A quorum of one view chooses a proposal, even
// if the learner has moved on. So the votes that are on their way at a handover still count.
type tally struct {
	view  quorum.View
	votes []proposalVote
}

type proposalVote struct {
	by  quorum.ServerID
	tag Tag
}

func (o *object) updates() *consensus {
	if o.consensus == nil {
		o.consensus = &consensus{}
	}
	return o.consensus
}

// promised is the lowest ballot that this copy may accept. A promise is stored as a
// tombstone, and so may have been collected. Horizon.Floor is above every such promise.
func (r *Replica) promised(o *object) Tag {
	promise := r.known.Get(promisePrefix + o.name).latest
	proposal := r.known.Get(proposalPrefix + o.name).latest
	return higher(ballotOf(higher(promise, proposal)), Tag{Time: r.horizon.Floor})
}

// Undecided reports whether this copy has a proposal for the named object. Until the
// proposal is retired, a later sequencer may store its version. So the object's
// tombstone must not be collected, or that version could bring the object back.
func (r *Replica) Undecided(name string) bool {
	s := r.known.Get(proposalPrefix + name)
	return !s.latest.IsZero() && !s.deleted
}

// admitBallot reports whether m's ballot is high enough, and otherwise tells its sender.
func (r *Replica) admitBallot(o *object, from quorum.ServerID, m *Message) bool {
	ballot := ballotOf(m.Tag)
	if promised := r.promised(o); ballot.Less(promised) {
		r.tell(o, from, Message{Kind: Outbid, Tag: promised, Consensus: &Consensus{}})
		return false
	}
	r.follow(o, ballot, m.Consensus.Reach)
	return true
}

// prepare is the acceptor's first phase.
func (r *Replica) prepare(o *object, from quorum.ServerID, m *Message) {
	if !r.admitBallot(o, from, m) {
		return
	}
	ballot := m.Tag
	r.keepInternal(promisePrefix+o.name, Version{ballot, Value{Deleted: true}})
	r.afterSyncInView(o, func(o *object) {
		r.loadInternal(proposalPrefix+o.name, func(proposal Version) {
			r.tell(r.activate(o.name), from, Message{Kind: Promise, Tag: proposal.Tag, Value: proposal.Value,
				Consensus: &Consensus{Ballot: ballot, Epoch: r.view.Epoch(), Collected: r.horizon.Collected, Expired: r.horizon.Expired}})
		})
	})
}

// acceptProposal is the acceptor's second phase. A sequencer accepts its own proposal
// before it sends it, so the message is also the sequencer's vote.
func (r *Replica) acceptProposal(o *object, from quorum.ServerID, m *Message) {
	if m.Consensus.Epoch != r.view.Epoch() {
		r.send(o, from, Message{Kind: Holds}) // it carries the newer view
		return
	}
	version, ok := proposedVersion(m.Value)
	if !ok || !r.admitBallot(o, from, m) {
		return
	}
	r.countVote(o, r.view.Epoch(), from, m.Tag)
	r.voteFor(o, Version{m.Tag, m.Value}, version, Message{Kind: Accepted, Tag: m.Tag, Consensus: &Consensus{Epoch: r.view.Epoch()}})
}

// voteFor saves a proposal, and once that is durable sends announcement to the other members.
func (r *Replica) voteFor(o *object, proposal, version Version, announcement Message) {
	c := o.updates()
	r.keepInternal(proposalPrefix+o.name, proposal)
	if n := len(c.accepted); n == 0 || c.accepted[n-1].tag.Less(proposal.Tag) {
		c.accepted = append(c.accepted[max(0, n-r.limits.Unchosen+1):], acceptedProposal{proposal.Tag, version})
	}
	r.afterSyncInView(o, func(o *object) {
		for _, id := range r.view.Members() {
			if id != r.self {
				r.send(o, id, announcement)
			}
		}
		r.countVote(o, r.view.Epoch(), r.self, proposal.Tag)
		r.advance(o)
	})
}

// countVote is the learner. A proposal includes the earlier ones of its ballot, so
// a vote for it is a vote for those too.
func (r *Replica) countVote(o *object, epoch quorum.Epoch, by quorum.ServerID, tag Tag) {
	c := o.updates()
	c.votes.view = r.view
	t := &c.votes
	if epoch != r.view.Epoch() {
		if t = &c.earlierVotes; epoch != t.view.Epoch() || epoch+1 != r.view.Epoch() {
			return
		}
	}
	if i := slices.IndexFunc(t.votes, func(v proposalVote) bool { return v.by == by }); i >= 0 {
		t.votes[i].tag = higher(t.votes[i].tag, tag)
	} else {
		t.votes = append(t.votes, proposalVote{by, tag})
	}
	for i, p := range slices.Backward(c.accepted) {
		votedFor := func(id quorum.ServerID) bool {
			return slices.ContainsFunc(t.votes, func(v proposalVote) bool {
				return v.by == id && ballotOf(v.tag) == ballotOf(p.tag) && v.tag.RMW >= p.tag.RMW
			})
		}
		if t.view.Quorum(votedFor) {
			c.accepted = slices.Delete(c.accepted, 0, i+1)
			r.chosen(o, p)
			return
		}
	}
}

// chosen stores a proposal's version. The other members learn of it from the same
// votes, so nobody sends it to them unless they are overdue.
func (r *Replica) chosen(o *object, p acceptedProposal) {
	if tag := p.version.Tag; !tag.IsZero() {
		for _, id := range r.view.Members() {
			if id != r.self {
				peer := o.peer(id)
				peer.has, peer.willReport = higher(peer.has, tag), higher(peer.willReport, tag)
			}
		}
		r.keep(o, p.version)
		if owner := ownerOf(p.tag); owner != r.self {
			r.report(o, o.peer(owner), tag)
		}
	}
	c := o.consensus
	for _, s := range []*sequencer{c.sequencer, c.replaced} {
		if s != nil && s.ballot == ballotOf(p.tag) {
			r.replyUpTo(o, s, p)
		}
	}
	if s := c.replaced; s != nil && (len(s.unchosen) == 0 || s.ballot.Less(ballotOf(p.tag))) {
		c.replaced = nil
	}
}

func (r *Replica) keepInternal(name string, v Version) {
	o := r.activate(name)
	r.keep(o, v)
	r.advance(o)
}

// loadInternal calls done with the latest version of an internal object, once that
// is durable. If the version or the view changes meanwhile, or the value is damaged, done is never called.
func (r *Replica) loadInternal(name string, done func(Version)) {
	s, epoch := r.known.Get(name), r.view.Epoch()
	finish := func(v Version) {
		switch {
		case r.closed || r.view.Epoch() != epoch || r.known.Get(name).latest != v.Tag:
		case v.Value.Damaged:
			r.MarkDamaged(name, v.Tag)
			r.Repair(name)
		default:
			done(v)
		}
	}
	r.host.AfterSync(func() {
		if s.deleted || s.latest.IsZero() {
			finish(Version{s.latest, Value{Deleted: true}})
		} else {
			r.host.Load(name, finish)
		}
	})
}

// afterSyncInView calls f once every change so far is durable, unless the view has
// changed by then. The object may have been dropped from memory meanwhile, so f is given it afresh.
func (r *Replica) afterSyncInView(o *object, f func(*object)) {
	epoch := r.view.Epoch()
	r.host.AfterSync(func() {
		if !r.closed && r.view.Epoch() == epoch {
			f(r.activate(o.name))
		}
	})
}

// tell is send for a message that may be addressed to this copy itself.
func (r *Replica) tell(o *object, to quorum.ServerID, m Message) {
	if to != r.self {
		r.send(o, to, m)
		return
	}
	m.Held = o.held
	r.later(0, o, func(o *object) { r.receiveConsensus(o, to, &m) })
}

// later runs f after d, unless the copy has been closed.
func (r *Replica) later(d time.Duration, o *object, f func(*object)) {
	r.host.After(d, func() {
		if !r.closed {
			o := r.activate(o.name)
			f(o)
			r.advance(o)
		}
	})
}

func (r *Replica) receiveConsensus(o *object, from quorum.ServerID, m *Message) {
	switch {
	case m.Consensus == nil:
	case m.Kind == Outcome:
		r.receiveOutcome(o, m)
	case m.Kind == Outbid:
		r.follow(o, m.Tag, 0)
	case m.Kind == Submit && r.view.Has(r.self): // its sender may have left since
		r.receiveSubmission(o, from, m)
	case m.Kind == Accepted && r.view.Has(r.self): // likewise
		r.countVote(o, m.Consensus.Epoch, from, m.Tag)
	case !r.view.Has(r.self) || !r.view.Has(from):
		r.send(o, from, Message{Kind: Holds}) // it carries the newer view
	case m.Kind == Prepare:
		r.prepare(o, from, m)
	case m.Kind == Propose:
		r.acceptProposal(o, from, m)
	case m.Kind == Promise && m.Consensus.Epoch == r.view.Epoch():
		r.countPromise(o, from, m)
	}
}

// consensusFollowsView starts the counting of votes afresh in a new view. A ballot
// stays valid, since its promises are carried into every later view.
func (r *Replica) consensusFollowsView(o *object) {
	c := o.consensus
	c.earlierVotes, c.votes = c.votes, tally{}
	if s := c.sequencer; s != nil && r.view.Has(r.self) {
		s.promised = nil
		r.later(0, o, r.repeatPhase)
	} else if s != nil {
		c.sequencer = nil
	}
	r.later(0, o, r.reroute)
}
