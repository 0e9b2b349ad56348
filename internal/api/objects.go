// Package api is the one interface between the frontends and the server, and the
// vocabulary that they share with the Go client.
package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api/operation"
)

// Limits on what a client may send.
const (
	MaxName  = 1024
	MaxValue = 1 << 20

	DefaultTimeout = 5 * time.Second
	MaxTimeout     = time.Minute
)

// Every error of a Backend wraps one of these.
var (
	ErrNotFound    = errors.New("not found")
	ErrUnavailable = errors.New("unavailable")     // not applied, and never will be: safe to retry
	ErrUnknown     = errors.New("outcome unknown") // may have been applied, or may be later
	ErrInvalid     = errors.New("invalid request") // not applied; retrying won't help
)

// A frontend's refusals for want of credentials. They match ErrInvalid too.
var (
	ErrUnauthenticated error = refusal("unauthenticated") // the token is missing, forged or expired
	ErrDenied          error = refusal("denied")          // the token doesn't grant this
)

// ErrFull refuses a write for which a server has no room. It matches ErrInvalid too, since
// trying again won't help until objects are deleted or an operator makes room.
var ErrFull error = refusal("full")

// ErrNotReady is the answer of a server that is starting or stopping. It matches ErrUnavailable too.
var ErrNotReady = fmt.Errorf("%w: the server is not serving yet", ErrUnavailable)

// ErrOverloaded is matched by an ErrUnavailable from a server that has more calls than its processors can do.
var ErrOverloaded = errors.New("this server is short of CPU")

// ErrCongested is matched by a read's ErrUnavailable if calls are waiting for the processors of this server or of the object's. Another server would do no better.
var ErrCongested = errors.New("calls are queueing for CPU")

type refusal string

func (r refusal) Error() string { return string(r) }
func (r refusal) Unwrap() error { return ErrInvalid }

// Op is what a Request asks for.
type Op uint8

const (
	Get Op = iota + 1
	Put
	Delete
	Add    // to a counter: a value that holds a decimal 64-bit integer, or is absent
	Expire // sets the time to live, or removes it if TTL is zero, and keeps the value

	// The rest are for a space with transactions (transaction.go).

	Commit   // applies the Steps, all or none
	Snapshot // makes the Steps, which are Gets, at one moment
	ReadPage // reads a page of a Range at one moment (snapshot.go)
	// Replay has the whole transactions in a Range since its Cursor, and waits a little
	// if there are none. If it then has none, none had ended when it began.
	Replay
	Check   // a Step that has only a condition
	PutNext // a Step that puts under a numbered name

	// These are Steps on a log (log.go). A WriteID has the numbers, so new ones go at the end.

	Append
	Trim
	DeleteLog
	Retain
	RestoreLog

	ReadLog // reads a page of a log
)

// Version identifies one write of an object.
// Of two versions of one object, the newer compares higher byte by byte. It is
// empty for an object of which there is no record. A write returns the version that
// its readers see. One that can't be traced, as when a majority has forgotten it, and
// that is overwritten before it ends, may succeed with an empty version.
type Version []byte

