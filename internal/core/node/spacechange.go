package node

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Errors of CreateSpace and MoveSpace, after which they have changed nothing. After any other, the change may yet take effect.
var (
	ErrSpaceRefused    = errors.New("nothing was changed")
	ErrSpaceUnanswered = errors.New("the catalogue of spaces can't be changed now")
)

const maxSpaceChanges = 64 // that wait at one server

// spaceChange is one change of the catalogue, at the server that makes it. Each try reads the object,
// decides what to do, and may swap the object for its next version. A swap that fails leads to another try.
type spaceChange struct {
	*cataloguer
	decide func(*spaceChange) // goes on with swap, poll or end
	done   func(error)        // nil once it has ended

	base    catalogue.Catalogue // what was known after the latest read
	baseSum uint64
	version register.Tag // of the object, at that read
	swapped bool         // a swap may have been applied

	asking *poll
}

// poll is one question to every server.
type poll struct {
	question *CatalogueNews
	answered quorum.Set
	patience time.Duration // until when silent servers are waited for, though enough have answered
	enough   func(quorum.Set) bool
	then     func(quorum.Set)
}

// change returns an event that ends it early, for a caller that no longer waits: a later try could undo that caller's next change.
func (c *cataloguer) change(timeout time.Duration, decide func(*spaceChange), done func(error)) (withdraw func()) {
	if !c.shards.started() || len(c.changes) >= maxSpaceChanges {
		done(fmt.Errorf("%w: this server is in no cluster yet, or has too many changes to make", ErrSpaceUnanswered))
		return func() {}
	}
	ch := &spaceChange{cataloguer: c, decide: decide, done: done}
	c.After(timeout, ch.giveUp)
	if c.changes = append(c.changes, ch); len(c.changes) == 1 {
		ch.try()
	}
	return func() {
		if plant.Bug != "a change of spaces outlives its caller" {
			c.node.Run(ch.giveUp)
		}
	}
}

func (ch *spaceChange) giveUp() {
	if ch.swapped {
		ch.end(errors.New("too few servers confirmed the change in time; it is safe to repeat"))
	} else {
		ch.end(fmt.Errorf("%w: too few servers answered in time", ErrSpaceUnanswered))
	}
}

func (ch *spaceChange) end(err error) {
	done := ch.done
	if done == nil {
		return
	}
	i := slices.Index(ch.changes, ch)
	ch.done, ch.asking, ch.changes = nil, nil, slices.DeleteFunc(ch.changes, func(other *spaceChange) bool { return other == ch })
	if i == 0 && len(ch.changes) > 0 {
		ch.After(0, ch.changes[0].try)
	}
	done(err)
}

func (ch *spaceChange) try() {
	if ch.done == nil {
		return
	}
	ch.read(func(version register.Tag, ok bool) {
		if !ok {
			ch.tryLater()
		} else if ch.done != nil {
			ch.base, ch.baseSum, ch.version = ch.known, ch.sum, version
			ch.decide(ch)
		}
	})
}

func (ch *spaceChange) tryLater() { ch.After(ch.jitter(timing.ShortPoll), ch.try) }

// swap agrees on the version that follows base, and then runs agreed.
func (ch *spaceChange) swap(next catalogue.Catalogue, agreed func()) {
	condition := update.IfVersion
	if ch.version.IsZero() {
		condition = update.IfAbsent
	}
	ch.swapIf(condition, ch.version, next, agreed)
}

func (ch *spaceChange) swapIf(condition update.Condition, version register.Tag, next catalogue.Catalogue, agreed func()) {
	encoded := next.Encode()
	if _, err := catalogue.Decode(encoded); err != nil { // no server could get past it
		ch.end(refuseSpace(err))
		return
	}
	value := register.Value{Data: encoded, Sum: crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli))}
	u := &update.Update{Action: update.Put, Condition: condition, Version: version, Value: value}
	if plant.Bug == "the catalogue is swapped without a comparison" {
		u.Condition = update.Always
	}
	ch.swapped = true
	ch.node.router.own(ch.shard(), Request{Op: Update, Name: register.CatalogueName, Value: u.Value, Update: u}, func(r Reply) {
		if r.Status != register.OK || r.Verdict != update.Applied {
			ch.tryLater()
		} else if ch.adoptValue(encoded, r.Version.Tag) && ch.done != nil {
			agreed()
		}
	})
}

// poll sends the catalogue to every server that is up, and goes on once enough have synced it. With pledge,
// it asks the live ones for their pledges, and begins another try if the catalogue changes meanwhile.
func (ch *spaceChange) poll(pledge bool, enough func(quorum.Set) bool, then func(quorum.Set)) {
	boot, seq := ch.unique()
	p := &poll{question: &CatalogueNews{Encoded: ch.encoded, Ask: boot + seq, Pledge: pledge}, patience: ch.Now() + timing.Retry, enough: enough, then: then}
	ch.asking = p
	ch.ask(p)
}

func (ch *spaceChange) ask(p *poll) {
	for _, id := range ch.silent(p) {
		ch.send(id, p.question)
	}
	ch.After(timing.Resend, func() {
		if ch.count(0, 0); ch.asking == p {
			ch.ask(p)
		}
	})
}

func (ch *spaceChange) silent(p *poll) (ids []quorum.ServerID) {
	for _, m := range ch.members.running {
		if (m.State == placement.Live || m.State.Up() && !p.question.Pledge) && !p.answered.Has(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// count takes an answer, if it is one, and ends a poll that is complete.
func (ch *spaceChange) count(from quorum.ServerID, round uint64) {
	p := ch.asking
	if p == nil {
		return
	}
	if round == p.question.Ask {
		p.answered.Add(from)
	}
	if p.question.Pledge && ch.sum != ch.baseSum {
		ch.asking = nil
		ch.tryLater()
	} else if (len(ch.silent(p)) == 0 || ch.Now() >= p.patience) && p.enough(p.answered) {
		ch.asking = nil
		p.then(p.answered)
	}
}

// closePledge agrees on a version that changes nothing, unless one has been agreed since the pledge. A swap
// that names this server, and whose maker has died or given up, can then never be applied.
func (c *cataloguer) closePledge() {
	pledge := c.pledge
	c.change(timing.Gossip, func(ch *spaceChange) {
		if ch.base.Version >= pledge {
			ch.end(nil)
		} else {
			ch.swap(ch.base.Next(), func() { ch.end(nil) })
		}
	}, func(error) {})
}
