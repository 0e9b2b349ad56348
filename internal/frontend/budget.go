package frontend

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Budget counts the bytes that a frontend holds for its clients. The zero value is ready.
//
// While it has room, a client may take its time. Once it runs short, those that
// have kept it waiting are cut off, so that others aren't refused in their place.
type Budget struct {
	used atomic.Int64

	mu    sync.Mutex
	waits list.List // of wait, oldest first
}

type wait struct {
	since       time.Time
	setDeadline func(time.Time) error
}

// Used is the total that accounts hold.
func (b *Budget) Used() int64 { return b.used.Load() }

// Open starts an empty account.
func (b *Budget) Open() *Account { return &Account{budget: b} }

func (b *Budget) cutOffStuck() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for e := b.waits.Front(); e != nil; e = b.waits.Front() {
		w := e.Value.(wait)
		if time.Since(w.since) < scarceTimeout {
			return
		}
		_ = w.setDeadline(w.since) // fails only if the connection has gone anyway
		b.waits.Remove(e)
	}
}

// Account is one connection's part of a Budget.
type Account struct {
	budget *Budget
	used   atomic.Int64
	payer  Payer
}

// Payer is a client, whose limit covers all its accounts at every frontend.
type Payer interface {
	Hold(bytes int) bool
	Release(bytes int)
}

// Bill charges p for all that is taken. It must come before the first Take.
func (a *Account) Bill(p Payer) *Account {
	a.payer = p
	return a
}

// Take reserves n bytes if they fit. Half of the budget is kept for modest
// connections, so that a few greedy or stuck ones can't shut them out.
func (a *Account) Take(n int) bool { return a.take(n, TotalBytes/2) }

// TakeForReply is Take for the value that a read has found. It has some room that new requests
// don't. In an overload they would fill the budget, and every read be done only to be refused.
func (a *Account) TakeForReply(n int) bool {
	if n > ModestBytes {
		return a.Take(n)
	}
	return a.take(n, TotalBytes*3/4)
}

// TakeForLive is Take for a client that is known to be there. It has some room that those who may have vanished can't fill.
func (a *Account) TakeForLive(n int) bool { return a.take(n, TotalBytes*3/4) }

// take has a limit of its own for connections that aren't modest.
func (a *Account) take(n int, greedyLimit int64) bool {
	if a.payer != nil && !a.payer.Hold(n) {
		return false
	}
	own, all := a.used.Add(int64(n)), a.budget.used.Add(int64(n))
	if all > scarceBytes {
		a.budget.cutOffStuck()
	}
	limit := int64(TotalBytes)
	if own > ModestBytes {
		limit = greedyLimit
	}
	if own > ConnectionBytes || all > limit {
		a.Give(n)
		return false
	}
	return true
}

// Give returns n bytes.
func (a *Account) Give(n int) {
	if n == 0 {
		return
	}
	if a.payer != nil {
		a.payer.Release(n)
	}
	a.used.Add(-int64(n))
	a.budget.used.Add(-int64(n))
}

// Patience is how long the client may now keep the server waiting for the memory that it ties up, for a
// frontend that looks for itself. It reports false if there is no such limit.
func (a *Account) Patience() (time.Duration, bool) {
	return scarceTimeout, a.budget.Used() > scarceBytes && a.used.Load() > trivialBytes
}

// AwaitClient runs a read or write that only the client can bring to an end.
// The budget may end it through setDeadline instead.
func (a *Account) AwaitClient(setDeadline func(time.Time) error, io func() error) error {
	if a.used.Load() <= trivialBytes {
		return io()
	}
	b := a.budget
	b.mu.Lock()
	e := b.waits.PushBack(wait{time.Now(), setDeadline})
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.waits.Remove(e)
	}()
	return io()
}
