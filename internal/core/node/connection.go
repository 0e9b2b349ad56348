package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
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
// A process knows only when it heard of the recovery, or read of it on its disk, which is no earlier. So that a
// restart costs no such wait, one that has waited tells its peers that the recoveries are old.
//
// The copies of an HTTP write name no connection. Their id names its shard's last recovery instead, and counts after no other.

// knownRecoveries is about the latest recovery of each shard.
type knownRecoveries struct {
	sum       uint64        // of which they are; zero if there is none
	heardAt   time.Duration // when this process heard of the last
	vouchedAt time.Duration // when a peer last said that all were old, if that was news
}

// oldAt is from when a recovery that this process heard of at that time is known to be update.RetriedWithin old.
func (k *knownRecoveries) oldAt(heardAt time.Duration) time.Duration {
	if k.vouchedAt > heardAt {
		return min(k.vouchedAt, heardAt+update.RetriedWithin)
	}
	return heardAt + update.RetriedWithin
}

// ifOld is for Gossip.OldRecoveries.
func (k *knownRecoveries) ifOld(now time.Duration) uint64 {
	if now < k.oldAt(k.heardAt) && plant.Bug != "a server says that a recent recovery is old" {
		return 0
	}
	return k.sum
}

func (k *knownRecoveries) hear(old uint64, now time.Duration) {
	if old != 0 && old == k.sum && now < k.oldAt(k.heardAt) && plant.Bug != "every restart waits out an old recovery" {
		k.vouchedAt = max(now, k.heardAt+1)
	}
}

// noteRecovery is called with the view that the shard had before.
func (s *shard) noteRecovery(before quorum.View) {
	if before.Epoch() == 0 && plant.Bug == "a restart forgets that a recovery may be recent" {
		return
	}
	term := func(v quorum.View) uint64 {
		if era := lastRecovery(v); era > 0 {
			return quorum.Mix(quorum.Mix(era) + uint64(s.id))
		}
		return 0
	}
	if was, is := term(before), term(s.View()); was != is {
		k := &s.node.recoveries
		s.recoveredBy = max(s.node.host.Now(), k.vouchedAt, 1)
		k.sum, k.heardAt = k.sum+is-was, s.recoveredBy
	}
}

func lastRecovery(v quorum.View) uint64 { return v.Newest().Number / quorum.RecoveryLeap }

// LastRecovery is for Request.Recovery. The name is qualified.
func (n *Status) LastRecovery(name string) uint64 {
	if shard, _, known := quorum.Locate(n.Spaces(), name); known && int(shard) < n.Shards() {
		return lastRecovery(n.View(shard))
	}
	return 0
}

// refusesOldAttempt answers an attempt of an update that may be from before its shard's recovery.
// Of a recovery that this server has yet to hear of, the sequencer learns from update.Update.Config.
func (r *router) refusesOldAttempt(s *shard, req *Request, done func(Reply)) bool {
	if req.Recovery != nil && *req.Recovery != lastRecovery(s.View()) && plant.Bug != "an id from before a recovery is judged by its date alone" {
		done(status(register.Unknown))
		return true
	}
	if s.recoveredBy == 0 || req.Connected == 0 {
		return false
	}
	since, retry := s.recoveredBy, req.Attempt.IsRetry()
	if retry && plant.Bug != "a retry is taken on a connection from just after its recovery" {
		since = r.recoveries.oldAt(since)
	}
	if req.Connected > since || !retry && plant.Bug == "an update is taken on a connection from before its recovery" {
		return false
	}
	reply := failure(retry, 0)
	reply.Reconnect = r.Now() >= since
	done(reply)
	return true
}
