package node

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// indexing is the query phase of a read, for every name under a prefix at once. It
// asks all the members for their names and tags, and merges the answers of a quorum.
//
// Invariant: if an operation on an object ended before the indexing began, the result
// has that operation's tag or a higher one, unless the object's tombstone has been dropped.
// That holds because all the answers that are merged were given in one view. A quorum of
// that view has what earlier views stored, and no later view can have stored anything
// while a quorum is still in this one.
//
// Nothing is written back. So a tag in the result says only what a read must be as new as.
type indexing struct {
	router   *router
	shard    *shard
	prefix   string
	known    []register.Entry // a member that has exactly these needn't send them
	sum      uint64           // of known
	deadline time.Duration
	attempt  *indexAttempt // the latest
	done     func(Reply)   // nil once it has ended
}

// indexAttempt gathers the answers of one view.
type indexAttempt struct {
	view     quorum.View
	answered quorum.Set
	merged   map[string]register.Entry
}

// Index lists, by name, the objects and tombstones that a quorum has under prefix. The
// reply has More set, and no entries, if there are too many. known is an earlier result, or nil.
func (n *Node) Index(shard quorum.Shard, prefix string, known []register.Entry, timeout time.Duration, done func(Reply)) {
	defer n.env.finishEvent()
	if int(shard) >= n.Shards() {
		done(status(register.Unavailable))
		return
	}
	x := &indexing{
		router: n.router, shard: n.shards.all[shard], prefix: prefix, known: known, sum: register.SumEntries(known),
		deadline: n.env.Now() + timeout, done: done,
	}
	n.env.After(timeout, func() { x.end(status(register.Unavailable)) })
	x.try()
}

// Follow is Do for a Follow of one shard.
func (n *Node) Follow(shard quorum.Shard, req Request, done func(Reply)) {
	n.begin(shard, 0, req, done)
}

// try asks every member, and does so again if that is overdue. Earlier attempts stay open.
func (x *indexing) try() {
	a := &indexAttempt{view: x.shard.View(), merged: map[string]register.Entry{}}
	x.attempt = a
	overdue := callCheckGap
	for _, id := range a.view.Members() {
		if p := x.router.members.peer(id); !p.Suspect {
			overdue = max(overdue, 2*p.Timeout)
		}
		x.ask(a, id, nil)
	}
	x.router.After(overdue, func() { x.retry(a) })
}

func (x *indexing) retry(a *indexAttempt) {
	if x.done != nil && x.attempt == a {
		x.try()
	}
}

// ask requests the page that follows the entries which a member has sent so far.
func (x *indexing) ask(a *indexAttempt, id quorum.ServerID, entries []register.Entry) {
	if x.done == nil {
		return
	}
	req := Request{Op: Index, Name: x.prefix, Sum: x.sum, Timeout: x.deadline - x.router.Now()}
	if len(entries) > 0 {
		req.After = entries[len(entries)-1].Name
	}
	x.router.start(&call{req: req, shard: x.shard, only: id, deadline: x.deadline, done: func(r Reply) {
		switch {
		case x.done == nil || r.Status != register.OK:
		case r.Epoch != a.view.Epoch():
			if x.shard.View().Epoch() != a.view.Epoch() {
				x.router.After(0, func() { x.retry(a) })
			}
		case r.Unchanged:
			x.merge(a, id, x.known)
		case len(entries)+len(r.Entries) > x.router.limits.IndexEntries:
			x.end(Reply{More: true})
		case r.More && len(r.Entries) > 0:
			x.router.After(0, func() { x.ask(a, id, append(entries, r.Entries...)) })
		default:
			x.merge(a, id, append(entries, r.Entries...))
		}
	}})
}

func (x *indexing) merge(a *indexAttempt, from quorum.ServerID, entries []register.Entry) {
	for _, e := range entries {
		if a.merged[e.Name].Tag.Less(e.Tag) {
			a.merged[e.Name] = e
		}
	}
	if a.answered.Add(from); a.view.Quorum(a.answered.Has) {
		byName := func(a, b register.Entry) int { return strings.Compare(a.Name, b.Name) }
		x.end(Reply{Entries: slices.SortedFunc(maps.Values(a.merged), byName)})
	}
}

func (x *indexing) end(r Reply) {
	if done := x.done; done != nil {
		x.done, x.known, x.attempt = nil, nil, nil
		done(r)
	}
}

// answerIndex is one member's part in an indexing.
func answerIndex(s *shard, req *Request) *Reply {
	reply, entries := &Reply{ID: req.ID, Epoch: s.View().Epoch()}, s.Copy().Under(req.Name)
	if reply.Unchanged = req.After == "" && register.SumEntries(entries) == req.Sum; reply.Unchanged {
		return reply
	}
	entries = slices.DeleteFunc(entries, func(e register.Entry) bool { return e.Name <= req.After })
	reply.Entries = s.Copy().Page(entries)
	reply.More = len(reply.Entries) < len(entries)
	return reply
}
