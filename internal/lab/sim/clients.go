package sim

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

type opKind int

const (
	opRead opKind = iota
	opReadKnown
	opAwait
	opWrite
	opDelete
	opScan
	opKinds
)

func (k opKind) String() string {
	return [...]string{"read", "read if changed", "await", "write", "delete", "scan"}[k]
}

func (k opKind) writes() bool { return k == opWrite || k == opDelete }

const (
	maxObjects = 6
	padding    = "0" // makes a value longer, and leaves its number alone
)

// clients are all those who use the cluster. They share what they have seen.
type clients struct {
	objects  []*object
	open     []*call
	calls    []*call // by the number that is also a write's value
	history  []history.Op
	inquired map[tags.WriteID]bool         // writes that some server has retried
	versions map[register.Tag]register.Tag // that clients were given, by their write id and RMW alone
	instant  int64                         // counts beginnings and ends, which is stricter than the time
}

type object struct {
	index int
	name  string
	shard quorum.Shard
	era   int // how many recoveries it has been through; each begins a new history

	told   register.Tag             // the newest that any client has been told of
	cached []register.Version       // what reads have returned
	acked  map[register.Tag][]*call // writes, by the version that they were given
	stored map[register.Tag]register.Value

	collected    register.Tag // the newest tombstone that any copy has dropped
	heldBack     []*packet
	lateAttempts []func()
	quietUntil   time.Duration

	damagedAlone, mayBeLost bool // see noteDoubleDamage
}

type call struct {
	number int
	kind   opKind
	object *object
	at     *process
	req    node.Request
	known  register.Version
	then   func()

	start    int64
	told     [maxObjects]register.Tag // when it began
	tag      register.Tag             // that a write was stored under
	revealed register.Tag             // that a client was given for a write, by a read or by the write itself
	givenUp  []register.Tag           // that it had, and that a recovery has lost
	retrying *retrying                // if its client retries it
	ended    bool
	status   register.Status
}

func (w *world) createObjects() {
	for range w.mix.Objects {
		w.addObject()
	}
}

func (w *world) addObject() {
	name := "k" + strconv.Itoa(len(w.objects))
	w.objects = append(w.objects, &object{index: len(w.objects), name: name, shard: w.shardOf(name),
		acked: map[register.Tag][]*call{}, stored: map[register.Tag]register.Value{{}: {Deleted: true}}})
}

func (w *world) object(name string) *object { return w.objects[name[1]-'0'] }

// client does one operation after another while the storm lasts.
func (w *world) client() {
	if w.stormy {
		w.issue(func() { w.after(w.spell(6*w.mix.Think+w.mix.Latency), w.client) })
	}
}

// issue gives some server some operation.
func (w *world) issue(then func()) {
	if procs := slices.DeleteFunc(w.running(), (*process).paused); len(procs) > 0 {
		w.issueAt(oneOf(w.dice, procs...), then)
	} else if then != nil {
		w.after(100*ms, then)
	}
}

func (w *world) issueAt(p *process, then func()) {
	if p.dead || !w.stormy {
		return
	}
	o := oneOf(w.dice, w.objects...)
	if w.now < o.quietUntil {
		if then != nil {
			w.after(20*ms, then)
		}
		return
	}
	for w.chance(w.mix.Crowd) {
		w.call(p, opKind(w.weighted(w.mix.Ops[:])), o, w.upTo(w.mix.Timeout), nil)
	}
	c := w.call(p, opKind(w.weighted(w.mix.Ops[:])), o, w.mix.Timeout, then)
	if c.kind == opDelete {
		w.quietAfterDelete(o)
	}
	// A client that waited out every stuck call would miss the moments that matter.
	w.after(20*w.mix.Latency, c.moveOn)
}

func (c *call) moveOn() {
	if then := c.then; then != nil {
		c.then = nil
		then()
	}
}

func (w *world) newCall(p *process, kind opKind, o *object, timeout time.Duration, then func()) *call {
	w.instant++
	c := &call{number: len(w.calls), kind: kind, object: o, at: p, then: then, start: w.instant}
	for i, o := range w.objects {
		c.told[i] = o.told
	}
	w.prepare(c, timeout)
	w.calls, w.open = append(w.calls, c), append(w.open, c)
	w.logCall(c)
	return c
}

