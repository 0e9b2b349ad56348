package history

import (
	"cmp"
	"fmt"
	"math"
)

const (
	beforeAll int64 = math.MinInt64
	afterAll  int64 = math.MaxInt64
)

// An event is an operation with the span in which it must have taken effect.
type event struct {
	op       *Op
	from, to int64 // on the operation's own clock
	value    uint64
	cluster  int32 // index into object.clusters, or noCluster
	position int32 // within the cluster; a lower position takes effect earlier
	role     role
}

// role is what an event does with its value.
type role uint8

const (
	reader role = iota
	writer
	replacer // an update reads the value, and is the next write
)

// object checks one object at a time, and keeps its buffers for the next.
type object struct {
	clocks []Clock
	opts   Options

	values   []event // what wrote, read or replaced a value
	absences []event // reads that found nothing
	deletes  []event
	watching []*Op // watches and updates
	doubtful []*Op // updates of unknown outcome
	versions []version
	clusters []cluster
	leftover bool // the object began with a value from an earlier run

	updated    bool        // it had conditional writes or adds
	vanishings []vanishing // chances to become absent with no operation known to cause it
	sweeps     bool        // absence takes checkAbsences to explain
	inexact    bool        // an assumption was made in the history's favour

	firstClock uint16
	manyClocks bool
}

func (o *object) check(ops []Op, indexes []int32) *Violation {
	if v := o.load(ops, indexes); v != nil {
		return v
	}
	if v := o.addUpdates(); v != nil {
		return v
	}
	o.settleDoubts()
	if v := o.formClusters(); v != nil {
		return v
	}
	if !o.manyClocks && len(o.watching) == 0 && !o.opts.CallOrder {
		return o.checkZones()
	}
	order := &order{nodes: int32(len(o.clusters))}
	if v := o.orderUpdates(order); v != nil {
		return v
	}
	if v := o.checkZones(); v != nil {
		return v
	}
	o.orderByClocks(order)
	if v := o.orderCalls(order); v != nil {
		return v
	}
	return order.check()
}

func (o *object) partial() bool {
	return o.inexact || o.sweeps && (len(o.watching) > 0 || o.manyClocks || o.opts.CallOrder)
}

// load sorts an object's operations into events, and drops those that say nothing.
func (o *object) load(ops []Op, indexes []int32) *Violation {
	*o = object{
		clocks: o.clocks, opts: o.opts, firstClock: ops[indexes[0]].Clock,
		values: o.values[:0], absences: o.absences[:0], deletes: o.deletes[:0],
		watching: o.watching[:0], versions: o.versions[:0], clusters: o.clusters[:0],
	}
	for _, i := range indexes {
		op := &ops[i]
		if err := o.validate(op); err != nil {
			return explain(Malformed, op).because(err.Error())
		}
		o.manyClocks = o.manyClocks || op.Clock != o.firstClock
		switch {
		case op.Kind == Watch || op.Kind == Update && op.answered():
			o.watching = append(o.watching, op)
		case op.Kind == Get && op.answered():
			o.addRead(op, op.Start, op.End)
		case op.Kind == Put:
			o.addValue(op, writer, op.Value)
		case op.conditional() || op.Kind == Add:
			o.loadUpdate(op)
		case op.Kind == Delete && op.Outcome != Unavailable:
			o.deletes = append(o.deletes, writeEvent(op))
		}
	}
	return nil
}

func (o *object) validate(op *Op) error {
	if int(op.Clock) >= len(o.clocks) {
		return fmt.Errorf("there is no clock %d", op.Clock)
	}
	return cmp.Or(op.validate(), o.clocks[op.Clock].validate())
}

func (o *object) addRead(op *Op, from, to int64) {
	e := event{op: op, from: from, to: to, value: op.Value, cluster: noCluster}
	if op.Outcome == NotFound {
		o.absences = append(o.absences, e)
	} else {
		o.values = append(o.values, e)
	}
}

func (o *object) addValue(op *Op, role role, value uint64) {
	e := writeEvent(op)
	e.role, e.value = role, value
	o.values = append(o.values, e)
}

func writeEvent(op *Op) event {
	e := event{op: op, from: op.Start, to: op.End, cluster: noCluster}
	if op.Outcome == Unknown {
		e.to = afterAll
	}
	return e
}

// span is when an event can have taken effect by the reference clock. If one
// clock timed everything, its error can't change the order of anything.
func (o *object) span(e event) (from, to int64) {
	if !o.manyClocks {
		return e.from, e.to
	}
	clock := o.clocks[e.op.Clock]
	from = e.from + int64(clock.Offset-clock.Error)
	if e.to == afterAll {
		return from, afterAll
	}
	return from, e.to + int64(clock.Offset+clock.Error)
}

// precedes reports whether a certainly ended before b started.
func (o *object) precedes(a, b event) bool {
	if a.op.Clock == b.op.Clock {
		return a.to < b.from
	}
	_, end := o.span(a)
	start, _ := o.span(b)
	return end < start
}

// events yields every event, with those of a cluster together.
func (o *object) events(yield func(*event) bool) {
	for head := range o.heads {
		for v := head; v != nil; v = v.next {
			for i := range v.events {
				if !yield(&v.events[i]) {
					return
				}
			}
		}
	}
	for _, events := range [][]event{o.deletes, o.absences} {
		for i := range events {
			if !yield(&events[i]) {
				return
			}
		}
	}
}
