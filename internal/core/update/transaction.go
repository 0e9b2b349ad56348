package update

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A Step is one part of a transaction: an update of one name, with no ID. Steps are applied
// in order, and each sees what those before it did. If one fails, the transaction changes nothing.
type Step struct {
	Name string
	Update

	// A PutNext adds 1 to Name, and puts its Value, with its TTL, under space.EntryName(Entries, total).
	// If Keep is positive, it also deletes the entry that is so many before that one.
	Entries string
	Keep    int64

	TellsExpiry bool   // in the Receipt, an Add's total is followed by the time at which its counter expires, or zero
	Writer      string // of an Append, and the same in all of one transaction's

	guards bool // it is the sequencer's own (closed.go)
}

// NewTransaction returns the update that applies the steps. Its Value is their encoding, so it travels like a put's.
// It may be given to Member.Update under any of their names.
func NewTransaction(steps []Step) *Update {
	u, b, named := &Update{Action: Transact}, []byte{}, false
	for _, s := range steps {
		if s.TellsExpiry && !s.Bounds.Set { // so that an older sequencer refuses it
			s.Bounds = Bounds{true, math.MinInt64, math.MaxInt64}
		}
		b = append(appendString(b, s.Name), byte(s.SentAction()), byte(s.Condition), flag(s.KeepExpiry)|flag(s.TellsExpiry)<<1)
		b = appendValue(appendTag(b, s.Version), s.Value)
		for _, n := range [...]uint64{uint64(s.Delta), uint64(s.TTL), s.ExpiresBy, uint64(s.Keep)} {
			b = binary.AppendUvarint(b, n)
		}
		if b = appendString(b, s.Entries); s.Bounds.Set {
			b = binary.AppendVarint(binary.AppendVarint(b, s.Bounds.Min), s.Bounds.Max)
		}
		u.TTL = max(u.TTL, s.TTL) // which says that the update needs the time
		if s.Action == Append && !named {
			b, named, u.TTL = appendString(b, s.Writer), true, max(u.TTL, time.Millisecond) // as each entry has a date
		}
	}
	u.Value = valueOf(b)
	return u
}

// NewExpiry returns the update that deletes whichever of some objects of one sequenced place are overdue, in one commit.
func NewExpiry(names []string) *Update {
	steps := make([]Step, len(names))
	for i, name := range names {
		steps[i] = Step{Name: name, Update: Update{Action: Check}}
	}
	u := NewTransaction(steps)
	u.Condition = IfExpiresAt
	return u
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// Steps is what an update of the named object does in a sequenced place. Their values are u's own bytes.
// It is nil if u is no client's, or is a malformed transaction, or one that reaches beyond the name's place.
func (u *Update) Steps(name string) (steps []Step) {
	if u.Action != Transact {
		if u.Action > SetExpiry {
			return nil
		}
		return withHeads([]Step{{Name: name, Update: *u}})
	}
	d, place := decoder{b: u.Value.Data}, space.PlaceOf(name)
	writer, named := "", false
	for len(d.b) > 0 {
		s := Step{Name: d.string()}
		kinds := d.bytes(3)
		s.Action, s.Condition, s.KeepExpiry, s.TellsExpiry = Action(kinds[0]), Condition(kinds[1]), kinds[2]&1 != 0, kinds[2]&2 != 0
		s.Version, s.Value = d.tag(), d.value()
		s.Delta, s.TTL, s.ExpiresBy, s.Keep = int64(d.uvarint()), time.Duration(d.uvarint()), d.uvarint(), int64(d.uvarint())
		if s.Entries = d.string(); s.Action == BoundedAdd {
			s.TakeAction(BoundedAdd, d.varint(), d.varint())
		} else if s.Action == Append && !named {
			writer, named = d.string(), true
		}
		s.Writer = writer
		known := s.Action >= Put && s.Action <= SetExpiry || s.Action == Check || s.Action.OnLog() && logs.IsHead(s.Name) ||
			s.Action == PutNext && space.PlaceOf(space.EntryName(s.Entries, 1)) == place
		if d.failed || !known || s.Condition > IfPresent && s.Condition != IfStillAbsent || space.PlaceOf(s.Name) != place {
			return nil
		}
		steps = append(steps, s)
	}
	return withHeads(steps)
}

// OnlyDeletes reports whether an update of the named object stores no value.
func (u *Update) OnlyDeletes(name string) bool {
	if u.Action != Transact {
		return u.Action == Delete
	}
	return !slices.ContainsFunc(u.Steps(name), func(s Step) bool { return !s.Action.Deletes() && s.Action != Check })
}

// blind reports whether the step does the same whatever it finds.
func (s *Step) blind() bool {
	return s.Condition == Always && (s.Action == Delete || s.Action == Put && !s.KeepExpiry)
}

// A Receipt is what a transaction's Result has in place of a value. If the transaction was applied, the Result's tag
// is that of every version that it made. Otherwise it is the tag of the version that stood in its way.
type Receipt struct {
	Totals []int64        // if it was applied: of each Add, PutNext and Append, in order
	Failed int            // otherwise: which step failed
	Found  register.Value // and what that step's name holds
}

// ReceiptOf decodes the Result of a transaction whose Status is OK.
func ReceiptOf(verdict Verdict, value register.Value) (r Receipt) {
	d := decoder{b: value.Data}
	if verdict != Applied {
		return Receipt{Failed: int(d.uvarint()), Found: d.value()}
	}
	for len(d.b) > 0 && !d.failed {
		r.Totals = append(r.Totals, d.varint())
	}
	return r
}

// failure is the Result of an update whose step has failed at that version.
func (u *Update) failure(step int, found register.Version, verdict Verdict) Result {
	if u.Action == Transact {
		receipt := valueOf(appendValue(binary.AppendUvarint(nil, uint64(step)), found.Value))
		receipt.Expires = found.Value.Expires // a server that doesn't know the time must not pass it on
		found.Value = receipt
	}
	return Result{register.Result{Version: found}, verdict}
}
