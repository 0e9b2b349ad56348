package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A server has amnesia in a shard if its disk may have lost some of the shard's tags, or the
// shard's record. It then doesn't know what it has acknowledged, promised or consented to.
// To the shard that is the same as a crash from which the member never returns.
//
// What is left of the copy is an orphan (orphan.go), which never votes but which a recovery
// can use. The server withdraws from the shard by proposing the current members without
// itself. Afterwards it is like any server that has no copy, and may join as a newcomer.
//
// It proposes even if the view doesn't name it. That view may be outdated, or a proposal
// to which the server had consented may still be chosen.
//
// Invariant: amnesia ends only in a view that doesn't name the server, and that is later than
// any configuration in which the server can have consented. So no later view names it without
// a new consent, and no message of the lost copy counts where the new copy does.
//
// The proof is a majority of configuration n that promises a ballot of this start. Those members
// had not sealed n, so n+1 had not been installed, and nobody had consented in n+1 or later.

// Amnesia returns the record of a shard whose own record is gone. Any true view will do.
func Amnesia(view quorum.View) Record {
	if plant.Bug == "a member with amnesia goes on voting" {
		return Record{View: view, Since: 1}
	}
	return Record{View: view, Orphan: 1, Amnesia: true}
}

// withdraw is advance for a server with amnesia. A joint view is left to the other members.
func (ag *Agreement) withdraw() {
	invariant.Check(!ag.votes(), "a copy with amnesia has no vote")
	view := ag.record.View
	others := without(view.Current, ag.self)
	if ag.Muted() || view.Joint() || len(others) == 0 {
		return
	}
	if ag.proposal != nil || !ag.awaitsSwap(others) {
		ag.insist(ag.nextConfig(others))
	}
	ag.repeater.advanceLater(timing.Resend)
}

// endsAmnesia reports whether entering view completes the withdrawal.
func (ag *Agreement) endsAmnesia(view quorum.View) bool {
	return (ag.firstPromisedIn != 0 && view.Current.Number > ag.firstPromisedIn || plant.Bug == "amnesia ends in any view without the server") && !view.Has(ag.self)
}
