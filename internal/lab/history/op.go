// Package history records what clients asked and were told, and checks that
// the record could have come from atomic registers.
//
// The checker sees only what a client sees: times, outcomes and which value
// came back. It trusts no tag or version from a server. It needs every write to
// an object to leave a different value, which is what makes it fast.
package history

import (
	"fmt"
	"maps"
	"math"
	"time"
)

// Kind says what an operation asked for.
type Kind uint8

const (
	Get Kind = iota
	Put
	Delete
	// Watch spans the whole life of a watch, from the call that opened it
	// until it ended. Its outcome is OK if it was still healthy then, and so
	// owed the latest value; otherwise Unknown. A client may have only one
	// watch of an object open at a time.
	Watch
	// Update is one value, or absence, that a watch delivered. It starts when
	// the application began to wait for it and ends when it had it. No two
	// updates of one watch may have both the same start and the same end.
	Update
	// Swap is a put on condition that the object still has the value Base. For this
	// and the other conditions, Base is the value that came with the version asked for.
	Swap
	// Create is a put on condition that the object is absent.
	Create
	// Remove is a delete on condition that the object still has the value Base.
	Remove
	// Renew sets the TTL, on condition that the object still has the value Base.
	Renew
	// Add raises a counter by Delta, and its Value is the new total. A counter's
	// values are recorded as themselves, and 0 stands for absence. No total may be
	// reachable in two ways. So either draw large positive deltas at random, or use
	// one positive delta on a counter that gets no other writes.
	Add
	// finalValue appears only in explanations: a healthy watch's last update,
	// taken as a read made just before the watch ended.
	finalValue
)

var kindNames = [...]string{"get", "put", "delete", "watch", "update", "swap", "create", "remove", "renew", "add", "final value of a watch"}

func (k Kind) String() string { return nameOf(kindNames[:], uint8(k)) }

// Outcome says how an operation ended.
type Outcome uint8

const (
	OK Outcome = iota
	// NotFound is a read of an absent object. For a delete it is the same as OK.
	// For a conditional write, it is a condition that failed because the object was absent.
	NotFound
	// Unavailable is a failure that certainly had no effect.
	Unavailable
	// Unknown is a write that may take effect at any time after it started,
	// even after it ended, or never.
	Unknown
	// Conflict is a conditional write that found another value, and changed nothing.
	// The operation's Value is the value that it found.
	Conflict
)

var outcomeNames = [...]string{"ok", "not_found", "unavailable", "unknown", "conflict"}

func (o Outcome) String() string { return nameOf(outcomeNames[:], uint8(o)) }

func nameOf(names []string, i uint8) string {
	if int(i) < len(names) {
		return names[i]
	}
	return fmt.Sprintf("invalid(%d)", i)
}

// Corrupt is the Value to record for a read whose bytes no client could have
// written. It is always a violation.
const Corrupt uint64 = math.MaxUint64

// Op is one call by a client.
//
// One operation precedes another only if it ends strictly before the other
// starts, so equal times are concurrent. A simulator whose clock stands still
// between events gets a stricter check by counting events instead.
type Op struct {
	Start, End int64  // nanoseconds on the recording machine's clock
	Object     uint64 // any number that identifies the object
	Value      uint64 // identifies the value written or read; unique among an object's writes
	Base       uint64 // the value that a condition expects, or an Add's delta

	// TTL, if positive, lets the written value vanish once that long has passed since
	// Start. An Add without one keeps the counter's expiry, and other writes remove it.
	TTL time.Duration

	Client  uint32 // matters only to watches and explanations
	Clock   uint16 // index into History.Clocks; set by Merge
	Kind    Kind
	Outcome Outcome
}

func (op Op) String() string {
	value := ""
	if op.Kind == Add {
		value = fmt.Sprintf(" %#x to make", op.Delta())
	} else if op.hasBase() {
		value = fmt.Sprintf(" (if %#x)", op.Base)
	}
	if op.hasValue() {
		value += fmt.Sprintf(" %#x", op.Value)
	}
	if op.TTL > 0 {
		value += fmt.Sprintf(" for %v", op.TTL)
	}
	return fmt.Sprintf("[%d, %d] client %d.%d: %v%s: %v", op.Start, op.End, op.Clock, op.Client, op.Kind, value, op.Outcome)
}

