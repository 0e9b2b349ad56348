package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const recoveredTo = 4 * quorum.RecoveryLeap

var sinceRecovery = register.Horizon{Recovered: recoveredTo, RecoveredAt: 25, Bumped: recoveredTo, Fence: recoveredTo - 1}

// at is a plain write.
func at(time uint64, value string) register.Version {
	return register.Version{Tag: register.Tag{Time: time, Seq: 1}, Value: register.Value{Data: []byte(value)}}
}

// since is a version with the tag that it would have if it were made after the recovery.
func since(v register.Version) register.Version {
	v.Tag.Bump = register.LeastBump(recoveredTo)
	return v
}

// updated is the version that an update makes of base, in a configuration.
func updated(base register.Version, config uint64, value string) register.Version {
	base.Tag.RMW, base.Value.Data = config/quorum.RecoveryLeap<<32+1, []byte(value)
	return base
}

func pageWithK(asOf uint64, h register.Horizon, k register.Version, records ...reconfig.Object) reconfig.Page {
	return reconfig.Page{AsOf: asOf, Horizon: h, Objects: append(records, reconfig.Object{Name: "k", Version: k})}
}

// holding is a server whose copy has the page's objects.
func holding(record reconfig.Record, page reconfig.Page) heirStage {
	s := merged(record)
	for _, o := range page.Objects {
		s.Copy().Keep(o.Name, o.Version)
	}
	s.runFor(time.Second)
	return s
}

// memberOf is a member whose copy is the page.
func memberOf(page reconfig.Page) heirStage {
	return holding(reconfig.Record{View: stable(page.AsOf-1, 1, 2, 3), Since: 1, Horizon: page.Horizon}, page)
}

func (s heirStage) takeIn(purpose reconfig.Purpose, page reconfig.Page) heirStage {
	s.rescue.Receive(9, &reconfig.Merge{ID: s.NewID(), Purpose: purpose, Source: reconfig.Source{Server: 9}})
	page.ID = last[*reconfig.ReadPage](s.told).ID
	s.rescue.Receive(9, &page)
	s.runFor(time.Second)
	return s
}

// everyRoute merges two copies in each way that they can meet. The later one is in the newest view.
func everyRoute(later, earlier reconfig.Page) map[string]heirStage {
	outsider := reconfig.Record{View: stable(later.AsOf-1, 2, 3, 4)}
	return map[string]heirStage{
		"recover":                     memberOf(later).takeIn(reconfig.ForRecovery, earlier),
		"forget":                      memberOf(later).takeIn(reconfig.ForCatchUp, earlier),
		"an orphan, the later first":  merged(outsider, later, earlier),
		"an orphan, the later second": merged(outsider, earlier, later),
	}
}

// requireK checks the value of "k", and all the values under "lost+found/".
func (s heirStage) requireK(t *testing.T, what, want string, wantSaved ...string) {
	t.Helper()
	var got string
	if e := s.Copy().Entry("k"); e.Damaged {
		got = "a tag alone"
	} else if !e.Tag.IsZero() {
		got = string(s.saved["k"].Value.Data)
	}
	var saved []string
	entries, _ := s.Copy().Entries("", 10, func(e register.Entry) bool { return strings.HasPrefix(e.Name, reconfig.LostAndFoundFolder) })
	for _, e := range entries {
		saved = append(saved, string(s.saved[e.Name].Value.Data))
	}
	if got != want || !slices.Equal(saved, wantSaved) {
		t.Errorf("%s: k is %q with %q saved, and should be %q with %q", what, got, saved, want, wantSaved)
	}
}

func TestAPutThatARecoveryGaveUpUndoesNoLaterAdd(t *testing.T) {
	later := pageWithK(recoveredTo+3, sinceRecovery, updated(at(10, "10"), recoveredTo, "15"))
	for _, asOf := range []uint64{2, reconfig.Oldest} {
		for route, s := range everyRoute(later, pageWithK(asOf, register.Horizon{}, at(20, "100"))) {
			s.requireK(t, route, "15", "100")
		}
	}
}

// Neither copy has recorded the recovery, as a release up to a7246072 made it.
func TestAPutThatAnOlderReleaseGaveUpUndoesNoLaterAdd(t *testing.T) {
	proposal := reconfig.Object{Name: update.ProposalRecord("k"), Version: register.Version{Tag: register.Tag{Time: 30, Boot: 1, RMW: 31}}}
	later, givenUp := pageWithK(recoveredTo+3, register.Horizon{}, updated(at(10, "10"), recoveredTo, "15"), proposal), pageWithK(2, register.Horizon{}, at(20, "100"))
	for route, s := range everyRoute(later, givenUp) {
		s.requireK(t, route, "15", "100")
	}
	memberOf(pageWithK(recoveredTo+3, register.Horizon{}, at(10, "10"))).takeIn(reconfig.ForRecovery, givenUp).requireK(t, "with no add", "10", "100")
	givenUp.AsOf = reconfig.Oldest
	memberOf(later).takeIn(reconfig.ForCatchUp, givenUp).requireK(t, "forget, beside a copy of unknown age", "15", "100")
}

