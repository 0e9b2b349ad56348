package history

import (
	"cmp"
	"slices"
)

// A watch promises four things, and each reduces to something already checked:
//
//   - Its first value is current, and every value is one that a read could have
//     returned: each update is a read that began when the watch was opened.
//   - It ends on the last value: the last update is also a read made within
//     Options.WatchLag of the watch's end.
//   - It never delivers a value older than that client has seen by any call:
//     what the client had seen is ordered before the update.

// clientOf tells apart clients of different machines that share a number.
func clientOf(op *Op) uint64 { return uint64(op.Clock)<<32 | uint64(op.Client) }

// addUpdates turns watches and their updates into reads.
func (o *object) addUpdates() *Violation {
	known := func(op *Op) int64 {
		if op.Kind == Watch {
			return op.Start
		}
		return op.End
	}
	slices.SortFunc(o.watching, func(a, b *Op) int {
		return cmp.Or(cmp.Compare(clientOf(a), clientOf(b)), cmp.Compare(known(a), known(b)),
			cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Start, b.Start))
	})
	for rest := o.watching; len(rest) > 0; {
		watch := rest[0]
		if watch.Kind != Watch {
			return explain(Malformed, watch).because("an update belongs to no watch")
		}
		n := 1
		for ; n < len(rest) && rest[n].Kind == Update && clientOf(rest[n]) == clientOf(watch); n++ {
			o.addRead(rest[n], watch.Start, rest[n].End)
		}
		if v := o.addFinalValue(watch, rest[1:n]); v != nil {
			return v
		}
		rest = rest[n:]
	}
	return nil
}

func (o *object) addFinalValue(watch *Op, updates []*Op) *Violation {
	since := watch.End - int64(o.opts.WatchLag)
	if watch.Outcome != OK || since <= watch.Start {
		return nil
	}
	if len(updates) == 0 {
		return explain(SilentWatch, watch)
	}
	final := *updates[len(updates)-1]
	final.Kind, final.Start, final.End = finalValue, since, max(watch.End, final.End)
	o.addRead(&final, final.Start, final.End)
	return nil
}

// orderUpdates puts each update after all that its client had seen.
func (o *object) orderUpdates(g *order) *Violation {
	number := map[uint64]int{}
	for _, op := range o.watching {
		if _, ok := number[clientOf(op)]; !ok {
			number[clientOf(op)] = len(number)
		}
	}
	watchers := make([]watcher, len(number))
	for e := range o.events {
		if i, ok := number[clientOf(e.op)]; ok && e.op.answered() && e.op.Kind != finalValue {
			if w := &watchers[i]; e.op.Kind == Update {
				w.updates = append(w.updates, e)
			} else {
				w.calls = append(w.calls, e)
			}
		}
	}
	// Thousands of watchers see much the same sequence.
	known := map[[2]int32]bool{}
	before := func(seen, update *event) {
		if pair := [2]int32{seen.cluster, update.cluster}; pair[0] != pair[1] && !known[pair] {
			known[pair] = true
			g.add(seen.cluster, update.cluster, seen.op, update.op)
		}
	}
	for _, w := range watchers {
		if v := o.follow(w, before); v != nil {
			return v
		}
	}
	return nil
}

// watcher is what one watching client learned, by its watches and otherwise.
type watcher struct{ updates, calls []*event }

// follow goes through one client's updates in order.
func (o *object) follow(w watcher, before func(seen, update *event)) *Violation {
	byEnd := func(a, b *event) int {
		return cmp.Or(cmp.Compare(a.op.End, b.op.End), cmp.Compare(a.op.Start, b.op.Start))
	}
	slices.SortFunc(w.updates, byEnd)
	slices.SortFunc(w.calls, byEnd)
	var (
		seen       []*event // since the last update that has a cluster, and including it
		last, gone *event   // that update, and an absence delivered after it
		newest     = beforeAll
		newestSeen *event
	)
	see := func(e *event) {
		if e.cluster == noCluster {
			return
		}
		seen = append(seen, e)
		if start := o.clusters[e.cluster].lastStart; start > newest {
			newest, newestSeen = start, e
		}
	}
	for _, update := range w.updates {
		for ; len(w.calls) > 0 && w.calls[0].op.End < update.op.Start; w.calls = w.calls[1:] {
			see(w.calls[0])
		}
		if update.cluster == noCluster {
			// Which delete it shows is unknown, but it can't have been read
			// before the values already seen were.
			from, to := o.span(*update)
			if newest > to {
				return explain(StaleValue, append(o.clusters[newestSeen.cluster].evidence(), newestSeen.op, update.op)...)
			}
			if newest > from {
				update.from += newest - from
			}
			gone = update
			continue
		}
		if gone != nil && last != nil && last.cluster == update.cluster {
			return explain(Resurrected, last.op, gone.op, update.op)
		}
		for _, e := range seen {
			if e.cluster == update.cluster && e.position > update.position {
				return explain(NoOrder, e.op, update.op)
			}
			before(e, update)
		}
		seen, last, gone = seen[:0], update, nil
		see(update)
	}
	return nil
}
