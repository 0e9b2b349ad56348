package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A client may send a plain write before its last one of that object has ended. This file is the relay's part in keeping
// their order, and register/chain.go is the coordinator's.
//
// Invariant: a follower is sent only after its predecessor has succeeded, or to the coordinator of the first attempt
// at its predecessor. In that case the relay makes no further attempt at either, and leaves that to their client.

// Link is a plain write's place in its client's chain. The ids are the client's.
type Link struct {
	ID        tags.WriteID // zero if no write will follow this one
	After     tags.WriteID // zero if it follows none
	AfterBorn uint64
}

// Predecessor is the id that After has as an update.
func (l Link) Predecessor() register.Tag {
	return register.Tag{Time: l.AfterBorn, Boot: l.After.Boot, Seq: l.After.Seq}
}

// shedsFollower reports whether to refuse a write that can wait. In an overload its client had better merge it with the next ones.
func (r *router) shedsFollower(req *Request) bool {
	follows := req.Link.After != (tags.WriteID{}) || req.Update != nil && !req.Update.After.IsZero()
	return follows && !req.Attempt.IsRetry() && r.admitter.isRecent(r.admitter.queuedAt)
}

// link joins a write to its chain. It reports false if the write must be refused.
func (r *router) link(c *call) bool {
	if c.req.Attempt.IsRetry() { // its tag range is after those of its predecessors
		c.req.Link = Link{}
	}
	link := c.req.Link
	if link.After != (tags.WriteID{}) {
		if before, known := r.links.get(link.After); !known && plant.Bug != "a relay takes a follower of a put that it doesn't know" || before != nil && !r.follow(c, before) {
			return false
		}
	}
	if link.ID != (tags.WriteID{}) {
		r.links.set(r.env, link.ID, c)
	}
	return true
}

// unlink notes how a write has ended.
func (r *router) unlink(c *call, reply *Reply) {
	id := c.req.Link.ID
	if r.links.forget(id); reply.Status == register.OK || plant.Bug == "a relay takes a failed put for a success" {
		r.links.set(r.env, id, nil)
	}
}

// follow ties a write to the current attempt at the one before it, if it can.
func (r *router) follow(c, before *call) bool {
	w := before.retry
	if w.current == 0 || w.attempts > 1 {
		return false
	}
	to := before.pending[len(before.pending)-1].to
	if !r.worthKeeping(c, to) {
		return false
	}
	w.chained, c.retry.chained = plant.Bug != "a relay retries a put that is followed", true
	c.only, c.retry.given.After, c.retry.spent = to, w.given.ID, w.until-1
	c.furthest = before.furthest
	return true
}

// worthKeeping reports whether a chain's coordinator is about as good as the best. A stream of writes would never leave it otherwise.
func (r *router) worthKeeping(c *call, id quorum.ServerID) bool {
	var buf [8]quorum.ServerID
	candidates := r.candidates(buf[:0], c)
	return slices.Contains(candidates, id) && r.members.peer(id).Delay(true) <= r.members.peer(candidates[0]).Delay(true)+timing.PassingLag
}

// linkUpdate gives the same answers for a plain write in a sequenced place, which has become an update.
func (r *Request) linkUpdate() {
	a, link := &r.Attempt, r.Link
	if link == (Link{}) {
		return
	}
	switch a.ID = link.ID; {
	case a.Followed && plant.Bug != "a sequenced place applies a followed put anew": // an update that follows itself is answered from the record, or is void
		r.Update.After = register.Tag{Time: a.Born, Boot: a.ID.Boot, Seq: a.ID.Seq}
	case !a.IsRetry():
		if plant.Bug != "a sequenced place takes a follower by itself" {
			r.Update.After = link.Predecessor()
		}
	}
}

// leaveToClient ends a write of a chain whose attempt has failed. It wasn't refused for want of room, and Earliest tells its client so.
func (r *router) leaveToClient(c *call) {
	r.handBack(c, max(c.retry.leastUntil(), r.host.Time()))
}
