package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var errHalfRestored = fmt.Errorf("%w: a restore has written only a part of this place; if it was interrupted, run it again", api.ErrUnavailable)

func transactionOf(req api.Request) *update.Update {
	steps := make([]update.Step, len(req.Steps))
	for i, s := range req.Steps {
		u := updateOf(s.Request(), register.Value{Data: s.Value, Sum: s.Sum})
		u.Action = actions[s.Op]
		steps[i] = update.Step{Name: api.Plain(s.Stored()), Update: *u, Entries: api.Plain(s.Entries), Keep: s.Keep, Writer: req.Writer, TellsExpiry: s.TellsExpiry}
		if s.AbsentSince != (api.Cursor{}) {
			steps[i].Condition, steps[i].Version = update.IfStillAbsent, register.Tag{Time: s.AbsentSince.Next}
		}
		if s.Op.OnLog() {
			steps[i].Delta = s.Through
		}
	}
	return update.NewTransaction(steps)
}

// translateRead is for the reads that need transactions.
func translateRead(req api.Request, call *node.Request) {
	if req.Op == api.Snapshot {
		names := make([]string, len(req.Steps))
		for i, s := range req.Steps {
			names[i] = api.Plain(s.Name)
		}
		call.Op, call.Value = node.Snapshot, node.SnapshotOf(names).Value.Pooled()
		return
	}
	r := req.Range
	if call.Op = node.SnapshotPage; req.Op == api.Replay {
		call.Op = node.Replay
	}
	call.Prefix, call.After, call.Cursor, call.Known.Time = api.Plain(r.Prefix), r.After, feed.Cursor(r.Cursor), r.Until
	call.NamesOnly, call.WithLogs, call.Limit = r.NamesOnly, r.WithLogs, r.Limit
}

// unpack takes the receipt out of a reply. What it leaves is the reply to the step that failed, if any.
func unpack(op api.Op, name string, r *node.Reply, now func() uint64) *api.Receipt {
	if !op.NeedsTransactions() || r.Status != register.OK {
		return nil
	}
	packed := r.Version.Value
	r.Result = register.Result{Version: register.Version{Tag: r.Version.Tag}}
	if op.Reads() {
		receipt := &api.Receipt{Cursor: api.Cursor(r.Cursor), Reset: r.Reset, WithLogs: r.WithLogs}
		if r.More {
			receipt.After = r.Entries[0].Name
		}
		commits := update.DecodeCommits(packed)
		if n := fitInFrame(commits); n < len(commits) && op == api.Replay {
			commits, receipt.Cursor.Next = commits[:n], commits[n-1].Revision()
		} else if n < len(commits) && op == api.ReadPage {
			commits, receipt.After = commits[:n], commits[n-1][0].Name
		}
		receipt.Objects = objectsOf(name, slices.Concat(commits...), now())
		return receipt
	}
	receipt := update.ReceiptOf(r.Verdict, packed)
	r.Version.Value = receipt.Found
	return &api.Receipt{Totals: receipt.Totals, Failed: receipt.Failed}
}

// fitInFrame is how many of the commits a client's frame has room for, and at least one. The core counts plain names, which may be far shorter.
func fitInFrame(commits []update.Commit) int {
	room := api.MaxValue * 3 / 4
	for i, c := range commits {
		for _, o := range c {
			room -= o.Bytes() + space.MaxQualifier
		}
		if room < 0 {
			return max(i, 1)
		}
	}
	return len(commits)
}

// objectsOf puts the objects in the space of the given name.
func objectsOf(qualified string, found []update.Object, now uint64) []api.Object {
	in, _ := space.Split(qualified)
	objects := make([]api.Object, len(found))
	for i, o := range found {
		v := o.Value
		objects[i] = api.Object{
			Name: space.Qualify(in, o.Name), Version: o.Tag.Append(nil), Value: bytes.Clone(v.Data), Sum: v.Sum, Deleted: v.Deleted,
			TTL: api.TimeLeft(v.Expires, now), Expires: v.Expires,
		}
	}
	return objects
}