func (w *world) call(p *process, kind opKind, o *object, timeout time.Duration, then func()) *call {
	c := w.newCall(p, kind, o, timeout, then)
	if kind.writes() && w.stormy && w.chance(w.mix.Retrying) {
		w.beginRetrying(c, nil)
		return c
	}
	if p.dead {
		w.abandonCalls(p)
	}
	done := func(r node.Reply) {
		if !p.dead {
			w.end(c, r)
		}
	}
	p.run(func() {
		if kind == opScan {
			p.withShard(o.shard, timeout, func() { p.node.DoInShard(o.shard, c.req, done) })
		} else {
			p.do(c.req, done)
		}
	})
	return c
}

func (w *world) prepare(c *call, timeout time.Duration) {
	o := c.object
	c.req = node.Request{Op: node.Read, Name: o.name, Timeout: timeout}
	switch c.kind {
	case opAwait:
		c.req.Op = node.Await
		fallthrough
	case opReadKnown:
		if n := len(o.cached); n > 0 {
			c.known = o.cached[max(0, n-oneOf(w.dice, 1, 1, 2, 3))]
			c.req.Known = c.known.Tag
		}
	case opWrite:
		var data []byte
		if w.mix.Padding > 0 && w.chance(500) {
			data = bytes.Repeat([]byte(padding), w.mix.Padding)
		}
		c.req.Op, c.req.Value = node.Write, register.Value{Data: strconv.AppendInt(data, int64(c.number), 10), Sum: uint32(c.number)}
	case opDelete:
		c.req.Op, c.req.Value = node.Write, register.Value{Deleted: true}
	case opScan:
		c.req.Op, c.req.Name = node.Scan, oneOf(w.dice, "", "k", o.name)
		c.req.After, c.req.Limit = oneOf(w.dice, "", "", "k0"), oneOf(w.dice, 1, 100)
	}
}

// abandonCalls ends the calls of a process that has stopped.
func (w *world) abandonCalls(p *process) {
	for _, c := range slices.Clone(w.open) {
		if c.at == p && c.retrying == nil {
			w.end(c, node.Reply{Result: register.Result{Status: register.Unknown}})
		}
	}
}

func (w *world) end(c *call, r node.Reply) {
	if c.ended {
		w.failf("%v ends twice", c)
	}
	c.ended, c.status = true, r.Status
	w.open = slices.DeleteFunc(w.open, func(x *call) bool { return x == c })
	if r.Unchanged && r.Version.Tag == c.known.Tag {
		r.Version = c.known
	}
	if r.Overheard { // a watch may be late, but must go forward
		if c.kind != opAwait || c.known.Tag.IsZero() || !c.known.Tag.Less(r.Version.Tag) {
			w.failf("%v overhears %v", c, r.Version.Tag)
		}
		w.mark("overheard a write")
		c.start, c.told[c.object.index] = 0, c.known.Tag
	}
	w.logReply(c, r)
	w.record(c, r)
	w.checkReply(c, r)
	w.after(0, c.moveOn)
}

// record notes what the client saw, without tags.
func (w *world) record(c *call, r node.Reply) {
	w.instant++
	op := history.Op{Start: c.start, End: w.instant, Object: uint64(c.object.era*maxObjects + c.object.index), Client: uint32(c.number), Value: uint64(c.number)}
	switch {
	case c.kind == opScan || !c.kind.writes() && r.Status != register.OK:
		return
	case c.kind == opWrite:
		op.Kind = history.Put
	case c.kind == opDelete:
		op.Kind = history.Delete
	case r.Version.Tag.IsZero() || r.Version.Value.Deleted:
		op.Outcome = history.NotFound
	default:
		op.Value = numberOf(r.Version.Value)
	}
	switch r.Status {
	case register.Unavailable:
		op.Outcome = history.Unavailable
	case register.Unknown:
		op.Outcome = history.Unknown
	}
	w.history = append(w.history, op)
}

func (w *world) recordUnknown(c *call) {
	w.record(c, node.Reply{Result: register.Result{Status: register.Unknown}})
}

func numberOf(v register.Value) uint64 {
	n, err := strconv.ParseUint(string(v.Data), 10, 64)
	if err != nil || uint32(n) != v.Sum {
		return history.Corrupt
	}
	return n
}

func (w *world) checkHistory() {
	result := history.Check(history.History{Ops: w.history}, history.Options{})
	if err := result.Err(); err != nil {
		w.failf("%w", err)
	}
	if result.Partial > 0 {
		w.failf("the verdict on %d of %d histories is inexact", result.Partial, result.Objects)
	}
}
