//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A ledger is a place whose every state shows by itself whether it is whole, whatever recoveries have lost.
// A commit has a random number, its entry, from which all its writes follow:
//
//	PLACE/count, PLACE/entry/N  the entries so far
//	PLACE/journal               the same, as a log
//	PLACE/sum                   their sum
//	PLACE/slot/I                put or deleted
type ledger struct {
	*run
	place string

	// These are under run.recording.
	lineage
	torn      map[time.Duration]string
	listeners map[string]int64 // the state that each watcher and follower has reached
	closedAt  time.Duration    // when the operator accepted parts of its transactions
}

const ledgerSlots = 24

func (g *ledger) slot(entry int64) (name string, deleted bool) {
	return fmt.Sprint(g.place, "/slot/", entry%ledgerSlots), entry/ledgerSlots%3 == 0
}

func (g *ledger) isOpen() (is bool) {
	g.with(func() { is = g.closedAt == never })
	return is
}

func outcomeOf(err error) string {
	if err == nil {
		return ok
	} else if errors.Is(err, client.ErrUnknown) {
		return unknown
	}
	return refused
}

// openLedger starts the load of one more. One in three is mostly idle, so that its sequencer retires and a copy may miss no commit.
func (l *load) openLedger() {
	i := len(l.ledgers)
	g := &ledger{run: l.run, place: fmt.Sprintf("{ledger%03d}", i), lineage: newLineage(), torn: map[time.Duration]string{}, listeners: map[string]int64{}, closedAt: never}
	l.ledgers = append(l.ledgers, g)
	l.spawn(2, []time.Duration{200, 700, 12000}[i%3]*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
		if g.isOpen() {
			g.commit(pick(r, l.natives), 1+r.Int64N(1<<48))
		}
	})
	l.spawn(1, 400*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
		if g.isOpen() {
			g.read(pick(r, l.natives), r.IntN(2) == 0)
		}
	})
	n := l.natives[i%len(l.natives)]
	go g.watch(l.watching, n)
	go g.follow(l.watching, n)
	for _, h := range l.headsets {
		g.watchFrom(h)
		go g.followFrom(h)
	}
}

func (g *ledger) commit(n *native, entry int64) {
	value := fmt.Append(nil, entry)
	slot, deleted := g.slot(entry)
	last := client.Put(slot, value)
	if deleted {
		last = client.Delete(slot)
	}
	f := fact{by: n.name, start: g.now()}
	done, err := n.Commit(context.Background(), client.Add(g.place+"/sum", entry),
		client.PutNext(g.place+"/count", g.place+"/entry/", value), client.Append(g.place+"/journal", value), last)
	if f.end, f.outcome = g.now(), outcomeOf(err); err == nil {
		f.state = done.Totals[0]
	}
	g.with(func() {
		if g.commits[entry] = f; err == nil && done.Totals[1] != done.Totals[2] {
			g.torn[f.end] = fmt.Sprintf("%+v is commit %d, and number %d of the log", f, done.Totals[1], done.Totals[2])
		}
	})
}

func (g *ledger) read(n *native, ordered bool) (state int64, err error) {
	f, objects := fact{by: n.name, start: g.now()}, map[string]client.Object(nil)
	if ordered {
		f.by += "'s GetPlace"
		objects, err = n.GetPlace(context.Background(), g.place+"/")
	} else {
		objects, err = n.SnapshotPlace(context.Background(), g.place, g.place+"/") // the place also has what is saved under lost+found/
	}
	if err != nil {
		return 0, err
	}
	amounts := map[string]int64{}
	for name, o := range objects {
		amounts[name] = amount(o)
	}
	f.end = g.now()
	g.with(func() { f.state = g.saw(f, amounts); g.reads = append(g.reads, f) })
	return f.state, nil
}

// saw requires the objects to be just those that their entries make. An absent one may be there as 0. The caller holds run.recording.
func (g *ledger) saw(f fact, objects map[string]int64) (state int64) {
	count := objects[g.place+"/count"]
	want, entries := map[string]int64{g.place + "/count": count}, []int64(nil)
	for n := range count {
		name := client.EntryName(g.place+"/entry/", n+1)
		entry := max(objects[name], 1)
		want[name], entries = entry, append(entries, entry)
		want[g.place+"/sum"] += entry
		slot, deleted := g.slot(entry)
		if want[slot] = entry; deleted {
			want[slot] = absent
		}
	}
	if wrong := differing(objects, want); len(wrong) > 0 {
		g.torn[f.end] = fmt.Sprintf("%+v has part of a commit: after %d, %d objects are wrong, and %s is %d, not %d", f, count, len(wrong), wrong[0], objects[wrong[0]], want[wrong[0]])
	}
	for _, entry := range entries {
		state = g.follows(f, state, entry)
	}
	return state
}