// Request is one operation on one object.
type Request struct {
	Op      Op
	Name    string        // qualified: see space.Qualify
	Value   []byte        // Put; lent until Do returns
	Sum     uint32        // Put: Checksum(Value), made as near the writer as possible. A frontend checks any that it did not make
	Known   Version       // Get: answer Unchanged, with no bytes, if this is current
	Await   bool          // Get: first wait, for a second or two at most, for Known to be replaced
	Borrow  bool          // the result's Value and Version need last only until done returns
	Retry   Retry         // Put, Delete
	Timeout time.Duration // zero is DefaultTimeout
	Upload  time.Duration // how long a slow link has held the request up
	Payer   uint64        // a digest of the token's subject, whose share of the servers' budgets it uses; or zero

	// Connected, beside a Retry, is when the connection that the attempt was made for was opened, by the server's loop.
	Connected time.Duration
	// Recovery, beside a Retry that names no connection, is the Backend's LastRecovery when the id was made. After any other, the outcome is unknown.
	Recovery *uint64

	// These make the request an update (update.go).
	If      Condition
	Match   Version       // for IfVersion
	Delta   int64         // Add
	Bounds  Bounds        // Add
	TTL     time.Duration // Put, Add, Expire: servers delete the object after this long
	KeepTTL bool          // Put: leave the time to live as it is, as an Add without a TTL does
	// AsUpdate makes even a plain Put or Delete one, so that its object records the outcome and recognises any copy. It is not sent.
	AsUpdate bool

	// Quota is the token's, for a write in some Parts of a place. Only the check of the token sets it.
	Quota Quota

	// Recall, on an update of one object, changes nothing. It succeeds if an earlier attempt was applied, and otherwise
	// fails its condition, as every attempt then does. Only the check of the token sets it.
	Recall bool
	// WithdrawAt is the stored name that the withdrawal of a Commit reads, in place of its first step's. Only the check of the token sets it.
	WithdrawAt string

	// KeyRecord says that Name is under KeysPrefix. Only a server's own requests may be.
	KeyRecord bool

	Steps []Step    // Commit, Snapshot; lent like Value. Name is that of the first
	Range *Range    // ReadPage, Replay
	Log   *LogRange // ReadLog

	// Writer is the subject of the caller's token, for the entries that a Commit appends. Only the check of the token sets it.
	Writer string
	// ofRecords says that the names are those of a log's records. Only a LogReader's requests have it.
	ofRecords bool

	// ExpiresBy, beside a TTL, is a reading of the cluster clock by which that ends, however long the write takes.
	ExpiresBy uint64

	// An Add that stands for several has the bounds of their partial sums, and overflows if either would.
	// WriteID leaves them out, as a server that doesn't know of them must come to the same id.
	Lowest, Highest int64
}

// Quota bounds the objects under each of some prefixes, and the bytes of their values.
type Quota struct {
	Objects, Bytes int
	Parts          []string // plain prefixes, each with a whole tag
}

// Clone returns a copy whose values are its own.
func (r Request) Clone() Request {
	r.Value, r.Steps = bytes.Clone(r.Value), slices.Clone(r.Steps)
	for i := range r.Steps {
		r.Steps[i].Value = bytes.Clone(r.Steps[i].Value)
	}
	return r
}

// Result ends a Request.
type Result struct {
	Err       error
	Value     []byte // shared: must not be changed. After an Add, the total in decimal
	Sum       uint32
	Version   Version // of what was read or written; with ErrNotFound, of the delete if on record
	Unchanged bool
	Earliest  uint64 // with the error of a write that has a Retry: the least Until worth trying
	Until     uint64 // with ErrUnknown: if set, the attempt's tag range has ended early, at this time
	// Void, with ErrUnavailable, says that no attempt with this Retry's ID is ever applied. The
	// client may go on with a new ID, even if an earlier attempt was in doubt.
	Void  bool
	Found bool          // with ErrConditionFailed: the object exists, and this is its value
	TTL   time.Duration // what is left of the time to live of the value that was found, or zero
	// Expires is when that ends, by the cluster clock. It is not sent to clients.
	Expires uint64
	// Rewritten is the size of the value that a change of expiry has stored again, or may have. For a Commit it
	// covers all that was stored or read beyond the request's own bytes. Nor is this sent.
	Rewritten int
	// Unsent is the size of the values that were read and are not returned, as by a withdrawal. Nor is this sent.
	Unsent int
	// Misdated, with ErrUnknown, says that the write may expire early. A retry would hide that.
	Misdated bool
	// Reconnect says that the attempt was refused because its connection is too old, so the frontend should end that.
	Reconnect bool

	Receipt *Receipt // if the Op NeedsTransactions, and the servers have agreed on its outcome
}

