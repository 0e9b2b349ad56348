package update

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A Position is a moment in a place's sequence of commits. It means the same to every member.
type Position struct {
	Era      uint64 // changes with each recovery, which may lose commits; never zero
	Revision uint64
}

func (m *Member) era() uint64 { return m.reg.View().Current.Number/quorum.RecoveryLeap + 1 }

// A Selection is some of one place's objects.
type Selection struct {
	Place  string // any name in it
	Covers func(name string) bool
	// Read, unless it is nil, reads those objects from the register. It gives done each one's version, which is at least as new
	// as any that a quorum held when it began. It may leave out those that are known. It is called again if the snapshot has to start over.
	Read func(known map[string]register.Version, done func([]Object, register.Status))
	// Followed has the member keep later commits for a while, for Replay.
	Followed bool
}

// State ends a snapshot. Objects has the selected ones as they were at Position, with some tombstones.
type State struct {
	Status   register.Status
	Objects  map[string]register.Version
	Position Position
	// Pin, if it is called at once, lets a Replay with an end begin or end at the Position for timing.Pin, however busy the place is.
	Pin func()
}

// snapshot reads a place at one position. It has three parts, side by side:
//
//   - It reads the register, which has every commit that had left the proposal when it began.
//   - It notes the commits that this member knew to be in the proposal then, and all that it learns meanwhile.
//   - It probes a quorum for their proposals, and waits until this member has learned the highest. No commit that
//     was chosen before the snapshot began is later than that. It also waits for the commit of each version that it has read.
//
// If the member misses a commit, or the view changes, it starts over. spec/ledger.pml models this.
type snapshot struct {
	*object
	Selection
	deadline time.Duration
	done     func(State) // nil once it has ended
	probe    *probe
	mark     string           // the name of the object that closes the place to it, if any
	attempt  *snapshotAttempt // nil while it waits to start over
}

type snapshotAttempt struct {
	objects   map[string]register.Version
	inherited []Object // from a proposal of before a recovery; the copies may have later versions, so these spare no read
	hasRead   bool
	mark      markState
	newest    uint64 // the latest revision that it has read
}

// probe asks a quorum of one view for their proposals. It serves the snapshots that began before it was sent.
type probe struct {
	round     uint64
	from      quorum.Set
	highest   register.Tag
	collected uint64
	mark      markState
	complete  bool
}

// Snapshot reads some of a sequenced place's objects at one moment. done must not call back into the copy.
func (m *Member) Snapshot(of Selection, deadline time.Duration, done func(State)) {
	s := &snapshot{object: m.open(m.Subject(of.Place)), Selection: of, deadline: deadline, done: done}
	if mark := s.markName(); of.Read != nil && of.Place != mark {
		s.mark = mark
	}
	s.place.snapshots = append(s.place.snapshots, s)
	s.begin()
	s.watch()
}

func (s *snapshot) begin() {
	switch {
	case s.done == nil || s.attempt != nil:
		return
	case !s.inView(s.self) || s.isHeld(s.name):
		s.end(State{Status: register.Moved})
		return
	case s.probe == nil, s.mark != "": // the probe is its read of the mark
		s.probe = s.nextProbe()
	}
	a := &snapshotAttempt{objects: map[string]register.Version{}, hasRead: s.Read == nil}
	s.attempt = a
	for _, c := range after(s.place.history, s.place.base) {
		s.note(c)
	}
	if s.Read == nil {
		s.advance()
		return
	}
	s.Read(a.objects, func(found []Object, status register.Status) {
		if s.attempt != a {
			return
		}
		if status != register.OK {
			s.end(State{Status: status})
			return
		}
		for _, o := range found {
			if a.newest = max(a.newest, o.Tag.Time); a.objects[o.Name].Tag.Less(o.Tag) {
				a.objects[o.Name] = o.Version
			}
		}
		a.hasRead = true
		s.advance()
	})
}

func (s *snapshot) note(c Commit) {
	for _, o := range c {
		switch a := s.attempt; {
		case a == nil || !s.Covers(o.Name):
		case s.beforeRecovery(o.Tag) && plant.Bug != "a snapshot takes an inherited proposal for the latest":
			a.inherited = append(a.inherited, o)
		default:
			a.take(o)
		}
		if a := s.attempt; a != nil && o.Name == s.mark {
			a.mark.raise(markState{o.Tag, !o.Value.Deleted})
		}
	}
}

func (a *snapshotAttempt) take(o Object) {
	if !o.Tag.Less(a.objects[o.Name].Tag) {
		a.objects[o.Name] = o.Version
	}
}

func (o *object) restartSnapshots() {
	for _, s := range o.place.snapshots {
		s.attempt = nil
		o.later(0, s.begin)
	}
}

// behind reports whether the snapshot has found something that this member has yet to learn.
func (s *snapshot) behind() bool {
	p := s.place
	return s.attempt != nil && s.probe.complete && (!p.known || p.proposal.Less(s.probe.highest) && plant.Bug != "a read doesn't wait for the proposals that a quorum has" || p.revision < s.attempt.newest && plant.Bug != "a snapshot has a version beyond what its member has learned")
}

