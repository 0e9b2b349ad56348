package frame

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var (
	actions = []pb.Action{
		api.Put: pb.Action_ACTION_PUT, api.Delete: pb.Action_ACTION_DELETE, api.Add: pb.Action_ACTION_ADD, api.Expire: pb.Action_ACTION_EXPIRE,
		api.Check: pb.Action_ACTION_CHECK, api.PutNext: pb.Action_ACTION_PUT_NEXT,
		api.Append: pb.Action_ACTION_APPEND, api.Trim: pb.Action_ACTION_TRIM, api.DeleteLog: pb.Action_ACTION_DELETE_LOG,
		api.Retain: pb.Action_ACTION_RETAIN, api.RestoreLog: pb.Action_ACTION_RESTORE_LOG,
	}
	conditions = []pb.Condition{
		api.Always: pb.Condition_CONDITION_NONE, api.IfVersion: pb.Condition_CONDITION_VERSION,
		api.IfAbsent: pb.Condition_CONDITION_ABSENT, api.IfPresent: pb.Condition_CONDITION_PRESENT,
	}
)

// EncodeUpdate returns the arguments of a valid update.
func EncodeUpdate(req api.Request) *pb.Update {
	u := &pb.Update{
		Action: actions[req.Op], Condition: conditions[req.If], Match: req.Match,
		Delta: req.Delta, TtlMs: Milliseconds(req.TTL), KeepTtl: req.KeepTTL, Lowest: req.Lowest, Highest: req.Highest,
		ExpiresBy: req.ExpiresBy,
	}
	if b := req.Bounds; b.Set {
		u.Action, u.Min, u.Max = pb.Action_ACTION_BOUNDED_ADD, b.Min, b.Max
	}
	return u
}

// DecodeUpdate fills in req's operation and its arguments. It refuses an action or a
// condition that it doesn't know, and leaves other checks to req.Validate.
func DecodeUpdate(u *pb.Update, req *api.Request) error {
	op, condition := slices.Index(actions, u.GetAction()), slices.Index(conditions, u.GetCondition())
	if u.GetAction() == pb.Action_ACTION_BOUNDED_ADD {
		op, req.Bounds = int(api.Add), api.Bounds{Set: true, Min: u.Min, Max: u.Max}
	} else if u.GetMin() != 0 || u.GetMax() != 0 {
		return fmt.Errorf("%w: only a bounded add has a least or a greatest total", api.ErrInvalid)
	}
	if op <= 0 || condition < 0 {
		return fmt.Errorf("%w: this server knows no update with action %d and condition %d", api.ErrInvalid, u.GetAction(), u.GetCondition())
	}
	req.Op, req.If, req.Match, req.Delta, req.KeepTTL = api.Op(op), api.Condition(condition), bytes.Clone(u.Match), u.Delta, u.KeepTtl
	req.Lowest, req.Highest = u.Lowest, u.Highest
	req.ExpiresBy = u.ExpiresBy
	req.TTL = time.Duration(min(u.TtlMs, Milliseconds(api.MaxTTL)+1)) * time.Millisecond
	return nil
}

// Milliseconds rounds a time to live up, so that only zero means none.
func Milliseconds(ttl time.Duration) uint64 {
	return uint64((ttl + time.Millisecond - 1).Milliseconds())
}
