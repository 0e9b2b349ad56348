package node

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// An update is hedged as a read is, because its object records each update's outcome
// by its id. The router need only keep track of whether an attempt may have been applied.

// updateRounds is how many round trips an update may need before it is overdue.
const updateRounds = 3

// updateIsStranded reports whether an update should be hedged although it isn't overdue yet.
// It should if its only coordinator is a suspect. An update takes several round trips
// to become overdue, and the failure detector is quicker.
func (r *router) updateIsStranded(c *call) bool {
	return c.req.Op == Update && len(c.pending) == 1 && c.rerouted == 0 && r.members.peer(c.pending[0].to).Suspect
}

// tooLateToAskAgain reports whether an update that every member has turned away should be left at that.
// One more attempt could still be on its way at the deadline, and would turn a certain refusal into an unknown outcome.
func (r *router) tooLateToAskAgain(c *call, to quorum.ServerID) bool {
	if c.req.Op != Update || c.rerouted == 0 || c.inDoubt || len(c.pending) > 0 || to == r.id {
		return false
	}
	return c.deadline-r.Now() < min(r.members.peer(to).Timeout+timing.Prompt, c.req.Timeout/4)
}

// nameUpdate gives the update its id. A client that retries by itself has chosen one.
func (r *router) nameUpdate(c *call) {
	u, a, now := *c.req.Update, c.req.Attempt, r.host.Time()
	c.req.Update, c.req.Attempt, c.inDoubt = &u, register.Attempt{}, a.IsRetry()
	switch {
	case a.Until != 0: // beginAttempt has kept it from being born in the future
		u.ID = register.Tag{Time: a.Born, Boot: a.ID.Boot, Seq: a.ID.Seq}
	case u.ID.IsZero():
		u.ID.Boot, u.ID.Seq = r.unique()
		u.ID.Time, c.ownsID = now, true
	}
}

// updateAnswered handles the result of any of an update's attempts.
func (r *router) updateAnswered(c *call, reply *Reply) {
	c.inDoubt = c.inDoubt || reply.Status == register.Unknown
	// An update that is older than the object's outcomes is refused, and told a time that would do.
	if reply.Status != register.OK && !reply.Version.Tag.IsZero() {
		c.tooOld = new(*reply)
	}
	switch {
	case reply.Status == register.OK:
		r.end(c, *reply)
	case reply.Status == update.Void && c.ownsID:
		// The answers to the old id mean nothing once a new one may be applied.
		r.dropPending(c)
		u := *c.req.Update
		u.ID.Boot, u.ID.Seq = r.unique()
		c.req.Update, c.tried, c.inDoubt, c.tooOld = &u, nil, false, nil
		r.routeSoon(c)
	case reply.Status == update.Void:
		r.end(c, *reply)
	case len(c.pending) > 0: // another attempt may yet succeed
	case c.tooOld != nil && c.ownsID && !c.inDoubt:
		u := *c.req.Update
		u.ID.Time, u.Config = c.tooOld.Version.Tag.Time, c.shard.View().Newest().Number
		c.req.Update, c.tried, c.tooOld = &u, nil, nil
		r.routeSoon(c)
	case c.tooOld != nil:
		r.endTooOld(c)
	case reply.Status == register.Unavailable && !c.inDoubt:
		r.end(c, *reply)
	case reply.Verdict == update.OverQuota: // the other members would say the same
		r.end(c, Reply{Result: register.Result{Status: register.Unknown}, Verdict: update.OverQuota})
	default:
		r.routeSoon(c)
	}
}

// endTooOld passes on the refusal, with its time that would do.
func (r *router) endTooOld(c *call) {
	reply := *c.tooOld
	if c.req.Update.Until != 0 {
		reply.Earliest = reply.Version.Tag.Time
	}
	if c.inDoubt || len(c.pending) > 0 {
		reply.Status = register.Unknown
	}
	r.end(c, reply)
}
