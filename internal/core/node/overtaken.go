package node

import (
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A server learns that its clocks have stopped from the answers to its next call (core/clock/stamp.go). A read is judged
// after those, and waits (unconfirmed.go). No write is dated or judged by such a clock (register/dating.go, update/dating.go),
// unless the peer that checked it was of an earlier release or had stopped too.
// That must not be reported as a success. Only the relay need check: any other server has had a stamp with the request.

// doubtIfOvertaken takes the reply that is about to end a call.
func (r *router) doubtIfOvertaken(c *call, reply *Reply) {
	if reply.Status != register.OK || !c.req.NeedsTime() {
		return
	}
	reached := r.host.TimeOvertaken()
	if reached == c.overtaken || plant.Bug == "a write that a stopped clock has dated succeeds" {
		return
	}
	u := c.req.Update
	dated := u == nil || reply.Verdict == update.Applied && (u.TTL > 0 || u.Action == update.Transact)
	if dated || reply.Version.Value.Overdue(reached) && plant.Bug != "an update shows what a stopped clock has kept alive" {
		*reply = Reply{Result: register.Result{Status: register.Unknown}, Misdated: reply.Verdict == update.Applied}
	}
}
