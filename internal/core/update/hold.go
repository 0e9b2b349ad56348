package update

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A recovery holds a place back if it may have part of a transaction (rescue/inspect.go). The hold is an
// internal object, which every heir has and handovers carry, until an operator deletes it.
//
// Invariant: a member that has a hold takes no part in its place's updates or snapshots. Every quorum has such a member.

const holdPrefix = register.InternalPrefix + "h"

// HoldRecord names the object that holds a place back.
func HoldRecord(place string) string { return holdPrefix + place }

// The Seq of a hold's tag says what it covers.
const (
	ownPlace = iota + 1
	everyPlace
)

// HoldTag is the tag of a hold, which may cover every place of its shard.
func HoldTag(time uint64, wholeShard bool) register.Tag {
	tag := register.Tag{Time: time, Boot: math.MaxUint64, Seq: ownPlace}
	if wholeShard {
		tag.Seq = everyPlace
	}
	return tag
}

// IsHold tells the tag of a hold from any other.
func IsHold(tag register.Tag) bool { return tag == HoldTag(tag.Time, HoldsWholeShard(tag)) }

// HoldsWholeShard is for the tag of a hold.
func HoldsWholeShard(hold register.Tag) bool { return hold.Seq == everyPlace }

func (m *Member) noteHold(e register.Entry) {
	switch place, isHold := strings.CutPrefix(e.Name, holdPrefix); {
	case !isHold:
	case !IsHold(e.Tag):
		delete(m.holds, place)
	case m.holds == nil:
		m.holds = map[string]register.Tag{place: e.Tag}
	default:
		m.holds[place] = e.Tag
	}
}

// Holds lists this copy's, in order, under the names of their places.
func (m *Member) Holds() (holds []register.Entry) {
	if len(m.holds) == 0 {
		return nil
	}
	for _, place := range slices.Sorted(maps.Keys(m.holds)) {
		holds = append(holds, register.Entry{Name: place, Tag: m.holds[place]})
	}
	return holds
}

// MayTear is false for a name with no "{tag}", which is alone in its place.
func MayTear(place string) bool { return quorum.HashTag(place) != "" }

// HoldsBack reports whether the named object's place is held back.
func (m *Member) HoldsBack(name string) bool { return m.isHeld(m.Subject(name)) }

func (m *Member) isHeld(subject string) bool {
	if len(m.holds) == 0 {
		return false
	}
	place, isPlace := strings.CutPrefix(subject, placePrefix)
	_, held := m.holds[place]
	return isPlace && (held || MayTear(place) && slices.ContainsFunc(slices.Collect(maps.Values(m.holds)), HoldsWholeShard)) && plant.Bug != "a member ignores its hold"
}
