package update

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Horizon.Expired is never lowered, but the clock that raised it may have been set back. It then covers versions that
// are not due. A sweep may have deleted such a version, so it can have no other successor, and it is too early to make that one.
//
// A sequencer gets past that much as it does a lost proposal (lost.go):
//
//  1. It has the members run a tombstone GC, for the sake of its view and its fence. No sweep outlasts its view.
//  2. Every member answers from behind that fence, with what it holds. So any tombstone of an earlier sweep is reported, or never turns up.
//  3. Each has run throughout the view, and also says how far it has agreed to sweep in it. Only that binds the sequencer.
//
// Meanwhile the sequencer refuses updates, and their relays send them again. spec/lostrecord.pml models this.

// sweepsInView is the latest expiry in any sweep that a member has been asked about in one view.
type sweepsInView struct {
	epoch   quorum.Epoch
	expired uint64
}

// sweepCheck is what a sequencer has heard in step 2, in the current view.
type sweepCheck struct {
	askAgainAt time.Duration
	needsFence bool
	cleared    quorum.Set
	expired    uint64
}

// NoteSweep must be called whenever a sweep asks this member to raise Horizon.Expired.
func (m *Member) NoteSweep(expired uint64) {
	m.sweeps = sweepsInView{m.epoch(), max(m.sweptInView(), expired)}
}

func (m *Member) sweptInView() uint64 {
	if m.sweeps.epoch != m.epoch() {
		return 0
	}
	return m.sweeps.expired
}

// sweptAhead reports whether the current version is due only by a horizon. Only the noise between confirmed clocks is allowed for.
func (s *sequencer) sweptAhead() bool { return s.dueOnlyBy(s.promises.expired) }

func (s *sequencer) dueOnlyBy(expired uint64) bool {
	v, now := s.current.Value, s.host.Time()
	if plant.Bug == "a horizon that is seconds ahead is always believed" && expired <= now+micros(timing.SweepLead) {
		return false
	}
	return expired > now+micros(timing.SlowPoll) && v.Overdue(expired) && !v.Overdue(now)
}

// checkSweeps is for a sequencer that is sweptAhead. It does nothing if the version will be due as soon.
func (s *sequencer) checkSweeps() {
	c, now := &s.sweepCheck, s.host.Now()
	if now < c.askAgainAt || s.current.Value.Overdue(s.host.Time()+micros(timing.Retry)) {
		return
	}
	for _, id := range s.reg.View().Members() {
		s.send(id, register.Version{Tag: s.ballot}, Message{Kind: CheckSweeps, Damaged: c.needsFence})
	}
	c.askAgainAt, c.needsFence = now+timing.Tick, false
}

func (o *object) answerSweepCheck(m received) {
	if m.Damaged && o.Fencer != nil {
		o.Fencer.RaiseFence()
	}
	fenced := (o.fencedIn == o.epoch() || plant.Bug == "a restarted member answers for the sweeps of this view") && o.reg.Held(o.name) == o.reg.Entry(o.name).Tag
	o.send(m.sender.By, register.Version{Tag: m.Tag}, Message{Kind: SweepsChecked, Fenced: fenced, Expired: o.sweptInView()})
}

func (s *sequencer) countSweepCheck(m received) {
	c := &s.sweepCheck
	switch {
	case m.Tag != s.ballot:
	case !m.Fenced || s.dueOnlyBy(m.Expired):
		c.needsFence = true
	default:
		c.expired, s.sweptTo = max(c.expired, m.Expired), s.sweptTo.Max(m.held)
		if c.cleared.Add(m.sender.By); s.everyMember(c.cleared) {
			s.promises.expired = min(s.promises.expired, c.expired)
		}
	}
}
