package load

import (
	"encoding/binary"
	"math/bits"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// A value is a checksum of the rest (4 bytes), its object (4), its id (8), and noise.
//
// An id is the writer's region (4 bits), a random number that the generator
// drew when it started (28), and a count (32). So ids differ across machines
// and runs with no agreement.
const (
	regionShift     = 60
	preloadedRegion = workload.MaxRegions
)

func firstID(region int, random uint32) uint64 {
	return uint64(region)<<regionShift | uint64(random>>4)<<32
}

func newValue(object int, id uint64, size int) []byte {
	value := bufpool.Get((size + 7) &^ 7)
	binary.LittleEndian.PutUint32(value[4:], uint32(object))
	binary.LittleEndian.PutUint64(value[8:], id)
	state := mix(id)
	for rest := value[workload.MinValue:]; len(rest) >= 8; rest = rest[8:] {
		state += 0x9e3779b97f4a7c15
		binary.LittleEndian.PutUint64(rest, mix(state))
	}
	value = value[:size]
	binary.LittleEndian.PutUint32(value, api.Checksum(value[4:]))
	return value
}

// identify fails unless the value is whole, and was written to that object.
func identify(object int, value []byte) (id uint64, ok bool) {
	if len(value) < workload.MinValue ||
		binary.LittleEndian.Uint32(value) != api.Checksum(value[4:]) ||
		binary.LittleEndian.Uint32(value[4:]) != uint32(object) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(value[8:]), true
}

// mix scrambles a number with one multiplication.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^0xa0761d6478bd642f, x^0xe7037ed1a0b428db)
	return high ^ low
}
