package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Four members in three zones have two in one, and need three for a majority. So a shard goes from three
// members to five in one handover, with a pair of newcomers.
//
// The first warms and consents as usual, to members that end with the second. It doesn't propose those, but
// invites the second, which consents as a stand-in for itself and proposes. If that doesn't happen,
// the first proposes the members as they are, which ends its consent.
//
// Invariant: only the last of the members in a consent proposes them, and by then both consents are on disk.

// JoinWith is Join for this server and another, in addition to the members.
func (nc *Newcomer) JoinWith(second quorum.ServerID) bool {
	current := nc.record.View.Current
	return !current.Has(second) && nc.join(0, append(replaced(current, 0, nc.self), second))
}

// second is the server that is to propose members, or zero if that is this one.
func (nc *Newcomer) second(members []quorum.ServerID) quorum.ServerID {
	if last := members[len(members)-1]; last != nc.self && !nc.record.View.Has(last) {
		return last
	}
	return 0
}

// whenSecondAnswers keeps the first of a pair from consenting in vain, which would waste its copy.
func (nc *Newcomer) whenSecondAnswers(members []quorum.ServerID, f func()) {
	second := nc.second(members)
	if second == 0 || nc.host.Linked().Has(second) && !nc.host.Peer(second).Suspect {
		f()
		return
	}
	nc.host.Tell(second, &Notice{})
	nc.after(timing.Tick, func() { nc.whenSecondAnswers(members, f) })
}

// maxPairInvitations is how often the second is invited.
const maxPairInvitations = 20

// membersToPropose is for a candidate. It is nil while the second of a pair is left to propose.
func (nc *Newcomer) membersToPropose() []quorum.ServerID {
	consent := nc.record.Consent
	switch second := nc.second(consent); {
	case second == 0 || plant.Bug == "the first of a pair proposes the second":
		return consent
	case nc.pairInvitations < maxPairInvitations && !nc.host.Peer(second).Down:
		nc.pairInvitations++
		nc.afterSync(func() { nc.host.Tell(second, &Invite{Beside: true, Horizon: nc.record.Horizon}) })
		return nil
	}
	nc.pairInvitations = maxPairInvitations
	if plant.Bug == "the first of a pair waits for ever" {
		return nil
	}
	return slices.Clone(nc.record.View.Current.Members)
}
