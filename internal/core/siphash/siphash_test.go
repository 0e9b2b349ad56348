package siphash

import "testing"

// The reference implementation's vectors: the key is the bytes 0 to 15, and a message the bytes from 0 on.
func TestReferenceVectors(t *testing.T) {
	key := Key{0x0706050403020100, 0x0f0e0d0c0b0a0908}
	const message = "\x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x0d\x0e\x0f"
	for length, want := range map[int]uint64{0: 0x726fdb47dd0e0e31, 1: 0x74f839c593dc67fd, 8: 0x93f5f5799a932462, 15: 0xa129ca6149be45e5} {
		if got := key.String(message[:length]); got != want {
			t.Errorf("%d bytes hash to %x, not %x", length, got, want)
		}
	}
	if got, want := key.Words(key[:]...), key.String(message); got != want {
		t.Errorf("two words hash to %x, and their bytes to %x", got, want)
	}
}
