package register

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// proposeGap is the least time between two proposals for one object.
const proposeGap = 2500 * time.Microsecond

type sequencerState uint8

const (
	preparing  sequencerState = iota // waiting for a quorum of promises
	recovering                       // reading what the adopted state leaves out
	leading
)

// sequencer is the proposer of one ballot. It is soft state: any member may replace
// it at any time, and the members that submitted its updates then send them again.
type sequencer struct {
	state    sequencerState
	ballot   Tag
	deadline time.Duration // the latest of its updates'
	watching bool
	progress bool // since the last look by watchSequencer

	// What this copy knew when the sequencer began, and so before any of its reads.
	seen          Tag // the latest proposal
	seenCollected uint64

	// What the promises have shown.
	promised  quorum.Set // in the current view
	adopted   Version    // the highest proposal
	held      Tag        // the highest version of the object
	collected uint64     // the highest Horizon.Collected
	expired   uint64     // the highest Horizon.Expired

	// The object after all the updates proposed so far. Invariant: current is either
	// produced by an update, or was returned by a read and so is held by a quorum.
	current  Version
	produced bool
	hasRead  bool
	outcomes outcomes

	reading      int       // updates whose read is under way
	ready        []request // read for, and not yet proposed
	unchosen     []answer  // proposed, in order
	last, chosen uint64    // the RMW of the latest proposal, and of the latest chosen
	due          bool      // a proposal is scheduled
	freeAt       time.Duration
	turn         turn
}

// request is an update at the sequencer.
type request struct {
	update *Update
	origin quorum.ServerID
	round  uint64
}

// answer is a result that may be sent once its proposal is chosen and stored.
type answer struct {
	request
	proposal uint64
	result   Result
}

func (s *sequencer) busy() bool { return s.reading+len(s.ready)+len(s.turn.held)+len(s.unchosen) > 0 }

func (r *Replica) startSequencer(o *object) {
	c, promised := o.updates(), higher(r.promised(o), o.updates().ballot)
	boot, seq := r.host.Unique()
	ballot := Tag{Time: max(r.host.Time(), promised.Time+1), Boot: uint64(r.self), Seq: boot + seq}
	r.follow(o, ballot, r.reach())
	c.sequencer = &sequencer{ballot: ballot, current: Version{Value: Value{Deleted: true}}}
	c.sequencer.seen, c.sequencer.seenCollected = r.known.Get(proposalPrefix+o.name).latest, r.horizon.Collected
	r.repeatPhase(o)
}

// repeatPhase sends the message of the sequencer's current phase to every member.
func (r *Replica) repeatPhase(o *object) {
	switch s := o.updates().sequencer; {
	case s == nil:
	case s.state == preparing:
		for _, id := range r.view.Members() {
			if !s.promised.Has(id) {
				r.tell(o, id, Message{Kind: Prepare, Tag: s.ballot, Consensus: &Consensus{Reach: r.reach()}})
			}
		}
	case len(s.unchosen) > 0:
		r.propose(o, s, 0)
	}
}

// sequence reads the object for an update, and then queues the update for a proposal.
// If another member submitted it, the message is that member's vote in the read.
func (r *Replica) sequence(o *object, req request, deadline time.Duration, submitted *Message) {
	if o.updates().sequencer == nil {
		r.startSequencer(o)
	}
	s := o.consensus.sequencer
	if s.state != recovering { // whose reads end at the deadline, and are not repeated
		s.deadline = max(s.deadline, deadline)
	}
	if s.reading+len(s.ready)+len(s.turn.held) >= r.limits.QueuedUpdates {
		return
	}
	s.reading++
	done := r.readFor(o, s, func() { s.ready = append(s.ready, req) })
	// A submitted vote may be older than this sequencer, so the first read can't use one.
	switch {
	case submitted != nil && s.hasRead && submitted.Base == r.view.Current.Number:
		r.readWith(o, quorum.Vote{By: req.origin, ConfigRange: submitted.ConfigRange}, submitted.Held, deadline, done)
	case !s.hasRead && s.reading == 1:
		r.readNow(o, deadline, done)
	default:
		r.Read(o.name, Tag{}, deadline, done)
	}
	r.watchSequencer(o, s)
}

// readFor returns the callback of a read that the sequencer has counted in reading.
func (r *Replica) readFor(o *object, s *sequencer, then func()) func(Result) {
	return func(res Result) {
		if s.reading--; res.Status == OK {
			s.hasRead = true
			s.rebase(res.Version)
			then()
			r.proposeSoon(o, s)
		}
	}
}

// rebase moves on to a version that a quorum holds, such as a later plain write.
func (s *sequencer) rebase(v Version) {
	if !v.Tag.IsZero() && !v.Tag.Less(s.current.Tag) {
		s.current, s.produced = v, false
	}
}

