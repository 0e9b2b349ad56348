package frame

import (
	"encoding/binary"
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
)

// Response.packed has changes of a place's objects, in little more than their values' bytes. proto/client.proto has the format.

// The flags in the head of a packed entry, below its number.
const (
	hasSize    = 1 << iota // otherwise the value is as long as the one before
	hasCount               // the version goes on with eight more bytes, sent as a varint
	isVerbatim             // the version has none of the usual form
	flagBits   = iota
)

// The usual version has a time, four zero bytes, the write's id, two bytes of ones, and perhaps a count.
const (
	idStart, idEnd = 12, 26
	plainVersion   = 28
	countedVersion = plainVersion + 8
	// maxExact bounds the numbers that are packed, so that JavaScript can add them.
	maxExact = 1 << 52
)

var errPacked = fmt.Errorf("%w: bad packed entries", ErrMalformed)

// Packer makes Response.packed. The zero Packer is ready.
type Packer struct {
	Bytes []byte

	sum  uint32
	time uint64
	size int
}

func usual(version []byte) bool {
	be := binary.BigEndian
	return (len(version) == plainVersion || len(version) == countedVersion && be.Uint64(version[plainVersion:]) < maxExact) &&
		be.Uint64(version) < maxExact && be.Uint32(version[8:]) == 0 && be.Uint16(version[idEnd:]) == 0xffff
}

// Add appends an entry. sum is the value's checksum, as its writer made it.
func (p *Packer) Add(number uint32, version, value []byte, sum uint32) {
	if p.Bytes == nil {
		p.Bytes = make([]byte, 4, 256)
	}
	head := uint64(number) << flagBits
	if len(value) != p.size {
		head |= hasSize
	}
	if !usual(version) {
		head |= isVerbatim
	} else if len(version) == countedVersion {
		head |= hasCount
	}
	b := binary.AppendUvarint(p.Bytes, head)
	if head&isVerbatim != 0 {
		b = append(binary.AppendUvarint(b, uint64(len(version))), version...)
	} else {
		time := binary.BigEndian.Uint64(version)
		b, p.time = append(binary.AppendVarint(b, int64(time-p.time)), version[idStart:idEnd]...), time
	}
	if head&hasCount != 0 {
		b = binary.AppendUvarint(b, binary.BigEndian.Uint64(version[plainVersion:]))
	}
	if head&hasSize != 0 {
		b = binary.AppendUvarint(b, uint64(len(value)))
	}
	p.Bytes, p.size, p.sum = append(b, value...), len(value), addSum(p.sum, sum)
	binary.BigEndian.PutUint32(p.Bytes, p.sum)
}

func addSum(total, sum uint32) uint32 { return 31*total + sum }

// Unpack calls each for the entries of Response.packed. It only lends the bytes.
// If it fails, none of them may be used. It fails with ErrDamaged if some value isn't as its writer made it.
func Unpack(packed []byte, each func(number uint64, version, value []byte)) error {
	in := cursor{rest: packed}
	want, sum := in.take(4), uint32(0)
	var time, size uint64
	var room [countedVersion]byte
	for len(in.rest) > 0 {
		head := in.number()
		var version []byte
		if head&isVerbatim != 0 {
			version = in.take(in.number())
		} else {
			step := in.number()
			time += step>>1 ^ -(step & 1)
			version = append(binary.BigEndian.AppendUint64(room[:0], time), 0, 0, 0, 0)
			if version = append(append(version, in.take(idEnd-idStart)...), 0xff, 0xff); head&hasCount != 0 {
				version = binary.BigEndian.AppendUint64(version, in.number())
			}
		}
		if head&hasSize != 0 {
			size = in.number()
		}
		value := in.take(size)
		sum = addSum(sum, api.Checksum(value))
		each(head>>flagBits, version, value)
	}
	if in.short {
		return errPacked
	} else if sum != binary.BigEndian.Uint32(want) {
		return ErrDamaged
	}
	return nil
}

// cursor reads bytes that may end too soon.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n uint64) (b []byte) {
	if n > uint64(len(c.rest)) {
		c.rest, c.short = nil, true
		return nil
	}
	b, c.rest = c.rest[:n:n], c.rest[n:]
	return b
}

func (c *cursor) number() uint64 {
	v, n := binary.Uvarint(c.rest)
	if n <= 0 {
		c.rest, c.short = nil, true
		return 0
	}
	c.rest = c.rest[n:]
	return v
}

// DigestBytes is the size of the seed in Request.held, and of each digest.
const DigestBytes = 8

// Digest stands for a version of an object in Request.held. It is 64-bit FNV-1a, from the seed on.
func Digest(seed uint64, name string, version []byte) uint64 {
	const prime = 0x100000001b3
	for i := range len(name) {
		seed = (seed ^ uint64(name[i])) * prime
	}
	for i := range len(version) {
		seed = (seed ^ uint64(version[i])) * prime
	}
	return seed
}
