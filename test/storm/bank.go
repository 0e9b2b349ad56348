//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A bank is a place in a space with transactions:
//
//	{bankN}/now/I      an account, which is absent or 0 at first
//	{bankN}/now/count  the number of transfers
//	{bankN}/log/N      transfer N, written along with its accounts
//	{bankN}/journal    a log, whose entries are the transfers that have no such object
//
// Together the last two are the one order that every answer must agree with. books.go checks that.
const banks = 4

type bank struct {
	*run
	place string
	books // under run.recording
}

func (b *bank) account(i int) string { return fmt.Sprint(b.place, "/now/", i) }
func (b *bank) counter() string      { return b.place + "/now/count" }
func (b *bank) entries() string      { return b.place + "/log/" }

func (b *bank) journal() string { return b.place + "/journal" }

func amount(o client.Object) int64 {
	n, _ := strconv.ParseInt(string(o.Value), 10, 64)
	return n
}

// openBanks starts their load. The first bank is quiet, so that Redis's WATCH can win. The last is idle half of the time, so that its sequencer retires.
func (l *load) openBanks() {
	for i, place := range names("{bank", banks) {
		b := &bank{run: l.run, place: place + "}", books: books{followed: map[string][]string{}}}
		l.banks = append(l.banks, b)
		whileOpen := func(step func(context.Context, *rand.Rand, driver)) func(*rand.Rand, driver, int) {
			return func(r *rand.Rand, d driver, _ int) {
				switch d.(type) {
				case *native:
					d = pick(r, l.natives)
				case *guest:
					d = pick(r, l.guests)
				}
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				if i < banks-1 || l.now()/(13*time.Second)%2 == 0 {
					step(ctx, r, d)
				}
			}
		}
		every := 100 * time.Millisecond
		if i == 0 {
			every = time.Second
		}
		l.spawn(10, every, whileOpen(b.transfer))
		l.spawn(6, 100*time.Millisecond, whileOpen(b.audit))
		for _, region := range regions {
			n := l.dial("bank", region)
			go b.watch(l.watching, n)
			go b.follow(l.watching, n)
		}
		go b.page(l.watching, &web{run: l.run, server: l.anyServer})
		for _, g := range l.guests {
			b.observeThrough(g)
		}
	}
}

func (b *bank) transfer(ctx context.Context, r *rand.Rand, d driver) {
	pair := r.Perm(accounts)
	t := transfer{entry: fmt.Sprint(pair[0], pair[1], 1+r.IntN(4), r.Uint64()) + pick(r, []string{"", "", bounded}), start: b.now()}
	if n, is := d.(*native); is {
		b.pay(ctx, r, n, &t)
	} else {
		d.(teller).pay(ctx, b, &t)
	}
	if t.end = b.now(); t.outcome == invalid {
		b.broken("deadline", "%+v ended in an error that says nothing true", t)
	}
	language, _, _ := strings.Cut(t.by, "-")
	b.count("transfers through "+language+" that ended as "+t.outcome, 1)
	b.with(func() { b.transfers = append(b.transfers, t) })
}

// pay moves gold by two adds, or by reading the accounts and writing them back. Some callers give up while it is under way.
func (b *bank) pay(ctx context.Context, r *rand.Rand, n *native, t *transfer) {
	payer, payee, gold := t.parts()
	from, to, least := b.account(payer), b.account(payee), int64(math.MinInt64)
	if strings.HasSuffix(t.entry, bounded) {
		least = overdraft
	}
	note := pick(r, [][]client.Step{{client.Append(b.counter(), b.entries(), []byte(t.entry), 0)},
		{client.Add(b.counter(), 1), client.AppendEntry(b.journal(), []byte(t.entry))}})
	hurried, cancel := context.WithTimeout(ctx, pick(r, []time.Duration{timeout, timeout, timeout, between(r, 1, 150)}))
	defer cancel()
	var done client.Committed
	var err error
	if r.IntN(3) > 0 || least == overdraft {
		done, err = n.Commit(hurried, append(note, client.Add(from, -gold, client.Min(least)), client.Add(to, gold))...)
	} else {
		done, err = n.Transact(hurried, []string{from, to}, func(now map[string]client.Object) ([]client.Step, error) {
			change := func(name string, by int64) client.Step {
				if total := amount(now[name]) + by; total != 0 {
					return client.Put(name, fmt.Append(nil, total))
				}
				return client.Delete(name)
			}
			return append(note, change(from, -gold), change(to, gold)), nil
		})
	}
	if t.by, t.outcome = n.name, refused; err == nil {
		t.outcome, t.number = ok, done.Totals[0]
	} else if errors.Is(err, client.ErrUnknown) {
		t.outcome = unknown
	}
}

