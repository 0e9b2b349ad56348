package conformance

import (
	"cmp"
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

var rounds = flag.Int("rounds", 1, "how many times TestChurn takes each client's server away in each way")

// The objects of the churn test lie in one place. The last is a counter, and the first is also watched by itself.
const (
	prefix  = "{churn}/"
	objects = 4
	counter = objects - 1
)

func nameOf(object uint64) string { return fmt.Sprint(prefix, object) }

// TestChurn has clients in every language share objects while the servers that they use are taken away.
func TestChurn(t *testing.T) {
	t.Parallel()
	opts := options(6)
	opts.RTT = "a-b=10,b-c=20,a-c=30"
	c := clustertest.Start(t, opts)
	record := history.NewRecorder()
	load, stop := context.WithCancel(t.Context())
	var players []*player
	var playing, watching sync.WaitGroup
	defer playing.Wait()
	defer stop()
	for i, l := range languages {
		if slices.ContainsFunc(l.needs, func(program string) bool { _, err := exec.LookPath(program); return err != nil }) {
			continue // the other tests report it
		}
		l.prepare(t)
		d := l.start(t).connect(l.target("http", c.Servers()...), "region="+c.Servers()[i].Region)
		players = append(players, &player{driver: d, record: record, id: uint32(2 * i)})
	}
	for _, p := range players {
		p.watches = []*call{p.watch(&watching, "watch", nameOf(0), p.id, 1), p.watch(&watching, "watch_place", prefix, p.id+1, objects)}
		for range 4 {
			playing.Go(func() { p.play(load) })
		}
	}

	for range *rounds {
		for _, p := range players {
			s := p.server(c)
			check(t, s.Unplug())
			must(c.Add(t.Context(), s.Region))(t)
			check(t, c.WaitSettled(t.Context()))
		}
		for _, p := range players {
			s := p.server(c)
			s.Kill()
			must(c.Add(t.Context(), s.Region))(t)
			check(t, c.WaitSettled(t.Context()))
		}

		var leaving sync.WaitGroup
		for _, p := range players {
			s := p.server(c)
			must(c.Add(t.Context(), s.Region))(t)
			leaving.Go(func() { s.Terminate(waitLimit) })
		}
		leaving.Wait()

		// These restarts come within a second of each other. Each server must keep its votes across its own.
		check(t, c.WaitSettled(t.Context()))
		for _, p := range players {
			s := p.server(c)
			s.Kill()
			check(t, s.Start(t.Context()))
			check(t, c.WaitSettled(t.Context()))
		}
	}
	stop()
	playing.Wait()

	// Every watch must come to the last state, and a final read turns a lost write into a violation.
	for _, p := range players {
		for object := range uint64(objects) {
			p.call(history.Op{Kind: history.Get, Object: object}, "get")
		}
	}
	time.Sleep(watchLag)
	for _, p := range players {
		for _, w := range p.watches {
			p.do("cancel", "id="+w.id)
		}
		t.Logf("%s: %d calls; the slowest took %v", p.language.name, p.made.Load(), time.Duration(p.slowest.Load()))
	}
	watching.Wait()
	check(t, history.Check(record.History(), history.Options{}).Err())

	var adds int64
	for _, p := range players {
		adds += p.adds.Load()
	}
	if total := int64(number(players[0].do("get", "name="+nameOf(counter)).Get("value"))); total != adds {
		t.Errorf("the counter is %d after %d adds", total, adds)
	}
}

// watchLag is how long watches get to deliver the last state.
const watchLag = 2 * time.Second

// player is one client's part in the churn test.
type player struct {
	*driver
	record              *history.Recorder
	id                  uint32 // of its calls and its object's watch; its place's watch has the next
	space               string // of all its calls
	watches             []*call
	made, adds, slowest atomic.Int64
}

func (p *player) send(verb string, args ...string) *call {
	if p.space != "" {
		args = append(args, "space="+p.space)
	}
	return p.driver.send(verb, args...)
}

// server returns the running server that the player uses.
func (p *player) server(c *cluster.Cluster) (s *cluster.Server) {
	eventually(p.t, "the client has a server", func() bool {
		id := p.do("server").Get("id")
		s = c.ByID(id)
		return id != "" && s != nil && s.Running()
	})
	return s
}

func (p *player) play(ctx context.Context) {
	for ; ctx.Err() == nil && !p.t.Failed(); time.Sleep(rand.N(20 * time.Millisecond)) {
		op := history.Op{Object: rand.Uint64N(counter), Value: 1 + rand.Uint64N(1<<62)}
		written := value(fmt.Sprint(op.Value))
		switch rand.N(6) {
		case 0:
			op.Kind = history.Put
			p.call(op, "put", written)
		case 1:
			p.call(history.Op{Kind: history.Delete, Object: op.Object}, "delete")
		case 2, 3:
			if p.call(history.Op{Kind: history.Add, Object: counter, Base: 1}, "add", "delta=1").status == "ok" {
				p.adds.Add(1)
			}
		case 4:
			p.readPlace()
		default:
			if read := p.call(history.Op{Kind: history.Get, Object: op.Object}, "get"); read.Has("value") {
				op.Kind, op.Base = history.Swap, number(read.Get("value"))
				p.call(op, "put", written, "if_version="+read.Get("version"))
			} else {
				op.Kind = history.Create
				p.call(op, "put", written, "if=absent")
			}
		}
	}
}

// timed makes a call, which may not fail.
func (p *player) timed(op *history.Op, verb string, args ...string) answer {
	op.Client, op.Start = p.id, p.record.Now()
	a := p.send(verb, args...).next()
	op.End = p.record.At(a.at)
	p.made.Add(1)
	if took := op.End - op.Start; took > p.slowest.Load() {
		p.slowest.Store(took)
	}
	if a.status != "ok" && a.status != "condition_failed" {
		p.t.Errorf("%s: %s %v: %v", p.language.name, verb, args, a)
		op.Outcome = history.Unknown
	}
	return a
}

func (p *player) call(op history.Op, verb string, args ...string) answer {
	a := p.timed(&op, verb, append(args, "name="+nameOf(op.Object))...)
	switch {
	case op.Outcome == history.Unknown:
	case op.Kind == history.Add:
		op.Value, _ = strconv.ParseUint(a.Get("total"), 10, 64)
	case a.status == "condition_failed" && a.Has("value"):
		op.Outcome, op.Value = history.Conflict, number(a.Get("value"))
	case a.status == "condition_failed":
		op.Outcome = history.NotFound
	case op.Kind == history.Get:
		op = showing(op, a.Get("value"))
	}
	p.record.Record(op)
	return a
}

func (p *player) readPlace() {
	op := history.Op{Kind: history.Get}
	a := p.timed(&op, "get_place", "name="+prefix)
	for op.Object = 0; a.status == "ok" && op.Object < objects; op.Object++ {
		p.record.Record(showing(op, a.Get("@"+nameOf(op.Object))))
	}
}

// watch starts a watch of the first so many objects, and records it until it is cancelled.
func (p *player) watch(watching *sync.WaitGroup, verb, name string, id uint32, watched uint64) *call {
	whole := history.Op{Kind: history.Watch, Client: id, Start: p.record.Now()}
	w := p.send(verb, "name="+name)
	watching.Go(func() {
		update := history.Op{Kind: history.Update, Client: id, Start: whole.Start}
		a := <-w.lines
		for first := true; a.status == "event"; a, first = <-w.lines, false {
			update.End = p.record.At(a.at)
			for update.Object = 0; update.Object < watched; update.Object++ {
				if key := "@" + nameOf(update.Object); first || verb == "watch" || a.Has(key) {
					p.record.Record(showing(update, cmp.Or(a.Get(key), a.Get("value"))))
				}
			}
			update.Start = update.End
		}
		if a.status != "ok" {
			p.t.Errorf("%s: %s ended with %v", p.language.name, verb, a)
		}
		for whole.End = p.record.At(a.at); whole.Object < watched; whole.Object++ {
			p.record.Record(whole)
		}
	})
	return w
}

// showing completes a read or an event. No value of this test is empty.
func showing(op history.Op, hexValue string) history.Op {
	if hexValue == "" || hexValue == "-" {
		op.Outcome = history.NotFound
	} else {
		op.Value = number(hexValue)
	}
	return op
}

func number(hexValue string) uint64 {
	text, _ := hex.DecodeString(hexValue)
	if n, err := strconv.ParseUint(string(text), 10, 63); err == nil {
		return n
	}
	return history.Corrupt
}
