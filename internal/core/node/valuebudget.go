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
	// maxPayerUpdateBytes leaves others some room, even if one subject's last claim was for the largest value.
	maxPayerUpdateBytes = 6 << 20
	// maxReadBytes bounds the values that its snapshots and updates are reading, and maxPayerReadBytes those of one subject.
	maxReadBytes, maxPayerReadBytes = 128 << 20, 16 << 20
	// A request for no more than smallValueBytes never waits. The limiter bounds the number of those.
	smallValueBytes = 8 << 10

	// maxWaitingOfPayer is small, since a request that waits here holds a permit of the limiter, which all subjects share.
	maxWaitingOfPayer = 64
	maxWaitingClaims  = 4096
	maxWaitingBytes   = 64 << 20
)

// valueBudget makes requests for large values take turns, so that a burst of them fills neither memory nor disks.
// The limiter can't do that: it admits a second's work, and a relay doesn't know an object's size.
type valueBudget struct {
	*env
	limit     int
	share     int // of one payer
	forWrites bool

	charges      []*charge // oldest first
	bytes        int
	waiting      []waitingClaim // oldest first
	waitingBytes int
	payers       map[payer]payerUse
	starting     bool // the request that is asking has had its wait
	polling      bool
}

func newValueBudget(e *env, limit, share int, forWrites bool) *valueBudget {
	return &valueBudget{env: e, limit: limit, share: share, forWrites: forWrites, payers: map[payer]payerUse{}}
}

// A claim is what a request needs of a budget. If it has a payer, it is within that one's share too.
type claim struct {
	bytes int
	payer payer
}

// payer stands for a token's subject, or is zero.
type payer uint64

type payerUse struct{ bytes, waiting int }

// charge lapses after timing.MaxWait, so that a shard with no quorum doesn't hold up the others for long.
type charge struct {
	claim
	until time.Duration
}

type waitingClaim struct {
	payer  payer
	held   int
	until  time.Duration
	start  func()
	refuse func(Reply)
}

// take reports whether a request may start now. If so, its charge is to be released when it ends.
func (b *valueBudget) take(c claim) (*charge, bool) {
	if c.bytes <= smallValueBytes {
		return nil, true
	}
	if !b.starting && (b.payers[c.payer].waiting > 0 || !b.hasRoom(c.payer)) {
		return nil, false
	}
	charged := &charge{c, b.Now() + timing.MaxWait}
	b.charges = append(b.charges, charged)
	b.count(c.payer, c.bytes, 0)
	return charged, true
}

func (b *valueBudget) release(c *charge) {
	if c == nil {
		return
	}
	if i := slices.Index(b.charges, c); i >= 0 {
		b.charges = slices.Delete(b.charges, i, i+1)
		b.count(c.payer, -c.bytes, 0)
	}
}

func (b *valueBudget) count(payer payer, bytes, waiting int) {
	use := b.payers[payer]
	b.bytes, use.bytes, use.waiting = b.bytes+bytes, use.bytes+bytes, use.waiting+waiting
	if b.payers[payer] = use; use == (payerUse{}) {
		delete(b.payers, payer)
	}
}

func (b *valueBudget) hasRoom(payer payer) bool {
	for len(b.charges) > 0 && b.charges[0].until <= b.Now() {
		b.release(b.charges[0])
	}
	return b.bytes < b.limit && (payer == 0 || b.payers[payer].bytes < b.share)
}

// refusal is the reply to a request that can't wait here. If that is for its subject's share, it may wait at its router (share.go).
func (b *valueBudget) refusal(payer payer) Reply {
	reply := status(register.Unavailable)
	if use := b.payers[payer]; payer != 0 && (use.waiting >= maxWaitingOfPayer || use.bytes >= b.share) {
		reply.Verdict = update.OverShare
	}
	return reply
}

// wait calls either start or refuse, now or later. held is the bytes that the request holds meanwhile.
func (b *valueBudget) wait(c claim, held int, deadline time.Duration, start func(), refuse func(Reply)) {
	if len(b.waiting) >= maxWaitingClaims || b.waitingBytes+held > maxWaitingBytes || c.payer != 0 && b.payers[c.payer].waiting >= maxWaitingOfPayer {
		refuse(b.refusal(c.payer))
		return
	}
	until := b.Now() + min((deadline-b.Now())/2, timing.MaxWait)
	b.waiting, b.waitingBytes = append(b.waiting, waitingClaim{c.payer, held, until, start, refuse}), b.waitingBytes+held
	b.count(c.payer, 0, 1)
	b.poll()
}

func (b *valueBudget) poll() {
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

// advance refuses the requests that have waited too long, and starts the oldest for which there is room.
func (b *valueBudget) advance() {
	all, now := b.waiting, b.Now()
	left := all[:0]
	b.waiting = nil // what ends here may begin another wait
	for _, w := range all {
		late := w.until <= now
		if !late && (!b.hasRoom(w.payer) || b.host.Busy(b.forWrites)) {
			left = append(left, w)
			continue
		}
		b.waitingBytes -= w.held
		if b.count(w.payer, 0, -1); late {
			w.refuse(b.refusal(w.payer))
			continue
		}
		b.starting = true
		w.start()
		b.starting = false
	}
	clear(all[len(left):])
	b.waiting = append(left, b.waiting...)
}
