package node

import (
	"slices"
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A server that is short of CPU finds its peers overdue, and they find it so. If that gave it much more to do,
// the shortage would outlast its cause. So failover's work is bounded, whatever the number of suspects and seats:
//
//   - No message starts a review. Those that call for one share the next.
//   - A review ranks stand-ins for limits.RankedSeats seats, and then leaves the loop to others for timing.TimerGrain.
//   - While many peers are overdue, it ranks them only for seats that nothing else holds.
//
// The simulator checks the first two (sim/work.go). journal/spells-without-cpu.md has the measurements.

// earlySearches is for how many overdue peers the search begins before the verdict.
const earlySearches = 2

// reviewPace is how far failover has got through the shards.
type reviewPace struct {
	// It goes round the held shards, so that each has its turn however often a review is asked for.
	next quorum.Shard
	left int // shard numbers that it has yet to pass

	sliceAt time.Duration
	ranked  int // seats, since then

	resuming  bool
	verdictAt time.Duration // of the review that reviewIn has scheduled, if any
}

// suspects are the servers whose seats may have to be given away.
type suspects struct {
	outs       []quorum.ServerID // overdue; or this server, if it is resigning
	dark       []quorum.ServerID // silent, and waited for with their region
	restarting []quorum.ServerID // for longer than it takes to convict a dead server
	few        bool              // see earlySearches
}

// review acts on what the detector and the farJudge have found. It does nothing for
// each shard unless some member is suspect, and reports whether a seat is in question.
func (f *failover) review() (busy bool) {
	f.pace.left = len(f.shards.all)
	return f.resume()
}

// reviewSoon makes one review for all the heartbeats that are waiting to be read. Until they are, their senders seem overdue.
func (f *failover) reviewSoon() {
	if plant.Bug == "each accusation starts a review" {
		f.review()
	}
	f.pace.left = len(f.shards.all)
	f.resumeSoon()
}

// reviewIn makes a verdict come on time, rather than at the next tick.
func (f *failover) reviewIn(d time.Duration) {
	if now := f.Now(); d < timing.Tick && f.pace.verdictAt <= now {
		f.pace.verdictAt = now + d
		f.After(d, func() { f.review() })
	}
}

func (f *failover) resumeSoon() {
	if !f.pace.resuming {
		f.pace.resuming = true
		f.After(timing.TimerGrain, func() {
			if f.pace.resuming = false; f.pace.left > 0 {
				f.resume()
			}
		})
	}
}

// resume finds the suspects afresh, so that no verdict rests on what was known before a pause.
func (f *failover) resume() (busy bool) {
	p, sus := &f.pace, f.suspects()
	if now := f.Now(); now-p.sliceAt >= timing.TimerGrain {
		p.sliceAt, p.ranked = now, 0
	}
	if len(sus.outs)+len(sus.dark)+len(sus.restarting) == 0 && !f.far.doubtsAny() {
		p.left = 0
	}
	var ranker *placement.StandInRanker // made when it is first needed
	rank := func() *placement.StandInRanker {
		if ranker == nil {
			ranker = &placement.StandInRanker{Cluster: f.members.cluster()}
		}
		p.ranked++
		f.ranked++
		return ranker
	}
	for _, s := range f.shardsLeft() {
		if p.ranked >= f.limits.RankedSeats && plant.Bug != "a review ranks every seat at once" {
			if plant.Bug == "a review that is cut short begins again" {
				p.next, p.left = 0, 0
			}
			f.resumeSoon()
			return true
		}
		if s.id < p.next {
			ranker = nil // it must be asked in order
		}
		if s.Serves() {
			outs := f.outsOf(s, sus)
			busy = busy || len(outs) > 0
			f.replaceOne(s, outs, sus.few, rank)
		}
		p.next, p.left = s.id+1, p.left-f.distanceTo(s)-1
	}
	p.next, p.left = 0, 0
	return busy || len(sus.outs) > 0
}

// shardsLeft lists the held shards that the review has yet to pass, in turn.
func (f *failover) shardsLeft() []*shard {
	if f.pace.left == 0 {
		return nil
	}
	held := f.shards.held()
	first := sort.Search(len(held), func(i int) bool { return held[i].id >= f.pace.next })
	return slices.DeleteFunc(slices.Concat(held[first:], held[:first]), func(s *shard) bool { return f.distanceTo(s) >= f.pace.left })
}

func (f *failover) distanceTo(s *shard) int {
	return (int(s.id) - int(f.pace.next) + len(f.shards.all)) % len(f.shards.all)
}

func (f *failover) suspects() (sus suspects) {
	h, now := f.heartbeats, f.Now()
	h.update() // which discounts a stall of this server's
	for _, id := range h.Watched() {
		if f.slowToRestart(id) {
			sus.restarting = append(sus.restarting, id)
		}
	}
	overdue := h.Quiet(h.Timeout()/2, now)
	for _, id := range overdue {
		server := f.members.server(id)
		if server.silent {
			server.silentAt = now
		}
		if server.regionHold = f.regionHold(id); server.regionHold == "" || plant.Bug == "a cut-off region is replaced" {
			sus.outs = append(sus.outs, id)
		} else {
			sus.dark = append(sus.dark, id)
		}
	}
	if f.resignAt != 0 && now >= f.resignAt && plant.Bug != "a drain holds its seats until it is killed" {
		sus.outs = append(sus.outs, f.id)
	}
	sus.few = len(overdue) <= earlySearches || plant.Bug == "the search begins early for any number of suspects"
	return sus
}

// outsOf lists the suspects that have a seat in a shard that this server serves, or are proposed for one.
func (f *failover) outsOf(s *shard, sus suspects) (outs quorum.Set) {
	for _, id := range sus.restarting {
		if f.restartStopsWrites(s, id) {
			outs.Add(id)
		}
	}
	candidates := sus.outs
	// A dark region is waited for, except by a home that has a far copy there. Any other region can keep that copy.
	if len(sus.dark) > 0 && slices.ContainsFunc(sus.dark, s.farMembers().Has) && plant.Bug != "a home waits for its dark far region" {
		candidates = slices.Concat(sus.outs, sus.dark)
	}
	prospect := s.Agreement.Prospect()
	for _, id := range candidates {
		if prospect.Has(id) {
			outs.Add(id)
		}
	}
	for _, id := range f.far.doubted(s) {
		outs.Add(id)
	}
	return outs
}
