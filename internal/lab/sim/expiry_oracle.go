package sim

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Nothing expires early. In seeds that run the cluster clock, that is judged by the true time.

// earliness is allowed: a clock is set from a reading that is good to clock.Tolerance.
const earliness = clock.Tolerance + 100*ms

// lease is a time to live that has been stored.
type lease struct {
	call    *counterCall
	expires uint64 // by the cluster clock
	due     uint64 // the true time at which its call began, and the time to live
}

func (w *world) early(l lease) bool { return w.trueTime()+uint64(earliness.Microseconds()) < l.due }

// checkLease is for a version that is being stored.
func (w *world) checkLease(o *counter, v register.Version, s *counterVersion) {
	if w.mix.Walls == noClusterClock || v.Value.Damaged {
		return
	}
	leaseOf := func(expires uint64) int {
		return slices.IndexFunc(w.leases, func(l lease) bool { return l.call.counter == o && l.expires == expires })
	}
	if c := w.putter(s); c != nil && v.Value.Expires != 0 && leaseOf(v.Value.Expires) < 0 {
		w.leases = append(w.leases, lease{c, v.Value.Expires, c.began + uint64(c.ttl().Microseconds())})
		w.mark("dated by the cluster clock")
	}
	if base := w.expiredBase(o, v, s); base != nil {
		if i := leaseOf(base.expires); i >= 0 && w.early(w.leases[i]) {
			w.failf("%v is deleted at %v, %d µs before its time", w.leases[i].call, v.Tag, w.leases[i].due-w.trueTime())
		}
		w.mark("expired by the cluster clock")
	}
}

// checkClocks follows each change of p's clock. It finds a clock that could expire an object early, even if that has been overwritten.
func (w *world) checkClocks(p *process) {
	if p.dead || p.stale != nil || !p.node.Status().Ready() {
		return
	}
	c := p.clusterClock()
	lead := c.At(p.timer()) - w.epoch - w.now
	if w.mix.Walls < setRight && (lead > earliness || c.Confirmed && lead < -earliness) {
		w.failf("the cluster clock of %v is out by %v; confirmed: %t", p, lead, c.Confirmed)
	}
	for _, l := range w.leases {
		passed := func(id quorum.ServerID) bool {
			return slices.ContainsFunc(w.running(), func(q *process) bool { return q.id == id && !q.paused() && q.TimeConfirmed() && q.Time() >= l.expires })
		}
		if c.Confirmed && w.early(l) && p.Time() >= l.expires && p.node.Status().View(l.call.counter.shard).Quorum(passed) {
			w.failf("a quorum of confirmed clocks is past the expiry of %v, %d µs before its time", l.call, l.due-w.trueTime())
		}
	}
}

// putter is the call that gave a version its value, or nil if that is a sum.
func (w *world) putter(s *counterVersion) *counterCall {
	if i := slices.IndexFunc(w.updates, func(c *counterCall) bool { return c.op != addTo && c.amount() == s.total }); i >= 0 {
		return w.updates[i]
	}
	return nil
}

func (c *counterCall) ttl() time.Duration {
	if c.req.Update != nil {
		return c.req.Update.TTL
	}
	return c.req.Attempt.TTL
}

// expiredBase is the version that v deletes although nobody asked, or nil.
func (w *world) expiredBase(o *counter, v register.Version, s *counterVersion) *counterVersion {
	baseTag := v.Tag
	baseTag.RMW--
	asked := func(c *counterCall) bool { return c.op == deleteIfVersion && c.req.Update.Version == baseTag }
	if !s.deleted || slices.ContainsFunc(w.updates, asked) {
		return nil
	}
	return o.versions[baseTag]
}
