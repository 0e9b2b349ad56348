package expiry

import (
	"container/heap"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

type expiry struct {
	name    string
	expires uint64 // the object's Value.Expires
	at      uint64 // when this member next acts
	waiting bool   // this member has waited for its turn
	queue   *expiryQueue
	index   int
}

// expiryQueue is a min-heap by expiry.at.
type expiryQueue []*expiry

func (q expiryQueue) Len() int           { return len(q) }
func (q expiryQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q expiryQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *expiryQueue) Push(x any) {
	e := x.(*expiry)
	e.queue, e.index, *q = q, len(*q), append(*q, e)
}

func (q *expiryQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	*q = slices.Delete(*q, last, last+1)
	return e
}

// next is when the first entry is due.
func (q expiryQueue) next() uint64 {
	if len(q) == 0 {
		return math.MaxUint64
	}
	return q[0].at
}

// Set schedules an object, or takes it off the schedule if expires is zero.
func (s *Schedule) Set(name string, expires uint64) {
	e := s.byName[name]
	switch {
	case e == nil && expires == 0, e != nil && e.expires == expires:
		return
	case expires == 0:
		if e.queue != &s.records && e.expires <= s.host.Time() {
			s.host.Expired()
		}
		delete(s.byName, name)
		heap.Remove(e.queue, e.index)
		return
	case e == nil:
		e = &expiry{name: strings.Clone(name)}
		s.byName[e.name] = e
	}
	e.expires, e.waiting = expires, false
	switch {
	case register.Internal(name):
		e.moveTo(&s.records, expires)
	case s.updates.Sequenced() && plant.Bug != "a sweep deletes an object of a place": // only its sequencer may write a place
		if s.updates.Followed(name) && plant.Bug != "what is written to a watched place waits for the backlog" {
			e.moveTo(&s.followed, expires)
		} else {
			e.moveTo(&s.contended, expires)
		}
	default:
		e.moveTo(&s.toSweep, expires)
	}
}

func (e *expiry) moveTo(q *expiryQueue, at uint64) {
	if e.queue != nil {
		heap.Remove(e.queue, e.index)
	}
	e.at = at
	heap.Push(q, e)
}

func (e *expiry) postpone(from uint64, by time.Duration) {
	e.at = from + uint64(by.Microseconds())
	heap.Fix(e.queue, e.index)
}
