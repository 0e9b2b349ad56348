package api

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Limits on a Commit and a Snapshot.
const (
	MaxTransactionNames = 128
	MaxTransactionSteps = logs.MostAppends
	MaxTransactionBytes = 256 << 10 // of names and values
)

// ErrNoTransactions refuses an operation that NeedsTransactions, in a space that was made without them.
var ErrNoTransactions = fmt.Errorf("%w: this space has no transactions or logs; use one that was made with --transactions", ErrInvalid)

// ErrValuesTooLarge refuses a Snapshot that fits in no reply, or a Commit that changes the expiry of too much.
var ErrValuesTooLarge = fmt.Errorf("%w: the values that this would store or return take more than %d bytes", ErrInvalid, MaxValue)

// Transaction is the request for a Commit or a Snapshot.
func Transaction(op Op, steps []Step) Request {
	req := Request{Op: op, Steps: steps}
	if len(steps) > 0 {
		req.Name = steps[0].Name
	}
	return req
}

// StepFailed reports whether a Commit has failed at the step that its Receipt names.
func (r Result) StepFailed() bool {
	return r.Receipt != nil && (errors.Is(r.Err, ErrConditionFailed) || errors.Is(r.Err, ErrNotANumber) || errors.Is(r.Err, ErrOverflow))
}

// ValidateTogether checks that one transaction may have all these names, which are distinct.
func ValidateTogether(names []string) error {
	if len(names) > MaxTransactionNames {
		return fmt.Errorf("%w: a transaction or a snapshot has at most %d names, not %d", ErrInvalid, MaxTransactionNames, len(names))
	}
	for _, name := range names {
		if !samePlace(names[0], name) {
			return errTwoPlaces(names[0], name)
		}
	}
	return nil
}

func errTwoPlaces(a, b string) error {
	return fmt.Errorf("%w: %.80q and %.80q are not in one place: give all of a transaction's names the same {tag}", ErrInvalid, Plain(a), Plain(b))
}

// A Step is one part of a Commit. Steps are applied in order, and each sees what those before it did.
// If one fails, the Commit changes nothing, and ends as that step would by itself.
type Step struct {
	Op    Op     // Check, Put, Delete, Add, Expire, PutNext, Append, Trim or DeleteLog
	Name  string // qualified
	Value []byte // Put, PutNext, Append
	Sum   uint32

	// These are as in a Request.
	If      Condition
	Match   Version
	Delta   int64
	TTL     time.Duration
	KeepTTL bool

	// These are for the Redis frontend. No client can send them.
	ExpiresBy   uint64 // as in a Request
	AbsentSince Cursor // of a Snapshot: a Check with IfAbsent also fails if the name may have been written since
	TellsExpiry bool   // among the Totals, an Add's is followed by its counter's Expires

	// A PutNext adds 1 to the counter Name, and puts Value, with its TTL, under EntryName(Entries, total).
	Entries string // qualified

	Keep    int64 // Append: if positive, the log is trimmed to so many entries
	Through int64 // Trim: the number of the last entry to drop
}

// A Claim asks that, if a Commit's condition fails, others' writes of the names that it writes wait for its next try.
type Claim struct {
	ID     uint32        // the same in all tries of one transaction; zero if it asks for none
	Losses uint32        // of those tries
	For    time.Duration // how long the next will take to come
}

// EntryName is the name that a PutNext makes. The names sort as their numbers do.
func EntryName(prefix string, number int64) string { return space.EntryName(prefix, number) }

// Request is what the step would be by itself. One that has a value is a put, and any other that only a Commit can have is a delete.
func (s Step) Request() Request {
	r := Request{Op: s.Op, Name: s.Name, Value: s.Value, Sum: s.Sum, If: s.If, Match: s.Match, Delta: s.Delta, TTL: s.TTL, KeepTTL: s.KeepTTL, ExpiresBy: s.ExpiresBy}
	switch s.Op {
	case Check, Trim, DeleteLog:
		r.Op = Delete
	case Append:
		r.Op = Put
	case PutNext:
		r.Op, r.Name = Put, EntryName(s.Entries, 0)
	}
	return r
}

// Receipt is the part of a Result that only the operations of a space with transactions have.
type Receipt struct {
	Totals  []int64  // of an applied Commit's Adds, PutNexts and Appends, in order
	Failed  int      // the index of the step at which a Commit failed. The Result has that step's object
	Claimed bool     // that Commit has the Claim that it asked for
	Objects []Object // that a Snapshot or a ReadPage found, by name. Those of a Replay are in order, and each transaction's share a Version

	Cursor Cursor // the moment that the Objects lead up to
	After  string // a ReadPage has more to come, beyond this plain name
	Reset  bool   // a Replay's transactions are no longer known, so take a new snapshot

	Log *LogPage // of a ReadLog
}

// Bytes is the size of the Objects' names and values, or of the Log.
func (r *Receipt) Bytes() (n int) {
	for _, o := range r.Objects {
		n += len(o.Name) + len(o.Value)
	}
	return n + r.Log.Bytes()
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
				return errTwoPlaces(r.Name, name)
			}
			if !names[name] {
				names[name], size = true, size+len(plain)
			}
		}
		size += len(s.Value)
	}
	if len(names) > MaxTransactionNames || size > MaxTransactionBytes {
		return fmt.Errorf("%w: a transaction has at most %d names and %d bytes, not %d and %d", ErrInvalid, MaxTransactionNames, MaxTransactionBytes, len(names), size)
	}
	return r.Retry.validate()
}

func (s Step) validate(in Op) error {
	switch {
	case in == Snapshot && s.Op != Get, in == Commit && (s.Op < Put || s.Op > Expire) && (s.Op < Check || s.Op > DeleteLog):
		return fmt.Errorf("%w: operation %d has no place here", ErrInvalid, s.Op)
	case in == Commit && (logs.IsRecord(Plain(s.Name)) || logs.IsRecord(Plain(s.Request().Name))):
		return errReserved
	case s.Op != Trim && s.Through != 0:
		return fmt.Errorf("%w: only a trim has a number to go through", ErrInvalid)
	case s.Op.OnLog():
		return s.validateOnLog()
	case s.Op == Check && s.If == Always:
		return fmt.Errorf("%w: a check needs a condition", ErrInvalid)
	case len(s.Value) > 0 && s.Op != Put && s.Op != PutNext:
		return fmt.Errorf("%w: only a put or an append has a value", ErrInvalid)
	case s.Keep != 0:
		return fmt.Errorf("%w: only an append has a count to keep", ErrInvalid)
	case s.Op != PutNext && s.Entries != "", s.Op == PutNext && (s.KeepTTL || isEntry(s.Name, s.Entries)):
		return fmt.Errorf("%w: only a numbered put has a prefix, and its counter is not one of the numbered names", ErrInvalid)
	}
	if err := (Request{Op: Get, Name: s.Name}).Validate(); err != nil {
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
func (op Op) Reads() bool { return op == Get || op >= Snapshot && op <= ReadLog }

// description has all of the step but its value, for a WriteID.
func (s Step) description() []byte {
	return fmt.Appendf(nil, "%d %q %d %x %d %d %t %q %d %d %d;", s.Op, s.Name, s.If, s.Match, s.Delta, s.TTL, s.KeepTTL, s.Entries, s.Keep, s.Through, len(s.Value))
}
