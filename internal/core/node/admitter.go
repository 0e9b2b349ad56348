package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/admission"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// admitter applies package admission to a server's requests. Each source has a limiter for
// reads and one for writes, because a slow disk holds up only the writes. They all share
// one admission.Turn, in the order in which their requests came.
type admitter struct {
	*env
	deadlines *deadlines
	arrears   *arrears
	limiters  [sources]struct{ reads, writes admission.Limiter }
	turn      admission.Turn
	turnedAt  time.Duration // the host's last turn, even one that started nothing
	polling   bool
	refused   uint64
	queuedAt  time.Duration // when a request had last waited for timing.Queued; zero if never
	behindAt  time.Duration // likewise, when it had waited for nothing but this server's processors
	refusedAt time.Duration // and when one was last refused, unless its shard had stopped

	heldAt [2 * sources]time.Duration // when each queue last waited for its limit, while the processors had room
}

// source is where a request came from.
type source uint8

const (
	fromClient source = iota
	fromRelay
	fromClientAtHome // for this and the rest, see sourceOf
	fromRelayAtHome
	forStoppedShard
	besideLateCopy // see arrears.go
	sources
)

// limiter is nil for listings and operators' calls, which the frontends bound, and for the parts of what has been admitted.
func (a *admitter) limiter(from source, op Op) *admission.Limiter {
	switch {
	case op.mutates():
		return &a.limiters[from].writes
	case op.showsValues(), op == Follow:
		return &a.limiters[from].reads
	}
	return nil
}

// all lists the limiters. Those for writes are at the odd places.
func (a *admitter) all() (all [2 * sources]*admission.Limiter) {
	for i := range a.limiters {
		all[2*i], all[2*i+1] = &a.limiters[i].reads, &a.limiters[i].writes
	}
	return all
}

// admit reports whether req may start at once. If it may not, the caller can
// enqueue it. The permit of whatever starts must be released.
func (a *admitter) admit(from source, req *Request) (admission.Permit, bool) {
	l := a.limiter(from, req.Op)
	if req.Op == Await && req.Name == space.RevocationsName {
		l = nil // each server has one, and a ban must spread during the overload that its subject causes
	}
	p := admission.NewPermit(l, len(req.Value.Data), a.Now())
	if req.Op == Peek || req.Op == RaiseFloor {
		return p, true // it costs no more to answer than to refuse
	}
	if a.turn.Offer(p); a.host.Busy(req.Op.mutates()) || l != nil && a.turn.Spent() || !p.TryAcquire() {
		return p, false
	}
	a.turn.Start(p)
	return p, true
}

// keep returns what an operation holds of its permit once it has started. One that waits on purpose holds nothing, or a quiet server would seem full.
func (a *admitter) keep(p admission.Permit, op Op) admission.Permit {
	if op != Await && op != Follow && op != Replay {
		return p
	}
	p.Release(a.Now(), false)
	return admission.Permit{Arrived: p.Arrived}
}

func (a *admitter) tick() {
	spent := a.turn.Spent()
	if a.turn.Next(a.Now()-a.turnedAt, a.deadlines.pace.behind || a.behind() && a.shedding()); spent {
		a.advance()
	}
}

func (a *admitter) shedding() bool {
	all := a.all()
	return slices.ContainsFunc(all[:], func(l *admission.Limiter) bool { return l.Shedding(a.Now()) })
}

// enqueue calls either start or refuse, now or later.
func (a *admitter) enqueue(p admission.Permit, req *Request, start, refuse func()) {
	callers, stopped := 1+uint64(req.Sharers), p.WaitsIn(a.limiter(forStoppedShard, req.Op))
	then := func(admitted bool) {
		if admitted {
			a.turn.Start(p)
			start()
			return
		}
		if a.refused += callers; !stopped {
			a.refusedAt = a.Now()
		}
		refuse()
	}
	if p.Enqueue(req.Timeout, then) {
		a.poll()
	} else {
		then(false)
	}
}

