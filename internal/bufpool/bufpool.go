// Package bufpool reuses the buffers in which values pass through a server, so that they make no garbage.
//
// A buffer has one owner, who may Put it once. Bytes that are passed to a function or a callback
// are lent until that call returns, and whoever needs them for longer makes a copy. An owner that
// never calls Put only leaves the buffer to the garbage collector.
//
// Invariant: Put poisons the buffer, in production too. So a value that is used after Put fails
// its checksum, whether or not the buffer has been taken again.
package bufpool

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// Capacities run from 1<<minShift to 1<<maxShift, with four for each doubling.
	minShift, maxShift = 6, 24

	// Put changes the last byte, and one in every poisonEvery.
	poisonEvery = 1 << 10
)

// pools hold a pointer to each buffer's first byte, since putting a slice in an interface would allocate.
var pools [4*(maxShift-minShift) + 1]sync.Pool

// class returns the pool with the least capacity that holds size.
func class(size int) (index, capacity int) {
	if size <= 1<<minShift {
		return 0, 1 << minShift
	}
	shift := bits.Len(uint(size-1)) - 3
	quarters := (size-1)>>shift + 1 // from 5 to 8
	return 4*(shift+2-minShift) + quarters - 4, quarters << shift
}

// Get returns a buffer of the given length. Its contents are arbitrary.
func Get(size int) []byte {
	index, capacity := class(size)
	if index >= len(pools) {
		return make([]byte, size)
	}
	if first, ok := pools[index].Get().(*byte); ok {
		return unsafe.Slice(first, capacity)[:size]
	}
	return make([]byte, size, capacity)
}

// Clone copies b into a buffer. An empty b needs none, and gives nil.
func Clone(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return append(Get(len(b))[:0], b...)
}

// Grow returns b with room for n more bytes. If it has to move b, it puts the old buffer.
func Grow(b []byte, n int) []byte {
	if n <= cap(b)-len(b) {
		return b
	}
	defer Put(b)
	return append(Get(max(len(b)+n, 2*len(b)))[:0], b...)
}

// Put takes a buffer to which nobody may still refer. It may be nil.
func Put(b []byte) {
	for i := len(b) - 1; i >= 0; i -= poisonEvery {
		b[i]++
	}
	if index, capacity := class(cap(b)); capacity == cap(b) && index < len(pools) {
		pools[index].Put(unsafe.SliceData(b))
	}
}

// Shared is a buffer with several owners, none of whom may change it. It is put when all have released it.
type Shared struct {
	bytes  []byte
	others atomic.Int32
}

// Share makes the owner of b the first owner of a Shared.
func Share(b []byte) *Shared { return &Shared{bytes: b} }

// Has reports whether b is the buffer's bytes, all of them. s may be nil.
func (s *Shared) Has(b []byte) bool {
	return s != nil && len(b) == len(s.bytes) && unsafe.SliceData(b) == unsafe.SliceData(s.bytes)
}

// Hold adds an owner, and returns the bytes.
func (s *Shared) Hold() []byte {
	s.others.Add(1)
	return s.bytes[:len(s.bytes):len(s.bytes)]
}

// Release is Put for one owner. s may be nil.
func (s *Shared) Release() {
	if s != nil && s.others.Add(-1) == -1 {
		Put(s.bytes)
	}
}
