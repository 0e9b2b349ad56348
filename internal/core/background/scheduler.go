package background

import (
	"cmp"
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Class is a kind of work. Each has a queue of its own.
type Class uint8

const (
	Urgent  Class = iota // copying for a drain, or for a shard that is short of a copy
	Routine              // everything else
	Classes
)

func (c Class) String() string { return [...]string{"urgent", "routine"}[c] }

// Work is the size of a slice.
type Work struct {
	Bytes, Objects, Handovers int
	Way                       Way // of the bytes
}

// Way says whether work crosses the server's link.
type Way uint8

const (
	Local Way = iota
	Inward
	Outward
)

// Limits are costs, and costs a second. The unit is what it takes to copy one byte.
type Limits struct {
	Least, First, Most     float64 // the spare rate. No deadline gets more than Most either
	PerObject, PerHandover int     // the CPU and the syncs, beside the bytes
}

// DefaultLimits suit real disks and networks. A megabyte takes a few milliseconds of CPU at each end.
var DefaultLimits = Limits{Least: 8 << 20, First: 32 << 20, Most: 400 << 20, PerObject: 2 << 10, PerHandover: 64 << 10}

// Pressure is how hard the server is working, as its host has lately measured.
type Pressure struct {
	Busy      float64       // the share of the time in which the node was running
	Wait      time.Duration // of an event for its turn
	DiskQueue int64         // bytes waiting to be written
	LinkQueue time.Duration // the delay that the ways to most peers share
	Copied    uint64        // bytes of copies that have been sent or have arrived, ever
	CPU       time.Duration // that the process has used, ever; zero if unknown
	Clients   int           // connections that follow advice
}

// Queued reports whether clients would wait behind more work.
func (p Pressure) Queued() bool {
	return p.Busy > mostBusy || p.Wait > timing.TimerGrain || p.DiskQueue > mostDiskQueue
}

const (
	// Beyond any of these, clients queue behind background work.
	mostBusy      = 0.6
	mostDiskQueue = 2 << 20
	// usualOver is the intervals over which the usual latency is averaged.
	usualOver = 256

	// quantum is the cost of about a millisecond, which clients may have to wait behind.
	quantum = 256 << 10
	// An overloaded server's events are far apart. A quantum in each would be too little for a deadline,
	// so an event may run one for each timing.TimerGrain by which it is late, up to mostLate.
	mostLate = timing.RoundTrip
	// longestCopy bounds the wait for one chunk to be paid for. Fetches that are queued behind it
	// would otherwise outwait their pullers, who have paid for them already, and must pay again.
	longestCopy = timing.PacedPull / 2
)

// allowances say how far clients may feel each class. Queues in the network or at a peer show only in latency.
var allowances = [Classes]struct {
	slowdown float64 // of the mean, over the usual. The tail rises several times as far
	ops      int     // that such a mean needs. A newcomer has few clients at first, and one slow call must not hold up a drain
	growth   float64 // of the spare rate, in each adjustment
}{
	Urgent:  {slowdown: 1.25, ops: 16, growth: 1.3},
	Routine: {slowdown: 1.04, ops: 1, growth: 1.15},
}

// latencies are those of clients' operations.
type latencies struct {
	ops int
	sum time.Duration
}

func (l *latencies) add(more latencies) { l.ops, l.sum = l.ops+more.ops, l.sum+more.sum }
func (l latencies) mean() time.Duration { return l.sum / time.Duration(max(l.ops, 1)) }

// Clock is the time and the timers of the Scheduler's server.
type Clock interface {
	Now() time.Duration
	After(d time.Duration, f func())
}

// Scheduler runs each class's slices in order, each when the earlier ones have been paid for.
// Its callers bound the queues: each job has only a few slices waiting.
type Scheduler struct {
	clock  Clock
	limits Limits
	queues [Classes]queue
	link   link
	needs  Needs

	// Since the last adjustment.
	since  time.Duration
	copied uint64 // Pressure.Copied then
	spent  int
	late   time.Duration // the most that a release was
	felt   latencies

	usualLatency time.Duration
}

type queue struct {
	slices []slice
	spare  float64       // rate
	felt   latencies     // since they were last judged
	freeAt time.Duration // when the slices so far will have been paid for, at paying
	paying float64
	paidBy time.Duration // at any rate
	dueAt  time.Duration // of the next release
	done   int64
}

type slice struct {
	at  time.Duration
	run func() Work
}

// New uses DefaultLimits if limits is zero.
func New(clock Clock, limits Limits) *Scheduler {
	limits = cmp.Or(limits, DefaultLimits)
	return &Scheduler{clock: clock, limits: limits, queues: [Classes]queue{{spare: limits.First}, {spare: limits.First}}, link: newLink(limits)}
}

// Cost converts work to the unit of the rates.
func (s *Scheduler) Cost(w Work) int {
	return w.Bytes + w.Objects*s.limits.PerObject + w.Handovers*s.limits.PerHandover
}

// Submit calls run in the slice's turn, and never at once. run returns what it has done or begun.
func (s *Scheduler) Submit(c Class, run func() Work) {
	q, now := &s.queues[c], s.clock.Now()
	if q.slices = append(q.slices, slice{now, run}); len(q.slices) == 1 {
		s.releaseAfter(c, q.freeAt-now)
	}
}

func (s *Scheduler) releaseAfter(c Class, d time.Duration) {
	d = min(max(d, 0), timing.Retry)
	s.queues[c].dueAt = s.clock.Now() + d
	s.clock.After(d, func() { s.release(c) })
}

// release runs the slices that have been paid for, up to a quantum or a few. Any more wait for another event.
func (s *Scheduler) release(c Class) {
	q, now := &s.queues[c], s.clock.Now()
	if rate := s.Rate(c); q.freeAt > now { // the rest is paid for at the present rate
		q.freeAt, q.paying = min(now+time.Duration(float64(q.freeAt-now)*q.paying/rate), q.paidBy), rate
	}
	late := min(now-q.dueAt, mostLate)
	s.late = max(s.late, late)
	for spent := 0; len(q.slices) > 0 && q.freeAt <= now && spent < quantum*max(1, int(late/timing.TimerGrain)); q.slices = q.slices[1:] {
		work := q.slices[0].run() // it is still queued, so a slice that it submits starts no second timer
		cost := s.Cost(work)
		q.paying = s.Rate(c)
		seconds := float64(cost) / q.paying
		// The fetching end finds the rate. The sending end leaves that to it, until its own link has had a queue.
		if work.Way == Inward || work.Way == Outward && s.link.capacity > 0 {
			seconds = max(seconds, float64(work.Bytes)/s.LinkRate(c))
		}
		q.freeAt = max(q.freeAt, now-max(late, timing.QueuePoll)) + time.Duration(seconds*float64(time.Second))
		if q.paidBy = math.MaxInt64; work.Way != Local {
			q.paidBy = now + longestCopy
		}
		q.done, s.spent, spent, q.slices[0] = q.done+int64(cost), s.spent+cost, spent+cost+1, slice{}
	}
	if len(q.slices) > 0 {
		s.releaseAfter(c, max(q.freeAt-now, time.Microsecond))
	}
}

// Rate is the cost that a class may spend in a second.
func (s *Scheduler) Rate(c Class) float64 {
	if s.yields(c) {
		return s.limits.Least / 2
	}
	return max(s.queues[c].spare, min(s.needs.Rates[c], s.limits.Most))
}

// LinkRate is the bytes that a class may send or fetch in a second.
func (s *Scheduler) LinkRate(c Class) float64 {
	switch {
	case s.yields(c):
		return s.link.rate / 4
	case c == Urgent && len(s.queues[Routine].slices) > 0:
		return max(s.link.rate*3/4, s.needs.ofLink())
	case c == Urgent:
		return max(s.link.rate, s.needs.ofLink())
	}
	return s.link.rate
}

func (s *Scheduler) yields(c Class) bool { return c == Routine && len(s.queues[Urgent].slices) > 0 }

// Active reports whether any work is waiting, or has run since the last adjustment.
func (s *Scheduler) Active() bool { return s.spent > 0 || s.waiting() }

func (s *Scheduler) waiting() bool {
	return len(s.queues[Urgent].slices)+len(s.queues[Routine].slices) > 0
}

// NoteLatency counts a client's operation.
func (s *Scheduler) NoteLatency(took time.Duration) { s.felt.add(latencies{1, took}) }

// Needs are the rates at which work would meet its deadlines.
type Needs struct {
	Rates [Classes]float64
	Firm  bool // some of the urgent work is a drain or a repair, rather than an eviction
}

// ofLink is the rate that urgent work gets even if the link has a queue. Evictions wait in the same
// line as the work with a firm deadline, and would delay it if their part were left out.
func (n Needs) ofLink() float64 {
	if !n.Firm {
		return 0
	}
	return n.Rates[Urgent]
}

// Adjust sets the rates.
func (s *Scheduler) Adjust(p Pressure, needs Needs) {
	queued := p.Queued()
	for c := range s.queues {
		q, allowed := &s.queues[c], allowances[c]
		q.felt.add(s.felt)
		slow := s.waiting() && s.usualLatency > 0 && float64(q.felt.mean()-timing.TimerGrain/2) > allowed.slowdown*float64(s.usualLatency)
		sure := q.felt.ops >= allowed.ops
		if sure {
			q.felt = latencies{}
		}
		switch {
		case slow && sure, queued:
			q.spare = max(q.spare*0.7, s.limits.Least)
		case slow: // until more operations have been timed
		case s.waiting():
			q.spare = min(q.spare*allowed.growth, s.limits.Most)
		default: // what was spare a while ago may not be so now
			q.spare += (s.limits.First - q.spare) / 16
		}
	}
	// What urgent work adds must not become usual, or its allowance would compound.
	if mean := s.felt.mean(); s.felt.ops > 0 && (s.usualLatency == 0 || len(s.queues[Urgent].slices) == 0) {
		s.usualLatency = cmp.Or(s.usualLatency, mean)
		s.usualLatency += (mean - s.usualLatency) / usualOver
	}
	s.needs = needs
	now := s.clock.Now()
	// A server that is late itself sees every peer as late.
	s.link.adjust(p.LinkQueue-max(p.Wait, s.late), float64(p.Copied-s.copied)/max(now-s.since, timing.Adjust).Seconds(), len(s.queues[Urgent].slices) > 0)
	s.since, s.copied, s.spent, s.late, s.felt = now, p.Copied, 0, 0, latencies{}
}

// Stats describes a class, for the metrics.
type Stats struct {
	Done     int64         // the cost of all that has run
	Waiting  int           // slices
	Waited   time.Duration // by the first of them
	Rate     float64
	LinkRate float64
}

// Stats describes each class.
func (s *Scheduler) Stats() (all [Classes]Stats) {
	for c, q := range s.queues {
		all[c] = Stats{Done: q.done, Waiting: len(q.slices), Rate: s.Rate(Class(c)), LinkRate: s.LinkRate(Class(c))}
		if len(q.slices) > 0 {
			all[c].Waited = s.clock.Now() - q.slices[0].at
		}
	}
	return all
}
