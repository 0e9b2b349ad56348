package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestLogCalls(t *testing.T) {
	t.Parallel()
	c, _ := startMarket(t, options(3))
	each(t, func(t *testing.T, l *language) {
		for name, test := range map[string]func(d *driver, log string){
			"entries": logEntries, "trims": logTrims, "gaps": logGaps, "bad input": badLogInput, "a burst": burstOfAppends,
		} {
			t.Run(name, func(t *testing.T) { test(l.joinMarket(t, c, "b"), fmt.Sprintf("name={é%x}/chat", rand.Uint64())) })
		}
	})
}

func logEntries(d *driver, log string) {
	all, ahead := d.send("follow", log), d.send("follow", log, "after=2")
	d.send("read_log", log).want("ok", "last=0", "-@1")
	d.do("put", log, value("an object"))
	large := strings.Repeat("x", api.MaxTransactionBytes-len(log)+len("name="))
	d.send("log_append", log, value(large)).want("ok", "number=1")
	d.send("commit", steps("add delta=7 "+log+"/gold", "append value= "+log, "append "+value("sold")+" "+log)...).want("ok", "totals=7 2 3")
	d.send("commit", steps("append "+value("never")+" "+log, "check if=absent "+log)...).want("condition_failed", "step=1", value("an object"))
	d.send("log_append", log, value("last")).want("ok", "number=4")
	all.wantEntries(1, large, "", "sold", "last")
	ahead.wantEntries(3, "sold", "last")
	d.send("read_log", log, "after=1", "limit=2").want("ok", "last=4", "-@1", "@2=", "@3="+hexOf("sold"), "-@4")
	if d.language.name != "csharp" { // which has no listings
		d.send("list_logs", strings.TrimSuffix(log, "chat")).want("ok", "names="+strings.TrimPrefix(log, "name="))
	}
	d.send("follow", log, "last=2").wantEntries(3, "sold", "last")
	d.send("read_log", log, "last=1").want("ok", "-@3", "@4="+hexOf("last"))
	d.send("read_log", log, "last=0").want("ok", "last=4", "-@4")

	d.do("cancel", "id="+ahead.id)
	ahead.want("ok")
	d.do("delete_log", log)
	all.want("log_gone")
	d.send("log_append", log, value("anew")).want("ok", "number=1")
	d.send("get", log).want("ok", value("an object"))
}

func logGaps(d *driver, log string) {
	for i, retention := range []string{"keep=9", "keep=9", "ttl=1", "keep=3"} {
		d.do("retain", log, retention)
		d.do("log_append", log, value(fmt.Sprint(i+1)))
	}
	eventually(d.t, "the entry has expired", func() bool { return !d.do("read_log", log).Has("@3") })
	f := d.send("follow", log, "after=0", "skip_gaps=1")
	f.wantEntries(2, "2")
	f.wantEntries(4, "4")
	d.send("follow", log, "after=2", "skip_gaps=1").wantEntries(4, "4")

	d.do("trim", log, "through=4")
	late := d.send("follow", log, "after=1", "skip_gaps=1")
	d.do("read_log", log)
	d.do("log_append", log, value("5"))
	f.wantEntries(5, "5")
	late.wantEntries(5, "5")
	d.do("delete_log", log)
	f.want("log_gone")
}

func logTrims(d *driver, log string) {
	d.do("retain", log, "keep=7", "ttl=1")
	d.send("read_log", log).want("ok", "last=0", "keep=7", "ttl=1")
	d.do("log_append", log, value("1"))
	eventually(d.t, "the entry has expired", func() bool { return !d.do("read_log", log).Has("@1") })
	d.do("retain", log, "keep=3")
	for _, text := range []string{"2", "3", "4", "5"} {
		d.do("log_append", log, value(text))
	}
	d.send("follow", log, "after=1").want("trimmed", "next=3")
	d.do("trim", log, "through=3")
	d.send("read_log", log, "after=0").want("trimmed", "next=4")
	d.send("follow", log).wantEntries(4, "4", "5")
	d.send("follow", log, "after=3").wantEntries(4, "4", "5")
}

func badLogInput(d *driver, log string) {
	for _, verb := range []string{"log_append", "read_log", "follow", "delete_log"} {
		d.send(verb, "name=").want("invalid")
		d.send(verb, log+"\x00").says("invalid", "zero byte")
		d.send(verb, "name="+strings.Repeat("n", api.MaxLogName+1)).says("invalid", "1 to 960 bytes")
	}
	d.send("log_append", log, value(strings.Repeat("x", api.MaxTransactionBytes))).says("invalid", "262144")
	d.send("retain", log, "keep=-1").want("invalid")
	d.send("trim", log, "through=-1").want("invalid")
	d.send("follow", log, "after=-2").want("invalid")
	d.send("read_log", log, "limit=-1").want("invalid")
	d.send("read_log", log).want("ok", "last=0")
	d.space = "default"
	for _, verb := range []string{"log_append", "read_log", "follow"} {
		d.send(verb, log).says("invalid", "no transactions")
	}
}