// countPromise is the proposer's side of phase 1. With a quorum of promises, the sequencer
// adopts the highest proposal that they have accepted, with its outcomes.
func (r *Replica) countPromise(o *object, from quorum.ServerID, m *Message) {
	s := o.updates().sequencer
	if s == nil || s.state != preparing || m.Consensus.Ballot != s.ballot {
		return
	}
	if s.ballot.Less(m.Tag) {
		r.follow(o, ballotOf(m.Tag), 0)
		return
	}
	if s.adopted.Tag.Less(m.Tag) {
		s.adopted = Version{m.Tag, m.Value}
	}
	s.held, s.collected = higher(s.held, m.Held), max(s.collected, m.Consensus.Collected)
	s.expired = max(s.expired, m.Consensus.Expired)
	if s.promised.Add(from); !r.view.Quorum(s.promised.Has) {
		return
	}
	version, outcomes, ok := decodeProposal(s.adopted.Value)
	if !ok {
		o.consensus.sequencer = nil
		return
	}
	if s.current.Tag.Less(version.Tag) {
		s.current, s.produced = version, true
	}
	if s.adopted.Tag.IsZero() || s.adopted.Value.Deleted {
		// A state is retired by a ballot that is a window later than its last update.
		// Once that tombstone has been collected, Collected is later still.
		retiredAt := max(s.adopted.Tag.Time, s.collected)
		outcomes.forgotten = retiredAt - min(retiredAt, r.window())
	}
	// A state leaves out a version that a quorum holds already. A read finds that
	// version only if it began after the state was proposed.
	reread := version.Tag.IsZero() && (s.seen.Less(s.adopted.Tag) || s.seenCollected < s.collected)
	s.state, s.outcomes, s.adopted, s.progress = recovering, outcomes, Version{}, true
	r.recover(o, s, reread)
}

func (r *Replica) proposeSoon(o *object, s *sequencer) {
	if s.due || s.state != leading || len(s.ready) == 0 {
		return
	}
	s.due = true
	r.later(s.freeAt-r.host.Now(), o, func(o *object) {
		if s.due = false; o.updates().sequencer == s && s.last-s.chosen < uint64(r.limits.Unchosen) {
			if len(s.ready) > 0 && r.propose(o, s, min(len(s.ready), r.limits.UpdateBatch)) {
				r.proposeSoon(o, s)
			}
		}
	})
}

// propose applies the first n updates that are ready, and proposes the result. It reports false if
// the sequencer must read the object again first, or has been replaced.
func (r *Replica) propose(o *object, s *sequencer, n int) bool {
	invariant.Check(s.state == leading, "a sequencer proposes only after a quorum has promised")
	if promised := r.promised(o); s.ballot.Less(promised) {
		r.follow(o, promised, 0)
		return false
	}
	if newer := r.newerBase(o, s); !newer.IsZero() {
		if s.reading == 0 {
			s.reading++
			r.readAtLeast(o, newer, Tag{}, s.deadline, r.readFor(o, s, func() {}))
		}
		return false
	}
	tag, now := s.ballot, r.host.Time()
	tag.RMW = s.last + 1
	retiring := n == 1 && s.ready[0].update.Action == retire && len(s.ready) == 1 && s.reading+len(s.turn.held)+len(s.unchosen) == 0 &&
		!s.produced && s.outcomes.newest()+r.window() < s.ballot.Time
	batch, before := s.ready[:n:n], len(s.unchosen)
	s.ready = s.ready[n:]
	for _, req := range batch {
		if result, decided := r.takeTurn(o, s, req, now); decided {
			s.unchosen = append(s.unchosen, answer{req, tag.RMW, result})
		}
	}
	if clear(batch); n > 0 && len(s.unchosen) == before {
		return true // they were all held back
	}
	s.last++
	var version Version
	if s.produced {
		version = s.current
	}
	r.tidyOutcomes(o, s)
	state := encodeProposal(version, &s.outcomes)
	state.Expires = max(now, s.outcomes.newest()) + r.window() + 1
	if retiring {
		state, s.outcomes = Value{Deleted: true}, outcomes{forgotten: s.ballot.Time - r.window()}
	}
	s.freeAt = r.host.Now() + max(proposeGap, time.Duration(len(state.Data))*time.Second/writeRate)
	r.voteFor(o, Version{tag, state}, version, Message{Kind: Propose, Tag: tag, Value: state, Consensus: &Consensus{Epoch: r.view.Epoch(), Reach: r.reach()}})
	return true
}