func (s *snapshot) advance() {
	// The register enters a recovery's view first, and an only heir then ends its reads at once, from a copy that may be torn.
	if s.place.era != s.era() && plant.Bug != "a snapshot ends with the reads of a later era" {
		return // placeViewChanged is about to start it over
	}
	if a := s.attempt; a != nil && s.mark != "" {
		if plant.Bug != "a snapshot misses a mark that has left the proposal" {
			a.mark.raise(s.probe.mark)
		}
		a.newest = max(a.newest, a.mark.tag.Time)
	}
	if a, p := s.attempt, s.place; a != nil && a.hasRead && s.probe.complete && !s.behind() {
		if a.mark.present {
			s.end(State{Status: Closed})
			return
		}
		for _, o := range a.inherited {
			a.take(o)
		}
		if s.Followed {
			p.followedUntil = s.host.Now() + timing.ChangeLog
		}
		pin := func() { p.pins.add(p.revision, s.host.Now()+timing.Pin) }
		s.end(State{Objects: a.objects, Position: Position{p.era, p.revision}, Pin: pin})
	}
}

func (s *snapshot) end(state State) {
	done := s.done
	s.place.snapshots = slices.DeleteFunc(s.place.snapshots, func(other *snapshot) bool { return other == s })
	s.done, s.attempt = nil, nil
	if len(s.place.snapshots) == 0 {
		s.place.probes = nil
	}
	done(state)
}

// watch ends the snapshot at its deadline, and helps it on while it is overdue.
func (s *snapshot) watch() {
	if s.done == nil {
		return
	}
	wasBehind := s.behind() // the news of a proposal is usually on its way
	s.later(min(s.quorumTimeout(), s.deadline-s.host.Now()), func() {
		switch now := s.host.Now(); {
		case s.done == nil:
		case now >= s.deadline:
			s.end(State{Status: register.Unavailable})
		case s.behind() && (wasBehind || !s.place.known && len(s.learner.accepted) == 0):
			s.catchUp()
		case s.probe != nil && !s.probe.complete && now >= s.place.probedAt+s.quorumTimeout():
			s.nextProbe() // its answers serve the earlier ones too
		}
		s.watch()
	})
}

// catchUp has an empty transaction chosen, which settles whatever a silent sequencer has left.
// Its revision is no earlier than the versions that were read, since a recovery may have lost their proposal.
func (s *snapshot) catchUp() {
	p := s.place
	if !s.host.(PlaceHost).MayDate() || s.yields() {
		s.end(State{Status: register.Moved})
		return
	}
	if p.advancing {
		return
	}
	var waiting []*probe
	for _, other := range p.snapshots {
		if other.behind() {
			waiting = append(waiting, other.probe)
		}
	}
	p.advancing = true
	s.Update(s.name, &Update{Action: advance, Version: register.Tag{Time: s.attempt.newest}}, s.deadline, func(res Result) {
		if p.advancing = false; res.Status == register.OK {
			for _, q := range waiting {
				q.highest = register.Tag{} // if this member still hasn't learned it, it wasn't chosen when the probe found it
			}
		}
	})
}

// nextProbe returns a probe that has yet to be sent. Those of one place are timing.Batch apart.
func (o *object) nextProbe() *probe {
	p := o.place
	if n := len(p.probes); n > 0 && p.probes[n-1].round == 0 {
		return p.probes[n-1]
	}
	q := &probe{}
	p.probes = append(p.probes, q)
	o.later(p.probedAt+timing.Batch-o.host.Now(), func() {
		boot, seq := o.host.Unique()
		q.round, p.probedAt = boot+seq, o.host.Now()
		for _, id := range o.reg.View().Members() {
			o.send(id, register.Version{}, Message{Kind: Probe, Round: q.round})
		}
	})
	return q
}

func (o *object) answerProbe(m received) {
	latest := register.Version{Tag: o.reg.Entry(proposalPrefix + o.name).Tag}
	mark := o.reg.Entry(o.markName())
	answer := Message{Kind: Probed, Round: m.Round, Collected: o.reg.Horizon().Collected, Ballot: mark.Tag}
	if !mark.Tag.IsZero() && !mark.Deleted {
		answer.Verdict = HalfRestored
	}
	o.send(m.sender.By, latest, answer)
}

// countProbed counts an answer for its probe, and for those that were sent earlier.
func (o *object) countProbed(m received) {
	p := o.place
	for _, q := range p.probes[:1+slices.IndexFunc(p.probes, func(q *probe) bool { return q.round == m.Round })] {
		q.highest, q.collected = q.highest.Max(m.Tag), max(q.collected, m.Collected)
		q.mark.raise(markState{m.Ballot, m.Verdict == HalfRestored})
		if q.from.Add(m.sender.By); o.reg.View().Quorum(q.from.Has) {
			q.complete = true
			o.noteRest(q)
		}
	}
	p.probes = slices.DeleteFunc(p.probes, func(q *probe) bool { return q.complete })
	o.serveWaiting()
}

// noteRest is for a place of which a quorum has no live proposal. Its commits so far are all in the register, and
// are earlier than its tombstone, or than Collected if that has gone. Those to come are later than both.
func (o *object) noteRest(q *probe) {
	if p := o.place; !p.live && !p.proposal.Less(q.highest) {
		p.revision = max(p.revision, justBefore(q.collected))
		if p.base = p.revision; !p.known {
			p.known, p.from = true, p.revision
		}
	}
}

func justBefore(time uint64) uint64 { return time - min(time, 1) }
