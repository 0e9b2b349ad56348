package auth

import (
	"crypto/rand"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// A packet's nonce has its sender's series, its number in that series, and then random bytes. A receiver takes each
// number once, so a recording of gossip can't be played to it again. That needs no agreement on the time.
const (
	nonceSize             = chacha20poly1305.NonceSizeX
	seriesSize, countSize = 8, 4

	// A sender that has heard nothing for this long begins a new series. Its numbers may have gone back with its machine's memory.
	unheardFor = 3 * time.Second
	// maxSeries bounds each half of those that a receiver remembers.
	maxSeries = 8192
)

// SecureGossip seals every packet, and drops those that no gossip key opens, or that have come before.
// It is for one reader at a time.
func (r *Keyring) SecureGossip(packets net.PacketConn) net.PacketConn {
	return &sealedPackets{PacketConn: packets, keys: r, sealed: make([]byte, 4<<10), opened: make([]byte, 4<<10)}
}

type sealedPackets struct {
	net.PacketConn
	keys         *Keyring
	sealed       []byte
	opened       []byte            // reused, so that forged packets make no garbage
	newer, older map[uint64]window // by series

	mu      sync.Mutex
	series  [seriesSize]byte
	sent    uint32
	renewAt time.Time
}

// window is the numbers that have come in one series. Bit i of seen stands for highest-i.
type window struct {
	highest uint32
	seen    uint64
}

// take reports whether a number is new. One that 64 others have overtaken is not.
func (w *window) take(number uint32) bool {
	if number > w.highest {
		w.seen, w.highest = w.seen<<(number-w.highest), number
	}
	bit := uint64(1) << (w.highest - number)
	fresh := bit&^w.seen != 0
	w.seen |= bit
	return fresh
}

func (s *sealedPackets) WriteTo(packet []byte, to net.Addr) (int, error) {
	nonce := make([]byte, nonceSize, nonceSize+len(packet)+chacha20poly1305.Overhead)
	rand.Read(nonce)
	s.number(nonce)
	if _, err := s.PacketConn.WriteTo(s.keys.Current().gossip[0].Seal(nonce, nonce, packet, nil), to); err != nil {
		return 0, err
	}
	return len(packet), nil
}

// number fills in the start of a random nonce.
func (s *sealedPackets) number(nonce []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sent++; s.sent <= 1 || time.Now().After(s.renewAt) {
		s.series, s.sent, s.renewAt = [seriesSize]byte(nonce), 1, time.Now().Add(unheardFor)
	}
	copy(nonce, s.series[:])
	binary.BigEndian.PutUint32(nonce[seriesSize:][:countSize], s.sent)
}

func (s *sealedPackets) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		n, from, err := s.PacketConn.ReadFrom(s.sealed)
		if err != nil {
			return 0, from, err
		}
		if n < nonceSize {
			continue
		}
		nonce := s.sealed[:nonceSize]
		for _, key := range s.keys.Current().gossip {
			if packet, err := key.Open(s.opened[:0], nonce, s.sealed[nonceSize:n], nil); err == nil && s.isNew(nonce) {
				return copy(buffer, packet), from, nil
			}
		}
	}
}

// isNew is for the nonce of a packet that has been opened.
func (s *sealedPackets) isNew(nonce []byte) bool {
	series := binary.BigEndian.Uint64(nonce)
	w, known := s.newer[series]
	if !known {
		if w = s.older[series]; s.newer == nil || len(s.newer) >= maxSeries {
			s.newer, s.older = map[uint64]window{}, s.newer
		}
	}
	fresh := w.take(binary.BigEndian.Uint32(nonce[seriesSize:]))
	if s.newer[series] = w; fresh {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.renewAt = time.Now().Add(unheardFor)
	}
	return fresh
}
