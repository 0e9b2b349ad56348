package sim

import (
	"cmp"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/replay"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// retrying is the state of a client that finishes its write through other servers,
// by the rules in docs/protocol.md. It retries far sooner than a real one, and the
// attempts that it abandons may reach their servers at any later time.
type retrying struct {
	attempt  register.Attempt // the latest
	earliest uint64
	count    int // of attempts; only the answer to the latest is heeded
	deadline time.Duration
	chain    *putChain      // if it is part of one
	void     []tags.WriteID // that it has had, and that a retry has shown to have no effect
}

func (w *world) beginRetrying(c *call, chain *putChain) {
	c.retrying = &retrying{deadline: w.now + 2*c.req.Timeout, chain: chain}
	w.after(2*c.req.Timeout, func() {
		if !c.ended {
			w.end(c, node.Reply{Result: register.Result{Status: register.Unknown}})
		}
	})
	w.sendAttempt(c, c.at)
}

// sendAttempt sends the write's next attempt to p.
func (w *world) sendAttempt(c *call, p *process) {
	r, now := c.retrying, p.Time()
	r.count++
	a, count := &r.attempt, r.count
	if !a.IsRetry() {
		a.ID = tags.NewWriteID(w.Uint64N(256)<<36|1, uint64(c.number<<8|count))
		a.Born = now - uint64(w.spell(w.mix.Latency).Microseconds())
	}
	a.Until = max(now, a.From, r.earliest) + uint64(w.mix.TagRange.Microseconds())
	req := c.req
	req.Link = r.chain.link(c)
	req.Attempt = *a
	w.logf(nil, "%v makes attempt %d at %v: %+v", c, count, p, *a)

	answered := func(reply node.Reply) {
		if !c.ended && r.count == count {
			c.at = p
			w.attemptEnded(c, reply)
		}
	}
	connection := &replay.Guard{Nonce: replay.Nonce{1}}
	w.replayLater(c, p, connection, req)
	send := func() {
		connection.Spend(attemptID)
		p.run(func() {
			w.markIf(r.count != count || c.ended, "late duplicate of a write")
			p.do(req, func(reply node.Reply) {
				if !p.dead {
					answered(reply)
				}
			})
		})
	}
	switch {
	case w.stormy && w.chance(w.mix.QuietAfterDelete/8):
		c.object.lateAttempts = append(c.object.lateAttempts, send)
	case w.stormy && w.chance(150):
		w.after(w.spell(w.mix.Storm), send)
	default:
		send()
	}
	w.after(w.mix.TagRange+w.spell(20*w.mix.Latency), func() { answered(node.Reply{Result: register.Result{Status: register.Unknown}}) })
}

// attemptID is the request id of every attempt, since each has a connection to itself.
const attemptID = 1

// replayLater now and then sends a copy of an attempt, on its own connection or on one to any server.
// A copy on its own connection comes second, as the two are the same bytes.
func (w *world) replayLater(c *call, p *process, own *replay.Guard, req node.Request) {
	if !w.stormy || !w.chance(200) {
		return
	}
	w.after(w.spell(2*w.mix.TagRange), func() {
		connection := own
		if procs := w.running(); len(procs) > 0 && (*own == replay.Guard{Nonce: own.Nonce} || w.chance(500)) {
			p, connection = oneOf(w.dice, procs...), &replay.Guard{Nonce: replay.Nonce{2}}
		}
		w.markIf(c.ended, "replay of a write that has ended")
		if connection.Admit(own.Nonce, attemptID) {
			p.run(func() { p.do(req, func(node.Reply) {}) })
		}
	})
}

func (w *world) attemptEnded(c *call, reply node.Reply) {
	r := c.retrying
	if reply.Status == register.OK {
		w.markIf(r.attempt.IsRetry(), "write finished by its client's retry")
		w.markIf(r.attempt.Followed, "a followed put is finished by a retry")
		w.end(c, reply)
		return
	}
	if reply.Status == register.Void {
		w.mark("a followed put is void")
		w.noteVoid(c)
		reply.Status = register.Unavailable
	}
	if reply.Status == register.Unknown || r.attempt.IsRetry() {
		w.markIf(reply.Until != 0 && reply.Until < r.attempt.Until, "a write is handed back before its range has ended")
		r.attempt.From, reply.Status = cmp.Or(reply.Until, r.attempt.Until), register.Unknown
	}
	r.count, r.earliest = r.count+1, reply.Earliest
	w.retryInChain(c, reply, func() { w.retryLater(c, reply) })
}

func (w *world) retryLater(c *call, reply node.Reply) {
	r := c.retrying
	if r.count > 16 {
		w.end(c, reply)
		return
	}
	if w.stormy && r.attempt.IsRetry() && !c.tag.IsZero() && w.mix.QuietAfterDelete > 0 && w.chance(200) {
		w.retryAfterDelete(c)
		return
	}
	// Now and then the client sleeps, perhaps until its write has been deleted and forgotten.
	wait := w.spell(2 * w.mix.Latency)
	if w.chance(100) {
		wait = w.upTo(max(r.deadline-w.now, 0))
	}
	w.after(wait, func() {
		if !c.ended {
			w.atAnyServer(func(p *process) { w.sendAttempt(c, p) })
		}
	})
}

// retryAfterDelete has another client delete a write that is stored and in doubt. The write's own
// client makes its next attempt only once the tombstone has been dropped, even if it has given up by then.
func (w *world) retryAfterDelete(c *call) {
	o := c.object
	w.after(0, func() { w.atAnyServer(func(p *process) { w.call(p, opDelete, o, w.mix.Timeout, nil) }) })
	o.quietUntil = w.now + w.mix.Storm
	o.lateAttempts = append(o.lateAttempts, func() { w.atAnyServer(func(p *process) { w.sendAttempt(c, p) }) })
}

// releaseLateAttempts delivers the attempts that were kept back until o's tombstone was dropped.
func (w *world) releaseLateAttempts(o *object) {
	for _, send := range o.lateAttempts {
		w.after(w.spell(4*w.mix.Latency), send)
	}
	o.lateAttempts = nil
}

// checkRevealed requires that clients see a write under one version only: the
// one that the write returns is the one that every read of its value returns.
func (w *world) checkRevealed(c *call, tag register.Tag) {
	if !c.revealed.IsZero() && c.revealed != tag {
		w.failf("%v is given to clients under two versions, %v and %v", c, c.revealed, tag)
	}
	if c.isVoid(tag) {
		w.failf("%v was called void, and is given to a client as %v", c, tag)
	}
	c.revealed = tag
	if tag.Less(c.tag) {
		w.failf("%v is given to a client as %v, and is stored again as %v", c, tag, c.tag)
	}
}

// checkOneVersion is checkRevealed by a write's id, and so covers deletes too.
func (w *world) checkOneVersion(tag register.Tag) {
	id := register.Tag{Boot: tag.Boot, Seq: tag.Seq, RMW: tag.RMW}
	if other, ok := w.versions[id]; ok && other != tag {
		w.failf("one write is given to clients under two versions, %v and %v", other, tag)
	}
	w.versions[id] = tag
}

// checkSuperseded judges a write that is stored under two tags. That is right only if a retry
// took the higher one after it had made sure that no client has seen the lower, or ever will.
func (w *world) checkSuperseded(c *call, lower, higher register.Tag) {
	if higher.Less(lower) {
		lower, higher = higher, lower
	}
	o := c.object
	overwritten := w.chains[o.shard].installed.Majority(func(id quorum.ServerID) bool { return lower.Less(o.tagOn(w.disks[id])) })
	if !w.inquired[tags.WriteID{Boot: higher.Boot, Seq: higher.Seq}] || !overwritten || !c.revealed.IsZero() && c.revealed != higher {
		w.failf("%v is stored under two tags, %v and %v", c, lower, higher)
	}
	w.mark("unread tag superseded by a retry")
}

// checkOverwritten judges a write that succeeds without a version. A majority must hold
// another write that is later than all that clients knew, and than any tag of this one.
func (w *world) checkOverwritten(c *call) {
	o := c.object
	later := func(id quorum.ServerID) bool {
		tag := o.tagOn(w.disks[id])
		return c.told[o.index].Less(tag) && c.tag.Less(tag)
	}
	if !w.chains[o.shard].installed.Majority(later) {
		w.failf("%v succeeds without a version, and has not been overwritten", c)
	}
	w.mark("write overwritten, version unknown")
}

// checkCounterOverwritten is checkOverwritten for a plain write of a counter. What has
// overwritten it must be a plain write too, because an update would have had to see it.
func (w *world) checkCounterOverwritten(c *counterCall) {
	o := c.counter
	later := func(id quorum.ServerID) bool { return c.told.Less(plainOf(o.tagOn(w.disks[id]))) }
	if !w.chains[o.shard].installed.Majority(later) {
		w.failf("%v succeeds without a version, and has not been overwritten", c)
	}
}
