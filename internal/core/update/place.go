package update

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// PlaceHost is what the Host of a shard with sequenced places must be too.
type PlaceHost interface {
	// MayDate reports whether Time is known not to be ahead, so that it may date a ballot.
	MayDate() bool
	// CheckClock asks some peer anything, and calls answered if that or a later question is answered.
	CheckClock(answered func())
	// Committed is told of each chosen commit that this member has proposed, or may be about to acknowledge. It must not keep the commit.
	Committed(Commit)
}

// placePrefix starts the name under which a place has its messages, its promise and its proposal. No object has that name.
const placePrefix = register.InternalPrefix + "q"

// PlaceProposals starts the name of every place's proposal.
const PlaceProposals = proposalPrefix + placePrefix

// IsProposal tells the tag of a place's proposal from that of one of its objects.
func IsProposal(tag register.Tag) bool { return ownerOf(tag) != 0 }

// Sequenced reports whether the shard's names are in sequenced places. Nothing but Update may write those, and Snapshot must read them.
func (m *Member) Sequenced() bool { return m.host.Space().Transactions }

// Subject is the name under which the named object's updates are agreed: its own, or its place's.
func (m *Member) Subject(name string) string {
	if !m.Sequenced() || register.Internal(name) {
		return name
	}
	return placePrefix + space.PlaceOf(name)
}

// place is what a member has learned of a sequenced place, and who waits for more. None of it is durable.
//
// Invariant: once known is set, history has exactly the place's commits after from, up to revision. No other
// commit up to revision is ever chosen. Those up to base are on a quorum, and from is no later than base.
// Of those, history may lack any that only sweep a log.
type place struct {
	known                bool
	proposal             register.Tag // the latest that is known to be chosen, or a tombstone
	live                 bool         // it is no tombstone
	era                  uint64       // see Position
	from, base, revision uint64
	history              []Commit
	historyBytes         int
	pins                 pins

	oldOffers []received // that wait for their sequencer's vote (dating.go)

	safe    uint64            // two regions have the commits up to this revision (exposure.go)
	exposed []exposedProposal // that brought the later ones, oldest first

	keptUntil     time.Duration // to forget a live place would cost its next read a proposal
	followedUntil time.Duration // until then, history keeps commits from before base

	snapshots []*snapshot
	probes    []*probe // that snapshots wait for, oldest first
	probedAt  time.Duration
	advancing bool
	followers []*follower // that a commit wakes
	replays   int         // under way
}

func (p *place) busy() bool { return p != nil && len(p.snapshots)+p.replays > 0 }

func (o *object) openPlace() {
	o.place = &place{}
	o.forgetPlace()
}

// forgetPlace leaves only what the copy itself shows.
func (o *object) forgetPlace() {
	p := o.place
	p.known, p.live, p.proposal, p.era = false, false, register.Tag{}, o.era()
	p.from, p.base, p.revision, p.history, p.historyBytes = 0, 0, 0, nil, 0
	p.safe, p.exposed = 0, nil
	p.pins = pins{}
	o.noteRetired(o.reg.Entry(proposalPrefix + o.name))
}

// ChosenProposal is the latest that this member knows for the named object's place. Its record has, or stands for, all that the member has answered.
func (m *Member) ChosenProposal(name string) (record string, tag register.Tag) {
	return ProposalRecord(m.Subject(name)), m.objects[m.Subject(name)].place.proposal
}

// Keeps reports whether the named object's state should stay, although it is not Busy.
func (m *Member) Keeps(name string) bool {
	o := m.objects[name]
	return o != nil && o.place != nil && m.host.Now() < max(o.place.keptUntil, o.place.followedUntil, o.place.pins.until)
}

// Indexed must be told of each version that the copy takes in. It doesn't call back into the copy.
//
// A member may miss all of a place's proposals. It can't miss their tombstone, which is collected only once every member has it.
func (m *Member) Indexed(e register.Entry) {
	m.noteHold(e)
	if IsDisplaced(e) {
		m.fencedIn = 0
	}
	if e.Deleted && strings.HasPrefix(e.Name, PlaceProposals) {
		if o := m.objects[e.Name[len(proposalPrefix):]]; o != nil {
			o.noteRetired(e)
			o.later(0, o.serveWaiting)
		}
	}
}

// noteRetired takes a proposal's tombstone at its word. It is true even if it is never chosen (see sequencer.retires).
func (o *object) noteRetired(proposal register.Entry) {
	if at := proposal.Tag.Time; proposal.Deleted {
		o.extendHistory(proposal.Tag, tail{base: at, revision: at}, false)
	}
}

// learn is for a place's proposal that is chosen. The member stores its versions, and answers those who waited for it.
func (o *object) learn(p acceptedProposal) {
	if !o.lacksRoomToStore(p.tail.commits) {
		o.store(p)
		o.Coverage.learned(o.name, p.tail)
	}
	if ownerOf(p.tag) == o.self || len(o.submitted) > 0 {
		for _, c := range after(p.tail.commits, o.place.revision) {
			if !c.onlySweeps() {
				o.host.(PlaceHost).Committed(c)
			}
		}
	}
	o.extendHistory(p.tag, p.tail, true)
	for _, sub := range slices.Clone(o.submitted) {
		o.releaseOutcome(sub, p.tag)
	}
	o.serveWaiting()
}

