package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// It runs eagerRotations times as fast while a server is short of memory or disk for names, since
	// tombstones are collected in the rotation, and a delete frees nothing until then.
	eagerRotations = 6
	// comparisonCost is an exchange of digests with each member, as so many objects copied.
	comparisonCost = 4
	// mostWidening bounds how many times the usual number of comparisons run at once.
	mostWidening = 8
)

// antiEntropy brings this server's copies up to date with the other members'.
// Quorums don't need that, but a copy that lags costs its readers a round trip.
//
// A copy is compared at once when there is reason to think that it lags. All the
// copies are also compared in a slow rotation, to find background messages that were lost.
type antiEntropy struct {
	*env
	gcThreshold int // tombstones in a shard that are worth collecting
	gcAge       time.Duration

	queue                []*shard // each at most once
	comparing            int
	extra                int           // how many more than usual may run; see widen
	rotatedAt, rotateGap time.Duration // of the rotation's last step, and until its next
	rotateNext           int
	floodsAt             time.Duration // when collectFloods next looks
}

// markLagging is for a copy that has probably missed writes.
func (a *antiEntropy) markLagging(s *shard) {
	s.lagging = s.Serves() && s.Complete() // a stand-in has its backfill instead
	a.enqueue(s)
	a.ticker.wake()
}

// peerReturned is for a peer that has come back. Either server may have missed writes.
func (a *antiEntropy) peerReturned(id quorum.ServerID) {
	for _, s := range a.shards.held() {
		if s.View().Has(id) {
			a.markLagging(s)
		}
	}
}

func (a *antiEntropy) enqueue(s *shard) {
	if s.Serves() && !s.compareQueued && plant.Bug != "lagging copies are never repaired" {
		if s.compareQueued = true; !s.beingCompared { // two at once would each fetch every value
			a.queue = append(a.queue, s)
		}
	}
}

// rotate advances the rotation by a run of neighbouring shards. Neighbours have the
// same members, so their messages travel together.
func (a *antiEntropy) rotate() {
	gap := a.rotateGap
	if a.members.anyFull && slices.ContainsFunc(a.members.running, shortOfNames) {
		gap /= eagerRotations
	}
	if now := a.Now(); now >= a.rotatedAt+gap {
		held, _ := a.shards.holding()
		run := 0
		for range a.shards.all {
			s := a.shards.all[a.rotateNext]
			if run == a.limits.Comparisons || run > 0 && !s.Serves() {
				break
			}
			if s.Serves() {
				a.enqueue(s)
				run++
			}
			a.rotateNext = (a.rotateNext + 1) % len(a.shards.all)
		}
		a.rotatedAt, a.rotateGap = now, timing.AntiEntropy*time.Duration(max(run, 1))/time.Duration(held+1)
	}
	a.startComparisons()
	a.collectFloods()
}

// collectFloods doesn't leave a shard that has a whole page of tombstones to the rotation.
// Rounds that came more often than this would change the view for few tombstones.
func (a *antiEntropy) collectFloods() {
	if now := a.Now(); now >= a.floodsAt {
		a.floodsAt = now + timing.RetryWindow/2
		for _, s := range a.shards.held() {
			s.GC.Collect(max(a.gcThreshold, s.Limits().GCBatch), a.gcAge)
		}
	}
}

func (a *antiEntropy) startComparisons() {
	for len(a.queue) > 0 && a.comparing < a.limits.Comparisons+a.extra {
		s := a.queue[0]
		a.queue = a.queue[1:]
		a.comparing++
		a.background.Submit(background.Routine, func() background.Work {
			a.compare(s)
			return background.Work{Objects: comparisonCost}
		})
	}
}

func (a *antiEntropy) compare(s *shard) {
	s.compareQueued, s.beingCompared = false, true
	s.rescue.RepairDamaged()
	began := a.Now()
	s.Puller.AntiEntropy(func(ok, majority bool) { // after a failure the rotation will try again
		a.widen(s.lacksSince != 0 && majority && a.Now()-began < timing.Retry)
		if majority && !s.compareQueued {
			s.lacksSince = 0
		}
		if ok {
			s.lagging = s.lagging && s.compareQueued
			s.GC.Collect(a.threshold(s), a.gcAge) // it needs every member, and each has just answered
		}
		if s.beingCompared = false; s.compareQueued {
			a.queue = append(a.queue, s)
		}
		a.comparing--
		a.After(0, a.startComparisons)
	})
}

// widen runs more comparisons at once while those of suspected copies end quickly. A miss puts every shard that is shared
// with the peer under suspicion (lag.go). Most may lack nothing, and then cost only round trips.
func (a *antiEntropy) widen(quick bool) {
	if quick {
		a.extra = min(a.extra+1, (mostWidening-1)*a.limits.Comparisons)
	} else {
		a.extra /= 2
	}
}

const shortOfRoomForNames = NamesNearlyFull | DiskFull

func shortOfNames(m Member) bool { return m.Fullness.Has(shortOfRoomForNames) }

// threshold is how many tombstones make a collection worthwhile in a shard.
func (a *antiEntropy) threshold(s *shard) int {
	if a.members.fullness(s.View().Members()).Has(shortOfRoomForNames) {
		return 1
	}
	return a.gcThreshold
}
