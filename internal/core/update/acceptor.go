package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Every member is an acceptor and a learner. An acceptor's state is in records.go.
//
// The votes of one phase count only if they were all cast in one view, and make a
// quorum of that view. Any quorum of a view includes a member that has been filled
// with all that a quorum of an earlier view had. So a stand-in that has accepted
// nothing can never hide an earlier promise or proposal.

// admitBallot reports whether m's ballot is high enough, and otherwise tells its sender.
func (o *object) admitBallot(m received) bool {
	ballot := ballotOf(m.Tag)
	if promised := o.promised(); ballot.Less(promised) && !(plant.Bug == "an acceptor of updates breaks its promise" && m.Kind != Prepare) {
		o.send(m.sender.By, register.Version{Tag: promised}, Message{Kind: Outbid})
		return false
	}
	o.follow(ballot, m.Reach)
	return true
}

// promise is the acceptor's first phase. It answers with its proposal, unless that changes while it is loaded.
func (o *object) promise(m received) {
	if !o.admitBallot(m) {
		return
	}
	if !o.hasRoomToRecord(o.name) {
		return
	}
	if m.Damaged {
		o.helpStuck(m)
	}
	o.reg.Keep(promisePrefix+o.name, tombstone(m.Tag))
	record, epoch := proposalPrefix+o.name, o.epoch()
	o.reg.Load(record, func(proposal register.Version) {
		if h := o.reg.Horizon(); o.epoch() == epoch && o.reg.Entry(record).Tag == proposal.Tag {
			promise := Message{Kind: Promise, Ballot: m.Tag, Damaged: proposal.Value.Damaged, Collected: h.Collected, Expired: h.Expired}
			o := o.open(o.name)
			proposal.Value, _ = o.withinLimit(proposal)
			if proposal.Value = proposal.Value.Clone(); promise.Damaged {
				proposal.Value = register.Value{}
			}
			promise.Fenced = o.settled()
			promise.LacksFar = o.lacksFar
			o.send(m.sender.By, proposal, promise)
		}
	})
}

// accept is the acceptor's second phase. A sequencer accepts its own proposal
// before it sends a Propose, so that message is also the sequencer's vote.
func (o *object) accept(m received) {
	accepted, ok := o.parse(m.Version)
	if _, whole := o.withinLimit(m.Version); ok && whole && o.admitBallot(m) {
		if m.Kind == Propose || plant.Bug == "an offer counts as its sequencer's vote" {
			o.countVote(m.Epoch, m.sender.By, m.Tag)
		}
		o.voteFor(m.Version, accepted, Accepted, nil)
	}
}

func (o *object) parse(proposal register.Version) (p acceptedProposal, ok bool) {
	if p.tag = proposal.Tag; o.place != nil {
		p.tail, _, ok = decodeTail(proposal)
	} else {
		p.version, ok = proposedVersion(proposal.Value)
	}
	return p, ok
}

// voteFor saves a proposal. Once that is durable, it sends the other members a Propose or an Accepted.
// Those to whom it has been offered need only the latter.
func (o *object) voteFor(proposal register.Version, accepted acceptedProposal, kind Kind, offeredTo quorum.Set) {
	o.reg.Keep(proposalPrefix+o.name, proposal)
	if plant.Bug == "a member stores a proposal that it has only accepted" {
		o.store(accepted)
	} else {
		o.noteProposal(proposal.Tag, accepted.version)
	}
	o.learner.add(accepted, o.limits.Unchosen)
	if kind == Accepted {
		proposal.Value = register.Value{}
	}
	epoch := o.epoch()
	o.host.AfterSync(func() {
		if o.closed || o.epoch() != epoch {
			return
		}
		o := o.open(o.name) // its state may have been dropped during a slow sync
		for id := range o.reg.View().Others(o.self) {
			if offeredTo.Has(id) {
				o.send(id, register.Version{Tag: proposal.Tag}, Message{Kind: Accepted})
			} else {
				o.send(id, proposal, Message{Kind: kind, Reach: o.reach()})
			}
		}
		o.countVote(epoch, o.self, proposal.Tag)
	})
}

// countVote stores a proposal's version if the vote makes it chosen, and lets its sequencer answer.
func (o *object) countVote(epoch quorum.Epoch, by quorum.ServerID, tag register.Tag) {
	p, chosen := o.learner.count(o.reg.View(), epoch, by, tag)
	if o.place != nil {
		defer o.noteSafeVotes()
	}
	if !chosen {
		return
	}
	o.ballots = 0
	if o.place != nil {
		o.learn(p)
	}
	if !p.version.Tag.IsZero() {
		o.reg.KeepChosen(o.name, p.version, ownerOf(p.tag))
	}
	for _, s := range []*sequencer{o.sequencer, o.replaced} {
		if s != nil && s.ballot == ballotOf(p.tag) {
			s.reply(p)
		}
	}
	if s := o.replaced; s != nil && (len(s.unchosen) == 0 || s.ballot.Less(ballotOf(p.tag))) {
		o.replaced = nil
	}
}

// learner finds out which of the proposals that this member has accepted are chosen.
type learner struct {
	accepted []acceptedProposal // not known to be chosen; oldest first
	// A quorum of one view chooses a proposal, even if the learner has moved on.
	// So the votes that are on their way at a handover still count.
	current, earlier tally
}

type acceptedProposal struct {
	tag     register.Tag
	version register.Version // zero if the proposal has nothing new to store
	tail    tail             // a place has this instead
}

// tally has each member's latest vote in one view.
type tally struct {
	view  quorum.View
	votes map[quorum.ServerID]register.Tag
}

func (l *learner) add(p acceptedProposal, limit int) {
	if n := len(l.accepted); n == 0 || l.accepted[n-1].tag.Less(p.tag) {
		l.accepted = append(l.accepted[max(0, n-limit+1):], p)
	}
}

func (l *learner) viewChanged() { l.earlier, l.current = l.current, tally{} }

// count adds a vote that was cast in epoch, and returns the latest proposal that is now chosen, if
// any. A proposal includes the earlier ones of its ballot, so a vote for it is a vote for those too.
func (l *learner) count(view quorum.View, epoch quorum.Epoch, by quorum.ServerID, tag register.Tag) (acceptedProposal, bool) {
	if l.current.votes == nil {
		l.current = tally{view, map[quorum.ServerID]register.Tag{}}
	}
	t := l.current
	if epoch != view.Epoch() {
		if t = l.earlier; t.votes == nil || epoch != t.view.Epoch() || epoch+1 != view.Epoch() {
			return acceptedProposal{}, false
		}
	}
	t.votes[by] = t.votes[by].Max(tag)
	for i, p := range slices.Backward(l.accepted) {
		votedFor := func(id quorum.ServerID) bool {
			return ballotOf(t.votes[id]) == ballotOf(p.tag) && t.votes[id].RMW >= p.tag.RMW
		}
		if t.view.Quorum(votedFor) || plant.Bug == "one vote chooses a proposal" && votedFor(by) {
			l.accepted = slices.Delete(l.accepted, 0, i+1)
			return p, true
		}
	}
	return acceptedProposal{}, false
}
