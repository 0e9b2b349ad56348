package frame

import (
	"errors"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// The verbs of OP_ADMIN, with their arguments and answers.
const (
	AdminInit     = "init"     // api.InitOptions; nothing
	AdminStatus   = "status"   // nothing; api.Status, by EncodeStatus
	AdminInspect  = "inspect"  // the name, as bytes; api.Inspection
	AdminDrain    = "drain"    // the id of the server that is being asked; nothing
	AdminRestart  = "restart"  // as for drain
	AdminReplicas = "replicas" // the number of copies; nothing
	AdminRecover  = "recover"  // the ids of lost servers; the shards recovered
	AdminForget   = "forget"   // the ids of destroyed servers; the shards without a majority
	AdminRaise    = "raise"    // api.Raise; api.Raise
	AdminTime     = "time"     // the caller's wall clock; nothing

	AdminSpaces      = "spaces"       // names, or none for all; a list of api.Space
	AdminCreateSpace = "create-space" // api.Space; api.Space
	AdminMoveSpace   = "move-space"   // api.Space, with only its name and new home; api.Space

	// A list of regions is sent with verbs of its own. A server that would ignore it refuses those.
	AdminInitIn        = "init-in"         // as for init
	AdminCreateSpaceIn = "create-space-in" // as for create-space
	AdminSetRegions    = "set-regions"     // api.Space, with only its name and new regions; api.Space

	AdminUnreadable = "unreadable" // nothing; api.Unreadable
	AdminPutBack    = "put-back"   // api.Versioned; the saved value's name, as bytes

	AdminRevoke      = "revoke"      // api.Revocation; the time before which the tokens no longer count
	AdminRevocations = "revocations" // nothing; bytes

	AdminTimeWithout   = "time-without"   // TimeWithout; nothing
	AdminRecoverSpaces = "recover-spaces" // RecoverSpaces; the shards recovered
)

// RecoverSpaces has the ids of lost servers, and the names of the spaces in which they are given up.
type RecoverSpaces struct {
	Lost   []string `json:"lost"`
	Spaces []string `json:"spaces"`
}

// TimeWithout is the caller's wall clock, and the ids of servers that it knows to be stopped.
type TimeWithout struct {
	Time    time.Time `json:"time"`
	Stopped []string  `json:"stopped"`
}

// codes has each kind of error. ErrFull and ErrNoSpace are missing: each travels as ErrInvalid, with a flag.
var codes = map[error]pb.Code{
	api.ErrNotFound:        pb.Code_CODE_NOT_FOUND,
	api.ErrConditionFailed: pb.Code_CODE_CONDITION_FAILED,
	api.ErrNotANumber:      pb.Code_CODE_NOT_A_NUMBER,
	api.ErrOverflow:        pb.Code_CODE_OVERFLOW,
	api.ErrUnavailable:     pb.Code_CODE_UNAVAILABLE,
	api.ErrInvalid:         pb.Code_CODE_INVALID,
	api.ErrUnauthenticated: pb.Code_CODE_UNAUTHENTICATED,
	api.ErrDenied:          pb.Code_CODE_DENIED,
	api.ErrUnknown:         pb.Code_CODE_UNKNOWN,
}

// SetError makes res report err, which may be nil.
func SetError(res *pb.Response, err error) {
	if err == nil {
		return
	}
	kind := frontend.Kind(err)
	if res.Full = kind == api.ErrFull; res.Full {
		kind = api.ErrInvalid
	}
	res.NoSuchSpace = kind == api.ErrInvalid && errors.Is(err, api.ErrNoSpace)
	res.LogGone = kind == api.ErrInvalid && errors.Is(err, api.ErrLogGone)
	if trimmed, is := errors.AsType[*api.TrimmedError](err); is {
		res.TrimmedNext = trimmed.Next
	}
	res.Code, res.NotReady = codes[kind], kind == api.ErrUnavailable && errors.Is(err, api.ErrNotReady)
	res.Overloaded = kind == api.ErrUnavailable && errors.Is(err, api.ErrOverloaded)
	if kind != api.ErrNotFound {
		res.Error = err.Error()
	}
}

// Error returns what res reports: nil, or an error that wraps one of api's.
func Error(res *pb.Response) error {
	switch res.Code {
	case pb.Code_CODE_OK, pb.Code_CODE_UNCHANGED:
		return nil
	case pb.Code_CODE_NOT_FOUND:
		return api.ErrNotFound
	case pb.Code_CODE_CONDITION_FAILED:
		return api.ErrConditionFailed
	case pb.Code_CODE_INVALID:
		if res.Full {
			return &remoteError{api.ErrFull, res.Error}
		} else if res.NoSuchSpace {
			return &remoteError{api.ErrNoSpace, res.Error}
		} else if res.TrimmedNext > 0 {
			return &api.TrimmedError{Next: res.TrimmedNext}
		} else if res.LogGone {
			return api.ErrLogGone
		}
	}
	for kind, code := range codes {
		if code == res.Code {
			return &remoteError{kind, res.Error}
		}
	}
	return &remoteError{api.ErrUnknown, res.Error}
}

type remoteError struct {
	kind error
	text string
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.kind }
