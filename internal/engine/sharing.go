package engine

import (
	"math/bits"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/plant"
)

// The reads of one object that arrive for the same turn are one read to the node. So a relay asks a hot object's
// holder once in a turn, however many of its clients read it, and the value crosses once. Nobody waits for this.
//
// Invariant: a shared read starts after each of its callers did. A read that is under way is never joined.

// shareReads links each read to an earlier one of calls, if that will do for both.
func (e *Engine) shareReads(calls []call) {
	if len(calls) < 2 {
		return
	}
	firsts := map[string]*call{} // small ones stay on the stack
	for i := range calls {
		c := &calls[i]
		switch first := firsts[c.request.Name]; {
		case c.request.Op != node.Read:
			delete(firsts, c.request.Name) // so that no read starts ahead of a call that came before it
		case first != nil && e.mayShare(&first.request, &c.request):
			first.request.Timeout = min(first.request.Timeout, c.request.Timeout)
			c.shares, c.next, first.next = true, first.next, c
		default:
			firsts[c.request.Name] = c
		}
	}
}

// mayShare keeps one client's short time limit from failing another's read. In a space with transactions, each read draws on its own payer's budget.
func (e *Engine) mayShare(first, other *node.Request) bool {
	in, _ := space.Split(first.Name)
	s := e.node.Status().Spaces().Named(in)
	return s != nil && !s.Transactions && (first.Known == other.Known || plant.Bug == "reads share an answer whatever version each has") &&
		class(first.Timeout) == class(other.Timeout)
}

// class is the same only for time limits that are within an eighth of each other.
func class(timeout time.Duration) time.Duration {
	shift := max(0, bits.Len64(uint64(timeout))-4)
	return timeout >> shift << shift
}

// begin hands the node a call, and those that share it.
func (e *Engine) begin(first *call) {
	if first.next == nil {
		if reply := e.accept(first); reply != nil {
			e.node.Do(first.request, reply)
		}
		return
	}
	var replies []func(node.Reply)
	for c := first; c != nil; c = c.next {
		if reply := e.accept(c); reply != nil {
			replies = append(replies, reply)
		}
	}
	if len(replies) == 0 {
		return
	}
	first.request.Sharers = uint32(len(replies) - 1)
	e.shared += uint64(first.request.Sharers)
	e.node.Do(first.request, func(r node.Reply) {
		r.Version.Value = r.Version.Value.Pooled() // so that those who keep it share one buffer
		for _, reply := range replies {
			reply(r)
		}
		r.Version.Value.Free()
	})
}

// SharedReads counts the reads that have needed none of their own.
func (e *Engine) SharedReads() uint64 { return e.shared }
