package sim

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// putChain is one client's puts of one object, each sent before the last has ended. The client follows "Chains" in proto/client.proto.
type putChain struct {
	puts   []*call
	last   register.Attempt // the first attempt at the latest put
	broken bool             // an attempt has failed, so no more puts join
}

// follower returns the put after c, or nil.
func (ch *putChain) follower(c *call) *call {
	if i := slices.Index(ch.puts, c) + 1; i < len(ch.puts) {
		return ch.puts[i]
	}
	return nil
}

// link puts an attempt that is about to be sent in its place.
func (ch *putChain) link(c *call) node.Link {
	if ch == nil {
		return node.Link{}
	}
	a := &c.retrying.attempt
	if a.Followed = a.IsRetry() && ch.follower(c) != nil; c.retrying.count > 1 {
		return node.Link{}
	}
	link := node.Link{ID: a.ID, After: ch.last.ID}
	a.Born, a.Until = max(a.Born, ch.last.Born), max(a.Until, ch.last.Until)
	ch.last = *a
	return link
}

// retryInChain calls retry if c may have another attempt. A put that has done nothing shares its follower's fate.
func (w *world) retryInChain(c *call, reply node.Reply, retry func()) {
	ch := c.retrying.chain
	if ch == nil {
		retry()
		return
	}
	ch.broken = true
	switch next := ch.follower(c); {
	case c.ended:
	case reply.Status == register.Unknown:
		retry()
	case next != nil && !next.ended:
		w.after(w.mix.Latency, func() { w.retryInChain(c, reply, retry) })
	case next != nil && next.status == register.OK:
		w.mark("a put succeeds with its follower")
		c.ended, w.open = true, slices.DeleteFunc(w.open, func(x *call) bool { return x == c })
		w.record(c, node.Reply{})
	case next != nil && next.status == register.Unknown:
		w.end(c, node.Reply{Result: register.Result{Status: register.Unknown}})
	case c != ch.puts[0]:
		w.end(c, reply)
	default:
		retry()
	}
}

// noteVoid is for a put whose attempts so far must never be read, though a minority may have stored one.
func (w *world) noteVoid(c *call) {
	r := c.retrying
	if r.chain == nil || !c.revealed.IsZero() {
		w.failf("%v is called void, and has version %v", c, c.revealed)
	}
	r.void, r.attempt.From, c.tag = append(r.void, r.attempt.ID), 0, register.Tag{}
}

// isVoid reports whether tag is from one of those attempts.
func (c *call) isVoid(tag register.Tag) bool {
	return c.retrying != nil && slices.Contains(c.retrying.void, tag.WriteID())
}
