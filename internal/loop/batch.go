package loop

import (
	"sync"
	"sync/atomic"
)

// scratch is what one goroutine reuses from one connection to the next, so that an idle one holds no buffer.
type scratch struct {
	bytes  []byte
	pieces [][]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// batch reads some connections, or writes them. That touches only one half of one
// connection at a time, so other goroutines can take a part.
type batch struct {
	conns   []*Conn
	io      func(*Conn, *scratch)
	taken   atomic.Int32
	helping sync.WaitGroup
}

// start reports whether any helper is at work.
func (b *batch) start(conns []*Conn, io func(*Conn, *scratch), helpers int) bool {
	b.conns, b.io = conns, io
	b.taken.Store(0)
	for range helpers {
		b.helping.Go(b.work)
	}
	return helpers > 0
}

func (b *batch) work() {
	s := scratches.Get().(*scratch)
	for i := int(b.taken.Add(1)); i <= len(b.conns); i = int(b.taken.Add(1)) {
		b.io(b.conns[i-1], s)
	}
	scratches.Put(s)
}

// finish does what is left, and then visits each connection. It leaves conns empty, for reuse.
func (b *batch) finish(then func(*Conn)) {
	b.work()
	b.helping.Wait()
	for _, c := range b.conns {
		then(c)
	}
	clear(b.conns)
	b.conns = b.conns[:0]
}
