package engine

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// linkOf is a write's place in its client's chain. A follower doesn't know its predecessor's arguments, so these
// ids leave them out. Unlike a plain write's own id, they are never part of a version.
func linkOf(r api.Retry) (link node.Link) {
	if r.Chained {
		link.ID = linkID(r.ID)
	}
	if r.Follows() {
		link.After, link.AfterBorn = linkID(r.After), r.AfterBorn
	}
	return link
}

// link completes the call for a chained write. One that must fail follows nothing, or it would match its predecessor's version.
func link(call *node.Request, r api.Retry, mustFail bool) {
	link := linkOf(r)
	if call.Update == nil {
		call.Link, call.Attempt.Followed = link, r.Followed && r.From != 0
	} else if call.Attempt.ID = link.ID; !mustFail {
		call.Update.After = link.Predecessor()
	}
}

// linkID is a digest, so that no client can choose an id that a server will make for another's update.
func linkID(id [api.WriteIDSize]byte) tags.WriteID {
	sum := sha256.Sum256(id[:])
	return tags.NewWriteID(binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:]))
}
