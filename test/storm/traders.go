//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A trader is a headset that watches a bank while it makes transfers there, and takes part in the chats. It also has objects of its own in that bank:
//
//	PLACE/now/NAME/0, 1     put together by commits
//	PLACE/now/NAME/2, 3, 4  put by some of those commits, and alone
//
// It puts rising numbers there, and awaits none before the next. stamps.go checks that they only rise.
type trader struct {
	*headset
	bank   *bank
	stamps *stamps // under run.recording
	stamp  int64
}

const ownObjects = 5

func (t *trader) own() []string { return names(t.bank.place+"/now/"+t.name+"/", ownObjects) }

// openTraders starts a client of each language. Each seed gives them other regions, banks and deadlines.
func (l *load) openTraders() {
	if l.TLS {
		l.renewToken()
	}
	dice, theirs := rand.New(rand.NewPCG(l.Seed, 1)), []*bank{{run: l.run, place: "{lobby}", traders: true}, {run: l.run, place: "{fair}", traders: true}}
	l.banks = append(l.banks, theirs...)
	for _, language := range languages {
		h := l.startHeadset(language, pick(dice, regions), pick(dice, []time.Duration{timeout, 4 * timeout}))
		l.headsets = append(l.headsets, h)
		t := &trader{headset: h, bank: pick(dice, theirs), stamps: &l.stamps}
		t.watch()
		every := func(n int, pause time.Duration, step func(*rand.Rand)) {
			l.spawn(n, pause/time.Duration(l.Slower), func(r *rand.Rand, _ driver, _ int) { step(r) })
		}
		every(2, 150*time.Millisecond, t.transfer)
		every(1, 150*time.Millisecond, t.putStamps)
		every(2, 150*time.Millisecond, t.audit)
		for _, chat := range l.chats {
			every(2, 200*time.Millisecond, func(r *rand.Rand) { h.say(r, chat) })
			go h.follow(chat)
			go h.follow(chat, "skip_gaps=1")
		}
		go h.followMayfly()
	}
	for _, chat := range l.chats {
		go chat.follow(l.watching, l.dial("routed follower", "c", client.WithRouting()), 0)
	}
	l.breedMayflies()
}

func (t *trader) transfer(r *rand.Rand) {
	b, pair, gold := t.bank, r.Perm(accounts), 1+r.Int64N(4)
	entry := fmt.Sprint(pair[0], pair[1], gold, r.Uint64())
	t.start(r, func(l line) {
		t.with(func() {
			b.transfers = append(b.transfers, transfer{t.name, entry, l.outcome(), l.number("totals"), l.start, l.end})
		})
	}, "commit", steps("add delta=1 name="+b.counter(), "append name="+b.journal()+" "+valueArg(entry),
		fmt.Sprint("add delta=", -gold, " name=", b.account(pair[0])), fmt.Sprint("add delta=", gold, " name=", b.account(pair[1])))...)()
}

// readJournal returns a bank's first so many transfers. If exact, it must have no more.
func (b *bank) readJournal(db *client.Client, count int64, exact bool) (log []string) {
	var page client.LogPage
	var err error
	complete := await(4*timeout, func() bool {
		page, err = db.ReadLog(context.Background(), b.journal(), int64(len(log)), 0)
		for _, e := range page.Entries {
			log = append(log, string(e.Value))
		}
		return err == nil && int64(len(log)) >= count
	})
	if !complete || exact && page.Last != count {
		b.broken("bank", "%s has %d of %d entries after %d transfers: %v", b.journal(), len(log), page.Last, count, err)
	}
	return log[:min(int64(len(log)), count)]
}

func (t *trader) putStamps(r *rand.Rand) {
	for range 1 + r.IntN(6) {
		t.stamp++
		stamp, own := t.stamp, t.own()
		written := []string{pick(r, own[2:])}
		verb, args := "put", []string{"name=" + written[0], valueArg(stamp)}
		if r.IntN(3) == 0 {
			written = slices.DeleteFunc(own, func(name string) bool { return name > t.own()[1] && r.IntN(3) == 0 })
			var puts []string
			for _, i := range r.Perm(len(written)) {
				puts = append(puts, "put name="+written[i]+" "+valueArg(stamp))
			}
			verb, args = "commit", steps(puts...)
		}
		defer t.start(r, func(l line) {
			t.with(func() {
				for _, name := range written {
					t.stamps.puts = append(t.stamps.puts, sighting{t.name, l.outcome(), name, stamp, l.start, l.end})
				}
			})
		}, verb, args...)()
	}
}

func (t *trader) audit(r *rand.Rand) {
	b, verb := t.bank, pick(r, []string{"snapshot", "snapshot", "get_place", "snapshot_place", "get_many", "get"})
	read := slices.Concat(names(b.place+"/now/", accounts), t.own(), []string{b.counter()})
	if verb == "get" || verb == "get_many" && t.language == "csharp" {
		verb, read = "get", []string{pick(r, read[accounts:])}
	}
	args := []string{"name=" + strings.Join(read, ",")}
	if strings.HasSuffix(verb, "place") {
		args = []string{"name=" + b.place + "/now/", "prefix=" + b.place + "/now/"}
	}
	t.start(nil, func(l line) {
		if verb == "get" {
			l.Set("@"+read[0], l.Get("value"))
		}
		if objects := l.objects(); l.status == ok {
			for _, name := range read {
				objects[name] += 0
			}
			if t.saw(verb, l, objects); verb != "get" && verb != "get_many" {
				t.sawWhole(verb, l, objects)
			}
		}
	}, verb, args...)()
}