func TestAnEarlierCopyFillsTheGapsOnlyIfNoLaterOneIsWhole(t *testing.T) {
	earlier, deleted := pageWithK(2, register.Horizon{}, at(20, "100")), pageWithK(3, register.Horizon{}, at(21, ""))
	deleted.Objects[0].Version.Value.Deleted = true
	scrap, whole := reconfig.Page{AsOf: recoveredTo + 1, Horizon: register.Horizon{Recovered: recoveredTo}}, reconfig.Page{AsOf: recoveredTo + 1, Horizon: sinceRecovery}
	scrapWithK := pageWithK(scrap.AsOf, scrap.Horizon, updated(at(10, "10"), recoveredTo, "15"))
	for what, tc := range map[string]struct {
		pages []reconfig.Page
		want  string
		saved []string
	}{
		"the scrap first":      {[]reconfig.Page{scrap, earlier}, "100", nil},
		"the scrap second":     {[]reconfig.Page{earlier, scrap}, "100", nil},
		"an earlier delete":    {[]reconfig.Page{scrap, earlier, deleted}, "", []string{"100"}},
		"a whole copy at last": {[]reconfig.Page{scrap, earlier, whole}, "", []string{"100"}},
		"an add at last":       {[]reconfig.Page{scrap, earlier, scrapWithK}, "15", []string{"100"}},
	} {
		outsider := reconfig.Record{View: stable(recoveredTo, 2)}
		heir := newLateStage(outsider, true).takeIn(reconfig.ForRecovery, merged(outsider, tc.pages...).handedOn())
		heir.runFor(5 * time.Second)
		heir.Force([]quorum.ServerID{1}, 1)
		heir.runFor(0)
		heir.requireK(t, what, tc.want, tc.saved...)
	}
}

// A place's sequencer reads a name once. It would take this one for absent for the rest of its ballot.
func TestAReadAsTheViewIsForcedFindsWhatFillsAGap(t *testing.T) {
	outsider, k := reconfig.Record{View: stable(recoveredTo, 2)}, at(20, "100")
	scrap := reconfig.Page{AsOf: recoveredTo + 1, Horizon: register.Horizon{Recovered: recoveredTo}}
	heir := newLateStage(outsider, true).takeIn(reconfig.ForRecovery, merged(outsider, scrap, pageWithK(2, register.Horizon{}, k)).handedOn())
	heir.runFor(5 * time.Second)
	heir.Force([]quorum.ServerID{1}, 1)
	var found []string
	heir.Copy().ReadNow("k", register.HeadStart{}, time.Minute, func(r register.Result) { found = append(found, string(r.Version.Value.Data)) })
	if heir.runFor(time.Second); !slices.Equal(found, []string{"100"}) {
		t.Errorf("the read finds %q", found)
	}
}

func TestADeleteThatARecoveryGaveUpDropsNothing(t *testing.T) {
	givenUp := pageWithK(3, register.Horizon{Floor: 30, Fence: 2, Collected: 30}, at(20, "100"))
	setAside := pageWithK(reconfig.Oldest, register.Horizon{Recovered: recoveredTo}, at(10, "10"))
	merged(reconfig.Record{View: stable(recoveredTo, 2)}, givenUp, setAside).requireK(t, "an orphan", "10", "100")

	former := holding(reconfig.Record{View: stable(recoveredTo, 2), Since: 1, Horizon: givenUp.Horizon}, givenUp)
	former.takeIn(reconfig.ForRecovery, reconfig.Page{AsOf: setAside.AsOf, Horizon: setAside.Horizon})
	former.takeIn(reconfig.ForRecovery, setAside).requireK(t, "a former member, from its second source", "10", "100")
}

func TestTheCommitsInAGivenUpProposalAreSaved(t *testing.T) {
	proposal := func(ballot uint64) reconfig.Object {
		return reconfig.Object{Name: update.PlaceProposals + "{p}", Version: proposalOf(ballot, 10, 10+ballot)}
	}
	later, earlier := pageWithK(recoveredTo+3, sinceRecovery, at(5, "5"), proposal(40)), pageWithK(2, register.Horizon{}, at(5, "5"), proposal(20))
	for route, s := range everyRoute(later, earlier) {
		s.requireK(t, route, "5", "v", "v")
	}
}

