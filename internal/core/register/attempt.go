package register

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/tags"
)

// Attempt is one try at a write. The party that retries, a relay or a client, gives
// each attempt a range of tag times, and the attempt's coordinator chooses tags only
// within that range. So the retrier has a bound on every tag that an earlier attempt
// can ever use, without having heard from that attempt's coordinator.
//
// The times are read from the cluster clock so that the ranges are useful. Safety
// needs only that the ranges of one write are in order.
type Attempt struct {
	ID tags.WriteID
	// Born is the same in every attempt, and no tag of the write is earlier.
	Born uint64
	// From is the Until of the latest attempt whose outcome is unknown, or zero if
	// there is none. A new tag of this attempt is no earlier than From.
	From uint64
	// Until is later than every tag of this attempt. It rises from one attempt to
	// the next, and so it also serves as a ballot number does in Paxos.
	Until uint64
	// Prior is the tag that the attempt which ended at From had proposed, if its
	// coordinator has said so. No other earlier tag can be read.
	Prior Tag
	// TTL, if positive, has the version expire that long after its tag's time. It is the same
	// in every attempt, so copies that have the same tag agree on when it expires.
	TTL time.Duration
	// ExpiresBy, if set, shortens the TTL so that it ends by that time. It too is the same in every attempt.
	ExpiresBy uint64
	// After, if set, is the write that this one must be ordered after (chain.go). Only a first attempt has one.
	After tags.WriteID
	// Followed says that a retry must take no new tag, since that could be above a follower's. It ends as Void instead.
	Followed bool
	// Overtaken, for a write with a TTL, is Host.TimeOvertaken from before its coordinator found its time confirmed. It isn't sent.
	Overtaken uint64
	// arrived is when an attempt with a TTL reached its coordinator. Its new tags are no
	// earlier, or a client whose estimate of the clock is late would shorten the object's life.
	arrived uint64
	// notBefore is the latest Born of the writes that were batched under this one, and so share its tag.
	// It is also no earlier than the followedAt of their predecessors.
	notBefore uint64
	// followedAt, if set, is where the tags of a follower begin. This attempt's stay below it.
	followedAt uint64
}

// IsRetry reports whether an earlier attempt may have been applied.
func (a Attempt) IsRetry() bool { return a.From != 0 }

// covers reports whether this attempt may store a tag, which may be an earlier attempt's.
func (a Attempt) covers(t Tag) bool { return a.Born <= t.Time && t.Time < a.Until }
