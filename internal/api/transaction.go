package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// Limits on a Commit and a Snapshot.
const (
	MaxTransactionNames = 128
	MaxTransactionSteps = 2 * MaxTransactionNames
	MaxTransactionBytes = 256 << 10 // of names and values
)

// ErrNoTransactions refuses an operation that NeedsTransactions, in a space that was made without them.
var ErrNoTransactions = fmt.Errorf("%w: this space has no transactions", ErrInvalid)

// ErrTooLarge refuses a Snapshot or a Commit for the size of the values that it has found.
var ErrTooLarge = fmt.Errorf("%w: the values that this would store or return take more than %d bytes", ErrInvalid, MaxValue)

// A Step is one part of a Commit. Steps are applied in order, and each sees what those before it did.
// If one fails, the Commit changes nothing, and ends as that step would by itself.
type Step struct {
	Op    Op     // Check, Put, Delete, Add, Expire or Append
	Name  string // qualified
	Value []byte // Put, Append
	Sum   uint32

	// These are as in a Request.
	If        Condition
	Match     Version
	Delta     int64
	TTL       time.Duration
	KeepTTL   bool
	ExpiresBy uint64

	// An Append adds 1 to the counter Name, and puts Value, with its TTL, under EntryName(Entries, total).
	// If Keep is positive, it also deletes the entry that is so many before that one.
	Entries string // qualified
	Keep    int64
}

// EntryName is the name of a log's entry. The names sort as their numbers do.
func EntryName(prefix string, number int64) string { return space.EntryName(prefix, number) }

// Request is what the step would be by itself. An Append is the put of its entry, and a Check a delete.
func (s Step) Request() Request {
	r := Request{Op: s.Op, Name: s.Name, Value: s.Value, Sum: s.Sum, If: s.If, Match: s.Match, Delta: s.Delta, TTL: s.TTL, KeepTTL: s.KeepTTL, ExpiresBy: s.ExpiresBy}
	switch s.Op {
	case Check:
		r.Op = Delete
	case Append:
		r.Op, r.Name = Put, EntryName(s.Entries, 0)
	}
	return r
}

// HasDate reports whether the request, or one of its steps, has an ExpiresBy.
func (r *Request) HasDate() bool {
	return r.ExpiresBy != 0 || slices.ContainsFunc(r.Steps, func(s Step) bool { return s.ExpiresBy != 0 })
}

// Receipt is the part of a Result that only the operations of a space with transactions have.
type Receipt struct {
	Totals  []int64  // of an applied Commit's Adds and Appends, in order
	Failed  int      // the index of the step at which a Commit failed. The Result has that step's object
	Objects []Object // that a Snapshot or a ReadPage found, by name. Those of a Replay are in order, and each transaction's share a Version

	Cursor Cursor // the moment that the Objects lead up to
	After  string // a ReadPage has more to come, beyond this plain name
	Reset  bool   // a Replay's transactions are no longer known, so take a new snapshot

	// Time is the cluster clock when a read was answered, or zero if that is in doubt. It is not sent to clients.
	Time uint64
}

// Bytes is the size of the Objects' names and values.
func (r *Receipt) Bytes() (n int) {
	for _, o := range r.Objects {
		n += len(o.Name) + len(o.Value)
	}
	return n
}

// Object is one version of an object, or its delete.
type Object struct {
	Name    string // qualified
	Version Version
	Value   []byte // shared: must not be changed
	Sum     uint32
	Deleted bool
	TTL     time.Duration // as in a Result
	Expires uint64
}

// validateTransaction checks a Commit or a Snapshot.
func (r Request) validateTransaction() error {
	if len(r.Steps) == 0 || len(r.Steps) > MaxTransactionSteps {
		return fmt.Errorf("%w: a transaction has 1 to %d steps on up to %d names, not %d steps", ErrInvalid, MaxTransactionSteps, MaxTransactionNames, len(r.Steps))
	}
	if r.Name != r.Steps[0].Name || r.If != Always || r.TTL != 0 || len(r.Value) > 0 {
		return fmt.Errorf("%w: a transaction has the name of its first step, and no condition, value or time to live of its own", ErrInvalid)
	}
	names, size := map[string]bool{}, 0
	for i, s := range r.Steps {
		if err := s.validate(r.Op); err != nil {
			return fmt.Errorf("step %d: %w", i, err)
		}
		for _, name := range [...]string{s.Name, s.Request().Name} {
			plain := Plain(name)
			if !samePlace(name, r.Name) {
				return fmt.Errorf("%w: %.80q and %.80q are not in one place: give all of a transaction's names the same {tag}", ErrInvalid, Plain(r.Name), plain)
			}
			if !names[name] {
				names[name], size = true, size+len(plain)
			}
		}
		size += len(s.Value)
	}
	if len(names) > MaxTransactionNames || size > MaxTransactionBytes && !r.restoresOneObject() {
		return fmt.Errorf("%w: a transaction has at most %d names and %d bytes, not %d and %d", ErrInvalid, MaxTransactionNames, MaxTransactionBytes, len(names), size)
	}
	return r.Retry.validate()
}

// restoresOneObject reports whether a commit is a put and the check of its place's mark. That may be as large as any put.
func (r Request) restoresOneObject() bool {
	return len(r.Steps) == 2 && r.Steps[0].Op == Put && r.Steps[1].Op == Check && Plain(r.Steps[1].Name) == space.RestoreMark(Plain(r.Name))
}

func (s Step) validate(in Op) error {
	switch {
	case in == Snapshot && s.Op != Get, in == Commit && (s.Op < Put || s.Op > Expire) && s.Op != Check && s.Op != Append:
		return fmt.Errorf("%w: operation %d has no place here", ErrInvalid, s.Op)
	case s.Op == Check && s.If == Always:
		return fmt.Errorf("%w: a check needs a condition", ErrInvalid)
	case len(s.Value) > 0 && s.Op != Put && s.Op != Append:
		return fmt.Errorf("%w: only a put or an append has a value", ErrInvalid)
	case s.Keep < 0, s.Op != Append && (s.Entries != "" || s.Keep != 0), s.Op == Append && (s.KeepTTL || isEntry(s.Name, s.Entries)):
		return fmt.Errorf("%w: only an append has entries and a number of them to keep, and its counter is not one of them", ErrInvalid)
	}
	if err := ValidateName(s.Name); err != nil {
		return err
	}
	return s.Request().Validate()
}

func isEntry(name, prefix string) bool {
	number, under := strings.CutPrefix(name, prefix)
	return under && len(name) == len(EntryName(prefix, 0)) && strings.Trim(number, "0123456789") == ""
}

func samePlace(a, b string) bool {
	return spaceOf(a) == spaceOf(b) && space.PlaceOf(Plain(a)) == space.PlaceOf(Plain(b))
}

func spaceOf(qualified string) string {
	in, _ := space.Split(qualified)
	return in
}

// NeedsTransactions reports whether op is only for a space that has them.
func (op Op) NeedsTransactions() bool { return op >= Commit }

// Reads reports whether op never changes an object.
func (op Op) Reads() bool { return op == Get || op >= Snapshot && op <= Replay }

// description has all of the step but its value, for a WriteID.
func (s Step) description() []byte {
	return fmt.Appendf(nil, "%d %q %d %x %d %d %t %q %d %d;", s.Op, s.Name, s.If, s.Match, s.Delta, s.TTL, s.KeepTTL, s.Entries, s.Keep, len(s.Value))
}