func differing(a, b map[string]int64) (names []string) {
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)) {
		if a[name] != b[name] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// watcher returns what takes in each of a watch's batches.
func (g *ledger) watcher(by string) func(changes map[string]int64) {
	by += "'s watch"
	objects := map[string]int64{}
	g.with(func() { g.listeners[by] = 0 })
	return func(changes map[string]int64) {
		if maps.Copy(objects, changes); g.isOpen() {
			g.with(func() { g.listeners[by] = g.saw(fact{by: by, end: g.now()}, objects) })
		}
	}
}

// follower returns what takes in each entry, from the log's first.
func (g *ledger) follower(by string) func(value string) {
	by += "'s follower"
	g.with(func() { g.listeners[by] = 0 })
	return func(value string) {
		entry, _ := strconv.ParseInt(value, 10, 64)
		g.with(func() { g.listeners[by] = g.follows(fact{by: by, end: g.now()}, g.listeners[by], max(entry, 1)) })
	}
}

func amounts(changes []client.Change) map[string]int64 {
	all := map[string]int64{}
	for _, c := range changes {
		all[c.Name] = amount(c.Object)
	}
	return all
}

func (g *ledger) watch(ctx context.Context, n *native) {
	hear := g.watcher(n.name)
	for changes, err := range n.WatchPlace(ctx, g.place+"/") {
		if err != nil {
			g.note("%s's watch of %s ended: %v", n.name, g.place, err)
			return
		}
		hear(amounts(changes))
	}
}

func (g *ledger) watchFrom(h *headset) {
	hear := g.watcher(h.name)
	h.send(func(l line) { hear(l.objects()) }, "watch_place", "prompt=1", "name="+g.place+"/")
}

// follow begins again whenever it is told that the log is gone.
func (g *ledger) follow(ctx context.Context, n *native) {
	for gone := true; gone; {
		hear := g.follower(n.name)
		for e, err := range n.Follow(ctx, g.place+"/journal", 0) {
			if gone = errors.Is(err, client.ErrLogGone); err == nil {
				hear(string(e.Value))
			} else if !gone {
				g.note("%s stopped following %s: %v", n.name, g.place, err)
			}
		}
	}
}

func (g *ledger) followFrom(h *headset) {
	for gone := true; gone; {
		hear := g.follower(h.name)
		_, ended := h.send(func(l line) {
			if gone = l.status == "log_gone"; l.status == "event" {
				hear(l.text("value"))
			}
		}, "follow", "name="+g.place+"/journal", "after=0")
		<-ended
	}
}

// judge is called once the load has stopped.
func (g *ledger) judge(n *native, all losses) {
	var last int64
	var err error
	var behind []string
	if g.isOpen() && !await(4*timeout, func() bool {
		last, err = g.read(n, false)
		g.with(func() {
			behind = slices.DeleteFunc(slices.Sorted(maps.Keys(g.listeners)), func(by string) bool { return g.listeners[by] == last })
		})
		return err == nil && len(behind) == 0
	}) {
		g.broken("lineage", "%s: %v never reached the last state, or it can't be read: %v", g.place, behind, err)
	}
	var flaws []string
	g.with(func() {
		for _, at := range slices.Sorted(maps.Keys(g.torn)) {
			if at < g.closedAt {
				flaws = append(flaws, g.torn[at])
			}
		}
		flaws = append(flaws, g.lineage.check(all, g.closedAt)...)
		g.Counts["lineage"] += len(g.commits) + len(g.reads)
	})
	for _, flaw := range flaws[:min(len(flaws), 3)] {
		g.broken("lineage", "%s: %s", g.place, flaw)
	}
}

// keepDiaries has each of some objects read and written by one client. An update keeps the time of its base, so a
// put that was given up would win over later updates. Some objects are therefore put only while a copy is missing.
func (l *load) keepDiaries(space string) (diaries [][]fact) {
	diaries = make([][]fact, 30)
	l.spawn(len(diaries), 200*time.Millisecond, func(r *rand.Rand, _ driver, i int) {
		ctx, n, name := context.Background(), l.natives[i%len(l.natives)], fmt.Sprint("diary/", i)
		db, f := n.Space(space), fact{by: n.name, start: l.now()}
		o, err := db.Get(ctx, name)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return
		}
		f.state, f.end = amount(o), l.now()
		diaries[i] = append(diaries[i], f)
		condition := []client.WriteOption{client.IfAbsent()}
		if i%2 == 0 && r.IntN(2) == 0 || l.lagging.Load() {
			condition = nil
		} else if err == nil {
			condition[0] = client.IfVersion(o.Version)
		}
		if f.state, f.start = l.ids.Add(1), l.now(); i%4 == 0 && r.IntN(4) == 0 {
			f.state, err = absent, db.Delete(ctx, name)
		} else {
			_, err = db.Put(ctx, name, fmt.Append(nil, f.state), condition...)
		}
		f.outcome, f.end = outcomeOf(err), l.now()
		diaries[i] = append(diaries[i], f)
	})
	return diaries
}
