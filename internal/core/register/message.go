package register

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Kind says what a Message is for. The numbers are part of the wire format.
type Kind uint8

const (
	// Query asks for an Answer. Like Probe, it also asks to hear when the
	// receiver comes to hold the sender's tag.
	Query Kind = iota + 1
	// Answer ends a Query. If Tag is above Held, a Holds will follow.
	Answer
	// Store carries a version. If Tag is above Held, a Holds will follow.
	Store
	// Probe asks for Holds messages until the receiver holds Tag.
	Probe
	// Holds has nothing to say beyond Held.
	Holds
	// Offer is a write's query, with the version that it would like to store.
	Offer
	// Accept says that a quorum had nothing above the offered Tag, which is final. If Tag is above Held, a Holds will follow.
	Accept
	// Refuse says that the offer was stored nowhere. It is also an Answer.
	Refuse
	// Carrier has a Payload, to which its Tag and Value belong.
	Carrier
)

// Flags qualify a Message.
type Flags uint8

const (
	// WantValue, on a Query, asks for a newer value unless it was sent already.
	WantValue Flags = 1 << iota
	// Again, with WantValue, says that a value sent long ago never came.
	Again
	// WantHolds, on a Store or an Accept, asks to hear when Tag is synced.
	WantHolds
	_
	// WantConfirm, on a Probe, asks the receiver to confirm Tag (confirm.go).
	WantConfirm
	// Tentative says that Held is no evidence, since the sender may go back from it (tentative.go).
	Tentative
	// Unchecked, beside a TagProposal, says that the tag dates an expiry, by a clock that may have stopped.
	// On an Answer or a Refuse it says that no vote was cast, because that date was old (dating.go).
	Unchecked
	// Forward, on a Store, asks for it to be sent on to the other members in the receiver's region.
	Forward Flags = 1 << 7
)

// Message is about one object. Whatever its kind, it is evidence of what its
// sender holds.
type Message struct {
	Kind        Kind
	Flags       Flags
	Name        string
	Round       uint64 // pairs an answer with its question
	Tag         Tag
	Value       Value
	Held        Tag // the sender has synced this tag
	ConfigRange quorum.ConfigRange

	// Origin is set on a message that another member has passed on. It is still
	// the origin's message, and is answered there.
	Origin quorum.ServerID
	Base   uint64          // Offer: the first configuration of the write's span
	Via    quorum.Votes    // Offer, Accept, Refuse: members that passed it on, having nothing higher
	Next   quorum.ServerID // Offer: the member to pass it on to, if it needs another vote. It is a hint
	Writer quorum.ServerID // Accept, to those members: the offer's origin

	TagProposal *votelog.Proposal // Offer, Query: vote for this
	Inquiry     *Attempt          // Query: cut off this retry's earlier attempts, and send a Report
	Report      *votelog.Report   // Answer to such a Query
	Cutoff      uint64            // Answer, Refuse: no vote was cast, because of this Horizon.Cutoff
	Confirmed   []Tag             // versions that the sender has logged as stored, since its last message (confirm.go)

	Payload Payload // Carrier
}

var kindNames = [...]string{"?", "query", "answer", "store", "probe", "holds", "offer", "accept", "refuse", "carrier"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		k = 0
	}
	return kindNames[k]
}

func (m *Message) String() string {
	s := fmt.Sprintf("%v %q round=%x tag=%v held=%v flags=%b", m.Kind, m.Name, m.Round, m.Tag, m.Held, m.Flags)
	if m.Payload != nil {
		s = fmt.Sprint(m.Payload, " ", s)
	}
	if p := m.TagProposal; p != nil && (p.Valid || m.Kind != Offer) {
		s += fmt.Sprintf(" proposal=%v valid=%v", p.Tag, p.Valid)
	}
	if m.Inquiry != nil {
		s += fmt.Sprintf(" inquiry=%+v", *m.Inquiry)
	}
	if m.Report != nil {
		s += fmt.Sprintf(" report=%+v", *m.Report)
	}
	if len(m.Confirmed) > 0 {
		s += fmt.Sprintf(" confirmed=%v", m.Confirmed)
	}
	if m.Cutoff != 0 {
		s += fmt.Sprintf(" cutoff=%d", m.Cutoff)
	}
	return s
}

// Status is how an operation ended. The numbers are part of the wire format.
type Status uint8

const (
	OK          Status = iota
	Moved              // not applied: ask another member
	Unavailable        // not applied, and never will be
	Unknown            // may have been applied, or may be later
	Expired            // this attempt at a write stored nothing: make another, with a later Until
)

// Result ends an operation. A read of an object of which there is no record
// has the zero Version. So has, rarely, a write; see endIfOverwritten. A write whose
// outcome is Unknown may have the tag that it proposed.
type Result struct {
	Status    Status
	Version   Version // without its value after a write, or if Unchanged
	Unchanged bool

	// Chosen says that every retry of this write is bound to adopt Version, so that the
	// result is true even if a retry has begun. Any other result is void once one has.
	Chosen bool
	// Earliest, if a write failed, is the least Until that is worth another attempt.
	Earliest uint64
}

// Hold is that of the result's value. A copy's own bytes are not cloned, as one small message may end any number of reads.
func (r Result) Hold() ([]byte, *bufpool.Shared) {
	if plant.Bug == "a buffer is reused that a caller has kept" && r.Version.Value.buffer != nil {
		return r.Version.Value.Data, nil
	}
	return r.Version.Value.Hold()
}
