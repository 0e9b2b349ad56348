package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// WriteIDSize is the length of a Retry's ID.
const WriteIDSize = 16

// Retry marks a request as one attempt at a write or update that its client may send again,
// to any server. The attempts together take effect at most once. Times are microseconds
// on the cluster clock. docs/protocol.md has the rules that a client must follow.
type Retry struct {
	ID    [WriteIDSize]byte // random, and the same in every attempt
	Born  uint64            // when the write began; the same in every attempt
	From  uint64            // the Until of the latest attempt that may have been applied, or zero
	Until uint64            // the end of this attempt's tag range; zero if the write is not retried

	// Withdraw asks that a write be applied by no attempt, unless it has been. It succeeds in either case.
	Withdraw bool

	// Chained says that a later write may follow this one before it has ended.
	Chained bool
	// After and AfterBorn are the ID and Born of the write that this one follows, if any.
	After     [WriteIDSize]byte
	AfterBorn uint64
	// Followed says that one has, so a plain write in doubt must keep the version of an earlier attempt, or else be void.
	Followed bool
}

// MaxChain is how many writes of one object a client is told that it may have under way.
// It is enough for sixty updates a second from the furthest region.
const MaxChain = 16

// Follows reports whether the write names one that is before it.
func (r Retry) Follows() bool { return r.AfterBorn != 0 }

func (r Retry) validate() error {
	if r != (Retry{}) && (r.Born == 0 || r.Until <= max(r.Born, r.From) || r.From != 0 && r.From <= r.Born) {
		return fmt.Errorf("%w: a retry's times must rise from born through from to until", ErrInvalid)
	}
	if r.Follows() && (!r.Chained || r.AfterBorn > r.Born || r.After == r.ID) {
		return fmt.Errorf("%w: only a chained write can follow another, which must be born no later", ErrInvalid)
	}
	return nil
}

// WriteID identifies a write that its client retries. It covers all of the write's arguments
// and its Born, as well as the client's id. A client that reuses an id therefore only makes two
// unrelated writes, and can't get two values stored under one version.
func (r Request) WriteID() (high, low uint64) {
	h := sha256.New()
	head := append(append(make([]byte, 0, 64), r.Retry.ID[:]...), byte(r.Op))
	if r.ExpiresBy != 0 { // without one, the id is what older builds make it
		head[len(head)-1] |= 0x80
		head = binary.BigEndian.AppendUint64(head, r.ExpiresBy)
	}
	head = binary.BigEndian.AppendUint64(head, r.Retry.Born)
	head = binary.BigEndian.AppendUint64(head, uint64(r.TTL))
	h.Write(binary.BigEndian.AppendUint32(head, uint32(len(r.Name))))
	h.Write([]byte(r.Name))
	if r.IsUpdate() {
		h.Write(fmt.Appendf(nil, "%d %x %d %t;", r.If, r.Match, r.Delta, r.KeepTTL))
		h.Write(r.Bounds.description())
	}
	for _, s := range r.Steps {
		h.Write(s.description())
		h.Write(s.Value)
	}
	h.Write(r.Value)
	sum := h.Sum(head[:0])
	return binary.BigEndian.Uint64(sum), binary.BigEndian.Uint64(sum[8:])
}
