package auth

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
)

// Some costs are known only from the answer. A caller must not escape those by allowing too little time for one.

const (
	// A page that fails under a time limit below hastyLimit is charged as a full one.
	hastyLimit   = 2 * time.Second
	fullPageCost = scanCost + 4000/namesPerRequest
)

// storedAgain names the objects whose values a request stores without bringing them.
func storedAgain(req api.Request) (names []string) {
	if req.Retry.Withdraw {
		return nil
	}
	if req.Op == api.Expire {
		return []string{req.Name}
	}
	for _, s := range req.Steps {
		if s.Op == api.Expire {
			names = append(names, s.Name)
		}
	}
	return names
}

// settle ends a request. If its outcome is unknown, it stays under way until the values that it may have stored again are read and charged.
func (g guarded) settle(op *operation.Operation, bytes int, outcome error, rewrites []string) {
	if len(rewrites) == 0 || !errors.Is(outcome, api.ErrUnknown) {
		g.pass.end(op, bytes)
		return
	}
	g.all.Do(api.Request{Op: api.Get, Name: rewrites[0], Timeout: hastyLimit}, func(res api.Result) {
		if errors.Is(res.Err, api.ErrUnavailable) {
			outcome = nil // nor can the others be read
		}
		g.settle(op, bytes+len(res.Value), outcome, rewrites[1:])
	})
}

// unpaidReads are a subject's reads that have failed under a hasty time limit. The servers may have fetched their values all the same.
// To read each again would double the load in an outage. So one at a time is drawn by lot, and stands for all since the last.
type unpaidReads struct {
	count    int
	drawn    string
	sampling bool
}

// noteRead comes after each call that depends on a name's value: a get, an update, or a step.
func (g guarded) noteRead(name string, timeout time.Duration, outcome error) {
	unanswered := errors.Is(outcome, api.ErrUnknown) || errors.Is(outcome, api.ErrUnavailable) && !errors.Is(outcome, ErrOverLimit)
	if !unanswered || timeout <= 0 || timeout >= hastyLimit || g.pass.limits().BytesPerSecond == math.MaxInt {
		return
	}
	u := g.pass.usage
	u.mu.Lock()
	if u.unpaid.count++; rand.IntN(u.unpaid.count) == 0 {
		u.unpaid.drawn = name
	}
	idle := !u.unpaid.sampling
	u.unpaid.sampling = true
	if u.mu.Unlock(); idle {
		g.sampleUnpaid()
	}
}

// sampleUnpaid goes on until none are left. For those that it doesn't read, it charges a quarter of a second's
// allowance at most, so that an unlucky draw refuses nobody.
func (g guarded) sampleUnpaid() {
	u := g.pass.usage
	u.mu.Lock()
	unpaid := u.unpaid
	u.unpaid = unpaidReads{sampling: unpaid.count > 0}
	if u.mu.Unlock(); unpaid.count == 0 {
		return
	}
	g.all.Do(api.Request{Op: api.Get, Name: unpaid.drawn, Timeout: hastyLimit}, func(res api.Result) {
		size := len(res.Value)
		g.pass.chargeBytes(size + min(size*(unpaid.count-1), g.pass.limits().BytesPerSecond/4))
		g.sampleUnpaid()
	})
}
