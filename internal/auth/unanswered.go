package auth

import (
	"errors"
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
