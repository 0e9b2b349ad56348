package update

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Footprint is what the bytes of a message's value leave on its receiver's disk. A full server takes or drops the message by that.
type Footprint uint8

const (
	StoresNothing   Footprint = iota
	LeadsToProposal           // a promise: its receiver stores what it then proposes
	StoresDelete              // a proposal to delete the object
	StoresOutcomes            // a page, or a proposal that changes nothing, as when a condition has failed; or a place's small one
	StoresValue               // a client's value
)

// FootprintOf judges any message of a register, whether or not it serves an update.
func FootprintOf(m *register.Message) Footprint {
	payload, carried := m.Payload.(*Message)
	switch {
	case len(m.Value.Data) == 0, carried && payload.Kind == Outcome:
		return StoresNothing
	case carried && payload.Kind == Promise:
		return LeadsToProposal
	case m.Kind == register.Store && strings.HasPrefix(m.Name, pagePrefix):
		return StoresOutcomes
	case carried && payload.Kind == Submit && payload.Update != nil && payload.Update.OnlyDeletes(payload.Update.Object):
		return LeadsToProposal
	case carried && (payload.Kind == Propose || payload.Kind == Offer) && strings.HasPrefix(m.Name, placePrefix):
		_, commits := ProposedCommits(register.Version{Tag: m.Tag, Value: m.Value})
		if len(commits) == 0 {
			return StoresOutcomes
		} else if !slices.ContainsFunc(slices.Concat(commits...), func(o Object) bool { return !o.Value.Deleted && !logs.IsHead(o.Name) }) { // a trim rewrites the head
			return StoresDelete
		} else if len(m.Value.Data) <= smallProposal {
			return StoresOutcomes // every later proposal repeats these commits, so to drop them would stop the place's reads and deletes
		}
	case carried && payload.Kind == Propose:
		if v, ok := proposedVersion(m.Value); ok && v.Tag.IsZero() {
			return StoresOutcomes
		} else if ok && v.Value.Deleted {
			return StoresDelete
		}
	}
	return StoresValue
}

// smallProposal is as much as a place may have under way, and still settle it within its disks' reserves.
const smallProposal = 128 << 10

// IsSmallRecord reports whether a full disk should copy a version, as it would accept it in a proposal. No tombstone is collected while a member lacks it.
func IsSmallRecord(name string, v register.Value) bool {
	return register.Internal(name) && len(v.Data) <= smallProposal
}

// FiniteDisk is a Host whose disk can fill up.
type FiniteDisk interface {
	// OutOfRoom reports whether the disk has only its reserve left.
	OutOfRoom() bool
	// HasRoomForRecord reports whether the reserve can take a record.
	HasRoomForRecord(bytes int, newName bool) bool
}

// HasRecords reports whether the named object has had an update so lately that the next adds no names.
func (m *Member) HasRecords(name string) bool {
	return !m.reg.Entry(promisePrefix+m.Subject(name)).Tag.IsZero() || m.Undecided(m.Subject(name))
}

// hasRoomToRecord is asked before each promise and proposal. However often ballots fail and are repeated, they then can't stop the disk.
func (m *Member) hasRoomToRecord(name string) bool {
	disk, finite := m.host.(FiniteDisk)
	return !finite || !disk.OutOfRoom() || disk.HasRoomForRecord(len(name), !m.HasRecords(name))
}

// outgrowsDisk reports whether the next proposal, with the first n updates that are ready, must wait for room.
// Full peers would drop a place's large one, and each repeat would take as much again of this member's own reserve.
func (s *sequencer) outgrowsDisk(n int) bool {
	if !s.hasRoomToRecord(s.name) {
		return true
	}
	if s.ledger == nil {
		return false
	}
	size := s.ledger.bytes
	for _, req := range s.ready[:n] {
		size += len(req.update.Value.Data)
	}
	return s.lacksRoomFor(size)
}

// lacksRoomToStore reports whether a chosen proposal's commits must stay in it for now, as far as this member is concerned.
func (m *Member) lacksRoomToStore(commits []Commit) bool {
	size := 0
	for _, c := range commits {
		size += c.bytes()
	}
	return m.lacksRoomFor(size)
}

func (m *Member) lacksRoomFor(size int) bool {
	disk, finite := m.host.(FiniteDisk)
	return size > smallProposal && finite && disk.OutOfRoom()
}