func burstOfAppends(d *driver, log string) {
	follower := d.send("follow", log)
	var calls []*call
	for i := range 1500 {
		calls = append(calls, d.send("log_append", log, value(strconv.Itoa(i))))
	}
	for i, c := range calls {
		c.want("ok", fmt.Sprint("number=", i+1))
		follower.wantEntries(i+1, strconv.Itoa(i))
	}
}

// TestAChatOutlastsServers has two clients append without awaiting, and follow. Every append must
// succeed, in its order, and both followers must have each entry once, under the number that its writer was told.
func TestAChatOutlastsServers(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		c, market := startMarket(t, spreadOut())
		load, stop := context.WithCancel(t.Context())
		var talking, listening sync.WaitGroup
		defer listening.Wait()
		defer talking.Wait()
		defer stop()
		players := []*player{{driver: l.joinMarket(t, c, "c")}, {driver: l.joinMarket(t, c, "b")}}
		var said sync.Map // values, by number
		heard := make([][]answer, len(players))
		for i, p := range players {
			follower := p.send("follow", chat, "after=0")
			listening.Go(func() {
				for a := follower.next(); a.Get("value") != hexOf("the end"); a = follower.next() {
					if heard[i] = append(heard[i], a); a.status != "event" {
						return
					}
				}
			})
			talking.Go(func() { p.talk(load, &said) })
		}
		strike(t, c, market, "{plaza}", players[0])
		stop()
		talking.Wait()
		count := players[0].made.Load() + players[1].made.Load()
		players[0].send("log_append", chat, value("the end")).want("ok", fmt.Sprint("number=", count+1))
		listening.Wait()
		for _, entries := range heard {
			for i, a := range entries {
				if want, _ := said.Load(i + 1); a.Get("number") != strconv.Itoa(i+1) || a.Get("value") != want {
					t.Fatalf("entry %d came as %v, want the value %v", i+1, a, want)
				}
			}
			if len(entries) != int(count) {
				t.Errorf("a follower had %d entries of %d", len(entries), count)
			}
		}
	})
}

func (p *player) talk(ctx context.Context, said *sync.Map) {
	for last := 0; ctx.Err() == nil && !p.t.Failed(); {
		var texts [8]string
		var calls [len(texts)]*call
		for i := range texts {
			texts[i] = fmt.Sprint(rand.Uint64())
			calls[i] = p.send("log_append", chat, value(texts[i]))
			time.Sleep(rand.N(4 * time.Millisecond))
		}
		for i, c := range calls {
			a := c.next()
			number, _ := strconv.Atoi(a.Get("number"))
			if _, twice := said.LoadOrStore(number, hexOf(texts[i])); a.status != "ok" || number <= last || twice {
				p.t.Errorf("the append after entry %d: %v", last, a)
			}
			last = number
			p.made.Add(1)
		}
	}
}

// TestCancelledEntriesAreReportedTruly cancels many appends, and commits that append and count, at random moments while servers stall.
// The log must then have every call that succeeded and none that was unavailable, in their order, and as many commits as were counted.
func TestCancelledEntriesAreReportedTruly(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = "a-b=20,b-c=40,a-c=60"
	each(t, func(t *testing.T, l *language) {
		c, _ := startMarket(t, opts)
		d := l.joinMarket(t, c, "a")
		var timers sync.WaitGroup
		defer timers.Wait()
		var calls []*call
		for round := range 8 {
			for i := range 60 {
				if stalled := c.Servers()[round/2%3]; i == 20 && round%2 == 0 {
					stalled.Pause()
					timers.Go(func() { time.Sleep(500 * time.Millisecond); stalled.Resume() })
				}
				verb, args := "log_append", []string{chat, value(strconv.Itoa(len(calls)))}
				if rand.N(6) == 0 {
					verb, args = "commit", steps("add delta=1 "+ball, "append "+strings.Join(args, " "))
				}
				made := d.send(verb, args...)
				if calls = append(calls, made); rand.N(2) == 0 {
					timers.Go(func() { time.Sleep(rand.N(300 * time.Millisecond)); d.send("cancel", "id="+made.id) })
				}
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			timers.Wait()
			d.do("trim", chat, "through=0") // which settles the unknown ones
		}
		follower := d.send("follow", chat, "after=0")
		d.do("log_append", chat, value("the end"))
		entry, commits, outcomes := follower.want("event"), 0, map[string]int{}
		for i, made := range calls {
			status, applied := made.next().status, entry.Get("value") == hexOf(strconv.Itoa(i))
			if outcomes[status]++; status != "unknown" && (status == "ok") != applied {
				t.Fatalf("%s ended as %s, and the log goes on with %v", made.line, status, entry)
			}
			if applied {
				if entry = follower.want("event"); strings.HasPrefix(made.line, "commit") {
					commits++
				}
			}
		}
		if t.Log(outcomes); entry.Get("value") != hexOf("the end") {
			t.Errorf("%v is out of order, or a repeat", entry)
		}
		d.send("add", ball, "delta=0").want("ok", fmt.Sprint("total=", commits))
	})
}
