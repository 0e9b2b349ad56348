package history

import (
	"slices"
	"sync"
	"time"
)

// Operations are kept in chunks so that recording never stalls a client
// while a huge slice is copied to grow it.
const recorderChunk = 1024

// Recorder collects operations from many goroutines, at 56 bytes each.
type Recorder struct {
	began time.Time
	// Clients are spread over many locks. Behind a single one, a goroutine that
	// is descheduled or made to help the collector holds up all the others.
	stripes [64]stripe
}

type stripe struct {
	mu     sync.Mutex
	chunks [][]Op
}

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder { return &Recorder{began: time.Now()} }

// Now is the time to put in an Op. Take Start before sending the request and
// End after getting the answer.
func (r *Recorder) Now() int64 { return r.At(time.Now()) }

// At converts a reading of time.Now. The result is close to Unix nanoseconds,
// but follows the monotonic clock, so a step of the wall clock can't reorder
// operations.
func (r *Recorder) At(t time.Time) int64 { return r.began.UnixNano() + int64(t.Sub(r.began)) }

// Record adds a finished operation. A write that is abandoned must be recorded
// too, as Unknown, or a read of its value will look invented.
func (r *Recorder) Record(op Op) {
	s := &r.stripes[op.Client%uint32(len(r.stripes))]
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == recorderChunk {
		s.chunks = append(s.chunks, make([]Op, 0, recorderChunk))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, op)
}

// History copies what has been recorded so far. Before merging it with other
// machines' histories, set its Clocks to this machine's one Clock.
func (r *Recorder) History() History {
	var chunks [][]Op
	for i := range r.stripes {
		s := &r.stripes[i]
		s.mu.Lock()
		defer s.mu.Unlock() // all are held together, so the copy is of one moment
		chunks = append(chunks, s.chunks...)
	}
	return History{Ops: slices.Concat(chunks...)}
}
