package update

import (
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A recovery may keep a version, and lose the outcome of the update that made it. So an update that has no outcome
// on record is refused if it may be from before the recovery. An id that is dated before the recovery shows
// that (forgottenInRecovery). A later one proves nothing, since the clock may have gone back in between.
// What reaches a relay after that has heard of the recovery is also judged by its connection (node/connection.go).

// RetriedWithin is how far the id of a retry from before a recovery can be after that recovery's date. A client retries
// for a RetryWindow by its own timer, and a server takes an attempt only once its clock has nearly reached the id.
const RetriedWithin = timing.RetryWindow + timing.MaxEarly + timing.Stall

// forced is the configuration of the shard's latest recovery, or zero. A set-aside disk may bring a rival's.
func (m *Member) forced() uint64 { return min(m.reg.Horizon().Recovered, m.reg.View().Current.Number) }

// mayPredateRecovery reports whether another attempt of u may have been applied before the recovery, though its id is later.
func (s *sequencer) mayPredateRecovery(u *Update, now uint64) bool {
	date := s.reg.Horizon().RecoveredAt
	if s.reg.Horizon().RecoveryIsUndated() {
		date = max(date, now)
	}
	heldUp := u.Config != 0 && u.Config < s.forced() && plant.Bug != "an attempt that has waited is judged by its date alone"
	return heldUp || u.Retry && s.forced() != 0 && u.ID.Time < date+micros(RetriedWithin) && plant.Bug != "a retry is judged by its date alone"
}

// mayInheritOlder reports whether a place's proposal may have a version that the named tombstone has deleted. A delete is
// itself in the sequence, so that takes a recovery: an heir's proposal may be older than its objects, and the next ballot stores its commits.
func (m *Member) mayInheritOlder(name string, deleted register.Tag) bool {
	if !m.Sequenced() || register.Internal(name) || !m.beforeRecovery(deleted) {
		return false
	}
	if o := m.objects[m.Subject(name)]; o != nil && o.place.known && o.place.base >= deleted.Time {
		return false // a busy place always has some commits, but those have left
	}
	proposal := m.reg.Entry(ProposalRecord(m.Subject(name)))
	return isLive(proposal) && !HasNoCommits(proposal.Tag)
}
