package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A place's sequencer has its versions cached, so it may decide an update of its own server's client before it has heard from anybody.
// If its clocks have just stopped, it gives too short a life, or finds an object that has lapsed. A later sequencer would adopt that.
//
// Invariant: no member stores such a proposal, or a later one of its ballot, until its date has been checked, in one of two ways.
//
//   - A member has found the date recent by its own clock.
//   - An answer has reached the sequencer, and the stamp before it has not shown the sequencer's clock to be behind.
//
// So the sequencer sends an Offer, which is not its vote, and votes after the first answer: a member's, or that of the nearest server.
// Its sync then runs beside the members', and not before them. A member can't tell a stop from a slow link, so it keeps an offer
// with an old date in memory, until the sequencer's vote makes a Propose of it. spec/offer.pml is a model.

// offers is a sequencer's state for that.
type offers struct {
	needsCheck bool       // an update that has been decided since the last proposal depends on an unchecked clock
	hasVoted   bool       // for a proposal of this ballot
	unvoted    []unvoted  // oldest first; the first needs a check. They are all unchosen, which bounds them
	takers     quorum.Set // the members whose latest message said that they take offers
}

// unvoted is a proposal that its sequencer has yet to accept.
type unvoted struct {
	register.Version
	parsed    acceptedProposal
	offeredTo quorum.Set
	date      uint64 // when it was decided, or zero if it only waits behind another
	overtaken uint64 // Host.TimeOvertaken then
}

// noteReliance is told of each value by which a request is judged.
func (s *sequencer) noteReliance(req request, v register.Value, now uint64) {
	dates := req.update.TTL > 0 && plant.Bug != "a place's sequencer dates a write before it has heard anybody"
	findsAlive := v.Expires != 0 && !v.Overdue(now) && plant.Bug != "a place's sequencer finds an object alive before it has heard anybody"
	if (dates || findsAlive) && req.update.Unstamped && req.origin == s.self && len(s.reg.View().Members()) > 1 {
		s.ledger.needsCheck = true
	}
}

// voteOrOffer is for a proposal that was decided at time now.
func (s *sequencer) voteOrOffer(proposal register.Version, now uint64) {
	l := s.ledger
	u := unvoted{Version: proposal}
	u.parsed, _ = s.parse(proposal)
	switch {
	case l.needsCheck:
		l.needsCheck, u.date, u.overtaken = false, now, s.host.TimeOvertaken()
		s.checkClock(proposal.Tag)
	case len(l.unvoted) == 0 || plant.Bug == "a sequencer votes for a proposal that follows an unchecked one":
		s.vote(u)
		return
	}
	for _, id := range l.takers {
		if s.inView(id) && !s.mustFollowVote(id) {
			u.offeredTo.Add(id)
		}
	}
	l.unvoted = append(l.unvoted, u)
	invariant.Check(len(l.unvoted) <= len(s.unchosen), "a sequencer votes for a proposal before it learns that it is chosen")
	date := l.unvoted[0].date
	if plant.Bug == "an offer has only its own date" {
		date = now
	}
	for _, id := range u.offeredTo {
		s.send(id, proposal, Message{Kind: Offer, Round: date, Reach: s.reach()})
	}
}

// mustFollowVote keeps an offer from the far copy, which must have no proposal that the whole home lacks (blind.go).
func (s *sequencer) mustFollowVote(id quorum.ServerID) bool {
	in := s.host.Peer(id).Region
	return s.reg.SurvivesRegion() && (in == "" || in != s.host.Peer(s.self).Region) && plant.Bug != "the far copy is sent an offer"
}

func (s *sequencer) checkClock(proposal register.Tag) {
	s.host.(PlaceHost).CheckClock(func() { s.after(0, func() { s.voteThrough(proposal) }) })
}

// voteThrough must be called only for an answer that the proposal has caused. Any other may be from before a stop.
func (s *sequencer) voteThrough(proposal register.Tag) {
	l := s.ledger
	for len(l.unvoted) > 0 && (l.unvoted[0].date == 0 || !proposal.Less(l.unvoted[0].Tag)) {
		u := l.unvoted[0]
		if promised := s.promised(); s.ballot.Less(promised) && plant.Bug != "a sequencer's late vote breaks its promise" {
			s.follow(promised, 0)
			return
		}
		if u.date != 0 && u.overtaken != s.host.TimeOvertaken() && plant.Bug != "a sequencer votes for a date that its peers deny" {
			s.sequencer = nil
			s.later(0, s.reroute)
			return
		}
		l.unvoted = slices.Delete(l.unvoted, 0, 1)
		s.vote(u)
	}
}

func (s *sequencer) vote(u unvoted) {
	s.ledger.hasVoted = true
	s.voteFor(u.Version, u.parsed, Propose, u.offeredTo)
}

// repeatCheck is repeatPhase while a vote is put off. The offers may have been lost, so each vote will go as a whole Propose.
func (s *sequencer) repeatCheck() {
	l := s.ledger
	for i := range l.unvoted {
		l.unvoted[i].offeredTo = nil
	}
	s.checkClock(l.unvoted[len(l.unvoted)-1].Tag)
}

// hearMember comes before all else that a place's sequencer does with another member's message.
func (s *sequencer) hearMember(m received) {
	if l, from := s.ledger, m.sender.By; m.TakesOffers {
		l.takers.Add(from)
	} else {
		l.takers = l.takers.Without(from)
	}
	if m.Kind == Accepted && ballotOf(m.Tag) == s.ballot {
		s.voteThrough(m.Tag)
	}
}

// considerOffer is accept for a proposal that its sequencer has not voted for.
func (o *object) considerOffer(m received) {
	if !o.admitBallot(m) {
		return
	}
	p := o.place
	vote := o.learner.current.votes[m.sender.By]
	recent := o.host.TimeConfirmed() && m.Round+micros(timing.ClockTolerance) >= o.host.Time()
	if recent || ballotOf(vote) == ballotOf(m.Tag) && !vote.Less(m.Tag) || plant.Bug == "a member accepts an offer with an old date" {
		o.accept(m)
		return
	}
	m.Message = new(*m.Message)
	p.oldOffers = append(p.oldOffers[max(0, len(p.oldOffers)-o.limits.Unchosen+1):], m)
}

// acceptOldOffers takes those that a sequencer's vote has borne out.
func (o *object) acceptOldOffers(vote received) {
	p := o.place
	if len(p.oldOffers) == 0 || vote.sender.By != ownerOf(vote.Tag) || plant.Bug == "an old offer is never accepted" {
		return
	}
	waiting := p.oldOffers
	p.oldOffers = nil
	for _, m := range waiting {
		if vote.Tag.Less(m.Tag) {
			p.oldOffers = append(p.oldOffers, m)
		} else if ballotOf(m.Tag) == ballotOf(vote.Tag) {
			o.accept(m)
		}
	}
}
