//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A bank is a place in a space with transactions:
//
//	{bankN}/now/I      an account, which is absent or 0 at first
//	{bankN}/now/count  the number of transfers
//	{bankN}/log/N      each transfer, written along with its accounts
//
// So the last log is the one order that every answer must agree with. books.go checks that.
const banks = 3

type bank struct {
	*run
	place string
	books // under run.recording
}

func (b *bank) account(i int) string { return fmt.Sprint(b.place, "/now/", i) }
func (b *bank) counter() string      { return b.place + "/now/count" }
func (b *bank) entries() string      { return b.place + "/log/" }

func amount(o client.Object) int64 {
	n, _ := strconv.ParseInt(string(o.Value), 10, 64)
	return n
}

// openBanks starts their load. The last bank is idle half of the time, so that its sequencer retires.
func (l *load) openBanks() {
	for i, place := range names("{bank", banks) {
		b := &bank{run: l.run, place: place + "}"}
		l.banks = append(l.banks, b)
		whileOpen := func(step func(context.Context, *rand.Rand, *native)) func(*rand.Rand, driver, int) {
			return func(r *rand.Rand, _ driver, _ int) {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				if i < banks-1 || l.now()/(13*time.Second)%2 == 0 {
					step(ctx, r, pick(r, l.natives))
				}
			}
		}
		l.spawn(10, 100*time.Millisecond, whileOpen(b.transfer))
		l.spawn(6, 100*time.Millisecond, whileOpen(b.audit))
		for _, region := range regions {
			go b.watch(l.watching, l.dial("bank", region))
		}
	}
}

// transfer moves gold by two adds, or by reading the accounts and writing them back. Some callers give up while it is under way.
func (b *bank) transfer(ctx context.Context, r *rand.Rand, n *native) {
	pair, gold := r.Perm(accounts), 1+r.Int64N(4)
	from, to := b.account(pair[0]), b.account(pair[1])
	t := transfer{by: n.name, entry: fmt.Sprint(pair[0], pair[1], gold, r.Uint64()), start: b.now()}
	note := client.Append(b.counter(), b.entries(), []byte(t.entry), 0)
	hurried, cancel := context.WithTimeout(ctx, pick(r, []time.Duration{timeout, timeout, timeout, between(r, 1, 150)}))
	defer cancel()
	var done client.Committed
	var err error
	if r.IntN(3) > 0 {
		done, err = n.Commit(hurried, note, client.Add(from, -gold), client.Add(to, gold))
	} else {
		done, err = n.Transact(hurried, []string{from, to}, func(now map[string]client.Object) ([]client.Step, error) {
			change := func(name string, by int64) client.Step {
				if total := amount(now[name]) + by; total != 0 {
					return client.Put(name, fmt.Append(nil, total))
				}
				return client.Delete(name)
			}
			return []client.Step{note, change(from, -gold), change(to, gold)}, nil
		})
	}
	if t.end, t.outcome = b.now(), refused; err == nil {
		t.outcome, t.number = ok, done.Totals[0]
	} else if errors.Is(err, client.ErrUnknown) {
		t.outcome = unknown
	}
	b.count("transfers "+t.outcome, 1)
	b.with(func() { b.transfers = append(b.transfers, t) })
}

func (b *bank) audit(ctx context.Context, r *rand.Rand, n *native) {
	v := view{by: n.name, via: pick(r, []string{"snapshot", "place", "get"}), start: b.now()}
	objects, err := map[string]client.Object{}, error(nil)
	switch v.via {
	case "snapshot":
		objects, err = n.Snapshot(ctx, append(names(b.place+"/now/", accounts), b.counter())...)
	case "place":
		objects, err = n.GetPlace(ctx, b.place+"/now/")
	case "get":
		objects[b.counter()], err = n.Get(ctx, b.counter())
	}
	if err == nil || errors.Is(err, client.ErrNotFound) {
		v.end = b.now()
		b.saw(v, objects)
	}
}

func (b *bank) saw(v view, objects map[string]client.Object) {
	v.count = amount(objects[b.counter()])
	for i := range v.gold {
		v.gold[i] = amount(objects[b.account(i)])
	}
	b.with(func() { b.views = append(b.views, v) })
}

func (b *bank) watch(ctx context.Context, n *native) {
	opened, objects := b.now(), map[string]client.Object{}
	for changes, err := range n.WatchPlace(ctx, b.place+"/now/") {
		if err != nil {
			if ctx.Err() == nil {
				b.broken("watch", "%s's watch of a bank ended: %v", n.name, err)
			}
			return
		}
		for _, c := range changes {
			objects[c.Name] = c.Object
		}
		b.saw(view{by: n.name, via: "watch", start: opened, end: b.now()}, objects)
	}
}

// readAll reads the place with its log, and counts that as a view of the given time.
func (b *bank) readAll(db *client.Client, v view) (log []string) {
	var objects map[string]client.Object
	var err error
	if !await(4*timeout, func() bool { objects, err = db.SnapshotPlace(context.Background(), b.place, ""); return err == nil }) {
		b.broken("resumes", "%s can't be read: %v", b.place, err)
		return nil
	}
	for n := int64(1); objects[client.EntryName(b.entries(), n)].Value != nil; n++ {
		v.log = append(v.log, string(objects[client.EntryName(b.entries(), n)].Value))
	}
	if v.end == 0 {
		v.end = b.now()
	}
	b.saw(v, objects)
	return v.log
}

func (c *cluster) checkBanks(n *native) {
	for _, b := range c.banks {
		if log := b.readAll(n.Client, view{by: n.name, via: "all", start: c.now()}); !c.isBroken("resumes") {
			var record books
			c.with(func() { record = b.books })
			c.count("bank", len(record.transfers)+len(record.views))
			for _, flaw := range record.check(log) {
				c.broken("bank", "%s: %s", b.place, flaw)
			}
		}
	}
}