// newerBase returns a tag that the sequencer must catch up with before it proposes, or zero.
//
// A version that a promise revealed may be a tombstone which other members have
// already collected, and the object's next version must be above it. And a version
// under the floor may have been deleted by a tombstone that is about to be collected.
func (r *Replica) newerBase(o *object, s *sequencer) Tag {
	switch {
	case s.current.Tag.IsZero() && !s.held.IsZero():
		return s.held
	case s.current.Tag.Less(o.latest) && s.current.Tag.Time < r.horizon.Floor:
		return o.latest
	}
	return Tag{}
}

// decide applies an update, unless its outcome is on record or may have been forgotten.
// This is what makes an update take effect once: the outcome and the new version go
// into one proposal, so either both are chosen or neither is.
func (r *Replica) decide(s *sequencer, u *Update, now uint64) Result {
	if u.Action == retire {
		return Result{}
	}
	base := r.base(s)
	if base.Tag != s.current.Tag {
		s.current, s.produced = base, true
	}
	if base.Tag.IsZero() {
		// There is no record of the object. This tag is above every collected tombstone,
		// and below every plain write that may yet be stored: see Horizon.Collected.
		base.Tag.Time = s.collected
	}
	next, total, verdict := u.apply(base, max(now, s.expired), r.leastRMW())
	out, repeated := s.outcomes.byID[u.ID]
	switch {
	case repeated && out.verdict != Applied && verdict == Applied:
		// The update failed before, and a failure is answered with the version that caused it.
		// That version is gone. Void lets the sender start again with a new id.
		return Result{Status: Void}
	case repeated && out.verdict == Applied:
		return out.result(u)
	case repeated:
	case !u.ID.IsZero() && u.ID.Time < s.outcomes.forgotten:
		// If this server's clock is behind, the time that has been forgotten shows by how much.
		return Result{Status: OutOfWindow, Version: Version{Tag: Tag{Time: max(now, s.outcomes.forgotten+r.window())}}}
	case verdict == Applied:
		out = outcome{id: u.ID, tag: next.Tag, total: total}
		s.outcomes.record(out)
		s.current, s.produced = next, true
		return out.result(u)
	default:
		s.outcomes.record(outcome{id: u.ID, verdict: verdict})
	}
	return Result{Verdict: verdict, Version: s.current}
}

// base is the version that the next update applies to: the current one, or its tombstone if its time is over.
func (r *Replica) base(s *sequencer) Version {
	if v := s.current.Value; r.Overdue(v) || v.Expires != 0 && v.Expires <= s.expired {
		return r.tombstoneAfter(s.current.Tag)
	}
	return s.current
}

// leastRMW is below the RMW of every new version. A recovery may lose versions that clients have seen, and
// their tags must not be used again. It also makes the configuration's number leap, so RMW leaps with that number.
func (r *Replica) leastRMW() uint64 { return r.view.Current.Number / quorum.RecoveryLeap << 32 }

// replyUpTo answers the updates of a chosen proposal, once a quorum holds its version.
func (r *Replica) replyUpTo(o *object, s *sequencer, p acceptedProposal) {
	n := 0
	for n < len(s.unchosen) && s.unchosen[n].proposal <= p.tag.RMW {
		n++
	}
	answers := s.unchosen[:n:n]
	s.unchosen, s.chosen, s.progress = s.unchosen[n:], max(s.chosen, p.tag.RMW), true
	r.proposeSoon(o, s)
	if n == 0 && s.current.Value.Expires == 0 {
		return
	}
	reply := func(stored Result) {
		if stored.Status != OK {
			return
		}
		for _, a := range answers {
			r.tell(o, a.origin, Message{Kind: Outcome, Round: a.round, Tag: a.result.Version.Tag, Value: a.result.Version.Value,
				Consensus: &Consensus{Status: a.result.Status, Verdict: a.result.Verdict}})
		}
		if p.tag.RMW == s.last {
			r.closeWhenIdle(o, s)
		}
	}
	if p.version.Tag.IsZero() {
		reply(Result{})
	} else {
		r.readAtLeast(o, p.version.Tag, p.version.Tag, s.deadline, reply)
	}
}

// watchSequencer repeats a phase that has stalled, and gives up when no update is left to wait for it.
func (r *Replica) watchSequencer(o *object, s *sequencer) {
	if s.watching {
		return
	}
	s.watching, s.progress = true, false
	r.later(2*r.quorumTimeout(), o, func(o *object) {
		s.watching = false
		switch c := o.updates(); {
		case c.sequencer != s:
		case r.host.Now() >= s.deadline && (s.busy() || s.state != leading):
			c.sequencer = nil
		case s.busy() || s.state != leading:
			if !s.progress {
				r.repeatPhase(o)
				r.proposeSoon(o, s)
			}
			r.watchSequencer(o, s)
		}
	})
}
