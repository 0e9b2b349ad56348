package api

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Condition is what a Put, Delete or Expire requires of its object.
type Condition uint8

const (
	Always    Condition = iota
	IfVersion           // the object exists, and its version is the request's Match
	IfAbsent
	IfPresent
)

// Bounds, if Set, are a condition of an Add: that its total is from Min to Max.
type Bounds struct {
	Set      bool
	Min, Max int64
}

// AtLeast returns the bounds with that Min.
func (b Bounds) AtLeast(n int64) Bounds {
	b = b.orWidest()
	b.Min = n
	return b
}

// AtMost returns the bounds with that Max.
func (b Bounds) AtMost(n int64) Bounds {
	b = b.orWidest()
	b.Max = n
	return b
}

func (b Bounds) orWidest() Bounds {
	if b.Set {
		return b
	}
	return Bounds{true, math.MinInt64, math.MaxInt64}
}

// description is for a WriteID. It is empty if there are none.
func (b Bounds) description() []byte {
	if !b.Set {
		return nil
	}
	return fmt.Appendf(nil, "%d..%d;", b.Min, b.Max)
}

// Conditional reports whether the request has a condition of any kind.
func (r Request) Conditional() bool { return r.If != Always || r.Bounds.Set }

// MaxTTL bounds a time to live.
const MaxTTL = 100 * 365 * 24 * time.Hour

// TimeLeft is the TTL of a version that Expires then. It is positive for any that expires, even one that is overdue.
func TimeLeft(expires, now uint64) time.Duration {
	if expires == 0 {
		return 0
	}
	return max(time.Duration(expires-min(expires, now))*time.Microsecond, time.Microsecond)
}

// ReservedPrefix starts the names that the servers keep for themselves.
const ReservedPrefix = "\x00\xfftheseus\x00"

// ErrConditionFailed says that a request changed nothing, because its condition did not hold.
// The Result has the object as it was found. An Expire of an absent object fails in this way too.
var ErrConditionFailed = errors.New("condition failed")

// An Add that fails with one of these has changed nothing. They match ErrInvalid too.
var (
	ErrNotANumber error = refusal("not a number") // the value is not a decimal 64-bit integer
	ErrOverflow   error = refusal("overflow")
)

// IsUpdate reports whether the request is a read-modify-write. An update needs the object's
// servers to agree, and takes two round trips where a plain write takes one.
func (r Request) IsUpdate() bool {
	return r.Op == Add || r.Op == Expire || r.Op == Commit || r.If != Always || r.KeepTTL || r.AsUpdate
}

func (r Request) validateUpdate() error {
	switch {
	case r.Op == Get && (r.IsUpdate() || r.TTL != 0):
		return fmt.Errorf("%w: a get has no condition or time to live", ErrInvalid)
	case r.Retry.Withdraw && !r.IsUpdate() && r.Retry.From == 0:
		return fmt.Errorf("%w: to withdraw a plain write needs the end of its attempt in doubt", ErrInvalid)
	case r.If > IfPresent:
		return fmt.Errorf("%w: unknown condition %d", ErrInvalid, r.If)
	case (r.If == IfVersion && !r.Retry.Follows()) != (len(r.Match) > 0):
		return fmt.Errorf("%w: a condition on the version needs a version, and no other condition has one", ErrInvalid)
	case r.TTL < 0 || r.TTL > MaxTTL || r.TTL > 0 && r.TTL < time.Millisecond:
		return fmt.Errorf("%w: a time to live is from a millisecond to 100 years, not %v", ErrInvalid, r.TTL)
	case r.TTL != 0 && r.Op == Delete, r.KeepTTL && (r.Op != Put || r.TTL != 0):
		return fmt.Errorf("%w: a delete has no time to live, and only a put without one can keep the old one", ErrInvalid)
	case r.Delta != 0 && r.Op != Add, len(r.Value) > 0 && (r.Op == Add || r.Op == Expire):
		return fmt.Errorf("%w: only an add has a delta, and only a put has a value", ErrInvalid)
	case r.Bounds.Set && (r.Op != Add || r.Lowest != 0 || r.Highest != 0):
		return fmt.Errorf("%w: only a single add has a least or a greatest total", ErrInvalid)
	case r.Bounds.Min > r.Bounds.Max:
		return fmt.Errorf("%w: the least total, %d, is above the greatest, %d", ErrInvalid, r.Bounds.Min, r.Bounds.Max)
	}
	return nil
}
