package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// The objects of one writer in TestOrder.
const (
	mixed   = iota // gets, puts and deletes
	score          // gets and adds
	avatar         // a stream of puts, which a client in another region watches
	written        // how many there are
)

// TestOrder has a client in each language make calls at frame rate without awaiting any, while its
// server stalls, dies and leaves. It is the only writer of its objects, so each answer is known beforehand.
func TestOrder(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		opts := options(6)
		opts.RTT = "a-b=20,b-c=40,a-c=60"
		c := clustertest.Start(t, opts)
		record := history.NewRecorder()
		connect := func(region string, id uint32) *player {
			return &player{driver: l.start(t).connect(l.target("http", c.Servers()...), "region="+region), record: record, id: id}
		}
		writer, watcher := connect("a", 1), connect("c", 2)
		var playing, watching sync.WaitGroup
		watch := watcher.watch(&watching, "watch_place", prefix, 3, written)
		load, stop := context.WithCancel(t.Context())
		defer playing.Wait()
		defer stop()
		playing.Go(func() { writer.playWithoutAwaiting(load) })

		for _, fault := range []func(*cluster.Server){
			func(s *cluster.Server) { s.Pause(); time.Sleep(700 * time.Millisecond); s.Resume() },
			func(s *cluster.Server) { s.Kill(); must(c.Add(t.Context(), s.Region))(t) },
			func(s *cluster.Server) { s.Terminate(waitLimit) },
		} {
			time.Sleep(time.Second)
			fault(writer.server(c))
			check(t, c.WaitSettled(t.Context()))
		}
		stop()
		playing.Wait()
		for object := range uint64(written) {
			watcher.call(history.Op{Kind: history.Get, Object: object}, "get")
		}
		time.Sleep(watchLag)
		watcher.do("cancel", "id="+watch.id)
		watching.Wait()
		check(t, history.Check(record.History(), history.Options{CallOrder: true}).Err())
	})
}

func (p *player) playWithoutAwaiting(ctx context.Context) {
	var answers sync.WaitGroup
	defer answers.Wait()
	var model [written]uint64
	start := func(op history.Op, verb string, args ...string) {
		op.Client, op.Start = p.id, p.record.Now()
		c, want := p.send(verb, append(args, "name="+nameOf(op.Object))...), model[op.Object]
		answers.Go(func() {
			a := c.next()
			switch op.End = p.record.At(a.at); {
			case a.status != "ok":
				p.t.Errorf("%s: %v", c.line, a)
				op.Outcome = history.Unknown
			case op.Kind == history.Get:
				op = showing(op, a.Get("value"))
			case op.Kind == history.Add:
				op.Value = number(hexOf(a.Get("total")))
			}
			if p.record.Record(op); op.Value != want && !p.t.Failed() {
				p.t.Errorf("%s: got %v, want %d", c.line, a, want)
			}
		})
	}
	put := func(object, frame uint64) {
		model[object] = frame
		args := []string{value(fmt.Sprint(frame))}
		if rand.N(2) == 0 {
			args = append(args, "ttl=600000")
		}
		start(history.Op{Kind: history.Put, Object: object, Value: frame}, "put", args...)
	}
	for frame := uint64(1); ctx.Err() == nil && !p.t.Failed(); frame++ {
		time.Sleep(16 * time.Millisecond)
		put(avatar, frame)
		switch rand.N(6) {
		case 0:
			model[mixed] = 0
			start(history.Op{Kind: history.Delete, Object: mixed}, "delete")
		case 1, 2:
			put(mixed, frame)
		case 3, 4:
			delta := 1 + rand.Uint64N(1<<40)
			model[score] += delta
			start(history.Op{Kind: history.Add, Object: score, Base: delta}, "add", fmt.Sprint("delta=", delta))
		}
		start(history.Op{Kind: history.Get, Object: rand.Uint64N(written)}, "get")
	}
}
