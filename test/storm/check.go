//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	never = time.Duration(math.MaxInt64 / 2)
	slack = 500 * time.Millisecond // allowed on either side of an object's time
)

// history is one object's ops, in the order of their starts.
type history struct {
	*run
	key     string
	ops     []*op
	written map[int64]*op           // by value
	seen    map[int64]time.Duration // when each value was first known to have been in place
}

func (r *run) check() {
	byKey := map[string][]*op{}
	for _, o := range r.ops {
		byKey[o.Key] = append(byKey[o.Key], o)
	}
	parallel(slices.Sorted(maps.Keys(byKey)), func(key string) {
		h := &history{r, key, byKey[key], map[int64]*op{}, map[int64]time.Duration{}}
		slices.SortStableFunc(h.ops, func(a, b *op) int { return cmp.Compare(a.Start, b.Start) })
		h.calls()
		if h.versions(); isCounter(key) {
			h.counter()
		} else if h.values() {
			h.order()
			h.events()
			if h.expiry(); key == "hot" {
				h.zones()
			} else {
				h.linearizable()
			}
		}
	})
}

func (h *history) fail(check, what string, evidence ...*op) {
	for _, o := range evidence {
		what += "\n    " + o.String()
	}
	h.broken(check, "%s: %s", h.key, what)
}

func (h *history) where(keep func(*op) bool) []*op {
	return slices.DeleteFunc(slices.Clone(h.ops), func(o *op) bool { return !keep(o) })
}

// calls checks how calls of our clients end.
func (h *history) calls() {
	for _, o := range h.where(func(o *op) bool { return o.Via == "" || o.Via == "ordered" }) {
		language, _, _ := strings.Cut(o.Client, "-")
		native := slices.Contains([]string{"go", "ts", "cs"}, language)
		h.count("calls through "+language, 1)
		if h.count("deadline", 1); o.Outcome == invalid || native && o.End-o.Start > timeout+2*time.Second {
			h.fail("deadline", "a call outlived its deadline, or ended in an error that says nothing true", o)
		}
		if native && h.Overlap == 1 && !slices.Contains(h.Faults, "lag") { // that slows a majority
			if h.count("onefault", 1); o.Outcome == refused || o.Outcome == unknown {
				h.fail("onefault", "a call failed with only one server at fault", o)
			}
		}
		if o.Outcome != ok && o.Outcome != conflict {
			h.count("calls that ended as "+o.Outcome, 1)
		}
		if strings.Contains(o.Error, "overloaded") {
			h.count("calls refused as overloaded through "+language, 1)
		}
	}
}

// values checks that all that was read had been written, by a write that was not refused, and under one version.
func (h *history) values() bool {
	for _, o := range h.ops {
		if o.Value > 0 {
			if h.written[o.Value] = o; o.Outcome == ok {
				h.seen[o.Value] = o.End
			}
		}
	}
	version := map[int64]*op{}
	for _, o := range h.where((*op).reads) {
		w := h.written[o.Seen]
		if h.count("values", 1); o.Seen == absent || o.Seen == empty {
			continue
		} else if w == nil || w.Start > o.End {
			h.fail("values", "a value was invented", o)
			return false
		} else if !w.writes() {
			h.fail("refused", "a write that had failed was applied", w, o)
			return false
		}
		if at, is := h.seen[o.Seen]; !is || o.End < at {
			h.seen[o.Seen] = o.End
		}
		if w.Version != "" {
			version[o.Seen] = w
		}
		if first := version[o.Seen]; first == nil && o.Version != "" {
			version[o.Seen] = o
		} else if o.Version != "" && o.Version != first.Version {
			h.fail("versions", "one write has two versions", w, first, o)
		}
	}
	h.count("refused", len(h.where(func(o *op) bool { return o.Value > 0 && !o.writes() })))
	return true
}

// rises requires that no op has less than one that ended before it began.
func rises[T cmp.Ordered](h *history, check, what string, ops []*op, of func(*op) T) {
	byEnd := slices.SortedFunc(slices.Values(ops), func(a, b *op) int { return cmp.Compare(a.End, b.End) })
	var top *op
	for _, o := range ops {
		for ; len(byEnd) > 0 && byEnd[0].End < o.Start; byEnd = byEnd[1:] {
			if top == nil || of(byEnd[0]) > of(top) {
				top = byEnd[0]
			}
		}
		if top != nil && (of(o) < of(top) || of(o) == of(top) && o.writes() && check == "versions") {
			h.fail(check, what, top, o)
			return
		}
	}
}

