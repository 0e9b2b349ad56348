// Package logqueue stands between a program and its log, so that a reader who has stalled or gone costs only lines.
// A server queues 1 MB of them, drops the rest, and later logs how many.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxBytes bounds the lines that are waiting. Further ones are dropped.
	maxBytes = 1 << 20
	// patience is how long a line is awaited if none is before it, so that a crash finds it written.
	patience = 10 * time.Millisecond
)

// Queue is an io.Writer of whole lines. It never fails.
type Queue struct {
	to     io.Writer
	onLoss func(lines int)

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	lost    int
	emptied chan struct{} // closed when the lines have been written; nil if there are none
}

// New returns a queue for a writer. onLoss is told of dropped lines once another has been written, and may log that.
func New(to io.Writer, onLoss func(lines int)) *Queue { return &Queue{to: to, onLoss: onLoss} }

// Write queues a line, or drops it.
func (q *Queue) Write(line []byte) (int, error) {
	if first := q.add(line); first {
		q.Flush(patience)
	}
	return len(line), nil
}

// Flush waits until every line has been written, but no longer than the limit.
func (q *Queue) Flush(limit time.Duration) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(limit):
		}
	}
}

func (q *Queue) add(line []byte) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(line) > maxBytes {
		q.lost++
		return false
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if first = q.emptied == nil; first {
		q.emptied = make(chan struct{})
		go q.drain()
	}
	return first
}

func (q *Queue) drain() {
	for line, ok := q.next(); ok; line, ok = q.next() {
		_, err := q.to.Write(line)
		if lost := q.noteWrite(err); lost > 0 {
			q.onLoss(lost)
		}
	}
}

func (q *Queue) next() (line []byte, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		close(q.emptied)
		q.lines, q.emptied = nil, nil
		return nil, false
	}
	line, q.lines = q.lines[0], q.lines[1:]
	q.bytes -= len(line)
	return line, true
}

// noteWrite returns the losses that can now be reported.
func (q *Queue) noteWrite(err error) (lost int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if err != nil {
		q.lost++
		return 0
	}
	lost, q.lost = q.lost, 0
	return lost
}
