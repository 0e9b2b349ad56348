package update

import (
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A member that stores a proposal which it can't send can never promise again.
//
// Invariant: no member stores a proposal of a place whose commits take more than mostProposedBytes, unless it is the shard's only one.
//
// Earlier releases did, and their peers dropped it. A proposal repeats every commit after its base, so those beyond
// the limit have been in no message, and were never chosen. A member therefore promises without them.

// mostProposedBytes was the limit of a whole proposal in those releases. It is part of the disk format.
const mostProposedBytes = 3 << 19

// withinLimit is a place's proposal as far as it can have been sent, and reports whether that is all of it.
// If not, the outcomes count as forgotten, since some are of the commits that have gone.
func (o *object) withinLimit(proposal register.Version) (_ register.Value, whole bool) {
	if o.place == nil || len(proposal.Value.Data) <= mostProposedBytes || len(o.reg.View().Members()) == 1 {
		return proposal.Value, true
	}
	t, _, _ := decodeTail(proposal)
	var encoded []byte
	for i, c := range t.commits {
		if encoded = appendCommit(encoded, c); len(encoded) > mostProposedBytes && plant.Bug != "a proposal that can't be sent is kept whole" {
			t.commits = t.commits[:i]
			return t.encode(&outcomes{forgotten: proposal.Tag.RMW}), false
		}
	}
	return proposal.Value, true
}
