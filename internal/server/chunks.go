package server

import (
	"time"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// heldChunks are values of a background copy, which wait until a commit has room for them (store/share.go).
// To the node that is a delay like any other in the network. They belong to the loop.
type heldChunks struct {
	queue []heldChunk
	bytes int
	pace  pace
}

type heldChunk struct {
	from     mesh.Hello
	progress uint64
	frame    []byte
	at       time.Duration
}

// holds reports whether it has kept a frame for later.
func (p peers) holds(from *mesh.Hello, progress uint64, e node.Envelope, frame []byte) bool {
	held := &p.chunks
	if held.bytes > maxHeldChunkBytes || !p.node.IsBackground(from.ID, e) || len(held.queue) == 0 && p.admits(len(frame), p.now) {
		return false
	}
	held.queue, held.bytes = append(held.queue, heldChunk{*from, progress, bufpool.Clone(frame), p.now}), held.bytes+len(frame)
	return true
}

// releaseChunks runs in each turn. A starved server has few turns, so each takes all that the next commit has room for.
func (s *Server) releaseChunks() {
	for held := &s.chunks; len(held.queue) > 0 && s.admits(len(held.queue[0].frame), held.queue[0].at); {
		c := held.queue[0]
		held.queue[0] = heldChunk{}
		held.queue, held.bytes = held.queue[1:], held.bytes-len(c.frame)
		if p := (peers{s}); p.isCurrent(&c.from, c.progress) {
			_ = s.engine.Receive(c.from.ID, c.frame, func(e node.Envelope) bool { return p.accepts(&c.from, e) }) // it has been decoded before
		}
		bufpool.Put(c.frame)
	}
}

// admits reports whether the node is to have a chunk now: there is room for it, or a deadline can't wait for room.
func (s *Server) admits(bytes int, arrivedAt time.Duration) bool {
	due := s.chunks.pace.behind(s.node.Status().LeastIntake(), s.now) || s.now-arrivedAt >= timing.HeldChunk
	if !s.store.Admit(bytes, due) {
		return false
	}
	s.chunks.pace.took(bytes)
	return true
}

// mostLead is a few commits' worth of copied values, so that those that come in bursts still count.
const mostLead = 4 << 20

// A pace compares the bytes that have been taken in with a rate. It remembers little of either a lead or a lag.
type pace struct {
	owed float64
	at   time.Duration
}

func (p *pace) behind(rate float64, now time.Duration) bool {
	p.owed, p.at = min(p.owed+rate*(now-p.at).Seconds(), rate*timing.Tick.Seconds()), now
	return p.owed > 0
}

func (p *pace) took(bytes int) { p.owed = max(p.owed-float64(bytes), -mostLead) }