// Delta is what an Add adds.
func (op Op) Delta() uint64 { return op.Base }

func (op Op) reads() bool { return op.Kind == Get || op.Kind == Update || op.Kind == finalValue }

func (op Op) conditional() bool { return op.Kind >= Swap && op.Kind <= Renew }

func (op Op) hasBase() bool { return op.conditional() && op.Kind != Create }

func (op Op) hasValue() bool {
	switch op.Kind {
	case Put, Swap, Create:
		return op.Outcome != NotFound
	case Remove, Renew:
		return op.Outcome == Conflict
	}
	return (op.reads() || op.Kind == Add) && op.Outcome == OK
}

// replaced returns the value that a successful operation replaced, if it says.
func (op Op) replaced() (value uint64, ok bool) {
	if op.Kind == Add {
		return op.Value - op.Delta(), op.Value != op.Delta()
	}
	return op.Base, op.Kind == Swap || op.Kind == Remove
}

// creates reports whether a successful operation found the object absent.
func (op Op) creates() bool { return op.Kind == Create || op.Kind == Add && op.Value == op.Delta() }

// answered reports whether the operation certainly took effect before it ended.
func (op Op) answered() bool { return op.Outcome != Unavailable && op.Outcome != Unknown }

// Limits on times, far enough inside int64 that sums of them can't overflow.
const (
	maxTime  = 1 << 62 // the year 2116 as Unix nanoseconds
	maxShift = 1 << 60
)

func (op Op) validate() error {
	switch {
	case op.Kind > Add || op.Outcome > Conflict:
		return fmt.Errorf("%v with outcome %v is not an operation", op.Kind, op.Outcome)
	case op.Outcome == NotFound && (op.Kind == Put || op.Kind == Create || op.Kind == Add),
		op.Outcome == Conflict && !op.conditional():
		return fmt.Errorf("this %v can't end as %v", op.Kind, op.Outcome)
	case op.Kind == Add && int64(op.Delta()) <= 0:
		return fmt.Errorf("its delta %d is not positive", int64(op.Delta()))
	case op.TTL < 0 || op.TTL > maxShift:
		return fmt.Errorf("its time to live %v is out of range", op.TTL)
	case op.End < op.Start:
		return fmt.Errorf("it ends at %d, before it starts at %d", op.End, op.Start)
	case op.Start < -maxTime || op.End > maxTime:
		return fmt.Errorf("its times %d and %d are out of range", op.Start, op.End)
	}
	return nil
}

// Clock relates one recording machine's times to a reference that all the
// machines share: throughout the run, reference time is within Error of the
// machine's time plus Offset.
type Clock struct {
	Offset time.Duration `json:"offset_ns"`
	Error  time.Duration `json:"error_ns"`
}

func (c Clock) validate() error {
	if c.Error < 0 || c.Error > maxShift || c.Offset < -maxShift || c.Offset > maxShift {
		return fmt.Errorf("a clock with offset %v and error %v is out of range", c.Offset, c.Error)
	}
	return nil
}

// History is a set of operations in any order.
type History struct {
	Ops []Op
	// Clocks may be empty when every operation was timed by one clock.
	Clocks []Clock
	// Names optionally gives objects' names, for explanations.
	Names map[uint64]string
}

// Merge joins histories, each of which keeps its own clocks.
func Merge(parts ...History) History {
	if len(parts) == 1 {
		return parts[0]
	}
	total := 0
	for _, part := range parts {
		total += len(part.Ops)
	}
	all := History{Ops: make([]Op, 0, total), Names: map[uint64]string{}}
	for _, part := range parts {
		for _, op := range part.Ops {
			op.Clock += uint16(len(all.Clocks))
			all.Ops = append(all.Ops, op)
		}
		all.Clocks = append(all.Clocks, part.clocks()...)
		maps.Copy(all.Names, part.Names)
	}
	return all
}

func (h History) clocks() []Clock {
	if len(h.Clocks) == 0 {
		return []Clock{{}}
	}
	return h.Clocks
}
