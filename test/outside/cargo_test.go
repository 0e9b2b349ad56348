package outside

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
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