func (h *history) versions() {
	ops := h.where(func(o *op) bool { return o.Version != "" })
	h.count("versions", len(ops))
	rises(h, "versions", "the version went back", ops, func(o *op) string { return o.Version })
}

// counter checks each half of the total by itself: it counts one kind of add, each once.
func (h *history) counter() {
	answered := h.where(func(o *op) bool { return o.Outcome == ok })
	h.count("adds", len(answered))
	for _, delta := range []int64{1, 1 << 32} {
		half := func(o *op) int64 { return o.Seen / delta % (1 << 32) }
		adds := h.where(func(o *op) bool { return o.Value == delta && o.writes() })
		gave := map[int64]*op{0: {}}
		for _, o := range answered {
			if begun := sort.Search(len(adds), func(i int) bool { return adds[i].Start > o.End }); o.Seen < 0 || half(o) > int64(begun) {
				h.fail("adds", fmt.Sprintf("the total has %d adds of %d, but only %d could have been applied", half(o), delta, begun), o)
				return
			}
			if other := gave[half(o)]; o.Value == delta && other != nil {
				h.fail("adds", "an add was lost: two got the same total", other, o)
				return
			} else if o.Value == delta {
				gave[half(o)] = o
			}
		}
		rises(h, "adds", "the total went back", answered, half)
		for _, o := range answered { // a total can't be seen before its add began
			if maker := gave[half(o)]; maker != nil && maker.Start > o.End {
				h.fail("adds", "an add changed nothing", o, maker)
				return
			}
		}
	}
}

// order checks that a lone writer's reads give its last write, or one of its writes that is in doubt.
func (h *history) order() {
	last, doubt := &op{}, map[int64]bool{}
	for _, o := range h.where(func(o *op) bool { return o.Via == "ordered" }) {
		if o.writes() && o.Outcome == ok {
			last = o
		} else if o.writes() {
			doubt[o.Value] = true
		} else if h.count("order", 1); o.reads() && o.Seen != last.Value && !doubt[o.Seen] {
			h.fail("order", "calls took effect out of order", last, o)
		}
	}
}

// events checks that a watch shows nothing older than it has shown, or than its client had seen.
func (h *history) events() {
	top := map[string]*op{}
	for _, e := range h.where(func(o *op) bool { return o.Kind == event && o.Version != "" }) {
		if h.count("watch", 1); top[e.Client] != nil && e.Version <= top[e.Client].Version {
			h.fail("watch", "a watch went back, or repeated itself", top[e.Client], e)
		}
		top[e.Client] = e
		for _, o := range h.ops {
			if o.Client == e.Client && o.End < e.Waited && o.Via == "" && o.Version > e.Version {
				h.fail("watch", "an event is older than what its client had seen", o, e)
				return
			}
		}
	}
}

func (h *history) expiry() {
	for _, o := range h.where(func(o *op) bool { return o.reads() && o.Kind != event }) {
		if w := h.written[o.Seen]; w != nil && w.TTL > 0 && !h.mostClocksWrong() {
			if h.count("overdue", 1); o.Start > h.seen[o.Seen]+w.TTL+slack {
				h.fail("overdue", "an object was seen after its time", w, o)
			}
		}
	}
}

// zones is Gibbons and Korach's test, for a register whose writes all differ. Of the ops with one value,
// take the first end and the last start. If the end comes first, the value must be in place all the time between.
func (h *history) zones() {
	type zone struct{ firstEnd, lastStart *op }
	zones := map[int64]*zone{absent: {&op{}, &op{}}}
	for _, o := range h.where(func(o *op) bool { _, is := h.seen[o.Value]; return o.reads() || is }) {
		if o.Outcome == unknown {
			o = &op{Client: o.Client, Kind: put, Value: o.Value, Start: o.Start, End: never, Outcome: unknown}
		}
		if z := zones[o.Value+o.Seen]; z == nil {
			zones[o.Value+o.Seen] = &zone{o, o}
		} else if z.lastStart = o; o.End < z.firstEnd.End {
			z.firstEnd = o
		}
		h.count("hot", 1)
	}
	held := slices.DeleteFunc(slices.Collect(maps.Values(zones)), func(z *zone) bool { return z.firstEnd.End >= z.lastStart.Start })
	slices.SortFunc(held, func(a, b *zone) int { return cmp.Compare(a.firstEnd.End, b.firstEnd.End) })
	for _, z := range zones {
		i := sort.Search(len(held), func(i int) bool { return held[i].firstEnd.End >= min(z.lastStart.Start, z.firstEnd.End) }) - 1
		if i >= 0 && z.firstEnd.End < held[i].lastStart.Start {
			h.fail("hot", "a value was returned after it had been replaced", held[i].firstEnd, z.firstEnd, z.lastStart, held[i].lastStart)
			return
		}
	}
}

