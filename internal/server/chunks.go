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
	if held.bytes > maxHeldChunkBytes || !p.node.IsBackground(from.ID, e) || len(held.queue) == 0 && p.store.Admit(len(frame)) {
		return false
	}
	held.queue, held.bytes = append(held.queue, heldChunk{*from, progress, bufpool.Clone(frame), p.now}), held.bytes+len(frame)
	return true
}

// releaseChunk runs in each turn. It gives the node one chunk at most, so that turns stay short too.
func (s *Server) releaseChunk() {
	held := &s.chunks
	if len(held.queue) == 0 {
		return
	}
	c := held.queue[0]
	if !s.store.Admit(len(c.frame)) && s.now-c.at < timing.HeldChunk {
		return
	}
	held.queue[0] = heldChunk{}
	held.queue, held.bytes = held.queue[1:], held.bytes-len(c.frame)
	if p := (peers{s}); p.isCurrent(&c.from, c.progress) {
		_ = s.engine.Receive(c.from.ID, c.frame, func(e node.Envelope) bool { return p.accepts(&c.from, e) }) // it has been decoded before
	}
	if bufpool.Put(c.frame); len(held.queue) > 0 {
		s.loop.Wake()
	}
}
