package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A recovery may keep an update's version and lose its outcome, and another attempt would then apply it again.
// The attempt's date can't show that it is from before the recovery, since the clock may have moved either way. Its
// connection can: an attempt counts only on the one that it was made for (core/replay), and that is dated by this server's timer.
//
//   - A first attempt is made before any attempt is applied. So it is new if its connection was opened after the recovery.
//   - A retry is made soon after the first. So it is new if its connection was opened update.RetriedWithin later.
//
// A process knows only when it heard of the recovery, or read of it on its disk, which is no earlier.

// noteRecovery is called with the view that the shard had before.
func (s *shard) noteRecovery(before quorum.View) {
	if before.Epoch() == 0 && plant.Bug == "a restart forgets that a recovery may be recent" {
		return
	}
	if s.View().Newest().Number/quorum.RecoveryLeap > before.Newest().Number/quorum.RecoveryLeap {
		s.recoveredBy = max(s.node.host.Now(), 1)
	}
}

// refusesOldConnection answers an attempt of an update that may be from before its shard's recovery.
func (r *router) refusesOldConnection(s *shard, req *Request, done func(Reply)) bool {
	if s.recoveredBy == 0 || req.Connected == 0 {
		return false
	}
	var wait time.Duration
	if req.Attempt.IsRetry() && plant.Bug != "a retry is taken on a connection from just after its recovery" {
		wait = update.RetriedWithin
	}
	if req.Connected > s.recoveredBy+wait || wait == 0 && plant.Bug == "an update is taken on a connection from before its recovery" {
		return false
	}
	reply := failure(req.Attempt.IsRetry(), 0)
	reply.Reconnect = r.Now() >= s.recoveredBy+wait
	done(reply)
	return true
}
