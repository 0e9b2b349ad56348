//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A chat is a log in a space with transactions. minutes.go checks what its clients are told.
type chat struct {
	*run
	name    string
	minutes // under run.recording
}

// openChats starts the load of three logs. One keeps all and shares a bank's place, one is trimmed by count, and one by age.
func (l *load) openChats() {
	for name, m := range map[string]minutes{"{bank0}/chat": {}, "{lobby}/chat": {keep: 300}, "whispers": {ttl: 6 * time.Second}} {
		m.anyAge = l.mostClocksWrong()
		h := &chat{l.run, name, m}
		l.chats = append(l.chats, h)
		l.spawn(6, 200*time.Millisecond, func(r *rand.Rand, _ driver, _ int) { h.say(r, pick(r, l.natives)) })
		l.spawn(2, 200*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
			n := pick(r, l.natives)
			h.read(n.Client, reading{by: n.name, after: pick(r, []int64{client.Oldest, r.Int64N(3000)}), start: h.now()}, 20)
		})
		for i, region := range regions {
			go h.follow(l.watching, l.dial("follower", region), time.Duration(i/2)*8*time.Second)
		}
	}
}

// say makes a burst of appends without waiting for each. Some callers give up while theirs is under way.
func (h *chat) say(r *rand.Rand, n *native) {
	var opts []client.WriteOption
	if h.keep > 0 {
		opts = append(opts, client.Keep(h.keep))
	} else if h.ttl > 0 {
		opts = append(opts, client.TTL(h.ttl))
	}
	var calls sync.WaitGroup
	b := burst{ordered: !strings.HasPrefix(n.name, "go-unordered"), appends: make([]transfer, 1+r.IntN(6))}
	for i := range b.appends {
		a, limit := &b.appends[i], pick(r, []time.Duration{timeout, timeout, timeout, timeout, between(r, 1, 150)})
		*a = transfer{by: n.name, entry: fmt.Sprint(r.Uint64()), start: h.now()}
		calls.Add(1)
		client.Go(context.Background(), func(ctx context.Context) {
			defer calls.Done()
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			var err error
			a.number, err = n.Append(ctx, h.name, []byte(a.entry), opts...)
			if a.end, a.outcome = h.now(), refused; err == nil {
				a.outcome = ok
			} else if errors.Is(err, client.ErrUnknown) {
				a.outcome = unknown
			}
			if h.count("appends "+a.outcome, 1); err != nil && limit == timeout && h.Overlap == 1 {
				h.broken("onefault", "%+v: %v", *a, err)
			}
		})
	}
	calls.Wait()
	h.with(func() { h.bursts = append(h.bursts, b) })
}

// read records one page. It returns the number to go on after, and whether there is more.
func (h *chat) read(db *client.Client, r reading, limit int) (after int64, more bool, err error) {
	page, err := db.ReadLog(context.Background(), h.name, r.after, limit)
	if r.entries, r.last = page.Entries, page.Last; r.end == 0 {
		r.end = h.now()
	}
	if trimmed, is := errors.AsType[*client.TrimmedError](err); is {
		r.trimmedTo, err = trimmed.Next, nil
	}
	if err != nil {
		return r.after, true, err
	}
	h.with(func() { h.readings = append(h.readings, r) })
	return r.upTo(), r.trimmedTo != 0 || r.upTo() < r.last, nil
}

// follow stalls now and then for so long, and goes on after each trim that it is told of.
func (h *chat) follow(ctx context.Context, n *native, stall time.Duration) {
	h.with(func() { h.followers = append(h.followers, n.name) })
	for after := int64(0); ; {
		for e, err := range n.Follow(ctx, h.name, after) {
			r := reading{by: n.name, followed: true, after: after, entries: []client.Entry{e}, end: h.now()}
			if trimmed, is := errors.AsType[*client.TrimmedError](err); is {
				r.trimmedTo, r.entries = trimmed.Next, nil
			} else if errors.Is(err, client.ErrLogGone) && await(timeout, h.hasBeenRecovered) {
				break // and it must still miss nothing
			} else if err != nil {
				if ctx.Err() == nil {
					h.broken("log", "%s stopped following %s: %v", n.name, h.name, err)
				}
				return
			}
			h.with(func() { h.readings = append(h.readings, r) })
			if after = r.upTo(); after%700 == 0 && time.Now().Add(stall).Before(h.calmAt) {
				time.Sleep(stall)
			}
		}
	}
}

func (h *chat) hasBeenRecovered() (has bool) {
	h.with(func() { has = h.Counts["fault: recover"]+h.Counts["waits that an operator ended"] > 0 })
	return has
}

// readAll goes through the log, and counts each page as a reading of the given time. It returns the last number.
func (h *chat) readAll(db *client.Client, r reading) int64 {
	var err error
	for more := true; more; {
		if !await(4*timeout, func() bool { r.after, more, err = h.read(db, r, 0); return err == nil }) {
			h.broken("resumes", "%s can't be read: %v", h.name, err)
			break
		}
	}
	return r.after
}

func (c *cluster) checkChats(n *native) {
	for _, h := range c.chats {
		last := h.readAll(n.Client, reading{by: n.name, start: c.now()})
		if c.isBroken("resumes") {
			return
		}
		var record minutes
		await(4*timeout, func() bool { c.with(func() { record = h.minutes }); return len(record.stragglers(last)) == 0 })
		c.count("log", len(record.bursts)+len(record.readings))
		for _, flaw := range record.check(last) {
			c.broken("log", "%s: %s", h.name, flaw)
		}
	}
}
