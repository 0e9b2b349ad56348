package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// An update of an idle object adds two names to each copy for half a minute, even if it is a delete.
// So a burst of deletes takes room before it gives any. Where a disk is full, such updates
// wait their turns, at a rate whose records fit into the disk's margin.

// recordPace is when the next of them may begin.
type recordPace struct{ freeAt time.Duration }

// mostRecordWait leaves an update most of the window in which its id is good.
const mostRecordWait = 2 * timing.Stall

// recordTime is the length of the turn that an update of the named object takes, or zero if it needs none.
func (s *shard) recordTime(name string) time.Duration {
	m := s.node.members
	if !m.anyFull || !m.fullness(s.View().Members()).Has(DiskFull) {
		return 0
	}
	disk, finite := s.node.host.(FiniteDisk)
	if !finite || s.Serves() && s.Copy().Updates.HasRecords(name) {
		return 0
	}
	// Each name is in both copies of the checkpoint, and the reserve must hold the next checkpoint too.
	const copies, overhead = 2 * 2 * 2, 100
	return time.Duration(copies*(len(name)+overhead)) * time.Second / time.Duration(disk.RecordRate())
}

// TakeExpiryTurn implements expiry.PacedHost. Expiries take the turns that clients leave.
func (s *shard) TakeExpiryTurn(name string) bool {
	turn, pace, now := s.recordTime(name), &s.node.router.records, s.Now()
	if turn == 0 {
		return true
	}
	if pace.freeAt > now+timing.Resend {
		return false
	}
	pace.freeAt = max(pace.freeAt, now) + turn
	return true
}

// awaitsRecordTurn reports whether it has taken a call over, to admit it later or to refuse it as an overload.
func (r *router) awaitsRecordTurn(s *shard, only quorum.ServerID, req *Request, done func(Reply)) bool {
	turn := s.recordTime(req.Name)
	if turn == 0 {
		return false
	}
	wait := max(r.records.freeAt-r.Now(), 0)
	if wait > min(req.Timeout*3/4, mostRecordWait) {
		req.Value.Free()
		done(failure(req.Attempt.IsRetry(), 0))
		return true
	}
	r.records.freeAt = r.Now() + wait + turn
	kept := *req
	kept.Timeout -= wait
	r.After(wait, func() {
		r.admitByLimiter(s, only, kept, func(reply Reply) {
			if reply.Full { // so that refused puts keep no delete waiting
				r.records.freeAt -= turn
			}
			done(reply)
		})
	})
	return true
}
