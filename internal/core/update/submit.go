package update

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// syncsInSilence is how many syncs in series a new sequencer may wait for, between its Prepare and its first Propose.
// Each of the two or three that it needs may begin by waiting for another.
const syncsInSilence = 6

// following is the sequencer that a member last heard from.
type following struct {
	ballot  register.Tag
	reach   time.Duration // see Member.reach; zero if it isn't known
	heardAt time.Duration // zero once it is taken to be silent
}

// submission is an update that this member was given, and resends until it is answered. The update
// may be sent to any number of sequencers, since only the first applies it.
type submission struct {
	update   *Update
	round    uint64
	deadline time.Duration
	done     func(Result) // nil once it has ended

	ballot   register.Tag    // of the sequencer that it last went to
	to       quorum.ServerID // that one, unless it is this member; or one that was asked to become it
	sent     int
	timeout  time.Duration
	sync     time.Duration // the longest that this member's syncs have been seen to take meanwhile
	lastSent time.Duration
	outcome  *received // see holdOutcome
}

// Update runs a read-modify-write. done must not call back into the copy.
func (m *Member) Update(name string, u *Update, deadline time.Duration, done func(Result)) {
	if u.Action == Transact && !m.Sequenced() {
		done(ended(register.Unavailable))
		return
	}
	if m.HoldsBack(name) || !m.hasRoomToRecord(name) {
		done(ended(register.Moved))
		return
	}
	o := m.open(m.Subject(name))
	boot, seq := m.host.Unique()
	sub := &submission{update: u.Clone(), round: boot + seq, deadline: deadline, done: done}
	if o.submitted = append(o.submitted, sub); o.name != name {
		sub.update.Object = name
	}
	o.recallSequencer()
	// Take over from a sequencer that is much further from the other members than this one is.
	nearer := m.reach() < o.following.reach*4/5 && m.reg.View().Newest().Has(m.self) && !o.leavesToHome(m.self)
	if now := m.host.Now(); o.sequencer == nil && nearer && !o.yields() && !m.host.Peer(m.self).Unfit() && now-o.tookOverAt > timing.Sequencer {
		o.tookOverAt = now
		o.startSequencer()
	}
	o.submit(sub)
	o.watchSubmission(sub)
}

// otherSequencer is the member that is thought to be the sequencer, or zero.
func (o *object) otherSequencer() quorum.ServerID {
	owner := ownerOf(o.following.ballot)
	if o.sequencer != nil || o.following.heardAt == 0 || owner == o.self || !o.inView(owner) || o.host.Peer(owner).Suspect {
		return 0
	}
	if o.leavesToHome(owner) {
		return 0
	}
	if o.host.Peer(owner).HardlyHears() {
		return 0 // it would repeat its Prepare for ever
	}
	if o.host.Peer(owner).Unfit() && !o.host.Peer(o.self).Unfit() {
		return 0
	}
	if newest := o.reg.View().Newest(); !newest.Has(owner) && newest.Has(o.self) && o.reach() <= o.following.reach*5/4 {
		return 0 // it is leaving, and this member is as well placed, so the others leave it to this one
	}
	return owner
}

// yields reports whether this member has just been outbid by one that it can't reach. Some third member
// reaches both, and can take the updates to the winner. To take over again would only prolong the duel.
func (o *object) yields() bool {
	return o.host.Now() < o.yieldUntil && o.sequencer == nil && o.outOfReach(ownerOf(o.following.ballot))
}

func (o *object) outOfReach(id quorum.ServerID) bool { return o.inView(id) && o.host.Peer(id).Suspect }

// recallSequencer lets a member that has heard no proposal itself, such as a newcomer,
// find the sequencer from a fresh one that it has copied.
func (o *object) recallSequencer() {
	if o.following.ballot.IsZero() && o.reg.Entry(proposalPrefix+o.name).Expires+micros(timing.Sequencer) > o.host.Time()+o.window() {
		o.following = following{ballot: o.promised(), heardAt: o.host.Now()}
	}
}

// submit sends an update to the sequencer, which may be this member.
//
// The message says what this copy holds, and was sent after the update began. It is
// therefore a vote in the sequencer's read, which then often needs no other.
func (o *object) submit(sub *submission) {
	to := o.otherSequencer()
	if to == 0 && o.leavesToHome(o.self) {
		to = o.memberAtHome(sub.sent)
	}
	if !o.inView(o.self) || o.yields() || o.leavesToHome(o.self) && to == 0 {
		o.endSubmission(sub, ended(register.Moved)) // the router tries another member
		return
	}
	sub.to, sub.sent, sub.lastSent = to, sub.sent+1, o.host.Now()
	if to == 0 {
		o.sequence(request{update: sub.update, origin: o.self, round: sub.round}, sub.deadline, nil)
	} else {
		o.send(to, register.Version{Tag: o.following.ballot, Value: sub.update.Value},
			Message{Kind: Submit, Round: sub.round, Update: sub.update, Timeout: sub.deadline - o.host.Now()})
	}
	sub.ballot = o.following.ballot
}