// Page is part of a listing, in no particular order.
type Page struct {
	Names  []string `json:"names"`
	Cursor string   `json:"cursor,omitempty"` // empty after the last page
	Shards int      `json:"-"`                // how many were scanned for it
}

// A page has DefaultPage names unless its caller asks for another number. It ends once its names take MaxPageBytes.
const (
	DefaultPage  = 1000
	MaxPage      = 50_000
	MaxPageBytes = 768 << 10
	PageTime     = time.Second
)

// NextPageLimit is as many names as come in PageTime, at the pace of the last page. A large one could outlast its time on a thin link.
func NextPageLimit(names int, took time.Duration) int {
	return int(min(max(time.Duration(names)*PageTime/max(took, 1), DefaultPage), MaxPage))
}

// PageLimit is the most names that a page has if its caller asks for limit.
func PageLimit(limit int) int {
	if limit <= 0 {
		return DefaultPage
	}
	return min(limit, MaxPage)
}

// WithDeleted, as a listing's first cursor, has it list places rather than objects, including those whose deletes are still on record. Its later cursors start so as well.
const WithDeleted = "!"

// OfLogs, as a listing's first cursor, has it list logs. Its later cursors start so as well.
const OfLogs = "*"

type scanMeterKey struct{}

// WithScanMeter makes a List under ctx report the further work of each shard's scan, as so many requests.
// Scans can outlast the call that began them, so charge may be called after List has returned. It must not block.
func WithScanMeter(ctx context.Context, charge func(requests int)) context.Context {
	return context.WithValue(ctx, scanMeterKey{}, charge)
}

// ChargeScan reports to ctx's meter, if it has one.
func ChargeScan(ctx context.Context, requests int) {
	if requests == 0 {
		return
	}
	if charge, ok := ctx.Value(scanMeterKey{}).(func(int)); ok {
		charge(requests)
	}
}

// Objects is the data path.
type Objects interface {
	// Do starts a request and never blocks. It calls done exactly once, by the
	// request's timeout, on any goroutine and perhaps before it returns. done
	// must not block, but may call Do.
	Do(req Request, done func(Result))

	// List returns up to limit names that start with prefix. Over all its pages,
	// a name that existed throughout appears once, and one that never did, never.
	List(ctx context.Context, prefix, cursor string, limit int) (Page, error)
}

// Backend is all that a frontend knows of a server.
type Backend interface {
	Objects
	Places
	Spaces
	Membership
	Admin
	// ShardMap describes this server's region. It returns the same map until something
	// changes, and nil before the cluster has started. It may block for a moment.
	ShardMap() *ShardMap
	// LastRecovery stands for the latest recovery of a name's shard that this server knows of, or is zero. It may block for a moment.
	LastRecovery(name string) uint64
	// Whole reports whether every shard has all its copies, on servers that are staying. Once that has
	// lasted a while it stays true, since it is for the start of a server that replaces another.
	Whole() bool
	// WholeNow is Whole by the latest survey alone.
	WholeNow() bool
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that covers a value from its writer to its reader.
func Checksum(value []byte) uint32 { return crc32.Checksum(value, castagnoli) }

// Validate checks the request against its operation, and against the limits on names and values.
func (r Request) Validate() error {
	op := r.Operation()
	if op == nil {
		return fmt.Errorf("%w: unknown operation %d", ErrInvalid, r.Op)
	}
	var err error
	switch {
	case r.ofRecords:
	case r.Op == ReadLog:
		err = r.validateLogRead()
	case op.Fields&operation.Steps != 0:
		err = r.validateTransaction()
	case op.Fields&operation.Range != 0:
		err = r.validateRange()
	case len(r.Value) > MaxValue:
		err = fmt.Errorf("%w: a value is at most %d bytes, not %d", ErrInvalid, MaxValue, len(r.Value))
	case r.KeyRecord:
		err = r.validateUpdate()
	default:
		err = cmp.Or(ValidateName(r.Name), r.Retry.validate(), r.validateUpdate())
	}
	return cmp.Or(err, ValidateFields(op, r.fields()))
}
