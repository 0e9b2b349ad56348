package server

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// link gives a write its place in its client's chain. A follower doesn't know its predecessor's arguments, so these
// ids leave them out. Unlike a plain write's own id, they are never part of a version.
func link(call *node.Request, r api.Retry) {
	own, before := linkID(r.ID), tags.WriteID{}
	if r.Follows() {
		before = linkID(r.After)
	}
	switch {
	case call.Update != nil:
		call.Attempt.ID = own
		if !r.Withdraw {
			call.Update.After = tags.Tag{Time: r.AfterBorn, Boot: before.Boot, Seq: before.Seq}
		}
	case r.From == 0:
		call.Link = node.Link{ID: own, After: before}
	default: // a retry's tag range is after those of its predecessors
		call.Attempt.Followed = r.Followed
	}
}

// linkID is a digest, so that no client can choose an id that a server will make for another's update.
func linkID(id [api.WriteIDSize]byte) tags.WriteID {
	sum := sha256.Sum256(id[:])
	return tags.NewWriteID(binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:]))
}
