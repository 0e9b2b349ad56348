// Package admission is a server's backpressure: an adaptive concurrency limit
// with a bounded queue in front of it.
//
// A Limiter admits as much work as the server completed in the last second, so
// admitted work waits about a second at most (Little's law). The limiter needs
// no configured capacity, and doesn't need to know whether the bottleneck is a
// processor, a disk or a link, on this server or on a peer.
//
// A pile-up may be a short stall, which should fail nothing, or an overload. The
// difference shows only later, so the excess waits in a queue. Queued work loads
// no disk or link, and can still be refused.
//
// Invariants:
//   - An operation is refused only before it has started, so a refusal always
//     means "not applied".
//   - The queue holds at most maxQueuedBytes, and nothing waits in it for longer
//     than timing.MaxWait.
//   - Every admitted Permit is released exactly once.
package admission

import (
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// A queued operation counts as its value's bytes plus waiterBytes.
	maxQueuedBytes  = 128 << 20
	overloadedBytes = 32 << 20 // replaces it in an overload, when memory is short
	waiterBytes     = 1 << 10

	// A value of over largeValue costs much to read, even if it is then refused. See Ration.
	largeValue = 16 << 10
	// leastRation is enough for two turns.
	leastRation = 2 * TickWeight / tickByteWeight

	// An operation weighs opWeight plus its value's bytes. Up to alwaysAdmitted is
	// admitted even when nothing completes, so that the limit can grow again.
	opWeight       = 32 << 10
	alwaysAdmitted = 512 * opWeight
	// leastRate is under a thousandth of what a core can do, and lets the rarest calls through.
	leastRate = 16 * opWeight
)

// Limiter is one adaptive concurrency limit. The zero Limiter is ready to use.
type Limiter struct {
	inFlight    int // weight admitted and not released
	queue       []waiter
	queuedBytes int
	largeBytes  int           // the part of queuedBytes that is for large values
	soonest     time.Duration // no waiter's until is earlier

	throughput int // weight completed in about the last window
	best       int // the highest throughput, which decays slowly
	decayedAt  time.Duration

	latency    time.Duration // of recent answers, smoothed
	progressAt time.Duration // the last answer, or when little was last in flight

	// In an overload, which lasts until shedUntil, the queue's bound is shedWait.
	shedWait, shedUntil time.Duration

	rate   int           // see Throttle
	paidAt time.Duration // when what has been admitted will have been paid for, at that rate
}

// Permit is one operation's claim on a Limiter.
type Permit struct {
	limiter *Limiter // nil if the operation needs no permit
	weight  int
	Arrived time.Duration
}

type waiter struct {
	Permit
	until time.Duration
	then  func(admitted bool)
}

func (w waiter) bytes() int { return w.weight - opWeight + waiterBytes }

// count adds w to the queue's bytes, or with a sign of -1 takes it off.
func (l *Limiter) count(w waiter, sign int) {
	if l.queuedBytes += sign * w.bytes(); w.weight-opWeight > largeValue {
		l.largeBytes += sign * w.bytes()
	}
}

// NewPermit describes an operation that arrives now. With a nil limiter the
// operation is exempt from the limit, and can't be queued.
func NewPermit(l *Limiter, valueBytes int, now time.Duration) Permit {
	return Permit{l, opWeight + valueBytes, now}
}

// WaitsIn reports whether l is the operation's limiter.
func (p Permit) WaitsIn(l *Limiter) bool { return l != nil && p.limiter == l }

// TryAcquire reports whether the operation may start at once.
func (p Permit) TryAcquire() bool {
	l := p.limiter
	if l == nil {
		return true
	}
	if len(l.queue) > 0 || l.full(p.Arrived) {
		return false
	}
	l.acquire(p.weight)
	return true
}

func (l *Limiter) acquire(weight int) {
	if l.inFlight += weight; l.rate > 0 {
		l.paidAt += time.Duration(weight) * time.Second / time.Duration(l.rate)
	}
}

// Throttle also limits the weight that is admitted in a second, whatever completes. The rate is never below leastRate.
func (l *Limiter) Throttle(rate int) { l.rate = max(rate, leastRate) }

// Unthrottle ends that.
func (l *Limiter) Unthrottle() { l.rate, l.paidAt = 0, 0 }

// Throughput is the weight that has completed in about the last second.
func (l *Limiter) Throughput(now time.Duration) int {
	l.decay(now)
	return l.throughput
}

// Enqueue makes the operation wait for up to half of its timeout. Expire or AdmitNext
// later calls then. If Enqueue reports false, the operation is refused at once.
func (p Permit) Enqueue(timeout time.Duration, then func(admitted bool)) bool {
	l := p.limiter
	if l == nil || timeout < 2*timing.QueuePoll {
		return false
	}
	if l.queuedBytes >= maxQueuedBytes || l.queuedBytes >= overloadedBytes && p.Arrived < l.shedUntil {
		l.noteOverload(p.Arrived)
		return false
	}
	w := waiter{p, p.Arrived + timeout/2, then}
	if len(l.queue) == 0 || w.until < l.soonest {
		l.soonest = w.until
	}
	l.queue = append(l.queue, w)
	l.count(w, 1)
	return true
}

