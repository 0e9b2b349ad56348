package api

import (
	"errors"
	"fmt"
	"slices"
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

// ErrTooLarge refuses a Snapshot or a Commit for the size of the values that it has found.
var ErrTooLarge = fmt.Errorf("%w: the values that this would store or return take more than %d bytes", ErrInvalid, MaxValue)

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
	Op    Op     // Check, Put, Delete, Add, Expire, PutNext, or one that is OnLog
	Name  string // qualified
	Value []byte // Put, PutNext, Append, RestoreLog
	Sum   uint32

	// These are as in a Request.
	If        Condition
	Match     Version
	Delta     int64
	Bounds    Bounds
	TTL       time.Duration
	KeepTTL   bool
	ExpiresBy uint64

	// A PutNext adds 1 to the counter Name, and puts Value, with its TTL, under EntryName(Entries, total).
	// If Keep is positive, it also deletes the entry that is so many before that one.
	Entries string // qualified
	Keep    int64  // a Retain has this and a TTL, as in a logs.Retention

	// These are for the Redis frontend. No client can send them.
	AbsentSince Cursor // of a Snapshot: a Check with IfAbsent also fails if the name may have been written since
	TellsExpiry bool   // among the Totals, an Add's is followed by its counter's Expires

	Through int64 // Trim: the number of the last entry to drop. RestoreLog: that of its entry, or zero for the head
}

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

// Stored is the qualified name that the step writes or reads. That of a step on a log is its head's.
func (s Step) Stored() string {
	if s.Op.OnLog() {
		return Within(s.Name, logs.HeadName)
	}
	return s.Name
}

// HasTotal reports whether such a step adds to a Receipt's Totals.
func (op Op) HasTotal() bool { return op == Add || op == PutNext || op == Append }

// EntryName is the name that a PutNext makes. The names sort as their numbers do.
func EntryName(prefix string, number int64) string { return space.EntryName(prefix, number) }

// Request is what the step would be by itself. One that stores something is a put, and any other that only a Commit can have is a delete.
func (s Step) Request() Request {
	r := Request{Op: s.Op, Name: s.Name, Value: s.Value, Sum: s.Sum, If: s.If, Match: s.Match, Delta: s.Delta, Bounds: s.Bounds, TTL: s.TTL, KeepTTL: s.KeepTTL, ExpiresBy: s.ExpiresBy}
	switch s.Op {
	case Check, Trim, DeleteLog:
		r.Op = Delete
	case Append, Retain, RestoreLog:
		r.Op = Put
	case PutNext:
		r.Op, r.Name = Put, EntryName(s.Entries, 0)
	}
	return r
}

// NeedsNewServers reports whether the request has anything that those of 423a2fdf don't know.
func (r *Request) NeedsNewServers() bool {
	return r.Bounds.Set || r.ofRecords || r.Op == ReadLog || slices.ContainsFunc(r.Steps, func(s Step) bool {
		return s.Bounds.Set || s.Op.OnLog() || s.TellsExpiry || s.AbsentSince != Cursor{}
	})
}

// HasDate reports whether the request, or one of its steps, has an ExpiresBy.
func (r *Request) HasDate() bool {
	return r.ExpiresBy != 0 || slices.ContainsFunc(r.Steps, func(s Step) bool { return s.ExpiresBy != 0 })
}

// Receipt is the part of a Result that only the operations of a space with transactions have.
type Receipt struct {
	Totals  []int64  // of an applied Commit's Adds, PutNexts and Appends, in order
	Failed  int      // the index of the step at which a Commit failed. The Result has that step's object
	Objects []Object // that a Snapshot or a ReadPage found, by name. Those of a Replay are in order, and each transaction's share a Version

	Cursor Cursor // the moment that the Objects lead up to
	After  string // a ReadPage has more to come, beyond this plain name
	Reset  bool   // a Replay's transactions are no longer known, so take a new snapshot

	WithLogs bool // echoes the Range's, if every server that took part has heeded it. The backups of 50514f07 need that

	// Time is the cluster clock when a read was answered, or zero if that is in doubt. It is not sent to clients.
	Time uint64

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
	names, size, place := map[string]bool{}, 0, r.Steps[0].Stored()
	for i, s := range r.Steps {
		if err := s.validate(r.Op); err != nil {
			return fmt.Errorf("step %d: %w", i, err)
		}
		for _, name := range [...]string{s.Name, s.Request().Name} {
			plain := Plain(name)
			if !samePlace(Step{Op: s.Op, Name: name}.Stored(), place) {
				return errTwoPlaces(r.Name, name)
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
	return len(r.Steps) == 2 && (r.Steps[0].Op == Put || r.Steps[0].Op == RestoreLog) &&
		r.Steps[1].Op == Check && Plain(r.Steps[1].Name) == space.RestoreMark(Plain(r.Steps[0].Stored()))
}

func (s Step) validate(in Op) error {
	switch {
	case in == Snapshot && s.Op != Get, in == Commit && (s.Op < Put || s.Op > Expire) && (s.Op < Check || s.Op > RestoreLog):
		return fmt.Errorf("%w: operation %d has no place here", ErrInvalid, s.Op)
	case s.Through != 0 && s.Op != Trim && s.Op != RestoreLog:
		return fmt.Errorf("%w: only a trim has a number to go through", ErrInvalid)
	case s.Op.OnLog():
		return s.validateOnLog()
	case s.Op == Check && s.If == Always:
		return fmt.Errorf("%w: a check needs a condition", ErrInvalid)
	case len(s.Value) > 0 && s.Op != Put && s.Op != PutNext:
		return fmt.Errorf("%w: only a put or an append has a value", ErrInvalid)
	case s.Keep < 0, s.Op != PutNext && (s.Entries != "" || s.Keep != 0), s.Op == PutNext && (s.KeepTTL || isEntry(s.Name, s.Entries)):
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
func (op Op) Reads() bool { return op == Get || op >= Snapshot && op <= Replay || op == ReadLog }

// description has all of the step but its value, for a WriteID.
func (s Step) description() []byte {
	b := fmt.Appendf(s.Bounds.description(), "%d %q %d %x %d %d %t %q %d %d;", s.Op, s.Name, s.If, s.Match, s.Delta, s.TTL, s.KeepTTL, s.Entries, s.Keep, len(s.Value))
	if s.Op.OnLog() { // the others' ids are what older builds make them
		b = fmt.Appendf(b, "%d;", s.Through)
	}
	return b
}
