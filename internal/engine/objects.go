package engine

import (
	"cmp"
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The bounds on a server's memory. Beyond them it answers "unavailable", though
// the node's limiters normally do so first.
const (
	maxCalls     = 50_000
	maxAwaits    = 100_000 // twice the objects that may be watched, since a waiting read outlives its watch
	maxCallBytes = 256 << 20
)

var errFull = fmt.Errorf("%w: a server that holds this object is short of disk or of memory for names, so nothing was written; "+
	"reads and deletes still work; see 'theseus status'", api.ErrFull)

var (
	errOverQuota        = fmt.Errorf("%w: this part of the place has reached the token's quota, so nothing was written; delete something there", api.ErrFull)
	errOverQuotaInDoubt = fmt.Errorf("%w: this part of the place has reached the token's quota, but an earlier attempt at this write may have been applied", api.ErrUnknown)
)

// The errors of calls. Those that are exported are also the answers to an operator's commands.
var (
	errOverloaded = fmt.Errorf("%w: the server has too much to do", api.ErrUnavailable)
	ErrNotReady   = fmt.Errorf("%w; a new cluster needs 'theseus init', and a restarted server must reach one other", api.ErrNotReady)
	ErrNoQuorum   = fmt.Errorf("%w: the object's servers are overloaded, or a majority of them did not answer in time", api.ErrUnavailable)
	errShortOfCPU = fmt.Errorf("%w (%w)", ErrNoQuorum, api.ErrOverloaded)
	errCongested  = fmt.Errorf("%w (%w)", ErrNoQuorum, api.ErrCongested)
	errUnknown    = fmt.Errorf("%w: the write was under way when time ran out; it may still land", api.ErrUnknown)
	errMisdated   = fmt.Errorf("%w: the write was made by a clock that may have been behind, so it may expire early", api.ErrUnknown)
	errEarly      = fmt.Errorf("%w: the retry's times are ahead of the cluster clock", api.ErrUnavailable)
	ErrNoTime     = fmt.Errorf("%w: too few servers answer, or agree on the time; see 'theseus status'", api.ErrUnavailable)
)

// call is a client's request on its way to the node.
type call struct {
	op       api.Op
	request  node.Request // its Value is Pooled
	borrow   bool
	withdraw bool
	done     func(api.Result)

	next   *call // the reads that share this one, as a list (sharing.go)
	shares bool  // it is in another's list
}

// Do is api.Objects.Do. The call waits for the next Work, so done may call Do.
func (e *Engine) Do(req api.Request, done func(api.Result)) {
	request, err := translate(req)
	if err == nil && req.HasDate() && !e.world.TimeConfirmed() { // the date was worked out by that clock
		request.Value.Free()
		err = fmt.Errorf("%w: the cluster clock is in doubt", api.ErrUnavailable)
	}
	if err == nil {
		err = e.queueCall(call{op: req.Op, request: request, borrow: req.Borrow, withdraw: req.Retry.Withdraw, done: done})
	}
	if err != nil {
		done(api.Result{Err: err})
	}
}

func (e *Engine) queueCall(c call) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case e.world.Stopped(): // under the lock, so that the loop's last turn finds every call that is queued
		return ErrNotReady
	case len(e.arrived) >= maxCalls:
		return errOverloaded
	}
	if e.arrived = append(e.arrived, c); len(e.arrived) == 1 {
		e.world.Wake()
	}
	return nil
}

// accept returns what must be given the node's reply to a call, or nil if it has refused the call.
func (e *Engine) accept(c *call) func(node.Reply) {
	op, done, borrow, req := c.op, c.done, c.borrow, &c.request
	name, size, waits := req.Name, int64(len(req.Value.Data)), req.Op == node.Await || req.Op == node.Replay
	switch {
	case !e.Enter() || !e.node.Status().Ready():
		done(api.Result{Err: ErrNotReady})
		return nil
	case max(req.Attempt.Born, req.Attempt.From) > e.world.Time()+uint64(timing.MaxEarly.Microseconds()) && e.world.TimeConfirmed(): // or else the node waits for the time, and checks
		done(api.Result{Err: errEarly})
		return nil
	case waits && e.awaits >= maxAwaits || !waits && e.calls-e.awaits >= maxCalls || size > 0 && e.callBytes >= maxCallBytes:
		e.refused++
		done(api.Result{Err: errOverloaded})
		return nil
	}
	began, withdraw, timed := e.now, c.withdraw, req.NeedsTime() || op == api.Get
	e.calls, e.callBytes = e.calls+1, e.callBytes+size
	if waits {
		e.awaits++
	}
	return func(r node.Reply) {
		e.calls, e.callBytes = e.calls-1, e.callBytes-size
		if waits {
			e.awaits--
		}
		unsent := 0
		if withdraw && node.Withdrawn(r) {
			unsent, r = r.Size+len(r.Version.Value.Data), node.Reply{}
		} else if withdraw {
			unsent = r.Size
		}
		e.world.Ended(Outcome{op, name, r.Status, e.now - began, waits})
		receipt := unpack(op, name, &r, e.world.Time)
		res := result(op, r, e.world.Time(), e.version[:0])
		res.Unsent, res.Receipt = unsent, receipt
		if op == api.Expire && r.Verdict == update.Applied {
			res.Rewritten = r.Size
		} else if op == api.Commit && !withdraw {
			res.Rewritten = max(0, r.Size-int(size))
		} else if op == api.Snapshot {
			res.Unsent = r.Size
		}
		if receipt != nil && op.Reads() && e.world.TimeConfirmed() {
			receipt.Time = e.world.Time()
		}
		if r.NoSpace {
			in, _ := space.Split(name)
			res.Err = api.NoSpace(in)
		} else if r.Reconnect {
			res.Reconnect = true
		} else if r.NoTransactions {
			res.Err = api.ErrNoTransactions
		} else if res.Err == ErrNoQuorum && timed && !e.world.TimeConfirmed() {
			res.Err = ErrNoTime
		} else if res.Err == ErrNoQuorum && e.node.Status().ShortOfCPU() {
			res.Err = errShortOfCPU
		} else if res.Err == ErrNoQuorum && op.Reads() {
			res.Err = e.WhyUnread(name)
		}
		e.answer(&r, res, done, borrow)
	}
}