// register is the state of the model. Writes in doubt that nobody saw are left out, since they would
// only slow the search. But those that leave an absence or an empty value can't be told from others that do.
// So each of them adds a credit at its start, which a later op may spend.
type register struct {
	value            int64
	deletes, empties int
}

func (h *history) linearizable() {
	mayGo := map[int64]time.Duration{} // from when a value may vanish by itself
	for _, o := range h.where((*op).writes) {
		if o.TTL > 0 && h.mostClocksWrong() {
			mayGo[o.Value] = 0
		} else if o.TTL > 0 {
			mayGo[o.Value] = o.Start + o.TTL - slack
		}
	}
	var ops []porcupine.Operation
	watched := map[string]bool{}
	for _, o := range h.ops {
		seenAt, seen := h.seen[o.Value]
		end := o.End
		switch {
		case o.Kind == event: // a later event is checked by its version
			if watched[o.Client] {
				continue
			}
			watched[o.Client] = true
		case o.Kind == listed: // which means nothing if a write may have been under way
			if slices.ContainsFunc(h.ops, func(w *op) bool { return w.writes() && w.Start < o.End && (w.End > o.Start || w.Outcome == unknown) }) {
				continue
			}
		case seen && o.writes():
			end, o = seenAt, new(*o)
			o.End = end
		case o.reads(), o.Outcome == ok:
		case !o.writes():
			continue
		case o.Kind == remove, o.Kind == swap && o.TTL > 0:
			if at, is := mayGo[o.If]; !is || o.Start < at {
				mayGo[o.If] = o.Start
			}
			continue
		case o.Kind == del, o.Value == empty, o.Kind == put && o.TTL > 0:
			end = o.Start
		default:
			continue
		}
		ops = append(ops, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(end)})
	}
	step := func(state, input, _ any) (bool, any) {
		s, o := state.(register), input.(*op)
		finds := func(value int64) bool {
			if at, is := mayGo[s.value]; value == s.value || value == absent && is && at <= o.End {
			} else if value == absent && s.deletes > 0 {
				s.deletes--
			} else if value == empty && s.empties > 0 {
				s.empties--
			} else {
				return false
			}
			s.value = value
			return true
		}
		_, seen := h.seen[o.Value]
		switch {
		case o.Kind == listed:
			return s.value != absent, s
		case o.reads():
			if o.Outcome == conflict && o.Seen == o.If || !finds(o.Seen) {
				return false, s
			}
		case o.Outcome == unknown && o.Value == empty:
			s.empties++
		case o.Outcome == unknown && !seen:
			s.deletes++
		case o.Kind == put, o.Kind == del, finds(o.If):
			s.value = o.Value
		default:
			return false, s
		}
		return true, s
	}
	model := porcupine.Model{Init: func() any { return register{} }, Step: step}
	switch porcupine.CheckOperationsTimeout(model, ops, time.Minute) {
	case porcupine.Ok:
		h.count("atomic", len(ops))
	case porcupine.Unknown:
		h.count("objects left undecided", 1)
	default:
		h.fail("atomic", "no order explains these calls, the last to end of which is the first that can't be placed", culprits(model, ops)...)
	}
}

// culprits finds the first op that can't be linearized, and those around it.
func culprits(model porcupine.Model, ops []porcupine.Operation) (near []*op) {
	_, info := porcupine.CheckOperationsVerbose(model, ops, time.Minute)
	var placed []int
	for _, p := range info.PartialLinearizations()[0] {
		if len(p) > len(placed) {
			placed = p
		}
	}
	stuck := porcupine.Operation{Return: int64(never)}
	for i, o := range ops {
		if o.Return < stuck.Return && !slices.Contains(placed, i) {
			stuck = o
		}
	}
	for _, o := range ops {
		if o.Call <= stuck.Return && o != stuck {
			near = append(near, o.Input.(*op))
		}
	}
	return append(near[max(0, len(near)-10):], stuck.Input.(*op))
}
