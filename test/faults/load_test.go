package faults

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// The objects of a load. Those from firstOwn are left to the test.
const (
	hotObject   = 0
	busyObjects = 64 // from 1
	firstOwn    = 1 << 20
	firstFresh  = 1 << 30
)

// traffic is operations a second, offered whether or not earlier ones have ended.
type traffic struct {
	clients   int
	size      int
	hotWrites int // and half as many reads
	mixed     int // gets, puts and deletes of the busy objects
	// fresh objects are written once each. On the others, the next write would
	// soon cover up a lost one.
	fresh int

	login []client.Option
}

func everyday() traffic {
	return sized(traffic{clients: 9, size: 512, hotWrites: 60, mixed: 100, fresh: 30},
		traffic{clients: 60, size: 4096, hotWrites: 500, mixed: 1000, fresh: 100})
}

// load keeps traffic going until finish.
type load struct {
	*record
	target   string
	login    []client.Option
	clients  []*client.Client
	answered atomic.Int64
	stop     func()
}

func startLoad(t *testing.T, target string, tr traffic) *load {
	t.Helper()
	l := &load{record: newRecord(t, tr.size), target: target, login: tr.login, clients: dialMany(t, target, tr.clients, tr.login...)}
	l.begin(tr)
	return l
}

// begin offers the traffic through the load's clients.
func (l *load) begin(tr traffic) {
	var fresh atomic.Uint64
	kinds := [...]history.Kind{history.Get, history.Get, history.Get, history.Get, history.Put, history.Put, history.Put, history.Delete}
	stops := []func(){
		l.offer(tr.hotWrites, func() (history.Kind, uint64) { return history.Put, hotObject }),
		l.offer(tr.hotWrites/2, func() (history.Kind, uint64) { return history.Get, hotObject }),
		l.offer(tr.mixed, func() (history.Kind, uint64) { return kinds[rand.N(len(kinds))], 1 + rand.Uint64N(busyObjects) }),
		l.offer(tr.fresh, func() (history.Kind, uint64) { return history.Put, firstFresh + fresh.Add(1) }),
	}
	l.stop = func() {
		var all sync.WaitGroup
		for _, stop := range stops {
			all.Go(stop)
		}
		all.Wait()
	}
	l.t.Cleanup(l.stop)
}

func dialMany(t *testing.T, target string, count int, login ...client.Option) (clients []*client.Client) {
	t.Helper()
	for i := range count {
		clients = append(clients, dial(t, target, append(slices.Clip(login), client.WithRegion(string(rune('a'+i%3))))...))
	}
	return clients
}

// laneRate is the most operations a second that one goroutine is asked to start. It
// takes its turn among those that it starts, and so gets only a small part of a core.
const laneRate = 10_000

// laneBatch is how many operations a lane starts before it lets them run. Otherwise a lane that is catching
// up floods Go's run queue, where the clients' readers then wait so long that the servers seem silent.
const laneBatch = 32

// offer starts operations at a steady rate. stop waits for those under way.
func (l *load) offer(rate int, next func() (history.Kind, uint64)) (stop func()) {
	var all sync.WaitGroup
	var stopped atomic.Bool
	began, lanes := time.Now(), (rate+laneRate-1)/laneRate
	for lane := range lanes { // the lanes take the schedule's operations in turn
		all.Go(func() {
			for n := lane; !stopped.Load(); time.Sleep(time.Millisecond) {
				for due := int(time.Since(began).Seconds() * float64(rate)); n < due && !stopped.Load(); n += lanes {
					db := l.clients[rand.N(len(l.clients))]
					all.Go(func() {
						if kind, object := next(); l.do(db, kind, object) == nil {
							l.answered.Add(1)
						}
					})
					if n/lanes%laneBatch == laneBatch-1 {
						runtime.Gosched()
					}
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		all.Wait()
	}
}

// flow waits until the load has had some more answers.
func (l *load) flow() {
	l.t.Helper()
	goal := l.answered.Load() + 100
	eventually(l.t, "the load to flow", func() error {
		if short := goal - l.answered.Load(); short > 0 {
			return fmt.Errorf("%d answers short", short)
		}
		return nil
	})
}

// finish requires that work goes on, then reads everything back and checks the history.
func (l *load) finish() {
	l.t.Helper()
	l.flow()
	l.stop()
	defer l.check()
	db := dial(l.t, l.target, l.login...)
	l.readBack(db)
	l.insist(db, history.Put, span(hotObject, 1+busyObjects)...)
}
