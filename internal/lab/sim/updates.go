package sim

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// One seed in updateSeeds also has counters: objects that get conditional writes, adds
// and expiry, mixed with plain reads, writes and deletes. Their clients send an update
// again through other servers, both while it is under way and long after it has ended.
const updateSeeds = 4

type counterOp int

const (
	readCounter counterOp = iota
	writeCounter
	deleteCounter
	addTo
	putIfVersion
	putIfAbsent
	deleteIfVersion
	putWithTTL
	counterOps
)

var counterOpNames = [...]string{"read", "write", "delete", "add", "put if version", "put if absent", "delete if version", "put with a TTL"}

// updaters is the counters' clients, and what the oracle has seen of their work.
type updaters struct {
	counters       []*counter
	updates        []*counterCall // by number
	weights        [counterOps]int
	waitedForValue map[[2]uint64]bool // the handovers, by shard and configuration, that gave a lost record up
	recordLost     bool               // some proposal or page has been damaged on every disk
	resend         perMille           // calls that are sent again
	pause          perMille           // deletes after which a counter is left alone, so that its tombstone can go
}

// counterCall is one operation on a counter, with all its attempts.
type counterCall struct {
	number  int
	op      counterOp
	counter *counter
	req     node.Request
	told    register.Tag // the counter's, when the call began
	began   uint64       // the true time then

	open      int    // attempts under way
	succeeded bool   // the latest attempt to end did
	timeHint  uint64 // from the latest attempt that was outside the object's window
	refused   bool   // it has been reported as not applied
	tag       register.Tag
}

func (c *counterCall) String() string {
	return fmt.Sprintf("update %d (%s %s)", c.number, counterOpNames[c.op], c.counter.name)
}

// amount is the call's value or delta. No two calls have the same, and no sum of deltas is a value.
func (c *counterCall) amount() int64 {
	if c.op == addTo {
		return int64(c.number+1) * 1000
	}
	return int64(c.number+1)<<32 + 1
}

func (w *world) createCounters() {
	if w.seed%updateSeeds != 0 {
		return
	}
	for i := range oneOf(w.dice, 1, 1, 2) {
		w.counters = append(w.counters, w.newCounter("u"+strconv.Itoa(i)))
	}
	for op := range w.weights {
		w.weights[op] = oneOf(w.dice, 0, 0, 1, 3)
	}
	w.weights[oneOf(w.dice, addTo, addTo, putIfAbsent, putIfVersion)] += 4
	w.weights[readCounter]++
	w.weights[deleteCounter] += oneOf(w.dice, 0, 3)
	w.resend, w.pause = oneOf[perMille](w.dice, 0, 200, 700), oneOf[perMille](w.dice, 0, 300, 800)
}

func (w *world) newCounter(name string) *counter {
	return &counter{name: name, shard: w.shardOf(name), versions: map[register.Tag]*counterVersion{}}
}

func counterValue(total int64) register.Value {
	data := strconv.AppendInt(nil, total, 10)
	return register.Value{Data: data, Sum: api.Checksum(data)}
}

// updater does one operation after another while the storm lasts.
func (w *world) updater() {
	if !w.stormy {
		return
	}
	if o := oneOf(w.dice, w.counters...); w.now >= o.quietUntil {
		c := w.newCounterCall(o, counterOp(w.weighted(w.weights[:])))
		if u := c.req.Update; u != nil && w.resend == 0 {
			u.ID = register.Tag{} // the server makes the id
		}
		w.attempt(c, w.mix.Timeout)
		for c.req.Op == node.Update && w.chance(w.resend) {
			w.after(oneOf(w.dice, w.spell(8*w.mix.Latency), w.spell(w.mix.Storm)), func() { w.attempt(c, w.mix.Timeout) })
		}
		if (c.op == deleteCounter || c.op == deleteIfVersion) && w.chance(w.pause) {
			o.quietUntil = w.now + w.upTo(6*time.Second)
		}
	}
	w.after(w.spell(w.mix.Storm/4), w.updater)
}

func (w *world) newCounterCall(o *counter, op counterOp) *counterCall {
	c := &counterCall{number: len(w.updates), op: op, counter: o, told: o.told, began: w.trueTime()}
	w.updates = append(w.updates, c)
	value := counterValue(c.amount())
	u := &update.Update{ID: register.Tag{Boot: 1, Seq: uint64(c.number)}, Action: update.Put, Value: value}
	c.req = node.Request{Op: node.Update, Name: o.name, Update: u, Value: value}
	switch op {
	case readCounter:
		c.req = node.Request{Op: node.Read, Name: o.name}
	case writeCounter:
		c.req = node.Request{Op: node.Write, Name: o.name, Value: value}
		if w.weights[putWithTTL] > 0 && w.chance(500) {
			c.req.Attempt.TTL = ms + w.spell(cmp.Or(w.mix.TTL, 2*time.Second))
		}
	case deleteCounter:
		c.req = node.Request{Op: node.Write, Name: o.name, Value: register.Value{Deleted: true}}
	case addTo:
		u.Action, u.Delta = update.Add, c.amount()
	case putIfVersion:
		u.Condition, u.Version = update.IfVersion, o.told
	case putIfAbsent:
		u.Condition = update.IfAbsent
	case deleteIfVersion:
		u.Action, u.Condition, u.Version = update.Delete, update.IfVersion, o.told
	case putWithTTL:
		u.TTL = ms + w.spell(cmp.Or(w.mix.TTL, 2*time.Second))
	}
	return c
}

// attempt gives the call to some server. The first attempt takes the ID's time from that server's clock.
func (w *world) attempt(c *counterCall, timeout time.Duration) {
	w.atAServer(func(p *process) { w.attemptAt(p, c, timeout) })
}

func (w *world) attemptAt(p *process, c *counterCall, timeout time.Duration) {
	req := c.req
	if u := req.Update; u != nil && u.ID.Time == 0 && u.ID.Boot != 0 {
		u.ID.Time = w.clientTime(p)
	}
	req.Timeout = timeout
	c.open++
	w.logf(p.machine, "%v begins", c)
	p.run(func() {
		p.do(req, func(r node.Reply) {
			if !p.dead {
				c.open--
				w.logf(p.machine, "%v ends: %s verdict=%d", c, describeReply(&r), r.Verdict)
				w.checkCounterReply(c, r)
			}
		})
	})
}

// updateEverywhere requires an add and a read of each counter to succeed. A client whose
// clock is outside an object's window is told so, and tries again with the time that it was told.
func (w *world) updateEverywhere() {
	for _, o := range w.counters {
		for _, op := range []counterOp{addTo, readCounter} {
			w.requireSuccess(o, op, 0, 5)
		}
	}
}

func (w *world) requireSuccess(o *counter, op counterOp, time uint64, tries int) {
	c := w.newCounterCall(o, op)
	if u := c.req.Update; u != nil {
		u.ID.Time = time
	}
	w.attempt(c, callLimit)
	w.awaitDone(2*callLimit, c, func() bool { return c.open == 0 })
	switch {
	case c.succeeded || len(w.readyServers()) == 0:
	case c.timeHint != 0 && tries > 1:
		w.requireSuccess(o, op, c.timeHint, tries-1)
	default:
		w.failf("no progress: %v fails with a majority healthy", c)
	}
}
