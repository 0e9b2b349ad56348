package client

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

// holdings is what a subscription to a place says that it has already, and so needn't be sent.
type holdings []placeEntry

// holdingsOf lists the entries that have arrived but not been shown, and then without their values those that have been.
func holdingsOf(unshown map[string]placeEntry, shown map[string]string) (h holdings) {
	for _, e := range unshown {
		if !e.deleted {
			h = append(h, e)
		}
	}
	for name, version := range shown {
		if _, listed := unshown[name]; !listed {
			h = append(h, placeEntry{name: name, version: []byte(version)})
		}
	}
	return h[:min(len(h), maxHeld)]
}

// digests is Request.held.
func (h holdings) digests() []byte {
	if len(h) == 0 {
		return nil
	}
	seed := rand.Uint64()
	held := binary.BigEndian.AppendUint64(nil, seed)
	for _, e := range h {
		held = binary.BigEndian.AppendUint64(held, frame.Digest(seed, e.name, e.version))
	}
	return held
}

// restore adds to a state the entries that Response.kept stands for, unless a change has replaced them.
func (h holdings) restore(state map[string]placeEntry, kept []byte) {
	for i, e := range h[:min(len(h), 8*len(kept))] {
		if _, replaced := state[e.name]; kept[i/8]>>(i%8)&1 != 0 && !replaced {
			state[e.name] = e
		}
	}
}
