package health

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Peer is the estimate for one server.
type Peer struct {
	RTT     time.Duration
	Lag     time.Duration // what any answer is likely to take beyond RTT
	SyncLag time.Duration // what an answer that waits for the server's disk is likely to take beyond that
	Sync    time.Duration // only for this server itself: how long its syncs are taking
	Timeout time.Duration // an answer later than this is overdue
	Suspect bool          // it is unreachable, or hasn't answered a ping in time
	Silent  bool          // it has sent nothing at all since a query or a heartbeat was due, which is a while ago. That shows sooner than Suspect
	Down    bool          // a suspect that is not merely late: it has been silent for a while, or gossip doesn't list it as up
	Waiting bool          // it is running, but doesn't vote until its disk has been checked
	Sick    Cause         // as it says itself
	Region  string        // empty if unknown
}

// Delay is how long the server is likely to take over a read, or a write. A suspect ranks after all others.
func (p Peer) Delay(write bool) time.Duration {
	switch {
	case p.Suspect:
		return p.RTT + time.Hour
	case p.Impaired(), write && p.Sick == SlowDisk: // a read needs no sync
		if plant.Bug == "calls don't go around a sick server" {
			break
		}
		return p.RTT + p.Lag + timing.SickLag
	case write:
		return p.RTT + p.Lag + p.SyncLag
	}
	return p.RTT + p.Lag
}

// Gone reports whether there is little hope of an answer that is due.
func (p Peer) Gone() bool { return p.Suspect || p.Silent }

// Impaired reports whether the server is sick in a way that delays all its answers, and not only those that wait for its disk.
func (p Peer) Impaired() bool { return p.Sick != Well && p.Sick != SlowDisk }

// HardlyHears reports whether the server's disk is so slow that even reads wait for it (node/slowdisk.go).
func (p Peer) HardlyHears() bool { return p.SyncLag >= timing.SlowSync }

// Unfit reports whether the server should leave the sequencing of updates, and the sending of copies, to others.
func (p Peer) Unfit() bool { return p.Sick != Well || p.HardlyHears() }

// Rank appends ids to buf, those with the least delay first.
func Rank(buf, ids []quorum.ServerID, delay func(quorum.ServerID) time.Duration) []quorum.ServerID {
	// An insertion sort, which looks each peer up once. It runs several times for each operation.
	var few [8]time.Duration
	delays, first := few[:0], len(buf)
	for _, id := range ids {
		d, at := delay(id), len(delays)
		for at > 0 && delays[at-1] > d {
			at--
		}
		delays, buf = slices.Insert(delays, at, d), slices.Insert(buf, first+at, id)
	}
	return buf
}

// Load is what a server reports of itself.
type Load struct {
	Wait time.Duration // of a request, for the server's processors
	Sync time.Duration // how long its fsyncs are taking
}

// Arrears is what a server reports of its drain, or of the copies that it must take in. Each includes those before it.
type Arrears uint8

const (
	OnTime      Arrears = iota
	Late                // at their present pace they will miss a deadline
	Endangering         // and then the server's kill will cost a shard its majority
)

// Record is the evidence about one server. The zero Record knows of no trouble.
type Record struct {
	load       Load
	reportedAt time.Duration

	inFlight int  // requests that are waiting for its reply
	late     bool // a request is overdue, and no answer has been timely since it was sent
	timelyAt time.Duration
	// excusedUntil puts off the avoiding of a late server that answers heartbeats. See Overdue.
	excusedUntil time.Duration
	silentAt     time.Duration // an answer was due then, and nothing has come since; or zero
	askedAt      time.Duration // when it was last asked for a heartbeat
	asked        bool          // and nothing has come since
}

// Report takes the server's Load. It is judged against the receiver's own, because
// when every disk is slow no detour helps.
func (r *Record) Report(theirs, own Load, now time.Duration) {
	r.load, r.reportedAt = Load{theirs.Wait, max(theirs.Sync-2*own.Sync, 0)}, now
}

// Queueing reports whether the server has lately said that requests wait for its processors.
func (r *Record) Queueing(now time.Duration) bool {
	return r.load.Wait >= timing.Queued && now-r.reportedAt < timing.Recent
}

// InFlight counts a request that was sent (+1), or whose reply is no longer awaited (-1).
func (r *Record) InFlight(change int) { r.inFlight += change }

// Timely notes that the server has answered a request within its usual time.
func (r *Record) Timely(now time.Duration) { r.timelyAt, r.late = now, false }

// Overdue notes a request that has had no answer. That proves nothing if the server has
// answered another since, since the fault may lie with another member of that request's shard.
//
// It reports whether the server has just become late. That other member may be dead, and is where calls would go next.
// So the caller asks it for a heartbeat, and the server is not avoided before excusedUntil, by when that will have told.
func (r *Record) Overdue(sentAt, excusedUntil time.Duration) (news bool) {
	if news = !r.late && r.timelyAt <= sentAt; news {
		r.late, r.excusedUntil = true, excusedUntil
	}
	return news
}

// FellSilent notes that the server has sent nothing at all since an answer was due.
func (r *Record) FellSilent(due time.Duration) {
	if r.silentAt == 0 || due-r.silentAt >= timing.Recent {
		r.silentAt = due
	}
}

// Ask reports whether to ask the server for a heartbeat, because a request is overdue. There is no need while it answers others.
func (r *Record) Ask(now time.Duration) bool {
	if r.asked && now-r.askedAt < timing.Recent || now-max(r.timelyAt, r.askedAt) < timing.FastPoll {
		return false
	}
	r.askedAt, r.asked = now, true
	return true
}

// Awaited reports whether that heartbeat was asked for a moment ago, and has yet to come.
func (r *Record) Awaited(now time.Duration) bool { return r.asked && now-r.askedAt < timing.RoundTrip }

// Heard ends a silence.
func (r *Record) Heard() { r.silentAt, r.asked = 0, false }

// NeedsProbe reports whether the server is avoided, and has no request with which to show
// that it has recovered. A client's call must not be risked on that.
func (r *Record) NeedsProbe() bool { return r.late && r.inFlight == 0 }

// Estimate adds the evidence to what the network has measured.
// A queue counts for half, since a detour also costs bytes between regions. A silence is expected to last
// as long again, so a hiccup is waited out, and a death is gone round once it has cost as much as the detour.
func (r *Record) Estimate(p Peer, now time.Duration) Peer {
	left := max(timing.Recent-(now-r.reportedAt), 0).Seconds() / timing.Recent.Seconds()
	p.Lag += time.Duration(float64(r.load.Wait) * left / 2)
	waited := now - r.askedAt
	p.Silent = r.asked && waited > p.Timeout+timing.SilenceGrace && waited < timing.Recent
	if p.Silent {
		p.Lag += 2 * timing.LateLag // after any that is only late
	} else if r.late && (now >= r.excusedUntil || r.asked && waited > p.Timeout || plant.Bug == "a relay leaves its neighbour for the dead member that has made it late") {
		p.Lag += timing.LateLag
	}
	if silence := now - r.silentAt; r.silentAt != 0 && silence < timing.Recent {
		p.Lag += silence
		p.Silent = p.Silent || p.RTT+silence >= p.Timeout+timing.SilenceGrace
	}
	if p.SyncLag = time.Duration(float64(r.load.Sync) * left); p.HardlyHears() {
		p.Lag += timing.SlowSync
	}
	return p
}
