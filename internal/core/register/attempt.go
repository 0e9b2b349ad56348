package register

import (
	"cmp"
	"time"
)

// RetryWindow is how long a copy remembers its votes. A write can be retried for
// this long after its first attempt. A later retry is never applied, and ends as Unknown.
const RetryWindow = 10 * time.Second

// WriteID names one write across all its attempts. It is the Boot and Seq of every
// tag that the write is given, so a tag shows which write it belongs to.
//
// Whoever makes an id must use it for one value of one object only.
type WriteID struct{ Boot, Seq uint64 }

// batchBits is how many of an id's lowest bits are kept free; see batchedVersion.
const batchBits = 20

// NewWriteID makes an id from a pair that is never used twice.
func NewWriteID(boot, seq uint64) WriteID {
	return WriteID{boot, seq<<batchBits | (1<<batchBits - 1)}
}

func (t Tag) writeID() WriteID { return WriteID{t.Boot, t.Seq} }

// Attempt is one try at a write. The party that retries, a relay or a client, gives
// each attempt a range of tag times, and the attempt's coordinator chooses tags only
// within that range. So the retrier has a bound on every tag that an earlier attempt
// can ever use, without having heard from that attempt's coordinator.
//
// The times are read from the cluster clock so that the ranges are useful. Safety
// needs only that the ranges of one write are in order.
type Attempt struct {
	ID WriteID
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
}

// IsRetry reports whether an earlier attempt may have been applied.
func (a Attempt) IsRetry() bool { return a.From != 0 }

// covers reports whether this attempt may store a tag, which may be an earlier attempt's.
func (a Attempt) covers(t Tag) bool { return a.Born <= t.Time && t.Time < a.Until }

// TagProposal asks a member to vote for giving a write a tag.
type TagProposal struct {
	Tag   Tag
	Until uint64 // of the attempt that proposes it
	// Valid says that a completed query has shown Tag to be above every write that
	// finished before this one began. Otherwise Tag is a guess.
	Valid bool
}

// supersedes reports whether p was proposed after q, for the same write.
func (p TagProposal) supersedes(q TagProposal) bool {
	order := cmp.Or(cmp.Compare(p.Until, q.Until), p.Tag.Compare(q.Tag))
	return order > 0 || order == 0 && p.Valid
}
