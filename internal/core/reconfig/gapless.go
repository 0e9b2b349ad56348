package reconfig

import (
	"cmp"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Record.Gapless marks a copy that holds every commit which has left its own proposals (update/coverage.go).
// Only a recovery needs the mark, so no call waits for it.
//
// Invariant: the mark is true of every state of the disk. The disk applies changes in order. The mark is taken off before
// the version that makes a gap. It is put back after a pull from a majority that began after the last gap,
// for a commit leaves a proposal only once a quorum holds it. spec/gapless.pml models this.

// PlaceExtent says which commits a copy holds of a place.
type PlaceExtent struct {
	Place string
	update.Extent
}

// cover has a copy with sequenced places follow its gaps.
func (l *local) cover() {
	if l.host.Space().Transactions {
		l.copy.Updates.Coverage, l.copy.Auditor = update.NewCoverage(l.copy.Replica, l.record.Gapless, marker{l}), marker{l}
	}
}

// marker connects a copy, its coverage and its record.
type marker struct{ *local }

func (m marker) Replacing(name string, v register.Version) {
	if c := m.Coverage(); c != nil && !IsSaved(name, v.Tag) {
		c.Replacing(name, v)
	}
}

func (m marker) MissesNothing() bool { return m.missesNothing() }

func (m marker) Gapped() {
	if m.record.Gapless {
		if plant.Bug != "a gap leaves the mark on" {
			m.record.Gapless, m.record.Awaited = false, false
		}
		m.save()
	}
	m.parent.mend()
}

// Coverage is nil unless there is a copy, and it has sequenced places.
func (l *local) Coverage() *update.Coverage {
	if l.copy == nil {
		return nil
	}
	return l.copy.Updates.Coverage
}

func (l *local) mayHaveGaps() bool { return l.Coverage() != nil && !l.record.Gapless }

func (l *local) markGapless() {
	l.Coverage().Close()
	l.record.Gapless = true
	l.save()
}

// hearOfCollection comes before the copy takes a Collected from another. The places that that stands for may have gaps here.
func (l *local) hearOfCollection(collected uint64) {
	if l.Coverage() != nil && collected > l.record.Horizon.Collected && !l.missesNothing() {
		l.Coverage().Unfound()
	}
}

// closeGaps is for any gather that has succeeded. A survey, a comparison and a successor's pull may leave versions out.
func (l *local) closeGaps(g *gather) {
	whole := g.take == nil && g.leaver == 0 && !g.findsAhead && l.record.View.Current.Majority(g.pulled.Has)
	if l.Coverage() == nil || !l.Serves() || !whole || g.gaps != l.Coverage().Gaps() {
		return
	}
	if awaited := l.awaitedIn(l.record.View); !l.record.Gapless || awaited && !l.record.Awaited {
		l.record.Awaited = awaited
		l.markGapless()
	}
}

// awaitedIn reports whether every commit stays in its proposal until this copy holds it. So it
// does for the far copy of a shard that survives a region, as the other members are all in one.
func (l *local) awaitedIn(view quorum.View) bool {
	home := ""
	for id := range view.Others(l.self) {
		in := l.host.Peer(id).Region
		if home = cmp.Or(home, in); in == "" || in != home {
			return false
		}
	}
	return l.copy.SurvivesRegion() && view.Has(l.self) && home != ""
}

// missesNothing spares such a copy the gaps that it would suspect after a restart. A muted one's disk may have gone back.
func (l *local) missesNothing() bool {
	if plant.Bug == "every copy takes itself for a far one" {
		return l.record.Gapless
	}
	return l.record.Awaited && !l.Muted() && plant.Bug != "a far copy suspects a gap after a restart"
}

// proposals lists a page of the copy's records of its places' proposals, beyond after.
func (l *local) proposals(after string) (page []register.Entry) {
	entries, _ := l.copy.Entries(max(after, update.PlaceProposals), l.host.Limits().FetchNames, func(register.Entry) bool { return true })
	for bytes := 0; len(page) < len(entries) && bytes < l.host.Limits().FetchBytes && strings.HasPrefix(entries[len(page)].Name, update.PlaceProposals); {
		bytes += entries[len(page)].Size
		page = entries[:len(page)+1]
	}
	return page
}

// InPlace reports whether e is a place's proposal, or was made by one of its commits.
func InPlace(e register.Entry) bool {
	place, _ := update.PlaceOf(e.Name)
	return place != "" && !IsSaved(e.Name, e.Tag)
}

// PlacesSum is a digest of the places' versions, and is never zero. It has only the names of their
// proposals, since a sequencer goes on making those without a quorum.
func (sa *Salvage) PlacesSum() uint64 {
	sum := sa.record.Horizon.Collected
	sa.copy.Entries("", 0, func(e register.Entry) bool {
		if strings.HasPrefix(e.Name, update.PlaceProposals) {
			e.Tag = register.Tag{Time: 1}
		}
		if InPlace(e) {
			sum = quorum.Mix(sum + register.DigestKey{}.SumEntries([]register.Entry{e}))
		}
		return false
	})
	return sum | 1
}

// InheritMark is for a merge that has ended, from a gapless copy with this PlacesSum and the same proposals.
func (sa *Salvage) InheritMark(sum uint64) {
	if sum != 0 && sa.mayHaveGaps() && sa.Orphaned() && sa.PlacesSum() == sum {
		sa.markGapless()
	}
}

// mender gets a member's copy its mark back.
type mender struct {
	*local
	puller *Puller

	mending bool // in this era
	nextAt  time.Duration
	tries   int // since the server started
}

func (md *mender) endEra() { md.mending = false }

// mendRest is how many times as long as its last pull a copy waits, in case it keeps falling behind.
const mendRest = 4

// eagerMends is how many of a far copy's first pulls don't wait long for a listing. Sources that have started with it answer nothing
// until they vote, and if the home is lost before the mark is back, every place is held.
const eagerMends = 3

// mend never calls into the copy at once. A stand-in has its backfill first, and a joint view its fill.
func (md *mender) mend() {
	if md.mending || !md.mayHaveGaps() || !md.Serves() || !md.Complete() || md.record.View.Joint() {
		return
	}
	md.mending = true
	md.after(max(0, md.nextAt-md.host.Now()), func() {
		if md.mending = md.mayHaveGaps(); !md.mending {
			return
		}
		began, current := md.host.Now(), md.record.View.Current
		again := md.InEra(func() {
			now := md.host.Now()
			md.mending, md.nextAt = false, now+min(max(timing.Resend, mendRest*(now-began)), timing.PacedPull)
			md.mend()
		})
		md.tries++
		md.puller.gather(&gather{
			eager: md.tries <= eagerMends && md.awaitedIn(md.record.View),
			paced: true, giveUp: true, done: func(bool) { again() },
			enough: func(pulled quorum.Set) bool { return current.Majority(pulled.Has) },
		})
	})
}

// ResumeCoverage reads the live proposals of a copy that has been restored. Their successors would otherwise all pass for gaps.
func (s *Shard) ResumeCoverage() { s.resumeCoverage(s.Coverage(), "") }

func (s *Shard) resumeCoverage(of *update.Coverage, after string) {
	if of == nil || of != s.Coverage() {
		return
	}
	var names []string
	for names == nil {
		page := s.proposals(after)
		if len(page) == 0 {
			return
		}
		for _, e := range page {
			if !e.Deleted && !e.Damaged {
				names = append(names, e.Name)
			}
			after = e.Name
		}
	}
	s.host.LoadMany(names, func(versions []register.Version) {
		for i, v := range versions {
			of.Resume(names[i], v)
		}
		s.resumeCoverage(of, after)
	})
}

func (s *Shard) mend() { s.mender.mend() }
