package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const (
	// maxUpdateBytes bounds the values of the updates that a coordinator has under way. Every member
	// stores them twice, even if it has called itself full since, so a disk's margin must have room for that.
	maxUpdateBytes = 8 << 20
	// An update of no more than smallUpdateBytes never waits. The limiter bounds the number of those.
	smallUpdateBytes = 8 << 10

	maxWaitingUpdates     = 4096
	maxWaitingUpdateBytes = 64 << 20
)

// storedBytes is the size of the value that an update would store. A change of expiry brings none, but stores the object's again.
func storedBytes(u *update.Update, held register.Entry) int {
	if u.Action == update.SetExpiry {
		return held.Size
	}
	return len(u.Value.Data)
}

// updateBudget makes large updates take turns, so that a burst of them fills neither memory nor disks.
// The limiter can't do that: it admits a second's work, and a relay doesn't know an object's size.
type updateBudget struct {
	*env
	charges      []*charge // oldest first
	bytes        int
	waiting      []waitingUpdate // oldest first
	waitingBytes int
	starting     bool // the update that is asking has had its wait
	polling      bool
}

// charge lapses after timing.MaxWait, so that a shard with no quorum doesn't hold up the others for long.
type charge struct {
	bytes int
	until time.Duration
}

type waitingUpdate struct {
	bytes         int
	until         time.Duration
	start, refuse func()
}

// take reports whether an update may start now. If so, its charge is to be released when it ends.
func (b *updateBudget) take(bytes int) (*charge, bool) {
	if bytes <= smallUpdateBytes {
		return nil, true
	}
	if !b.starting && (len(b.waiting) > 0 || !b.hasRoom()) {
		return nil, false
	}
	c := &charge{bytes, b.Now() + timing.MaxWait}
	b.charges, b.bytes = append(b.charges, c), b.bytes+bytes
	return c, true
}

func (b *updateBudget) release(c *charge) {
	if c == nil {
		return
	}
	if i := slices.Index(b.charges, c); i >= 0 {
		b.charges, b.bytes = slices.Delete(b.charges, i, i+1), b.bytes-c.bytes
	}
}

func (b *updateBudget) hasRoom() bool {
	for len(b.charges) > 0 && b.charges[0].until <= b.Now() {
		b.release(b.charges[0])
	}
	return b.bytes < maxUpdateBytes
}

// wait calls either start or refuse, now or later. bytes is what the update holds meanwhile.
func (b *updateBudget) wait(bytes int, deadline time.Duration, start, refuse func()) {
	if len(b.waiting) >= maxWaitingUpdates || b.waitingBytes+bytes > maxWaitingUpdateBytes {
		refuse()
		return
	}
	until := b.Now() + min((deadline-b.Now())/2, timing.MaxWait)
	b.waiting, b.waitingBytes = append(b.waiting, waitingUpdate{bytes, until, start, refuse}), b.waitingBytes+bytes
	b.poll()
}

func (b *updateBudget) poll() {
	if b.polling || len(b.waiting) == 0 {
		return
	}
	b.polling = true
	b.After(timing.QueuePoll, func() {
		b.polling = false
		b.advance()
		b.poll()
	})
}

// advance refuses the updates that have waited too long, and starts the oldest for as long as there is room.
func (b *updateBudget) advance() {
	var late []waitingUpdate
	now := b.Now()
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitingUpdate) bool {
		if w.until <= now {
			late, b.waitingBytes = append(late, w), b.waitingBytes-w.bytes
		}
		return w.until <= now
	})
	for _, w := range late {
		w.refuse()
	}
	for len(b.waiting) > 0 && b.hasRoom() && !b.host.Busy(true) {
		w := b.waiting[0]
		b.waiting[0] = waitingUpdate{}
		b.waiting, b.waitingBytes = b.waiting[1:], b.waitingBytes-w.bytes
		b.starting = true
		w.start()
		b.starting = false
	}
}
