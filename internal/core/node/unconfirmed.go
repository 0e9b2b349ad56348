package node

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Only time that the cluster has confirmed (Host.TimeConfirmed) dates or deletes anything. While a server's is unconfirmed:
//
//   - As a relay, it refuses updates and puts with a time to live, and passes on no value that has one.
//   - As a coordinator or a sequencer, it leaves those to another member.
//   - It expires nothing.
//
// Other reads, writes and listings go on. They need no more than a guess at the time.
//
// So does an update that neither gives an expiry nor finds one, if the guess is not ahead (Host.TimeIsLowerBound).
// Its id and its ballot are dated, and a date in the future would block the object until then.

// NeedsTime reports whether the request may date or judge an expiry. A read or a listing does only if it finds one.
func (r *Request) NeedsTime() bool { return r.Op == Update || r.Attempt.TTL > 0 }

// undated returns a copy of u that an unconfirmed clock may apply, or nil if there can be none.
func (e *env) undated(u *update.Update) *update.Update {
	if u == nil || u.TTL > 0 || !e.host.TimeIsLowerBound() || plant.Bug == "a long wait for the time refuses every update" {
		return nil
	}
	u = u.Clone()
	u.Undated = true
	return u
}

// doWithoutTime reports whether a request that NeedsTime may go on without it, and if so marks its update.
func (e *env) doWithoutTime(req *Request) bool {
	u := e.undated(req.Update)
	if u != nil {
		req.Update = u
	}
	return u != nil
}

// awaitTime begins a write that has arrived while the time is unconfirmed.
//
// After a start or a freeze, the time is confirmed in a round trip. So writes wait at first, and none fails. After that,
// those that need the time are refused before they have done anything, and the rest go on. Reads are hedged until they can be judged.
func (r *router) awaitTime(s *shard, only quorum.ServerID, req Request, done func(Reply)) {
	if r.patientUntil == 0 {
		r.patientUntil = r.Now() + timing.Stall
		if plant.Bug == "a brief wait for the time refuses calls" {
			r.patientUntil = r.Now()
		}
	}
	since := r.Now()
	until := min(r.patientUntil, since+req.Timeout/2)
	if req.Attempt.Until != 0 { // or its client would give the attempt up, and be in doubt itself
		until = min(until, since+timing.Stall/2)
	}
	var poll func()
	poll = func() {
		confirmed := r.noteConfirmed()
		early := max(req.Attempt.Born, req.Attempt.From) > r.host.Time()+micros(timing.MaxEarly)
		switch {
		case !confirmed && r.Now() < until:
			r.After(timing.FastPoll, poll)
		case !confirmed && req.NeedsTime() && !r.doWithoutTime(&req), early, r.Now()-since >= req.Timeout:
			req.Value.Free()
			done(failure(req.Attempt.IsRetry(), 0))
		default:
			req.Timeout -= r.Now() - since
			r.enter(s, only, req, done)
		}
	}
	poll()
}

// noteConfirmed reports whether the time is confirmed. If so, calls will wait again when it next isn't.
func (r *router) noteConfirmed() bool {
	confirmed := r.host.TimeConfirmed()
	if confirmed {
		r.patientUntil = 0
	}
	return confirmed
}

// cannotJudge reports whether a read has found a value of which this server can't say how long it has to live.
func (e *env) cannotJudge(v register.Value) bool {
	return v.Expires != 0 && !e.host.TimeConfirmed() && plant.Bug != "an unconfirmed clock judges a read"
}