func TestAMemberThatHasLostItsRecordIsNotGivenUp(t *testing.T) {
	amnesiac := pageWithK(reconfig.Oldest, register.Horizon{}, at(20, "20"))
	amnesiac.Votes = true
	memberOf(pageWithK(recoveredTo+3, sinceRecovery, at(10, "10"))).takeIn(reconfig.ForRecovery, amnesiac).requireK(t, "recover", "20")
}

// The same member has drained, and its copy's keeper has no seat.
func TestAnOrphanOfAMemberWithNoRecordKeepsItsLaterWrites(t *testing.T) {
	behind, deleted := pageWithK(recoveredTo+3, sinceRecovery, at(10, "10")), since(at(30, ""))
	deleted.Value.Deleted = true
	for _, v := range []register.Version{since(at(30, "30")), since(at(20, "by a slow clock")), updated(at(10, ""), recoveredTo, "15"), deleted} {
		for route, s := range everyRoute(behind, pageWithK(reconfig.Oldest, register.Horizon{}, v)) {
			if route != "forget" { // which has the write on a member that hasn't lost it
				s.requireK(t, route, string(v.Value.Data))
			}
		}
	}
}

func TestACopyWithNoRecordFillsAStandInsGaps(t *testing.T) {
	outsider := reconfig.Record{View: stable(recoveredTo, 2)}
	standIn := reconfig.Page{AsOf: recoveredTo + 1, Horizon: register.Horizon{Recovered: recoveredTo, RecoveredAt: 25}}
	damaged := pageWithK(reconfig.Oldest, register.Horizon{}, at(10, "10"))
	for order, pages := range map[string][]reconfig.Page{"the stand-in first": {standIn, damaged}, "the stand-in second": {damaged, standIn}} {
		heir := newLateStage(outsider, true).takeIn(reconfig.ForRecovery, merged(outsider, pages...).handedOn())
		heir.runFor(5 * time.Second)
		heir.Force([]quorum.ServerID{1}, 1)
		heir.requireK(t, order, "10")
	}
}

// The servers that were given up ran on behind a cut, so their put is dated after the recovery. One of them has lost its record since.
func TestAPutFromBehindACutLosesNoAdd(t *testing.T) {
	proposal := reconfig.Object{Name: update.ProposalRecord("k"), Version: register.Version{Tag: register.Tag{Time: 40, Boot: 1, RMW: 41}}}
	later := pageWithK(recoveredTo+3, sinceRecovery, updated(at(10, "10"), recoveredTo, "15"), proposal)
	for route, s := range everyRoute(later, pageWithK(reconfig.Oldest, register.Horizon{}, at(30, "100"))) {
		s.requireK(t, "before the add, "+route, "15", "100")
	}
	for route, s := range everyRoute(later, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))) {
		s.requireK(t, "after the add, "+route, "15", "100")
	}
	for route, s := range everyRoute(later, pageWithK(reconfig.Oldest, register.Horizon{}, since(at(50, "100")))) {
		if route != "forget" {
			s.requireK(t, "a put that the survivor has missed, "+route, "100", "15")
		}
	}
}

// The disk's server was given up, and took a put behind a cut. Damage has since cost it the shard's record.
func TestAGivenUpDiskWithNoRecordUndoesNoLaterWrite(t *testing.T) {
	later := pageWithK(recoveredTo+3, sinceRecovery, since(at(30, "15")))
	for route, s := range everyRoute(later, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))) {
		s.requireK(t, route, "15", "100")
	}
}

func TestADiskWithNoRecordBringsOnlyProposalsFromSinceTheRecovery(t *testing.T) {
	later, record := pageWithK(recoveredTo+3, sinceRecovery, at(5, "5")), update.PlaceProposals+"{p}"
	for proposal, taken := range map[*register.Version]bool{new(proposalOf(50, 10, 60)): false, new(since(proposalOf(50, 10, 60))): true} {
		disk := pageWithK(reconfig.Oldest, register.Horizon{}, at(5, "5"), reconfig.Object{Name: record, Version: *proposal})
		for route, s := range everyRoute(later, disk) {
			if got := s.Copy().Entry(record).Tag == proposal.Tag; got != taken && route != "forget" {
				t.Errorf("%s: the proposal %v is taken: %v", route, proposal.Tag, got)
			}
		}
	}
}

