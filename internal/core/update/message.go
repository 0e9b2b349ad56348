package update

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Kind says what a Message is for. The numbers are part of the wire format.
type Kind uint8

const (
	// Submit gives an Update to the sequencer whose ballot is Tag. It is also a vote in the sequencer's read.
	Submit Kind = iota + 1
	// Outcome ends a Submit, with the version in Tag and Value.
	Outcome
	// Prepare asks for a Promise of the ballot in Tag.
	Prepare
	// Promise has the sender's latest proposal in Tag and Value.
	Promise
	// Propose has a proposal that its sender has accepted, in Tag and Value.
	Propose
	// Accepted is a vote for the proposal with that Tag. It goes to every member.
	Accepted
	// Outbid has a higher ballot in Tag.
	Outbid
	// Notice says nothing. Like every message, it tells of its sender's view.
	Notice
	// Stored says that its sender holds the versions of the place's chosen proposal with that Tag, whose revision is Round.
	Stored
	// Probe asks for a Probed, which has the tag of the sender's proposal for the place. Its Ballot and Verdict are those of the place's mark.
	Probe
	Probed
	// CheckSweeps asks for a SweepsChecked. Both have the sequencer's ballot in Tag. See swept.go.
	CheckSweeps
	SweepsChecked
	// Offer is a place's Propose that its sender has yet to accept. Round is the earliest date in it that is unchecked. See dating.go.
	Offer
)

var kindNames = [...]string{"?", "submit", "outcome", "prepare", "promise", "propose", "accepted", "outbid", "notice", "stored", "probe", "probed", "check sweeps", "sweeps checked", "offer"}

// Message is about one object. It travels as the payload of a register's message, which has the
// name, a Tag and a Value. So it passes the same checks, and is evidence of what its sender holds.
type Message struct {
	Kind  Kind
	Round uint64       // pairs an Outcome with its Submit
	Epoch quorum.Epoch // the view in which the sender voted

	Update  *Update         // Submit; its Value is the carrier's
	Timeout time.Duration   // Submit
	Status  register.Status // Outcome
	Verdict Verdict         // Outcome

	Reach     time.Duration // Prepare, Propose: see Member.reach
	Ballot    register.Tag  // Promise. A stuck Prepare: the highest proposal, if no quorum can read. Outcome: see holdOutcome
	Damaged   bool          // Promise: the sender can read only the tag of its proposal. Prepare, CheckSweeps: the sender is stuck
	Fenced    bool          // Promise, SweepsChecked: see lost.go
	LacksFar  bool          // Promise: see Member.LacksFarProposals
	Collected uint64        // Promise: the sender's Horizon.Collected
	Expired   uint64        // Promise: the sender's Horizon.Expired. SweepsChecked: what this view has added to that

	TakesOffers bool // any of a place's: the sender knows that kind
}

func (m *Message) String() string {
	if int(m.Kind) >= len(kindNames) {
		return kindNames[0]
	}
	return kindNames[m.Kind]
}

// received is a Message, with what its carrier said.
type received struct {
	*Message
	register.Version
	sender quorum.Vote
	held   register.Tag
}

// Receive handles the payload of a message that the register has taken in.
func (m *Member) Receive(from quorum.ServerID, carrier *register.Message) {
	if payload, ok := carrier.Payload.(*Message); ok && payload.Kind != Notice {
		v := register.Version{Tag: carrier.Tag, Value: carrier.Value.Clone()}
		if payload.Update != nil {
			own, u := *payload, *payload.Update
			payload, own.Update, u.Value = &own, &u, v.Value
		}
		m.open(carrier.Name).receive(received{payload, v, quorum.Vote{By: from, ConfigRange: carrier.ConfigRange}, carrier.Held})
	}
}

func (o *object) receive(m received) {
	if s := o.sequencer; s != nil && s.ledger != nil && m.sender.By != o.self && !o.isHeld(o.name) {
		s.hearMember(m)
	}
	switch from := m.sender.By; {
	case o.isHeld(o.name):
	case m.Kind == Outcome:
		o.receiveOutcome(m)
	case m.Kind == Outbid:
		o.follow(m.Tag, 0)
	case m.Kind == Submit && o.inView(o.self): // its sender may have left since
		o.receiveSubmission(m)
	case m.Kind == Accepted && o.inView(o.self): // likewise
		if o.place != nil {
			o.acceptOldOffers(m)
		}
		o.countVote(m.Epoch, from, m.Tag)
	case !o.inView(o.self) || !o.inView(from) || (m.Kind == Propose || m.Kind == Offer) && m.Epoch != o.epoch():
		o.send(from, register.Version{}, Message{Kind: Notice})
	case m.Kind == Prepare:
		o.promise(m)
	case m.Kind == Propose:
		o.accept(m)
	case m.Kind == Promise && m.Epoch == o.epoch() && o.sequencer != nil:
		o.sequencer.countPromise(m)
	case m.Kind == CheckSweeps:
		o.answerSweepCheck(m)
	case m.Kind == SweepsChecked && m.Epoch == o.epoch() && o.sequencer != nil:
		o.sequencer.countSweepCheck(m)
	case o.place == nil:
	case m.Kind == Offer:
		o.considerOffer(m)
	case m.Kind == Probe:
		o.answerProbe(m)
	case m.Kind == Probed && m.Epoch == o.epoch():
		o.countProbed(m)
	case m.Kind == Stored && m.Epoch == o.epoch() && o.sequencer != nil:
		o.sequencer.countStored(m)
	}
}

// send sends m with v as its Tag and Value, to this member like any other.
func (o *object) send(to quorum.ServerID, v register.Version, m Message) {
	m.Epoch, m.TakesOffers = o.epoch(), o.place != nil
	if to != o.self {
		o.reg.Carry(o.name, to, v, &m)
	} else if m.Kind != Notice {
		letter := received{&m, v, quorum.Vote{By: to}, o.reg.Held(o.name)}
		o.later(0, func() { o.receive(letter) })
	}
}
