package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// Two of five members survive. One drains, and hands its copy on anew each time that a client's update makes it promise.
// So the orphan changes during every call of the recovery, and it takes several calls to read.
func TestALongRecoveryKeepsItsPlaceInAnOrphanThatChanges(t *testing.T) {
	m := withServers(5)
	m.Replicas, m.Objects, m.Limits.FetchNames = 5, 6, 1
	playWith(t, m, func(s scene) {
		heir, leaver := s.machines[0], s.machines[1]
		for _, o := range s.objects {
			s.doTo(o, heir.id, opWrite)
		}
		lost := quorum.Set{s.machines[2].id, s.machines[3].id, s.machines[4].id}
		s.destroy(slices.Clone(lost)...)
		s.addServer(leaver.region)
		keeper := s.machines[2]
		s.runFor(time.Minute)
		s.drain(leaver)
		s.runFor(10 * time.Second)
		keeper.route(heir.id).calm = 900 * ms

		s.seed = updateSeeds
		s.createCounters()
		for range 20 {
			s.attemptAt(leaver.proc, s.newCounterCall(s.counters[0], addTo), time.Second)
			if s.salvagesWithin(2*time.Second, heir.proc, lost) {
				return
			}
		}
		s.failf("the recovery never ends")
	})
}

// One call merges an orphan that has only begun to arrive. The rest arrives, and the leaver exits, a moment before the next.
func TestALongRecoveryKeepsWhatAnOrphanHasGainedFromALeaver(t *testing.T) {
	play(t, func(s scene) {
		heir, spoilt, lost := s.machines[0], s.machines[1], quorum.Set{s.machines[1].id, s.machines[2].id}
		s.stop(heir)
		s.do(spoilt.id, opWrite)
		s.destroy(lost...)
		s.restartWithDiskSetAside(spoilt)
		s.addServer(heir.region)
		leaver, keeper := s.machines[1], s.machines[2]
		s.heal(heir)
		s.runFor(time.Minute)

		unread := []quorum.ServerID{heir.id, keeper.id}
		s.loses = func(k *packet) bool {
			return is[*reconfig.Page](k) && k.from.id == leaver.id && slices.Contains(unread, k.to)
		}
		s.drain(leaver)
		s.awaitMachine(func(m *machine) bool { return m == keeper && m.disk.records[0].Orphan != 0 })
		s.require(!s.salvagesWithin(2*time.Second, heir.proc, lost), "the leaver's disk has been read")
		unread = unread[:1]
		s.awaitDone(handoverLimit, "the drain", func() (noticed bool) {
			heir.proc.run(func() {
				_, err := heir.proc.node.Operator().Salvage(lost)
				noticed = err != nil
			})
			return noticed
		})
		s.recoverFromEverything(heir.proc)
	})
}

// The last member drains. Its successor counts as older as soon as it has begun to take in a set-aside disk.
func TestALongRecoveryKeepsItsHeir(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 6, 1
	playWith(t, m, func(s scene) {
		leaver, spoilt, lost := s.machines[0], s.machines[1], quorum.Set{s.machines[1].id, s.machines[2].id}
		for _, o := range s.objects {
			s.doTo(o, leaver.id, opWrite)
		}
		s.destroy(lost...)
		s.restartWithDiskSetAside(&machine{id: spoilt.id, region: "far", disk: spoilt.disk})
		far := s.machines[1]
		for range 4 {
			s.addServer(leaver.region)
		}
		s.runFor(time.Minute)
		s.drain(leaver)
		s.runFor(10 * time.Second)
		for _, m := range s.machines[2:] {
			far.route(m.id).calm = 900 * ms
		}
		for calls := 1; !s.salvagesWithin(2*time.Second, leaver.proc, lost); calls++ {
			s.require(calls < 5, "the recovery takes longer than one reading of each copy")
		}
		s.recoverFromEverything(leaver.proc)
	})
}

// The last member's copy is slow to read. Its handoff comes after the recovery's merge, and must not send it all to another server meanwhile.
func TestARecoveryKeepsALeaversLinkToItself(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 6, 1
	playWith(t, m, func(s scene) {
		leaver := s.machines[0]
		for _, o := range s.objects {
			s.doTo(o, leaver.id, opWrite)
		}
		s.destroy(s.machines[1].id, s.machines[2].id)
		for range 3 {
			s.addServer(leaver.region)
		}
		s.runFor(time.Minute)
		slowUntil, readers := s.now+7*time.Second, quorum.Set{}
		s.loses = func(k *packet) bool {
			if is[*reconfig.ReadPage](k) {
				readers.Add(k.from.id)
			}
			m, ok := k.Body.(*reconfig.Merge)
			tooSoon := ok && m.Purpose == reconfig.ForHandoff && len(readers) == 0
			return tooSoon || is[*reconfig.Page](k) && s.now < slowUntil
		}
		s.drain(leaver)
		s.runFor(time.Second)
		s.recoverFromEverything(s.other(leaver))
		s.require(len(readers) == 1, "the copy was sent twice at once")
	})
}

// salvagesWithin is one call of a recovery, up to the point at which it would force a view.
func (s scene) salvagesWithin(d time.Duration, p *process, lost quorum.Set) (done bool) {
	s.hearEveryone(p)
	for end := s.now + d; !done && s.now < end; s.runFor(100 * ms) {
		p.run(func() {
			pending, err := p.node.Operator().Salvage(lost)
			s.require(err == nil, "the recovery is refused")
			done = pending == 0
		})
	}
	return done
}
