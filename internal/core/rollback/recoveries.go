package rollback

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// Recovery is one command that has forced views.
type Recovery struct {
	Top    uint64 // the highest configuration number that it forced
	ID     uint64 // a hash of them all, so a repeat that forces the same views is the same recovery
	Spaces uint64 // the SpaceBit of each space in which it forced any, and has not been given up
}

// SpaceBit stands for a space. Spaces that share one make two recoveries look like rivals, which only costs an operator's time.
func SpaceBit(number int) uint64 { return 1 << (number % 64) }

// Recoveries are those that a server follows, lowest first. They are immutable once made.
//
// Invariant: a recovery outranks every other that its server followed (Floor). Of two that knew nothing of
// each other, either may have the higher numbers, so their followers must not hear each other (Rivals).
type Recoveries []Recovery

// MaxRecoveries bounds a greeting. Of earlier ones, a server takes itself to have followed any.
const MaxRecoveries = 64

func compare(a, b Recovery) int {
	return cmp.Or(cmp.Compare(a.Top, b.Top), cmp.Compare(a.ID, b.ID))
}

// With adds other recoveries.
func (r Recoveries) With(others ...Recovery) Recoveries {
	all := slices.Clone(r)
	for _, other := range others {
		if at, found := slices.BinarySearchFunc(all, other, compare); found {
			all[at].Spaces |= other.Spaces
		} else {
			all = slices.Insert(all, at, other)
		}
	}
	return all[max(0, len(all)-MaxRecoveries):]
}

// Without drops these spaces from every recovery.
func (r Recoveries) Without(spaces uint64) (left Recoveries) {
	for _, known := range r {
		if known.Spaces &^= spaces; known.Spaces != 0 {
			left = append(left, known)
		}
	}
	return left
}

// missed is the spaces in which r lacks any of the others.
func (r Recoveries) missed(others Recoveries) (spaces uint64) {
	for _, other := range others {
		if at, found := slices.BinarySearchFunc(r, other, compare); found {
			spaces |= other.Spaces &^ r[at].Spaces
		} else if at > 0 || len(r) < MaxRecoveries {
			spaces |= other.Spaces
		}
	}
	return spaces
}

// Include reports whether r has all of the others.
func (r Recoveries) Include(others Recoveries) bool { return r.missed(others) == 0 }

// Rivals reports whether, in some space, each has a recovery that the other lacks.
func (r Recoveries) Rivals(others Recoveries) bool {
	return r.missed(others)&others.missed(r) != 0 && plant.Bug != "rival recoveries are ranked by their numbers"
}

// Word tells the followers of one recovery to give way in some spaces. It does nothing to any other disk, nor a second time.
type Word struct{ Recovery, Spaces uint64 }

// WayOut is the word that ends r's rivalry with the others. It names the earliest recovery at issue, which has the most followers.
//
// It gives up every recovery that the others lack, even in a space that they have not recovered. They may have had no need to, and it would overrule their copies.
func (r Recoveries) WayOut(others Recoveries) Word {
	contested := r.missed(others) & others.missed(r)
	for i, own := range r {
		if others.missed(r[i:i+1])&contested == 0 {
			continue
		}
		if plant.Bug == "a side that gives way keeps a recovery that only it has made" {
			return Word{own.ID, contested}
		}
		return Word{own.ID, others.missed(r)}
	}
	return Word{}
}

// Heed reports whether a word is for the followers of r.
func (r Recoveries) Heed(w Word) bool {
	return slices.ContainsFunc(r, func(own Recovery) bool { return own.ID == w.Recovery && own.Spaces&w.Spaces != 0 })
}

// Floor is the number above which a further recovery of a space must leap. A server may follow one whose views it has yet to hear.
func (r Recoveries) Floor(space int) (number uint64) {
	for _, known := range r {
		if known.Spaces&SpaceBit(space) != 0 && plant.Bug != "a recovery leaps only above the views that it has heard" {
			number = max(number, known.Top)
		}
	}
	return number
}

// Side is what a server says of its recoveries in a handshake.
type Side struct {
	Recoveries Recoveries `json:",omitempty"`
	Standing   Standing   `json:",omitempty"`
	Halted     bool       `json:",omitempty"` // by a rival, so it takes no link

	// Beside Recoveries, SpaceIDs are the random ids of the catalogue's latest spaces, which come after so many EarlierSpaces.
	SpaceIDs      []uint32 `json:",omitempty"`
	EarlierSpaces int      `json:",omitempty"`
}

// MaxSpaceIDs bounds a greeting.
const MaxSpaceIDs = 256

// Clashes reports whether the sides have given one number to two spaces.
func (s Side) Clashes(other Side) bool {
	for i, id := range s.SpaceIDs {
		if at := s.EarlierSpaces + i - other.EarlierSpaces; at >= 0 && at < len(other.SpaceIDs) && other.SpaceIDs[at] != id {
			return true
		}
	}
	return false
}

// Standing decides who stops when rivals meet.
type Standing uint8

// The standings of a process.
const (
	Starting Standing = iota // it has taken no call yet
	Serving                  // it has, even if it is halted now
	Yielded                  // it met a rival that was Serving while it was Starting, and will take no call
)

// Halts reports whether a rival with this standing stops a server with the other. Of two rivals, at least one stops.
func (s Standing) Halts(other Standing) bool {
	return s == Serving || s == Starting && other != Serving
}