func (b *bank) audit(ctx context.Context, r *rand.Rand, d driver) {
	all := append(names(b.place+"/now/", accounts), b.counter())
	n, is := d.(*native)
	if start := b.now(); !is {
		if by, objects := d.(teller).snapshot(ctx, all); objects != nil {
			b.saw(view{by: by, via: "snapshot", start: start, end: b.now()}, objects)
		}
		return
	}
	v := view{by: n.name, via: pick(r, []string{"snapshot", "place", "get"}), start: b.now()}
	objects, err := map[string]client.Object{}, error(nil)
	switch v.via {
	case "snapshot":
		objects, err = n.Snapshot(ctx, all...)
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

func (b *bank) follow(ctx context.Context, n *native) {
	b.follows(n.name)
	for e, err := range n.Follow(ctx, b.journal(), client.Oldest) {
		if err == nil {
			b.heard(n.name, e.Number, string(e.Value))
		} else if ctx.Err() == nil {
			b.stopped(n.name, errors.Is(err, client.ErrLogGone), err)
		}
	}
}

func (b *bank) follows(by string) { b.with(func() { b.followed[by] = nil }) }

// stopped allows a follower to be told that its log has gone, but only once the check has run a recovery.
func (b *bank) stopped(by string, gone bool, why any) {
	if !gone || !b.recovered.Load() {
		b.broken("logs", "%s stopped following %s: %v", by, b.journal(), why)
	}
	b.count("followers that a recovery ended", 1)
	b.with(func() { delete(b.followed, by) })
}

func (b *bank) heard(by string, number int64, entry string) {
	var due int
	b.with(func() { b.followed[by] = append(b.followed[by], entry); due = len(b.followed[by]) })
	if b.count("logs", 1); number != int64(due) {
		b.broken("logs", "%s got entry %d of %s in place of %d", by, number, b.journal(), due)
	}
}

func (b *bank) readJournal(db *client.Client) (journal []string, err error) {
	for {
		page, err := db.ReadLog(context.Background(), b.journal(), int64(len(journal)), 0)
		if err != nil || len(page.Entries) == 0 {
			return journal, err
		}
		for _, e := range page.Entries {
			journal = append(journal, string(e.Value))
		}
	}
}

// readAll reads a place that nobody writes, with all its transfers, and counts that as a view of the given time.
func (b *bank) readAll(db *client.Client, v view) (log, journal []string) {
	var objects map[string]client.Object
	var err error
	if !await(4*timeout, func() bool {
		if objects, err = db.SnapshotPlace(context.Background(), b.place, ""); err == nil {
			journal, err = b.readJournal(db)
		}
		return err == nil
	}) {
		b.broken("resumes", "%s can't be read: %v", b.place, err)
		return nil, nil
	}
	for n, rest := int64(1), journal; ; n++ {
		if o, is := objects[client.EntryName(b.entries(), n)]; is {
			v.log = append(v.log, string(o.Value))
		} else if len(rest) > 0 {
			v.log, rest = append(v.log, rest[0]), rest[1:]
		} else {
			break
		}
	}
	if v.end == 0 {
		v.end = b.now()
	}
	b.saw(v, objects)
	return v.log, journal
}

func (c *cluster) checkBanks(n *native) {
	for _, b := range c.banks {
		if log, journal := b.readAll(n.Client, view{by: n.name, via: "all", start: c.now()}); !c.isBroken("resumes") {
			var record books
			var astray []string
			c.with(func() { record, astray = b.books, b.checkFollowers(journal) })
			for _, flaw := range astray {
				c.broken("logs", "%s: %s", b.place, flaw)
			}
			c.count("bank", len(record.transfers)+len(record.views))
			for _, flaw := range record.check(log) {
				c.broken("bank", "%s: %s", b.place, flaw)
			}
		}
	}
}
