package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/plant"
)

// shownReply stands between a read of any kind in a shard that survives a region, and whoever asked for it.
//
// Invariant: no reply shows a state that the loss of one region could undo. Listings and watches take
// a version without a read only if update.Member.MayShow allows it, and farReply sees to writes and updates.
type shownReply struct {
	shard    *shard
	op       Op
	name     string
	covers   func(name string) bool // in a sequenced place
	deadline time.Duration
	to       requester
}

// showingOnlySafe puts a shownReply before a requester, if the request needs one.
func showingOnlySafe(s *shard, req *Request, began time.Duration, to requester) requester {
	if s.space.Survive != space.Region || !req.Op.showsValues() || req.Salvaged {
		return to
	}
	r := &shownReply{shard: s, op: req.Op, name: req.Name, deadline: began + req.Timeout, to: to}
	switch {
	case !s.Sequenced():
	case req.Op == SnapshotPage, req.Op == Replay:
		if r.covers = (&Request{Prefix: req.Prefix, WithLogs: req.WithLogs, After: req.After}).ranges; plant.Bug == "a follower is shown entries that only the home has" {
			r.covers = func(name string) bool { return !logs.IsRecord(name) }
		}
	default:
		names := append(req.snapshotNames(), req.Name)
		r.covers = func(name string) bool { return slices.Contains(names, name) }
	}
	return r
}

func (r *shownReply) receiveReply(reply Reply) {
	own, v, single := r.shard.Copy(), reply.Version, r.op == Read || r.op == Await
	switch {
	case reply.Status != register.OK, !own.HidesExposed(), r.op == Replay && len(reply.Commits()) == 0,
		single && own.MayShow(register.Entry{Name: r.name, Tag: v.Tag, Deleted: v.Value.Deleted}):
		r.to.receiveReply(reply)
	case !r.shard.Sequenced():
		if plant.Bug == "a read shows what only the home has" {
			r.to.receiveReply(reply)
			return
		}
		r.await(reply, r.name, v.Tag)
	case single:
		r.awaitRevision(reply, v.Tag.Time)
	default:
		r.awaitRevision(reply, reply.Cursor.Next)
	}
}

func (r *shownReply) awaitRevision(reply Reply, revision uint64) {
	switch record, proposal, known := r.shard.Copy().Updates.ExposedProposal(r.name, revision, r.covers); {
	case !known:
		r.leaveToAnother(reply.ID)
	case proposal.IsZero(), plant.Bug == "a place shows what only the home has" && r.op != Read:
		r.to.receiveReply(reply)
	default:
		r.await(reply, record, proposal)
	}
}

func (r *shownReply) await(reply Reply, name string, tag register.Tag) {
	own, v := r.shard.Copy(), reply.Version
	data, buffer := reply.Hold()
	v.Value.Data = data
	reply.Result = register.Result{Version: v, Unchanged: reply.Unchanged}
	if plant.Bug != "a read that waits says nothing of the far copy" {
		r.shard.node.failover.far.time(r.shard, r.name, tag)
	}
	own.AwaitSafe(name, tag, r.deadline, func(safe bool) {
		defer buffer.Release()
		if !safe {
			r.leaveToAnother(reply.ID)
			return
		}
		if r.shard.Sequenced() {
			own.Updates.NoteSafeProposal(r.name, tag)
		}
		r.to.receiveReply(reply)
	})
}

// leaveToAnother has the router try the next member, which may have heard from the far copy before that fell silent.
func (r *shownReply) leaveToAnother(id uint64) {
	r.to.receiveReply(Reply{ID: id, Result: register.Result{Status: register.Moved}})
}