func TestAFlushedPutUndoesNoLaterAdd(t *testing.T) {
	add, former := updated(at(10, "10"), 3, "15"), pageWithK(2, register.Horizon{}, at(20, "100"))
	proposal := reconfig.Object{Name: update.ProposalRecord("k"), Version: register.Version{Tag: register.Tag{Time: 15, Boot: 1, RMW: 30}}}
	flush := reconfig.Object{Name: reconfig.FlushRecord("k"), Version: register.Version{Tag: register.Tag{Time: 21, Seq: 1}, Value: register.Value{Deleted: true}}}
	for what, later := range map[string]reconfig.Page{
		"beside its proposal":    pageWithK(4, register.Horizon{Cutoff: 21}, add, flush, proposal),
		"once that is collected": pageWithK(4, register.Horizon{Cutoff: 21, Floor: 40, Fence: 3, Collected: 40}, add),
	} {
		for route, s := range everyRoute(later, former) {
			s.requireK(t, what+", "+route, "15", "100")
		}
		unread := reconfig.Page{AsOf: former.AsOf, Unread: []register.Entry{{Name: "k", Tag: at(20, "").Tag, Damaged: true}}}
		memberOf(later).takeIn(reconfig.ForCatchUp, unread).requireK(t, what+", a tag alone", "15")
	}
}

// The same former member has a put that the survivor has simply missed. Some other write has been flushed since.
func TestARecoveryTakesAPutThatNoUpdateHasOvertaken(t *testing.T) {
	proposal := reconfig.Object{Name: update.ProposalRecord("k"), Version: register.Version{Tag: register.Tag{Time: 15, Boot: 1, RMW: 16}}}
	survivor := pageWithK(4, register.Horizon{Cutoff: 21}, updated(at(10, "10"), 1, "15"), proposal)
	former := pageWithK(2, register.Horizon{}, at(20, "100"))
	memberOf(survivor).takeIn(reconfig.ForRecovery, former).requireK(t, "recover", "100")
	memberOf(survivor).takeIn(reconfig.ForCatchUp, former).requireK(t, "forget", "15", "100")
}

// Some other write has been retried. The update came before the put, but its proposal has been retired since.
func TestARetiredProposalOvertakesNoPut(t *testing.T) {
	retired := reconfig.Object{Name: update.ProposalRecord("k"), Version: register.Version{Tag: register.Tag{Time: 30, Boot: 1, RMW: 31}, Value: register.Value{Deleted: true}}}
	survivor := pageWithK(4, register.Horizon{Cutoff: 35}, updated(at(10, "10"), 1, "15"), retired)
	former, outsider := pageWithK(2, register.Horizon{}, at(20, "100")), reconfig.Record{View: stable(3, 2, 3, 4)}
	memberOf(survivor).takeIn(reconfig.ForRecovery, former).requireK(t, "a member", "100")
	merged(outsider, survivor, former).requireK(t, "an orphan", "100")
	merged(outsider, former, survivor).requireK(t, "an orphan that has the put", "100")
}

func TestAnHeirWithAnOldDiskDropsWhatWasDeleted(t *testing.T) {
	old, whole := pageWithK(4, register.Horizon{Floor: 5}, at(9, "deleted")), reconfig.Page{AsOf: 4, Horizon: afterGC}
	memberOf(old).takeIn(reconfig.ForRecovery, whole).requireK(t, "the first heir", "")
	memberOf(old).takeIn(reconfig.ForLevelling, whole).requireK(t, "a further heir", "")
	memberOf(whole).takeIn(reconfig.ForRecovery, old).requireK(t, "as a source", "")
	partial := reconfig.Page{AsOf: reconfig.Oldest, Horizon: register.Horizon{Floor: afterGC.Floor, Collected: afterGC.Collected}}
	memberOf(old).takeIn(reconfig.ForRecovery, partial).takeIn(reconfig.ForRecovery, whole).requireK(t, "once its floor has been raised", "")
}

func TestAStandInThatRestartsStillKnowsWhatWasDeleted(t *testing.T) {
	standIn := merged(reconfig.Record{View: stable(3, 1, 2, 3), Since: 3, StandsInFor: 4, Horizon: afterGC})
	standIn.takeIn(reconfig.ForRecovery, reconfig.Page{AsOf: 3, Horizon: afterGC})
	restarted := merged(standIn.Record())
	restarted.takeIn(reconfig.ForRecovery, pageWithK(reconfig.Oldest, register.Horizon{Floor: 5}, at(9, "deleted"))).requireK(t, "an old disk", "")
}