// store tells the sequencer once this copy holds all of a chosen proposal's versions. Like a vote, that counts in one view.
func (o *object) store(p acceptedProposal) {
	vouches, epoch := len(p.tail.commits) > 0, o.epoch()
	for _, c := range slices.Backward(p.tail.commits) {
		for _, v := range c {
			if e := o.reg.Entry(v.Name); e.Tag.Less(v.Tag) || e.Tag == v.Tag && e.Damaged {
				o.reg.Keep(v.Name, v.Version)
			} else if e.Damaged {
				vouches = false // the copy may go back from that tag
			}
		}
	}
	if vouches {
		o.host.AfterSync(func() {
			if !o.closed && o.epoch() == epoch {
				o.open(o.name).send(ownerOf(p.tag), register.Version{Tag: p.tag}, Message{Kind: Stored, Round: p.tail.revision})
			}
		})
	}
}

// extendHistory moves the place on to a proposal. If commits were missed, the history begins anew, and so does every snapshot.
func (o *object) extendHistory(proposal register.Tag, t tail, live bool) {
	p, now := o.place, o.host.Now()
	if !p.proposal.Less(proposal) {
		return
	}
	if t.base > p.revision || now >= p.pins.until {
		p.pins = pins{}
	}
	if !p.known || p.revision < t.base && plant.Bug != "a member overlooks the commits that it has missed" {
		p.known, p.from, p.revision, p.history, p.historyBytes = true, t.base, t.base, nil, 0
		if plant.Bug != "a snapshot goes on after its member has missed commits" {
			o.restartSnapshots()
		}
	}
	if o.reg.SurvivesRegion() {
		p.noteExposed(proposal, t)
	}
	for _, c := range after(t.commits, p.revision) {
		c = slices.Clone(c)
		for i := range c { // or it would keep the whole proposal in memory
			c[i].Value = c[i].Value.Clone()
		}
		p.history, p.historyBytes = append(p.history, c), p.historyBytes+c.bytes()
		for _, s := range p.snapshots {
			s.note(c)
		}
	}
	p.proposal, p.live, p.base, p.revision = proposal, live, max(p.base, t.base), max(p.revision, t.revision)
	for len(p.history) > 0 && p.history[0].Revision() <= p.base && (now >= p.followedUntil || p.historyBytes > o.limits.Place.HistoryBytes) {
		if p.historyBytes -= p.history[0].bytes(); !p.history[0].onlySweeps() {
			if p.from = p.history[0].Revision(); plant.Bug != "pins forget the commits that leave the history" {
				p.pins.take(p.history[0], 2*o.limits.Place.HistoryBytes)
			}
		}
		p.history[0], p.history = nil, p.history[1:]
	}
	if p.keptUntil = 0; live {
		p.keptUntil = now + o.limits.OutcomeWindow + timing.Stall
	}
}

// placeViewChanged follows a change of view. What a member has heard from others counts in one view only.
func (o *object) placeViewChanged() {
	p := o.place
	if !o.inView(o.self) || p.era != o.era() {
		o.sequencer, o.learner = nil, learner{}
		o.forgetPlace()
	}
	if s := o.sequencer; s != nil {
		// It may have adopted commits that only a former member had. A collection must not pass over those.
		if clear(s.ledger.stored); !s.ledger.hasVoted {
			o.sequencer = nil
		}
	}
	p.probes, p.oldOffers = nil, nil
	for _, s := range p.snapshots {
		s.probe = nil
	}
	o.restartSnapshots()
	o.later(0, o.serveWaiting)
}

// holdOutcome keeps an answer that a place's sequencer has sent along with its proposal. It is true once that proposal is chosen.
func (o *object) holdOutcome(sub *submission, m received) {
	if sub.outcome == nil || ballotOf(sub.outcome.Ballot).Less(ballotOf(m.Ballot)) {
		m.Message = new(*m.Message)
		sub.outcome = &m
		o.releaseOutcome(sub, o.place.proposal)
	}
}

func (o *object) releaseOutcome(sub *submission, chosen register.Tag) {
	if m := sub.outcome; m != nil && sub.done != nil && (ballotOf(m.Ballot) == ballotOf(chosen) || plant.Bug == "a transaction is answered when a rival's proposal is chosen") && (!chosen.Less(m.Ballot) || plant.Bug == "a transaction is answered before it is chosen") {
		o.answer(sub, *m)
	}
}

func (o *object) serveWaiting() {
	for _, s := range slices.Clone(o.place.snapshots) {
		s.advance()
	}
	for _, f := range slices.Clone(o.place.followers) {
		f.advance()
	}
}
