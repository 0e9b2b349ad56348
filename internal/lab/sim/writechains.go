package sim

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// putChain is one client's puts of one object, each sent before the last has ended. The client follows "Chains" in docs/protocol.md.
type putChain struct {
	puts   []*call
	last   register.Attempt // the first attempt at the latest put
	broken bool             // an attempt has failed, so no more puts join
}

// link puts an attempt that is about to be sent in its place.
func (ch *putChain) link(r *retrying) node.Link {
	a := &r.attempt
	if ch == nil || r.count > 1 {
		return node.Link{}
	}
	link := node.Link{ID: a.ID, After: ch.last.ID}
	a.Born, a.Until = max(a.Born, ch.last.Born), max(a.Until, ch.last.Until)
	ch.last = *a
	return link
}

// afterFollowers calls retry once the puts after c have all done nothing. If any has, c shares its fate.
func (w *world) afterFollowers(c *call, reply node.Reply, retry func()) {
	ch := c.retrying.chain
	if ch == nil {
		retry()
		return
	}
	ch.broken = true
	later := ch.puts[slices.Index(ch.puts, c)+1:]
	endedAs := func(s register.Status) bool {
		return slices.ContainsFunc(later, func(f *call) bool { return f.ended && f.status == s })
	}
	switch {
	case c.ended:
	case endedAs(register.OK):
		w.markIf(!c.tag.IsZero(), "a stored put succeeds with its follower")
		c.ended, w.open = true, slices.DeleteFunc(w.open, func(x *call) bool { return x == c })
		w.record(c, node.Reply{})
	case slices.ContainsFunc(later, func(f *call) bool { return !f.ended }):
		w.after(w.mix.Latency, func() { w.afterFollowers(c, reply, retry) })
	case endedAs(register.Unknown), reply.Status != register.Unknown && c != ch.puts[0]:
		w.end(c, reply)
	default:
		w.markIf(len(later) > 0 && reply.Status == register.Unknown, "a put is retried after its followers have done nothing")
		retry()
	}
}
