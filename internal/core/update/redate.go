package update

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A create follows on from its object's tombstone, so a restore must wait until no tombstone is under the floor
// that it has raised. But a tombstone is not collected while its object has a proposal, nor dropped while it is
// in use. Applications that keep asking for a deleted name would keep it for ever. So during a restore:
//
//   - A proposal that has no version doesn't hold up its object's tombstone. It can bring nothing back.
//   - A tombstone that has been through a collection, and stays only because it is in use, is moved up to
//     Horizon.Collected. That is what deleting the object again would do, had the tombstone been dropped.
//
// spec/create.pml models the second rule. See journal/bugs/restore-blocked-by-failing-conditions.md.

// restoring is a member's state for a while after its floor was last to be raised.
type restoring struct {
	floor uint64
	until time.Duration
	idle  map[string]register.Tag // by deleted object: the latest proposal that had no version
}

// restoreLapses is longer than the pauses between a restore's collections.
const restoreLapses = 30 * time.Second

// NoteRestore says that a restore is raising the floor to this time.
func (m *Member) NoteRestore(floor uint64) {
	if !m.isRestoring() {
		m.restoring = restoring{idle: map[string]register.Tag{}}
	}
	m.restoring.floor, m.restoring.until = floor, m.host.Now()+restoreLapses
}

func (m *Member) isRestoring() bool {
	if m.host.Now() >= m.restoring.until {
		m.restoring.idle = nil
	}
	return m.restoring.idle != nil
}

// noteProposal is told of each proposal that this member accepts.
func (o *object) noteProposal(proposal register.Tag, version register.Version) {
	if !o.isRestoring() {
		return
	}
	if e := o.reg.Entry(o.name); version.Tag.IsZero() && e.Deleted && e.Tag.Time < o.restoring.floor {
		o.restoring.idle[o.name] = proposal
	} else {
		delete(o.restoring.idle, o.name)
	}
}

// KeepsTombstone is Undecided, but for a proposal that is known to have no version.
func (m *Member) KeepsTombstone(e register.Entry) bool {
	name := e.Name
	if !m.Undecided(name) {
		return m.hasDisplaced(name) && plant.Bug != "tombstones are collected beside a displaced proposal" ||
			m.mayInheritOlder(name, e.Tag) && plant.Bug != "tombstones are collected beside an inherited proposal"
	}
	idle, is := m.restoring.idle[name] // never a promise, which stays as long as its object's proposal
	return !is || !m.isRestoring() || idle != m.reg.Entry(proposalPrefix+name).Tag
}

// Redate tries to move up a tombstone that this member has been told to drop, and could not.
func (m *Member) Redate(e register.Entry, timeout time.Duration) {
	collected := m.reg.Horizon().Collected
	if !m.isRestoring() || m.Sequenced() || collected < m.restoring.floor || register.Internal(e.Name) || m.reg.Entry(e.Name).Tag != e.Tag {
		return
	}
	// The update's read begins now, when this copy has every version under collected.
	u := &Update{Action: redate, Version: e.Tag, ExpiresBy: collected}
	m.open(e.Name).sequence(request{update: u, origin: m.self}, m.host.Now()+timeout, nil)
}

// redate applies an update that Redate has made.
func (s *sequencer) redate(u *Update) {
	if s.current.Tag == u.Version && u.Version.Time < u.ExpiresBy {
		s.current, s.produced = tombstone(register.Tag{Time: u.ExpiresBy, RMW: s.leastNextRMW() + 1}), true
	}
}