// receiveSubmission sequences an update, unless another member is the sequencer. That may be the
// sender itself, if it has taken over since it sent the message. A new ballot for each such message
// would make every member submit all its updates again, and so cause more such messages.
func (o *object) receiveSubmission(m received) {
	from, owner := m.sender.By, o.otherSequencer()
	if o.yields() {
		owner = ownerOf(o.following.ballot)
	}
	if owner != 0 && (owner != from || m.Tag.Less(o.following.ballot)) && o.inView(from) {
		o.send(from, register.Version{Tag: o.following.ballot}, Message{Kind: Outbid})
	} else if m.Update != nil && m.Update.Valid() && !o.leavesToHome(o.self) { // a sender that doesn't know the regions takes over from a silent member
		o.sequence(request{update: m.Update, origin: from, round: m.Round}, o.host.Now()+m.Timeout, &m)
	}
}

// follow notes that a sequencer with this ballot is at work. A rival with a lower
// ballot gives way and forwards its updates, so that the two don't duel.
func (o *object) follow(ballot register.Tag, reach time.Duration) {
	f := &o.following
	if ballot.Less(f.ballot) {
		return
	}
	if f.ballot != ballot {
		if s := o.sequencer; s != nil && len(s.unchosen) > 0 {
			o.replaced = s
		}
		if o.sequencer != nil && o.outOfReach(ownerOf(ballot)) {
			o.yieldUntil = o.host.Now() + timing.Sequencer
		}
		*f, o.sequencer = following{ballot: ballot}, nil
		o.ballots++
		o.later(0, o.reroute)
	}
	f.heardAt, f.reach = o.host.Now(), cmp.Or(reach, f.reach)
}

// reroute submits again the updates whose sequencer has been replaced or has left.
func (o *object) reroute() {
	for _, sub := range slices.Clone(o.submitted) {
		if sub.ballot != o.following.ballot || o.sequencer == nil && o.otherSequencer() == 0 {
			o.submit(sub)
		}
	}
}

// patience is how long the sequencer may be silent before this member takes over. It says nothing while it
// waits for disks, which are judged by this member's own: if only the sequencer's is slow, it should be replaced.
// Whatever else makes a round take longer than expected, rivals that keep outbidding each other wait ever longer.
func (o *object) patience(sub *submission) time.Duration {
	backedOff := min(sub.timeout<<min(max(o.ballots-2, 0), 8), timing.Gossip)
	return max(sub.timeout, backedOff) + syncsInSilence*sub.sync
}

// watchSubmission repeats an update that is overdue, and takes over from a sequencer that has been silent for too long.
func (o *object) watchSubmission(sub *submission) {
	if sub.done == nil {
		return
	}
	if sub.timeout == 0 { // the way to the sequencer, its read, and its proposal
		sub.timeout = o.host.Peer(cmp.Or(sub.to, ownerOf(o.following.ballot))).Timeout + 2*o.quorumTimeout()
	}
	o.later(min(sub.lastSent+sub.timeout, sub.deadline)-o.host.Now(), func() {
		switch now := o.host.Now(); {
		case sub.done == nil:
		case now >= sub.deadline:
			o.endSubmission(sub, ended(register.Unavailable))
		case now >= sub.lastSent+sub.timeout:
			if sub.sync = max(sub.sync, o.host.Peer(o.self).Sync); now-o.following.heardAt >= o.patience(sub) {
				o.following.heardAt = 0
			}
			sub.timeout = max(sub.timeout, min(2*sub.timeout, timing.Retry))
			o.submit(sub)
		}
		o.watchSubmission(sub)
	})
}

func (o *object) receiveOutcome(m received) {
	i := slices.IndexFunc(o.submitted, func(sub *submission) bool { return sub.round == m.Round })
	if i < 0 {
		return
	}
	if o.place != nil {
		o.holdOutcome(o.submitted[i], m)
	} else {
		o.answer(o.submitted[i], m)
	}
}

func (o *object) answer(sub *submission, m received) {
	if m.Status == OutOfWindow {
		sub.sent-- // that attempt has ended, and did nothing
	}
	o.endSubmission(sub, Result{register.Result{Status: m.Status, Version: m.Version}, m.Verdict})
}

// endSubmission ends an update. A failure is certain only if no attempt may yet be applied.
func (o *object) endSubmission(sub *submission, res Result) {
	if res.Status != register.OK && res.Status != Void && sub.sent > 0 {
		res.Status = register.Unknown
	}
	done := sub.done
	o.submitted = slices.DeleteFunc(o.submitted, func(s *submission) bool { return s == sub })
	if plant.Bug == "an update is remembered for ever" {
		o.objects[time.Duration(sub.round).String()] = &object{Member: o.Member}
	}
	sub.done, sub.update = nil, nil
	done(res)
}