// WhyUnread is the error for a read of a name, or of a place's prefix, that its shard has not served. It must be called in a turn.
func (e *Engine) WhyUnread(name string) error {
	if shard, _, known := quorum.Locate(e.node.Status().Spaces(), name); known && e.node.Status().Congested(shard) {
		return errCongested
	}
	return ErrNoQuorum
}

func translate(req api.Request) (node.Request, error) {
	if err := req.Validate(); err != nil {
		return node.Request{}, err
	}
	call := node.Request{Op: node.Write, Name: req.Name, Sum: req.Payer, Timeout: min(cmp.Or(max(req.Timeout, 0), api.DefaultTimeout), api.MaxTimeout)}
	if q := req.Quota; len(q.Parts) > 0 {
		call.Quota = &node.Quota{Most: register.Amount{Objects: q.Objects, Bytes: q.Bytes}, Parts: q.Parts}
	}
	switch req.Op {
	case api.ReadLog:
		return node.Request{}, fmt.Errorf("%w: a log is read through an api.LogReader", api.ErrInvalid)
	case api.Get:
		call.Op = node.Read
		if req.Await {
			call.Op = node.Await
		}
		call.Known, _ = tags.Parse(req.Known) // what isn't a version matches none
	case api.Put:
		call.Value = register.Value{Data: req.Value, Sum: req.Sum}.Pooled()
	case api.Delete:
		call.Value.Deleted = true
	case api.Snapshot, api.ReadPage, api.Replay:
		translateRead(req, &call)
	}
	if r := req.Retry; r.Until != 0 && call.Op == node.Write {
		call.Attempt = register.Attempt{ID: tags.NewWriteID(req.WriteID()), Born: r.Born, From: r.From, Until: r.Until}
		if call.Upload = req.Upload; !r.Withdraw { // which applies nothing
			call.Connected, call.Recovery = req.Connected, req.Recovery
		}
	}
	if a := call.Attempt; req.Retry.Withdraw && !req.IsUpdate() && call.Op == node.Write {
		call.Value.Free()
		return node.Request{Op: node.Flush, Name: call.Name, Sum: call.Sum, Timeout: call.Timeout, Known: register.Tag{Time: a.From, Boot: a.ID.Boot, Seq: a.ID.Seq},
			Attempt: register.Attempt{Born: a.Born}, Link: linkOf(req.Retry)}, nil
	}
	if req.IsUpdate() {
		call.Op, call.Update = node.Update, updateOf(req, call.Value)
		if req.Op == api.Commit {
			call.Name, call.Value = cmp.Or(req.WithdrawAt, req.Steps[0].Stored()), call.Update.Value.Pooled()
		}
	} else {
		call.Attempt.TTL, call.Attempt.ExpiresBy = req.TTL, req.ExpiresBy
	}
	if req.Retry.Chained {
		link(&call, req.Retry, req.Retry.Withdraw || req.Recall)
	}
	return call, nil
}

func result(op api.Op, r node.Reply, now uint64, version []byte) api.Result {
	switch {
	case r.Verdict == update.OverQuota && r.Status == register.Unavailable:
		return api.Result{Err: errOverQuota}
	case r.Verdict == update.OverQuota:
		return api.Result{Err: errOverQuotaInDoubt}
	case r.Full && r.Status == register.Unavailable:
		return api.Result{Err: errFull}
	}
	if r.Misdated {
		return api.Result{Err: errMisdated, Misdated: true}
	}
	if r.Verdict == update.HalfRestored {
		return api.Result{Err: errHalfRestored}
	}
	switch r.Status {
	case register.OK:
	case register.Unknown:
		return api.Result{Err: errUnknown, Earliest: r.Earliest, Until: r.Until}
	default:
		return api.Result{Err: ErrNoQuorum, Earliest: r.Earliest, Void: r.Status == update.Void}
	}
	v := r.Version
	res := api.Result{Value: v.Value.Data, Sum: v.Value.Sum, Unchanged: r.Unchanged && !v.Value.Deleted} // clients take that for present
	if !v.Tag.IsZero() {
		res.Version = v.Tag.Append(version)
	}
	if res.Err = verdictError(r.Verdict); !r.Unchanged {
		res.TTL, res.Expires = api.TimeLeft(v.Value.Expires, now), v.Value.Expires
	}
	if found := !v.Tag.IsZero() && !v.Value.Deleted; op == api.Get && !found {
		res.Err = api.ErrNotFound
	} else if res.Err != nil {
		res.Found = found
	}
	return res
}
