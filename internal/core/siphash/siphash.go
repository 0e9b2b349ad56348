// Package siphash is SipHash-2-4 (Aumasson and Bernstein, 2012): a hash of which nobody
// can foresee any value, or find a collision, without its key.
//
// The standard library's hash/maphash won't do, since its seed can't be shared between processes.
package siphash

import "math/bits"

// Key is the 128 bits of a key, as two little-endian words.
type Key [2]uint64

// String hashes the bytes of s.
func (k Key) String(s string) uint64 {
	v, last := k.start(), uint64(len(s))<<56
	for ; len(s) >= 8; s = s[8:] {
		v = v.absorb(uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
			uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56)
	}
	for i := range len(s) {
		last |= uint64(s[i]) << (8 * i)
	}
	return v.finish(last)
}

// Words hashes words, as their little-endian bytes.
func (k Key) Words(words ...uint64) uint64 {
	v := k.start()
	for _, word := range words {
		v = v.absorb(word)
	}
	return v.finish(uint64(8*len(words)) << 56)
}

type state struct{ a, b, c, d uint64 }

func (k Key) start() state {
	return state{k[0] ^ 0x736f6d6570736575, k[1] ^ 0x646f72616e646f6d, k[0] ^ 0x6c7967656e657261, k[1] ^ 0x7465646279746573}
}

func (v state) absorb(word uint64) state {
	v.d ^= word
	v = v.rounds(2)
	v.a ^= word
	return v
}

func (v state) finish(last uint64) uint64 {
	v = v.absorb(last)
	v.c ^= 0xff
	v = v.rounds(4)
	return v.a ^ v.b ^ v.c ^ v.d
}

func (v state) rounds(n int) state {
	for range n {
		v.a, v.c = v.a+v.b, v.c+v.d
		v.b, v.d = bits.RotateLeft64(v.b, 13)^v.a, bits.RotateLeft64(v.d, 16)^v.c
		v.a, v.c = bits.RotateLeft64(v.a, 32)+v.d, v.c+v.b
		v.b, v.d = bits.RotateLeft64(v.b, 17)^v.c, bits.RotateLeft64(v.d, 21)^v.a
		v.c = bits.RotateLeft64(v.c, 32)
	}
	return v
}
