package rescue

import (
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// lateStage is a server whose disk may be unproven.
type lateStage struct {
	heirStage
	proven bool
}

func (s lateStage) DiskProven() bool { return s.proven }
func (s lateStage) Time() uint64     { return 1 }

// newLateStage is muted unless its disk is proven.
func newLateStage(record reconfig.Record, proven bool) lateStage {
	s := lateStage{heirStage{diskStage{&stage{}}, map[string]register.Version{}, new([]reconfig.Step)}, proven}
	s.Shard = reconfig.NewShard(1, s, record)
	if s.rescue = NewShard(0, 1, s, s.Shard, nil, 0); proven {
		s.Wake()
	}
	return s
}

// takeHandoff plays a leaver with a copy of one page, and returns the Merged.
func (s lateStage) takeHandoff(source reconfig.Source, page reconfig.Page) *reconfig.Merged {
	s.rescue.Receive(source.Server, &reconfig.Merge{ID: 7, Source: source, MayBeLate: true})
	page.ID = last[*reconfig.ReadPage](s.told).ID
	s.rescue.Receive(source.Server, &page)
	s.runFor(time.Second)
	return last[*reconfig.Merged](s.told)
}

// whereIsK says what has become of the object "k".
func (s lateStage) whereIsK() string {
	saved, _ := s.Copy().Entries("", 10, func(e register.Entry) bool { return strings.HasPrefix(e.Name, "lost+found/k.") })
	switch {
	case s.holds() != 0:
		return "in place"
	case len(saved) > 0:
		return "saved"
	}
	return "nowhere"
}

func TestWhatALateMergeTakes(t *testing.T) {
	member := func(h register.Horizon) reconfig.Record {
		return reconfig.Record{View: stable(5, 1, 2, 3), Since: 1, Horizon: h}
	}
	newcomer := reconfig.Record{View: stable(5, 2, 3, 4), Since: 6, Consent: []quorum.ServerID{1, 2, 3}, StandsInFor: 4, Horizon: afterGC}
	recovered := reconfig.Record{View: stable(5+quorum.RecoveryLeap, 1, 2, 3), Since: 1}
	former, seated, k := reconfig.Source{Server: 9}, reconfig.Source{Server: 2}, []reconfig.Object{{Name: "k", Version: version(9)}}
	page := reconfig.Page{AsOf: 5, Votes: true, Objects: k}
	for what, tc := range map[string]struct {
		record   reconfig.Record
		unproven bool
		source   reconfig.Source
		page     reconfig.Page
		want     string
		safe     bool
	}{
		"a write that it has missed":         {member(register.Horizon{}), false, former, page, "in place", true},
		"a write that has been flushed":      {member(register.Horizon{Cutoff: 10}), false, former, page, "saved", false},
		"a write from behind the fence":      {member(register.Horizon{Fence: 5}), false, former, page, "saved", false},
		"a write under the floor":            {member(register.Horizon{Floor: 10}), false, former, page, "saved", false},
		"a value that has been deleted":      {member(register.Horizon{Floor: 10, Fence: 5, Collected: 10}), false, former, page, "nowhere", true},
		"onto a disk that may be old":        {member(register.Horizon{}), true, former, page, "saved", false},
		"of unknown age, after a recovery":   {recovered, false, former, reconfig.Page{AsOf: reconfig.Oldest, Objects: k}, "saved", false},
		"from before a recovery":             {recovered, false, former, page, "saved", false},
		"from a set-aside disk":              {member(register.Horizon{}), false, reconfig.Source{Server: 9, Disk: 1}, page, "saved", false},
		"a member's, into an empty newcomer": {newcomer, false, seated, reconfig.Page{AsOf: 6, Votes: true, Objects: k}, "in place", true},
		"a muted member's, which may be old": {newcomer, false, seated, reconfig.Page{AsOf: 3, Objects: k}, "saved", false},
		"beyond a value that can't be read": {newcomer, false, seated,
			reconfig.Page{AsOf: 6, Votes: true, Objects: k, Unread: []register.Entry{{Name: "a", Tag: version(8).Tag}}}, "in place", false},
	} {
		s := newLateStage(tc.record, !tc.unproven)
		merged := s.takeHandoff(tc.source, tc.page)
		if got := s.whereIsK(); got != tc.want || !merged.Late || merged.Partial == tc.safe {
			t.Errorf("%s: it is %s, and the leaver hears late=%v partial=%v", what, got, merged.Late, merged.Partial)
		}
		if r := s.Record(); r.Horizon != tc.record.Horizon || r.Since != tc.record.Since || !s.Copy().Entry("a").Tag.IsZero() {
			t.Errorf("%s: the copy has taken more than values: %+v", what, r)
		}
	}
}

func TestACopyThatIsTakingItsSeatBackTakesAHandoffOnlyLate(t *testing.T) {
	view := stable(5, 2, 3, 4)
	view.Current.StandIns = []quorum.StandIn{{ID: 4, For: 1}}
	s, leaver := newLateStage(reconfig.Record{View: view, Since: 1, Consent: []quorum.ServerID{1, 2, 3}}, false), reconfig.Source{Server: 2}
	s.rescue.Receive(2, &reconfig.Merge{ID: 6, Source: leaver})
	if last[*reconfig.OnlyLate](s.told) == nil || last[*reconfig.ReadPage](s.told) != nil {
		t.Fatal("it doesn't let the leaver look for a keeper first")
	}
	s.takeHandoff(leaver, reconfig.Page{AsOf: 6, Votes: true, Objects: []reconfig.Object{{Name: "k", Version: version(9)}}})
	if s.whereIsK() != "in place" || s.Orphaned() {
		t.Fatalf("the value is %s, and the record is %+v", s.whereIsK(), s.Record())
	}
}

// The disk went back to before a tombstone GC, and has heard since of a view that names it.
func TestASourceThatHasNotCaughtUpIsAsOldAsItsFence(t *testing.T) {
	for what, r := range map[string]reconfig.Record{"muted": {}, "woken without a seat": {}, "without some deletes": {MissedDeletes: true}} {
		r.View, r.Since, r.Horizon = stable(9, 1, 2, 3), 1, afterGC
		s := newLateStage(r, false)
		if what != "muted" {
			s.Learn(stable(10, 2, 3, 4))
			s.Wake()
		}
		s.rescue.Receive(2, &reconfig.ReadPage{ID: 1, Source: reconfig.Source{Server: 1}, Late: true})
		s.runFor(time.Second)
		if page := last[*reconfig.Page](s.told); page.Votes != (what == "woken without a seat") || page.AsOf != afterGC.Fence+1 {
			t.Errorf("%s: its page has votes=%v, as of %d", what, page.Votes, page.AsOf)
		}
	}
}

func TestOnlyAWholeFormerMemberKeepsItsFenceAsAnOrphan(t *testing.T) {
	for what, r := range map[string]reconfig.Record{"whole": {}, "a stand-in": {StandsInFor: 4}, "without some deletes": {MissedDeletes: true}} {
		r.View, r.Since, r.Horizon = stable(5, 2, 3, 4), 1, afterGC
		s := newLateStage(r, false)
		s.rescue.Receive(2, &reconfig.Merge{ID: 6, Source: reconfig.Source{Server: 2}})
		if got := s.Record(); got.Orphan != afterGC.Fence+1 || (got.Horizon.Fence != 0) != (what == "whole") {
			t.Errorf("%s: its record is %+v", what, got)
		}
	}
}

// Server 4 is the only possible keeper.
func TestALeaverTurnsToALastResortOnceEveryKeeperHasDeclined(t *testing.T) {
	l := newBusyLeaver(1)
	first := l.tick()[0]
	l.Shards[0].Receive(4, &reconfig.OnlyLate{ID: first.ID, Source: first.Source})
	second := l.tick()[0]
	if first.MayBeLate || !second.MayBeLate {
		t.Fatalf("a late merge will do at first: %v, and then: %v", first.MayBeLate, second.MayBeLate)
	}
	l.Shards[0].Receive(4, &reconfig.Merged{ID: second.ID, Source: second.Source, Late: true, Partial: true})
	if shards, safe := l.Outstanding(l.Shards); shards != 1 || safe != 0 {
		t.Fatal("the copy counts as safe, though a value is not in its place")
	}
}

func TestAMergedCopyIsReleasedOnlyAsItWas(t *testing.T) {
	const forced = 5 + 2*quorum.RecoveryLeap
	for what, tc := range map[string]struct {
		view    uint64
		changes bool
		want    bool
	}{
		"that recovery":                   {forced, false, true},
		"a handover since":                {forced + 1, false, true},
		"a write since the merge":         {forced, true, false},
		"a rival that has a lower number": {forced - quorum.RecoveryLeap, false, false},
		"a rival that has a higher one":   {forced + quorum.RecoveryLeap, false, false},
	} {
		s := newLateStage(reconfig.Record{View: stable(5, 2, 3, 4), Orphan: 6}, true)
		s.Copy().Keep("k", version(9))
		s.runFor(0)
		if s.rescue.noteIncluded(2, &reconfig.Merge{Digest: s.Copy().ClientsDigest(), ID: forced}); tc.changes {
			s.Copy().Keep("k", version(10))
			s.runFor(0)
		}
		s.Copy().Keep(register.InternalPrefix+"pk", version(11)) // a promise to an update that failed
		s.runFor(0)
		s.Learn(stable(tc.view, 5))
		s.rescue.CheckIncluded()
		if s.rescue.releaseIfIncluded(); s.Salvage.Overruled() == tc.want {
			t.Errorf("%s: the copy is released: %v", what, !tc.want)
		}
	}
}

func TestAReleasedOrphanIsKeptForWhatItTakesInLater(t *testing.T) {
	s := newLateStage(reconfig.Record{View: stable(5+quorum.RecoveryLeap, 5), Orphan: 6}, true)
	s.rescue.noteIncluded(2, &reconfig.Merge{Digest: s.Copy().ClientsDigest(), ID: s.View().Current.Number})
	s.takeHandoff(reconfig.Source{Server: 2}, reconfig.Page{AsOf: 6, Objects: []reconfig.Object{{Name: "k", Version: version(9)}}})
	if s.rescue.releaseIfIncluded(); !s.Salvage.Overruled() {
		t.Fatal("a value that no recovery has merged is released")
	}
}

func TestACopyWithAnUnreadValueIsNotCalledMerged(t *testing.T) {
	for _, unread := range [][]register.Entry{nil, {{Name: "a", Tag: version(8).Tag}}} {
		s := newLateStage(reconfig.Record{View: stable(5, 2, 3, 4)}, true)
		merged := s.takeHandoff(reconfig.Source{Server: 2}, reconfig.Page{AsOf: 6, ClientsDigest: register.Digest{1}, Unread: unread})
		if whole := merged.Digest != (register.Digest{}); whole != (unread == nil) {
			t.Errorf("with %d unread values, the copy is called whole: %v", len(unread), whole)
		}
	}
}