func (t *trader) watch() {
	objects := map[string]int64{}
	t.send(func(l line) {
		if l.status != "event" {
			t.broken("watch", "%s's watch of a bank ended: %v", t.name, l)
			return
		}
		maps.Copy(objects, l.objects())
		t.saw("watch", l, l.objects())
		t.sawWhole("watch", l, objects)
	}, "watch_place", "prompt=1", "name="+t.bank.place+"/now/")
}

func (t *trader) saw(via string, l line, objects map[string]int64) {
	t.with(func() {
		for name, n := range objects {
			if len(name) > len(t.bank.account(0)) {
				t.stamps.reads = append(t.stamps.reads, sighting{t.name, via, name, n, l.start, l.end})
			}
		}
	})
}

func (t *trader) sawWhole(via string, l line, objects map[string]int64) {
	v := view{by: t.name, via: via, count: objects[t.bank.counter()], start: l.start, end: l.end}
	for i := range v.gold {
		v.gold[i] = objects[t.bank.account(i)]
	}
	if own := t.own(); objects[own[0]] != objects[own[1]] {
		t.broken("bank", "%s's %s at %v has part of a commit: %v", t.name, via, l.end, objects)
	}
	t.with(func() { t.bank.views = append(t.bank.views, v) })
}

// say is like a chat's. Its pauses put some appends in one request, and some in a chain of requests.
func (h *headset) say(r *rand.Rand, c *chat) {
	b := burst{ordered: true, appends: make([]transfer, 1+r.IntN(10))}
	defer h.with(func() { c.bursts = append(c.bursts, b) })
	for i := range b.appends {
		entry := fmt.Sprint(r.Uint64())
		args := []string{"name=" + c.name, valueArg(entry)}
		if c.keep > 0 {
			args = append(args, fmt.Sprint("keep=", c.keep))
		} else if c.ttl > 0 {
			args = append(args, fmt.Sprint("ttl=", c.ttl.Milliseconds()))
		}
		defer h.start(r, func(l line) {
			b.appends[i] = transfer{h.name, entry, l.outcome(), l.number("number"), l.start, l.end}
		}, "log_append", args...)()
		time.Sleep(pick(r, []time.Duration{0, between(r, 1, 30)}))
	}
}

// follow counts a gap that it has asked to skip as a trim that it was told of.
func (h *headset) follow(c *chat, skipGaps ...string) {
	name := fmt.Sprint(h.name, skipGaps)
	h.with(func() { c.followers = append(c.followers, name) })
	for after, going := int64(0), true; going; {
		_, ended := h.send(func(l line) {
			if next := l.number("number"); skipGaps != nil && next > after+1 {
				h.with(func() {
					c.readings = append(c.readings, reading{by: name, followed: true, after: after, trimmedTo: next, end: l.end})
				})
				after = next - 1
			}
			r := reading{by: name, followed: true, after: after, trimmedTo: l.number("next"), end: l.end}
			if l.status == "event" {
				r.entries = []client.Entry{{Number: l.number("number"), Value: []byte(l.text("value"))}}
			} else if going = l.status == "trimmed" || l.status == "log_gone" && await(timeout, c.hasBeenRecovered); !going {
				h.broken("log", "%s stopped following %s: %v", h.name, c.name, l)
			}
			h.with(func() { c.readings = append(c.readings, r) })
			after = r.upTo()
		}, "follow", append(skipGaps, "name="+c.name, fmt.Sprint("after=", after))...)
		<-ended
	}
}

// The mayfly is a log that is deleted and begun again every few seconds. Its entries say which of its lives they belong to.
const mayfly = "{lobby}/mayfly"

func (l *load) breedMayflies() {
	life := 0
	l.spawn(1, 50*time.Millisecond/time.Duration(l.Slower), func(r *rand.Rand, _ driver, _ int) {
		ctx, n := context.Background(), l.natives[0]
		if n.Append(ctx, mayfly, fmt.Append(nil, life)); r.IntN(20) == 0 {
			await(time.Hour, func() bool { return n.DeleteLog(ctx, mayfly) == nil || l.stopped.Load() })
			life++
		}
	})
}

// followMayfly requires that no follower goes from one life to the next without being told.
func (h *headset) followMayfly() {
	for going := true; going; {
		last := line{}
		_, ended := h.send(func(l line) {
			fits := l.status == "event" && l.number("number") == last.number("number")+1 && (last.status == "" || l.text("value") == last.text("value"))
			if h.count("mayfly", 1); !fits && l.status != "log_gone" {
				h.broken("mayfly", "%s followed %s from %v to %v", h.name, mayfly, last, l)
				going = false
			}
			last = l
		}, "follow", "name="+mayfly, "after=0")
		<-ended
	}
}

func (c *cluster) checkStamps() {
	var record stamps
	c.with(func() { record = c.stamps })
	c.count("stamps", len(record.puts)+len(record.reads))
	for _, flaw := range record.check() {
		c.broken("stamps", "%s", flaw)
	}
}
