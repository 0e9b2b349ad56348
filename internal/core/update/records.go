package update

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// An acceptor's durable state is kept in two internal objects beside the object
// itself. The promise is a tombstone whose tag is the ballot. The proposal's tag is
// its ballot, with the proposal's number in RMW. That number rises within a ballot, and is
// also a time, later than the proposal's version and than every id that it has on record. So
// a member whose disk has lost all but the tag can still say what the proposal may have held.
//
// Both only ever grow, like any object's tag. They therefore travel through warm-up,
// seal, fill and anti-entropy with no further code. It is safe to be given another
// acceptor's promise or proposal in that way, because only explicit votes choose a
// proposal. They can't share one object: copies merge by the higher tag, and so would
// lose either the higher promise or the higher proposal.
const (
	promisePrefix  = register.InternalPrefix + "p"
	proposalPrefix = register.InternalPrefix + "a"
	pagePrefix     = register.InternalPrefix + "o" // see outcomes
)

// A record's name and value may exceed a client's limits by this much.
const (
	NameOverhead  = len(pagePrefix) + 8 + len(placePrefix)
	ValueOverhead = 1 << 20 // for mostProposedBytes of commits, and their outcomes
)

// ProposalRecord names the internal object that has the named object's proposal.
func ProposalRecord(name string) string { return proposalPrefix + name }

func pageName(object string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(pagePrefix), number)) + object
}

func tombstone(tag register.Tag) register.Version {
	return register.Version{Tag: tag, Value: register.Value{Deleted: true}}
}

// A ballot is a Tag whose Boot is the id of its sequencer.
func ballotOf(proposal register.Tag) register.Tag {
	proposal.RMW = 0
	return proposal
}

func ownerOf(ballot register.Tag) quorum.ServerID { return quorum.ServerID(ballot.Boot) }

// closed is the promise that stands for a ballot whose sequencer will propose no more, and all
// of whose versions a quorum has stored. It is above that ballot and below every later one. It is
// a fact about the ballot, so a copy may be given it by any other. Package expiry relies on it.
func closed(ballot register.Tag) register.Tag {
	ballot.RMW = 1
	return ballot
}

// LastBallot is the highest ballot that this member knows of for the named object, or zero.
// It is open unless it is zero or has been closed.
func (m *Member) LastBallot(name string) (ballot register.Tag, open bool) {
	ballot = m.reg.Entry(promisePrefix + name).Tag.Max(ballotOf(m.reg.Entry(proposalPrefix + name).Tag))
	return ballot, !ballot.IsZero() && ballot != closed(ballot) && plant.Bug != "a sweep begins under an open ballot"
}

// BallotRecord reports whether the named record is the promise or the proposal of an object, and of which.
func BallotRecord(record string) (name string, isPromise, isProposal bool) {
	if name, isPromise = strings.CutPrefix(record, promisePrefix); !isPromise {
		name, isProposal = strings.CutPrefix(record, proposalPrefix)
	}
	return name, isPromise, isProposal
}

// NeedsNoQuorum reports whether a member may store this record though nothing can be chosen: a promise, or its own proposal.
func NeedsNoQuorum(e register.Entry, member quorum.ServerID) bool {
	_, isPromise, isProposal := BallotRecord(e.Name)
	return isPromise || isProposal && ownerOf(e.Tag) == member
}

// promised is the lowest ballot that this member may accept. A promise is stored as a
// tombstone, and so may have been collected. Horizon.Floor is above every such promise.
func (o *object) promised() register.Tag {
	last, _ := o.LastBallot(o.name)
	return ballotOf(last).Max(register.Tag{Time: o.reg.Horizon().Floor})
}

// Undecided reports whether this member has a proposal for the named object. Until the
// proposal is retired, a later sequencer may store its version. So the object's
// tombstone must not be collected, or that version could bring the object back.
// Nor is its promise collected, which says whether the proposal's ballot has been closed.
func (m *Member) Undecided(name string) bool {
	e := m.reg.Entry(proposalPrefix + strings.TrimPrefix(name, promisePrefix))
	return !e.Tag.IsZero() && !e.Deleted
}

// Retire starts to delete a proposal or a page whose expiry has passed. If that needs a
// ballot, Retire returns the name of the object that is now Busy with it.
func (m *Member) Retire(record string, timeout time.Duration) (name string, started bool) {
	if strings.HasPrefix(record, displacedPrefix) {
		if record = m.toRetireFor(record); record == "" {
			return "", false
		}
	}
	name, isProposal := strings.CutPrefix(record, proposalPrefix)
	if !isProposal {
		tag := m.reg.Entry(record).Tag
		tag.RMW++ // a page has no other writer, so this needs no agreement
		m.reg.Keep(record, tombstone(tag))
		return "", false
	}
	// Only a new ballot is late enough to retire the state. A rival that has just
	// prepared one is left to finish.
	if m.reg.Entry(promisePrefix+name).Tag.Time+micros(timeout) > m.host.Time() || m.Busy(name) || m.isHeld(name) {
		return "", false
	}
	if !m.hasRoomToRecord(name) {
		return "", false
	}
	o := m.open(name)
	o.startSequencer()
	o.sequence(request{update: &Update{Action: retire}, origin: m.self}, m.host.Now()+timeout, nil)
	return name, true
}

func micros(d time.Duration) uint64 { return uint64(d.Microseconds()) }