// poll sets a timer that calls advance, again and again until the queues are empty.
func (a *admitter) poll() {
	if a.polling {
		return
	}
	a.polling = true
	a.After(timing.QueuePoll, func() {
		a.polling = false
		if a.advance() > 0 {
			a.poll()
		}
	})
}

// advance refuses the requests that have waited too long, and then starts the oldest
// for as long as there is room. It returns how many are left waiting.
func (a *admitter) advance() (queued int) {
	now, all := a.Now(), a.all()
	if a.load().Wait >= timing.Queued {
		a.behindAt = now
	}
	var busy [len(all)]bool
	for i, l := range all {
		if l.Waited(now) >= timing.Queued {
			a.queuedAt = now
		}
		l.Expire(now)
		busy[i] = l.Queued() == 0 || a.host.Busy(i%2 == 1)
	}
	for !a.turn.Spent() {
		var next *admission.Limiter
		var oldest time.Duration
		for i, l := range all {
			if arrived, ok := l.Admissible(now); ok && !busy[i] && (next == nil || arrived < oldest) {
				next, oldest = l, arrived
			}
		}
		if next == nil {
			break
		}
		next.AdmitNext()
	}
	for i, l := range all {
		queued += l.Queued()
		if _, ok := l.Admissible(now); !ok && l.Queued() > 0 && a.hasSpareCPU() {
			a.heldAt[i] = now
		}
	}
	return queued
}

func (a *admitter) hasSpareCPU() bool {
	pressure := a.host.Pressure()
	return pressure.Busy < saturated && pressure.Wait < timing.Slack
}

// load is this server's report of itself. It leaves out the time that requests wait
// for a limit, since a slow or dead peer can cause that as well as this server can.
func (a *admitter) load() health.Load {
	load := health.Load{Sync: a.reportedSync()}
	all := a.all()
	for i, l := range all[:2*forStoppedShard] { // the rest wait for other servers, or on purpose
		if arrived, ok := l.Admissible(a.Now()); ok {
			load.Wait = max(load.Wait, a.Now()-max(arrived, a.heldAt[i]))
		}
	}
	return load
}

// behind reports whether this server has lately been short of CPU. Every member then seems slow to it,
// and detours and hedges would add to its work and to the bytes between regions.
func (a *admitter) behind() bool { return a.isRecent(a.behindAt) }

func (a *admitter) isRecent(at time.Duration) bool { return at != 0 && a.Now()-at < timing.Recent }

// Overloaded reports whether requests have lately had to queue at this server, for whatever reason.
func (n *Status) Overloaded() bool { return n.admitter.isRecent(n.admitter.queuedAt) }

// Ration is the least admission.Limiter.Ration for clients' writes. Those that wait for a stopped shard shut out no others.
func (n *Status) Ration() int {
	a := n.admitter
	return min(a.limiters[fromClient].writes.Ration(a.Now()), a.limiters[fromClientAtHome].writes.Ration(a.Now()), a.limiters[besideLateCopy].writes.Ration(a.Now()))
}

// ShortOfCPU reports whether requests have lately waited for nothing but this server's processors, or for a late copy, and some were refused.
// The backlog after a hiccup is no overload. Its writes may outlast their tag ranges, and their clients must not hold others back for that.
func (n *Status) ShortOfCPU() bool {
	return (n.admitter.behind() || n.arrears.throttling) && n.admitter.isRecent(n.admitter.refusedAt)
}

// Congested reports whether a shard's calls have lately waited for this server's processors, or else a quorum answers and they wait for a member's.
func (n *Status) Congested(shard quorum.Shard) bool {
	a, view := n.admitter, n.shards.all[shard].View()
	answers := func(id quorum.ServerID) bool { return !a.members.peer(id).Suspect }
	queues := func(id quorum.ServerID) bool {
		s := a.members.servers[id]
		return s != nil && s.health.Queueing(a.Now())
	}
	return a.behind() || n.ShortOfCPU() || view.Quorum(answers) && slices.ContainsFunc(view.Members(), queues)
}
