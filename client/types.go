package client

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Test for these with errors.Is. An error caused by a context also matches the
// context's own error.
var (
	// ErrNotFound means that the object doesn't exist.
	ErrNotFound = api.ErrNotFound
	// ErrUnavailable means that the operation was not applied and never will
	// be. It is safe to try again.
	ErrUnavailable = api.ErrUnavailable
	// ErrUnknown means that a write may have been applied, or may yet be.
	// Repeating it could bring the value back after a newer one has been seen.
	ErrUnknown = api.ErrUnknown
	// ErrInvalid means that the request was not applied, and that retrying won't help
	// until its cause has been put right.
	ErrInvalid = api.ErrInvalid
	// ErrUnauthenticated means that the token is missing, forged or expired. It matches ErrInvalid too.
	ErrUnauthenticated = api.ErrUnauthenticated
	// ErrDenied means that the token doesn't grant the operation. It matches ErrInvalid too.
	ErrDenied = api.ErrDenied
	// ErrFull means that a write was not applied, because a server has no room for it, or its token's quota has none.
	// It can succeed once room has been made. It matches ErrInvalid too.
	ErrFull = api.ErrFull
	// ErrNoSuchSpace means that the cluster has no space of the name that was given to Space. It matches ErrInvalid too.
	ErrNoSuchSpace = api.ErrNoSpace
	// ErrConditionFailed means that a write changed nothing, because its condition
	// did not hold. The error is a *ConditionError.
	ErrConditionFailed = api.ErrConditionFailed
	// ErrNotANumber means that Add changed nothing, because the value is not a
	// decimal 64-bit integer. It matches ErrInvalid too.
	ErrNotANumber = api.ErrNotANumber
	// ErrOverflow means that Add changed nothing, because the total would not fit
	// in 64 bits. It matches ErrInvalid too.
	ErrOverflow = api.ErrOverflow
)

// Version identifies one write of an object. Of one object's versions, the newer is the
// higher by bytes.Compare, so it can serve as a fencing token. Its bytes mean nothing else.
type Version = api.Version

// Object is what a read returns.
type Object struct {
	Value   []byte
	Version Version
	// Expires is about when the servers will delete the object, by this machine's
	// clock. It is zero if the object has no time to live.
	Expires time.Time
}

// TTL is the time that the object has left. It is zero only if the object doesn't expire.
func (o Object) TTL() time.Duration {
	if o.Expires.IsZero() {
		return 0
	}
	return max(time.Until(o.Expires), time.Millisecond)
}

// The arguments and answers of the operator's calls.
type (
	InitOptions  = api.InitOptions
	Raise        = api.Raise
	Status       = api.Status
	ServerStatus = api.ServerStatus
	Member       = api.Member
	Inspection   = api.Inspection
	Unreadable   = api.Unreadable
	Copy         = api.Copy
)

// Stats counts what a Client has done since Dial.
type Stats struct {
	Server        Member         // the server in use; zero between connections
	ClosesPlaces  bool           // the last server in use said that it hides a place while a restore writes it
	Routes        int            // with routing, the servers that requests can go straight to
	Dials         int            // connection attempts
	Attempts      map[string]int // connection attempts, by address
	Failures      map[string]int // those of them that failed, by address
	Rounds        int            // batches of attempts made together
	Lookups       int            // times that the stable name was resolved
	Moves         int            // connections made after the first
	Retries       int64          // requests sent again
	BytesSent     int64
	BytesReceived int64
}
