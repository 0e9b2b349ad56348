package outside

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// Cargo is what makes a copy of a shard large: values of 1 to 64 KB. A server
// cleans a segment of its log once most of it is overwritten.
// So most cargo is written again and again, and the rest only once.
const (
	stevedores  = 8
	stowedOneIn = 4
)

func isCargo(name string) bool { return strings.Contains(name, "/cargo/") }

func cargoSize(value int64) int { return 1 << 10 << (value % 7) }

func (l *load) cargo(i int) string { return fmt.Sprintf("%scargo/%d", l.prefix, i) }

func (l *load) haul() {
	workers := max(stevedores, *cargo/50)
	for w := range workers {
		next, pass := w, 0
		l.repeat(w, 20*time.Millisecond, func(d driver) {
			switch name := l.cargo(next); {
			case pass == 0:
				if l.do(d, put, name).outcome != ok {
					return
				}
			case next/workers%stowedOneIn == 0:
				l.do(d, get, name)
			default:
				l.do(d, anyOf([]kind{put, put, put, put, put, put, put, del}), name)
			}
			if next += workers; next >= *cargo {
				next, pass = w, pass+1
			}
		})
	}
	for i := range workers / 2 {
		l.repeat(i, 20*time.Millisecond, func(d driver) { l.do(d, get, l.cargo(rand.IntN(*cargo))) })
	}
	l.clients.Go(func() {
		for rest(l.running, 50*time.Millisecond) {
			l.getMany(l.hot(0), l.hot(1), l.cargo(rand.IntN(*cargo)), l.swept(rand.IntN(sweepers), rand.IntN(sweptNames)))
		}
	})
}

// oddSize is at, just under or just over a quarter step between powers of two, as buffers' sizes are. The most is 1 MiB.
func oddSize(value int64) int {
	r := rand.New(rand.NewPCG(uint64(value), 0))
	return min((4+r.IntN(4))<<(3+r.IntN(16))+r.IntN(3)-1, 1<<20)
}

// writeEverySize has a few objects that are fought over, and many that are seldom written, and so are moved by cleaning.
func (l *load) writeEverySize() {
	for i := range 16 {
		l.repeat(i, 15*time.Millisecond, func(d driver) {
			name := fmt.Sprintf("%shot/sized/%d", l.prefix, rand.IntN(anyOf([]int{3, 300})))
			l.do(d, anyOf([]kind{put, get}), name)
		})
	}
	for range 6 {
		l.repeat(0, 30*time.Millisecond, func(driver) { l.updateSized(fmt.Sprint("updated/", l.prefix, "sized/", rand.IntN(3))) })
	}
}

// updateSized sends values of every size through consensus. The value that a failed condition brings back must be whole.
func (l *load) updateSized(name string) {
	c, ctx := anyOf(l.natives), soon(l.t, 2*time.Second)
	var err error
	if rand.IntN(4) == 0 {
		_, err = c.Expire(ctx, name, time.Millisecond+rand.N(time.Second))
	} else {
		how := anyOf([]client.WriteOption{client.IfAbsent(), client.IfAbsent(), client.IfPresent(), client.KeepTTL(), client.TTL(time.Second)})
		_, err = c.Put(ctx, name, encode(name, l.numbers.Add(1)), how)
	}
	l.outcomeOf(err)
	if lost, failed := errors.AsType[*client.ConditionError](err); failed && lost.Found && decode(name, lost.Current.Value) == garbled {
		l.t.Errorf("%s holds %d bytes that nobody wrote: %.80q", name, len(lost.Current.Value), lost.Current.Value)
	}
}
