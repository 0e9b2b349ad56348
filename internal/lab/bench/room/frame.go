package room

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
)

// A frame is one write of a pose or a ball, one append or one trade. Frames are numbered from 1.
type frame struct {
	object uint32 // the player whose pose it is, or ballObject
	number uint32
	// The puts of all frames up to this one had ended before this frame's began. A writer doesn't wait
	// for its puts, so only those are sure to take effect earlier.
	after uint32
}

const ballObject, frameBytes = math.MaxUint32, 16

func (f frame) encode(size int) []byte { return f.stamp(make([]byte, size)) }

// stamp begins a value with a checksum of the rest, and the frame's three numbers.
func (f frame) stamp(value []byte) []byte {
	binary.LittleEndian.PutUint32(value[4:], f.object)
	binary.LittleEndian.PutUint32(value[8:], f.number)
	binary.LittleEndian.PutUint32(value[12:], f.after)
	binary.LittleEndian.PutUint32(value, api.Checksum(value[4:]))
	return value
}

func decode(value []byte) (f frame, whole bool) {
	if len(value) < frameBytes || binary.LittleEndian.Uint32(value) != api.Checksum(value[4:]) {
		return f, false
	}
	return frame{binary.LittleEndian.Uint32(value[4:]), binary.LittleEndian.Uint32(value[8:]), binary.LittleEndian.Uint32(value[12:])}, true
}

// A beat says when each frame of an object is due. Writers and watchers work it out alike, on any machine.
type beat struct{ first, hz float64 }

func (b beat) due(number uint32) float64 { return b.first + float64(number-1)/b.hz }

// from is the first frame that is due at or after a time.
func (b beat) from(at float64) uint32 { return uint32(max(math.Ceil((at-b.first)*b.hz), 0)) + 1 }

// underWay is the frames of one writer whose puts have not ended, in order.
type underWay struct {
	mu      sync.Mutex
	numbers []uint32
}

func (u *underWay) begin(object, number uint32) frame {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.numbers = append(u.numbers, number)
	return frame{object: object, number: number, after: u.numbers[0] - 1}
}

func (u *underWay) end(f frame) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.numbers = slices.DeleteFunc(u.numbers, func(n uint32) bool { return n == f.number })
}
