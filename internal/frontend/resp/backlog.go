package resp

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/bufpool"
)

// A blocking client writes a whole pipeline before it reads a reply. If the server read nothing
// while it couldn't write, each would wait for the other once the sockets' buffers were full.
const (
	// stuckAfter is how long a write must have been blocked for the server to read ahead.
	stuckAfter = 50 * time.Millisecond
	// A backlog's memory is apart from the frontend's budget, or it would leave none for the commands in it.
	maxBacklog, maxBacklogs = 64 << 20, 128 << 20
	backlogChunk            = 64 << 10
)

// backlog is a connection's input, with what has been read ahead in front of it.
type backlog struct {
	conn io.Reader
	all  *atomic.Int64 // bytes in the frontend's backlogs

	mu      sync.Mutex
	changed sync.Cond // on mu
	chunks  [][]byte  // none is empty
	pass    *auth.Pass
	reading bool // a read of conn is under way
	writing bool
	ahead   bool // readAhead is running
	closed  bool
}

func newBacklog(conn io.Reader, all *atomic.Int64) *backlog {
	b := &backlog{conn: conn, all: all}
	b.changed.L = &b.mu
	return b
}

// Read is for the session's own goroutine. The connection's read deadline bounds it.
func (b *backlog) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.chunks) == 0 && b.reading {
		b.changed.Wait()
	}
	if len(b.chunks) == 0 {
		return b.read(p)
	}
	n := copy(p, b.chunks[0])
	if b.chunks[0] = b.chunks[0][n:]; len(b.chunks[0]) == 0 {
		b.chunks[0], b.chunks = nil, b.chunks[1:]
		b.give()
	}
	return n, nil
}

// read needs the mutex, and lets go of it meanwhile.
func (b *backlog) read(p []byte) (int, error) {
	b.reading = true
	b.mu.Unlock()
	n, err := b.conn.Read(p)
	b.mu.Lock()
	b.reading = false
	b.changed.Broadcast()
	return n, err
}

// during runs a write, and reads ahead at pass's expense if that is stuck. Writes come one at a time.
func (b *backlog) during(pass *auth.Pass, write func() error) error {
	b.setWriting(pass, true)
	defer b.setWriting(pass, false)
	defer time.AfterFunc(stuckAfter, b.readAhead).Stop()
	return write()
}

func (b *backlog) setWriting(pass *auth.Pass, writing bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pass, b.writing = pass, writing
	b.changed.Broadcast()
}

// readAhead leaves any error for the session's next read to meet again. Its last read may outlast the write.
func (b *backlog) readAhead() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ahead || !b.take() {
		return
	}
	b.ahead = true
	defer func() { b.ahead = false; b.give() }()
	buffer := make([]byte, backlogChunk)
	for b.writing && !b.closed {
		if b.reading {
			b.changed.Wait()
			continue
		}
		if _, ok := b.readChunk(buffer); !ok {
			return
		}
	}
}

// readMore reads ahead once, and returns how many bytes that brought.
func (b *backlog) readMore(pass *auth.Pass) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pass = pass; b.reading {
		return 0
	}
	buffer := bufpool.Get(backlogChunk)
	defer bufpool.Put(buffer)
	n, _ := b.readChunk(buffer)
	return n
}

// readChunk needs the mutex. It reports whether there may be more to read, and room for it.
func (b *backlog) readChunk(buffer []byte) (n int, ok bool) {
	if !b.take() { // before the read, whose bytes must be kept
		return 0, false
	}
	n, err := b.read(buffer)
	if last := len(b.chunks) - 1; n == 0 || b.closed {
		b.give()
	} else if last >= 0 && n <= cap(b.chunks[last])-len(b.chunks[last]) {
		b.chunks[last] = append(b.chunks[last], buffer[:n]...)
		b.give()
	} else {
		b.keep(buffer[:n])
	}
	return n, err == nil
}

// keep fills the last chunk, and begins another with the rest.
func (b *backlog) keep(bytes []byte) {
	if last := len(b.chunks) - 1; last >= 0 {
		room := cap(b.chunks[last]) - len(b.chunks[last])
		b.chunks[last], bytes = append(b.chunks[last], bytes[:room]...), bytes[room:]
	}
	b.chunks = append(b.chunks, append(make([]byte, 0, backlogChunk), bytes...))
}

// take reserves one chunk.
func (b *backlog) take() bool {
	if len(b.chunks) >= maxBacklog/backlogChunk || !b.pass.HoldBacklog(backlogChunk) {
		return false
	}
	if b.all.Add(backlogChunk) > maxBacklogs {
		b.give()
		return false
	}
	return true
}

func (b *backlog) give() {
	b.all.Add(-backlogChunk)
	b.pass.ReleaseBacklog(backlogChunk)
}

// close drops what is left, of which no command has begun.
func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range b.chunks {
		b.give()
	}
	b.chunks, b.closed = nil, true
}