// Release ends an admitted operation. Only a success counts as throughput.
func (p Permit) Release(now time.Duration, succeeded bool) {
	l := p.limiter
	if l == nil {
		return
	}
	l.inFlight -= p.weight
	invariant.Check(l.inFlight >= 0, "a permit is released only once")
	if !succeeded {
		return
	}
	// A busy disk completes everything in flight in one burst, which would make any
	// length of queue look right. So work that took three windows counts for a third.
	took := now - p.Arrived
	l.decay(now)
	l.throughput += int(time.Duration(p.weight) * timing.Throughput / max(took, timing.Throughput))
	l.best = max(l.best, l.throughput)
	l.latency += (took - l.latency) / 32
	l.progressAt = now
}

// Queued is the number of operations that are waiting.
func (l *Limiter) Queued() int { return len(l.queue) }

// Waited is how long the first operation in the queue has waited, or zero if there is none.
func (l *Limiter) Waited(now time.Duration) time.Duration {
	if len(l.queue) == 0 {
		return 0
	}
	return now - l.queue[0].Arrived
}

// Ration is for a server that is short of CPU. In an overload, it returns how many more bytes of large values
// are worth reading: the queue needs only what can be done in timing.ShedWait. Otherwise it returns math.MaxInt.
// The limiter doesn't see what is refused unread, so the overload lasts for as long as half of the ration is in use.
func (l *Limiter) Ration(now time.Duration) int {
	if !l.Shedding(now) {
		return math.MaxInt
	}
	ration := max(leastRation, l.throughput/int(timing.Throughput/timing.ShedWait))
	if l.largeBytes >= ration/2 {
		l.shedUntil = now + timing.Recent
	}
	return max(0, ration-l.largeBytes)
}

// Shedding reports whether the limiter has lately refused for an overload.
func (l *Limiter) Shedding(now time.Duration) bool { return now < l.shedUntil }

// Idle reports whether nothing is in flight or waiting.
func (l *Limiter) Idle() bool { return l.inFlight == 0 && len(l.queue) == 0 }

// Expire refuses the operations that have waited too long.
func (l *Limiter) Expire(now time.Duration) {
	for len(l.queue) > 0 && now-l.queue[0].Arrived >= l.longestWait(now) {
		l.noteOverload(now)
		l.pop().then(false)
	}
	if len(l.queue) == 0 || now < l.soonest {
		return
	}
	var expired []waiter
	l.soonest = now + timing.MaxWait
	l.queue = slices.DeleteFunc(l.queue, func(w waiter) bool {
		if now < w.until {
			l.soonest = min(l.soonest, w.until)
			return false
		}
		expired = append(expired, w)
		l.count(w, -1)
		return true
	})
	for _, w := range expired {
		w.then(false)
	}
}

// Admissible reports whether the first operation in the queue may start, and when it came.
func (l *Limiter) Admissible(now time.Duration) (arrived time.Duration, ok bool) {
	if len(l.queue) == 0 || l.full(now) {
		return 0, false
	}
	return l.queue[0].Arrived, true
}

// AdmitNext starts the first operation in the queue, which must be Admissible.
func (l *Limiter) AdmitNext() {
	w := l.pop()
	l.acquire(w.weight)
	w.then(true)
}

func (l *Limiter) pop() waiter {
	w := l.queue[0]
	l.queue[0] = waiter{}
	l.count(w, -1)
	if l.queue = l.queue[1:]; len(l.queue) == 0 {
		l.queue = nil
	}
	return w
}

// noteOverload shortens the longest wait a little, and is called for each refusal.
// So little more than the excess is refused, and never everything that comes for a while.
// Refusing as many operations as the queue holds takes about two fifths off that wait.
func (l *Limiter) noteOverload(now time.Duration) {
	wait := l.shedWait
	if now >= l.shedUntil { // a lower start would refuse much of the queue at once
		wait = min(max(l.Waited(now), timing.SurgeWait), timing.MaxWait)
	}
	l.shedWait, l.shedUntil = max(wait-wait/time.Duration(2*len(l.queue)), timing.ShedWait), now+timing.Recent
}

func (l *Limiter) longestWait(now time.Duration) time.Duration {
	queuedWeight := l.queuedBytes + len(l.queue)*(opWeight-waiterBytes)
	switch {
	case now < l.shedUntil:
		return l.shedWait
	case queuedWeight > l.best*int(timing.MaxWait/timing.ShortPoll)/int(timing.Throughput/timing.ShortPoll):
		return timing.SurgeWait
	}
	return timing.MaxWait
}

func (l *Limiter) full(now time.Duration) bool {
	if l.rate > 0 {
		if l.paidAt = max(l.paidAt, now-timing.ShedWait); l.paidAt > now {
			return true
		}
	}
	if l.decay(now); l.inFlight < alwaysAdmitted {
		l.progressAt = now
		return false
	}
	return l.inFlight >= l.throughput && (l.latency > timing.Prompt || now-l.progressAt > timing.Prompt)
}

func (l *Limiter) decay(now time.Duration) {
	const steps = int(timing.Throughput / timing.ShortPoll)
	for ; now-l.decayedAt >= timing.ShortPoll; l.decayedAt += timing.ShortPoll {
		l.best -= l.best / int(timing.BestThroughput/timing.ShortPoll)
		if l.throughput -= l.throughput / steps; l.throughput < steps {
			l.decayedAt = now
			return
		}
	}
}