func TestAnHeirCreatesObjectsAboveAllThatItsSourcesCollected(t *testing.T) {
	outsider := reconfig.Record{View: stable(5, 2, 3, 4)}
	setAside := reconfig.Page{AsOf: reconfig.Oldest, Horizon: register.Horizon{Floor: 40, Collected: 40}}
	keeper := merged(outsider, reconfig.Page{AsOf: 3, Horizon: afterGC}, setAside)
	for what, orphan := range map[string]heirStage{"the keeper": keeper, "the next keeper": merged(outsider, keeper.handedOn())} {
		heir := newLateStage(orphan.Record(), true)
		if heir.Force([]quorum.ServerID{1}, 1); heir.Copy().Horizon().Collected < 40 {
			t.Errorf("%s has the horizon %+v", what, heir.Copy().Horizon())
		}
	}
}

// One heir has missed the last handover before the recovery, and hears of it only in a later view.
func TestAllHeirsRecordTheSameRecovery(t *testing.T) {
	first := newLateStage(reconfig.Record{View: stable(5, 1, 2, 3), Since: 1}, true)
	first.Force([]quorum.ServerID{1, 2}, 1)
	forced := first.View().Current.Number
	second := newLateStage(reconfig.Record{View: stable(4, 1, 2, 3), Since: 1}, true)
	second.Learn(stable(forced+1, 1, 2, 4))
	for _, heir := range []lateStage{first, second} {
		if h := heir.Record().Horizon; h.Recovered != forced || h.Bumped != forced || heir.Copy().TakesLate("k", at(9, "").Tag, 7) {
			t.Errorf("after a recovery to %d, an heir has %+v", forced, h)
		}
	}
}

type setAsideStage struct {
	heirStage
	disk reconfig.Page
}

func (s setAsideStage) LoadSetAside(_ uint64, _ string, done func(reconfig.Page)) { done(s.disk) }

// The disk's server was given up, took a put behind a cut, and has since set the disk aside.
func TestASetAsideDiskThatWasGivenUpUndoesNoLaterWrite(t *testing.T) {
	later := pageWithK(recoveredTo+3, sinceRecovery, updated(at(10, "10"), recoveredTo, "15"))
	owner := setAsideStage{merged(reconfig.Record{View: stable(recoveredTo+2, 2, 3, 4)}), pageWithK(2, register.Horizon{}, at(50, "100"))}
	var sent reconfig.Page
	NewShard(0, 1, owner, owner.Shard, nil, 0).pageOf(1, "", func(p reconfig.Page) { sent = p })
	for route, s := range everyRoute(later, sent) {
		s.requireK(t, route, "15", "100")
	}
}

func TestAMergeIsFreedWhenItsEraEnds(t *testing.T) {
	s := memberOf(pageWithK(2, register.Horizon{}, at(10, "10"))).takeIn(reconfig.ForRecovery, pageWithK(2, register.Horizon{}, at(20, "20")))
	s.Learn(stable(2, 1, 2, 4))
	if new(Handoff).Tick([]*Shard{s.rescue}, false); s.rescue.state != nil {
		t.Errorf("it keeps %d merges", len(s.rescue.state.merges))
	}
}

// Between the two commands the heir may have restarted, and given a later nonce to a recovery that it never heard the end of.
func TestEachRecoveryAsksForTheNonceAgain(t *testing.T) {
	s, heirs := merged(reconfig.Record{View: stable(2, 2, 3, 4)}), []quorum.ServerID{2}
	for _, want := range []uint64{7, 9} {
		s.rescue.resumeRecovery()
		new(Recovery).nonce(s.rescue, heirs)
		asked := last[*reconfig.Merge](s.told)
		if got, known := new(Recovery).nonce(s.rescue, heirs); known {
			t.Fatalf("it takes %d for the nonce, without an answer", got)
		}
		s.rescue.Receive(2, &reconfig.Merged{ID: asked.ID, Source: asked.Source, Nonce: want})
		if got, _ := new(Recovery).nonce(s.rescue, heirs); got != want {
			t.Fatalf("the nonce is %d, not %d", got, want)
		}
	}
}

// A write under the floor may have been stored, deleted and collected, on the votes of the members that are lost.
// A retry that took those for uncast would bring its value back under a second tag.
func TestAnHeirDoesNotVouchForVotesFromBeforeItsRecovery(t *testing.T) {
	heir := newLateStage(reconfig.Record{View: stable(5, 2, 3, 4)}, true)
	heir.takeHandoff(reconfig.Source{Server: 2}, reconfig.Page{AsOf: 5, Horizon: register.Horizon{Floor: 20}})
	heir.Force([]quorum.ServerID{1}, 1)
	if write := at(9, "").Tag; heir.Copy().Log.Report(write.WriteID(), write.Time).Complete {
		t.Fatal("an heir's report passes for complete")
	}
}
