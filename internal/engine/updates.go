package engine

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var (
	errNotANumber = fmt.Errorf("%w: the value is not a decimal 64-bit integer", api.ErrNotANumber)
	errOverflow   = fmt.Errorf("%w: the total would not fit in 64 bits", api.ErrOverflow)

	actions = [...]update.Action{
		api.Put: update.Put, api.Delete: update.Delete, api.Add: update.Add, api.Expire: update.SetExpiry, api.Check: update.Check, api.PutNext: update.PutNext,
		api.Append: update.Append, api.Trim: update.Trim, api.DeleteLog: update.DeleteLog, api.Retain: update.Retain, api.RestoreLog: update.RestoreLog,
	}

	conditions = [...]update.Condition{
		api.Always: update.Always, api.IfVersion: update.IfVersion, api.IfAbsent: update.IfAbsent, api.IfPresent: update.IfPresent,
	}
)

// updateOf translates a valid request. The router gives the update an id if it has none.
func updateOf(req api.Request, value register.Value) *update.Update {
	if req.Retry.Withdraw || req.Recall {
		// No object has this version. So the update's id gets a failure on record, unless it has an outcome already.
		return &update.Update{Action: update.Delete, Condition: update.IfVersion}
	}
	if req.Op == api.Commit {
		return transactionOf(req)
	}
	match, _ := tags.Parse(req.Match) // what isn't a version matches none
	return &update.Update{
		Action: actions[req.Op], Condition: conditions[req.If], Version: match,
		Value: value, Delta: req.Delta, TTL: req.TTL, KeepExpiry: req.KeepTTL, ExpiresBy: req.ExpiresBy,
		Lowest: req.Lowest, Highest: req.Highest, Bounds: update.Bounds(req.Bounds),
	}
}

func verdictError(v update.Verdict) error {
	switch v {
	case update.Applied:
		return nil
	case update.NotANumber:
		return errNotANumber
	case update.Overflow:
		return errOverflow
	case update.TooLarge:
		return api.ErrTooLarge
	}
	return api.ErrConditionFailed
}
