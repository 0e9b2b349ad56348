package resp

import (
	"cmp"
	"iter"
	"sync"
	"time"
)

// rivals has a line for each key over which this server's transactions are contending. Only one of them can win in a round trip,
// so they try in the order in which they came. The key's sequencer shares the wins among the servers (update/turns.go).
//
// Invariant: a transaction joins one line at most, so none waits for another that waits for it.
type rivals struct {
	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	turn   chan struct{} // full while one has it
	length int
}

// join waits until the deadline for the turn of a key. That is one of the keys that has a line, or else lost, unless that is empty.
// It returns nil if there is no line to join. Otherwise leave must be called, whether or not the turn has come.
func (r *rivals) join(keys iter.Seq[string], lost string, deadline time.Time) (leave func()) {
	key, l := r.find(keys, lost)
	if l == nil {
		return nil
	}
	hasTurn := false
	select {
	case l.turn <- struct{}{}:
		hasTurn = true
	case <-time.After(time.Until(deadline)):
	}
	return func() {
		if hasTurn {
			<-l.turn
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if l.length--; l.length == 0 {
			delete(r.lines, key)
		}
	}
}

func (r *rivals) find(keys iter.Seq[string], lost string) (key string, _ *line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key = lost
	for other := range keys {
		if r.lines[other] != nil && r.lines[key] == nil {
			key = other
		}
	}
	if key == "" {
		return "", nil
	}
	if r.lines == nil {
		r.lines = map[string]*line{}
	}
	r.lines[key] = cmp.Or(r.lines[key], &line{turn: make(chan struct{}, 1)})
	r.lines[key].length++
	return key, r.lines[key]
}
