package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// A WriteOption gives a write a condition, or a time to live. A write has at most one
// condition, for which a token must grant reading as well as writing. A condition or
// KeepTTL can cost a second round trip. A TTL doesn't.
type WriteOption struct {
	expiresBy uint64
	condition api.Condition
	match     Version
	ttl       time.Duration
	hasTTL    bool
	keepTTL   bool
	min, max  *int64
}

// IfVersion makes a write a compare-and-swap. The write is applied only if the
// object exists, and still has the version that a read or write returned.
func IfVersion(v Version) WriteOption { return WriteOption{condition: api.IfVersion, match: v} }

// IfAbsent applies a write only if the object doesn't exist.
func IfAbsent() WriteOption { return WriteOption{condition: api.IfAbsent} }

// IfPresent applies a write only if the object exists.
func IfPresent() WriteOption { return WriteOption{condition: api.IfPresent} }

// Min fails an Add, as a condition does, if its total would be below n. It can stand beside Max and another condition.
func Min(n int64) WriteOption { return WriteOption{min: &n} }

// Max fails an Add, as a condition does, if its total would be above n.
func Max(n int64) WriteOption { return WriteOption{max: &n} }

// TTL has the servers delete the object after ttl, which is at least a millisecond.
// No read that starts after its time shows it, and watchers hear within a second.
func TTL(ttl time.Duration) WriteOption { return WriteOption{ttl: ttl, hasTTL: true} }

// TTLUntil is TTL for a restore, which knows the cluster clock. The time to live
// ends when that reads clock at the latest, however long the write takes. No Step takes it.
func TTLUntil(ttl time.Duration, clock uint64) WriteOption {
	return WriteOption{ttl: ttl, hasTTL: true, expiresBy: clock}
}

// KeepTTL makes a Put leave the object's expiry as it is.
func KeepTTL() WriteOption { return WriteOption{keepTTL: true} }

// withOptions completes and checks a request.
func withOptions(req api.Request, opts []WriteOption) (api.Request, error) {
	req, err := applyOptions(req, opts)
	if err != nil {
		return req, err
	}
	return req, req.Validate()
}

func applyOptions(req api.Request, opts []WriteOption) (api.Request, error) {
	for _, opt := range opts {
		switch {
		case opt.condition != api.Always && req.If != api.Always:
			return req, fmt.Errorf("%w: a write can have only one condition", ErrInvalid)
		case opt.condition != api.Always:
			req.If, req.Match = opt.condition, opt.match
		case opt.hasTTL && opt.ttl <= 0:
			return req, fmt.Errorf("%w: a time to live must be positive, not %v", ErrInvalid, opt.ttl)
		case opt.hasTTL:
			req.TTL, req.ExpiresBy = opt.ttl, opt.expiresBy
		case opt.keepTTL:
			req.KeepTTL = true
		case opt.min != nil:
			req.Bounds = req.Bounds.AtLeast(*opt.min)
		case opt.max != nil:
			req.Bounds = req.Bounds.AtMost(*opt.max)
		}
	}
	return req, nil
}

// ConditionError is the error of a write whose condition did not hold. It has the
// object's state, as a read would have returned it. It matches ErrConditionFailed.
type ConditionError struct {
	Found   bool
	Current Object // zero unless Found
	why     string // if the caller gave no condition of its own
}

func (e *ConditionError) Error() string {
	if e.why != "" {
		return "condition failed: " + e.why
	}
	if !e.Found {
		return "condition failed: there is no such object"
	}
	return fmt.Sprintf("condition failed: the object has version %x", []byte(e.Current.Version))
}

func (e *ConditionError) Unwrap() error { return ErrConditionFailed }

// isVerdict reports whether the servers have agreed that an update changes nothing.
// Such an answer covers all the update's attempts, even those that went unanswered.
func isVerdict(err error) bool {
	return errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrNotANumber) || errors.Is(err, ErrOverflow)
}
