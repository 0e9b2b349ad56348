package rescue

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// earlierRecoveries has the horizon that each release left.
func earlierRecoveries() map[string]register.Horizon {
	recorded := sinceRecovery
	recorded.Bumped = 0
	return map[string]register.Horizon{"a7246072": {}, "f84ebdee": recorded}
}

// The disk's server was given up by an earlier release, and took a put behind a cut. Damage has since cost it the shard's record.
func TestADiskThatAnEarlierReleaseGaveUpUndoesNoLaterWrite(t *testing.T) {
	proposal := reconfig.Object{Name: update.ProposalRecord("k"), Version: since(register.Version{Tag: register.Tag{Time: 40, Boot: 1, RMW: 41}})}
	for release, h := range earlierRecoveries() {
		for write, later := range map[string]reconfig.Page{
			"a put":  pageWithK(recoveredTo+3, h, since(at(30, "15"))),
			"an add": pageWithK(recoveredTo+3, h, updated(at(10, "10"), recoveredTo, "15"), proposal),
		} {
			for route, s := range everyRoute(later, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))) {
				s.requireK(t, release+", "+write+", "+route, "15", "100")
			}
		}
	}
}

func TestADiskThatAnEarlierReleaseGaveUpReplacesNoLaterProposal(t *testing.T) {
	record, real := update.PlaceProposals+"{p}", since(proposalOf(40, 10, 50))
	for release, h := range earlierRecoveries() {
		later := pageWithK(recoveredTo+3, h, at(5, "5"), reconfig.Object{Name: record, Version: real})
		disk := pageWithK(reconfig.Oldest, register.Horizon{}, at(5, "5"), reconfig.Object{Name: record, Version: proposalOf(60, 10, 70)})
		for route, s := range everyRoute(later, disk) {
			if s.requireK(t, release+", "+route, "5", "v", "v"); s.Copy().Entry(record).Tag != real.Tag {
				t.Errorf("%s, %s: the proposal is %v", release, route, s.Copy().Entry(record).Tag)
			}
		}
	}
}

// requireDoubt checks that every saved value is one that 'recover' names.
func (s heirStage) requireDoubt(t *testing.T, what, want string, wantSaved ...string) {
	t.Helper()
	s.requireK(t, what, want, wantSaved...)
	if named, _ := s.Copy().Entries("", 10, func(e register.Entry) bool { return strings.HasPrefix(e.Name, InDoubt) }); len(named) != len(wantSaved) {
		t.Errorf("%s: %d values are in doubt, and should be %q", what, len(named), wantSaved)
	}
}

// The disk's version may be a real one that the survivor has missed, or one from behind a cut. It is real if it shows the era.
func TestADiskWithNoRecordDisplacesOnlyWithATagThatShowsTheEra(t *testing.T) {
	deleted := at(50, "")
	deleted.Value.Deleted = true
	for release, h := range earlierRecoveries() {
		for what, tc := range map[string]struct {
			survivors, disks register.Version
			want             string
			saved            []string
		}{
			"a put with no bump":             {at(30, "15"), at(50, "100"), "15", []string{"100"}},
			"a put from before the recovery": {at(10, "15"), at(50, "100"), "15", []string{"100"}},
			"an add with no proposal":        {updated(at(10, "10"), recoveredTo, "15"), at(50, "100"), "15", []string{"100"}},
			"a delete with no bump":          {at(30, "15"), deleted, "15", nil},
			"a later delete":                 {at(30, "15"), since(deleted), "", nil},
			"a later put":                    {since(at(30, "15")), since(at(50, "100")), "100", nil},
			"a later add":                    {at(30, "15"), updated(at(30, ""), recoveredTo, "100"), "100", nil},
		} {
			for route, s := range everyRoute(pageWithK(recoveredTo+3, h, tc.survivors), pageWithK(reconfig.Oldest, register.Horizon{}, tc.disks)) {
				if route != "forget" {
					s.requireDoubt(t, release+", "+what+", "+route, tc.want, tc.saved...)
				}
			}
		}
	}
}

func TestAnUnreadVersionOnADiskWithNoRecordDisplacesNothing(t *testing.T) {
	disk := reconfig.Page{AsOf: reconfig.Oldest, Unread: []register.Entry{{Name: "k", Tag: at(50, "").Tag, Damaged: true}}}
	for release, h := range earlierRecoveries() {
		for route, s := range everyRoute(pageWithK(recoveredTo+3, h, at(30, "15")), disk) {
			s.requireK(t, release+", "+route, "15")
		}
	}
}

// The object was deleted since the recovery, and the put behind the cut came after its tombstone had been collected.
func TestADiskWithNoRecordUndoesNoCollectedDelete(t *testing.T) {
	for release, h := range earlierRecoveries() {
		h.Floor, h.Collected, h.Fence = 40, 40, recoveredTo+1
		whole := reconfig.Page{AsOf: recoveredTo + 3, Horizon: h}
		for route, s := range everyRoute(whole, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))) {
			if route != "forget" {
				s.requireDoubt(t, release+", "+route, "", "100")
			}
		}
		for route, s := range everyRoute(whole, pageWithK(reconfig.Oldest, register.Horizon{}, since(at(50, "100")))) {
			if route != "forget" {
				s.requireK(t, release+", a put that shows the era, "+route, "100")
			}
		}
	}
}

// No later copy is whole, so the disk has the only value, unless another disk has a later one.
func TestADiskWithNoRecordSuppliesWhatNoLaterCopyHas(t *testing.T) {
	disk, later := pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100")), pageWithK(reconfig.Oldest, register.Horizon{}, since(at(30, "15")))
	for heir, record := range map[string]reconfig.Record{
		"an orphan":  {View: stable(recoveredTo+2, 2, 3, 4)},
		"a stand-in": {View: stable(recoveredTo+2, 1, 2, 3), Since: recoveredTo + 2, StandsInFor: 4},
	} {
		for _, tc := range []struct {
			pages []reconfig.Page
			want  string
			saved []string
		}{{[]reconfig.Page{disk}, "100", nil}, {[]reconfig.Page{disk, later}, "15", []string{"100"}}, {[]reconfig.Page{later, disk}, "15", []string{"100"}}} {
			s := newLateStage(record, true)
			for _, page := range tc.pages {
				s.takeIn(reconfig.ForRecovery, page)
			}
			s.Force([]quorum.ServerID{1}, 1)
			s.runFor(0)
			s.requireK(t, heir, tc.want, tc.saved...)
		}
	}
}

// The survivor's disk has lost the record too, so the view is from before the recovery, and shows no era.
func TestTwoDisksWithNoRecordUndoNoLaterWrite(t *testing.T) {
	outsider, givenUp := reconfig.Record{View: stable(1, 2, 3, 4)}, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))
	for write, v := range map[string]register.Version{"a put": since(at(30, "15")), "an add": updated(at(10, "10"), recoveredTo, "15")} {
		later := pageWithK(reconfig.Oldest, register.Horizon{}, v)
		merged(outsider, later, givenUp).requireDoubt(t, write+", first", "15", "100")
		merged(outsider, givenUp, later).requireDoubt(t, write+", second", "15", "100")
	}
	merged(outsider, pageWithK(reconfig.Oldest, register.Horizon{}, at(30, "15")), givenUp).requireK(t, "with no recovery", "100")
}

// Either disk may be the one that was given up, or both may have been through the recovery.
func TestTwoDisksThatShowNoEraSaveTheLowerVersion(t *testing.T) {
	outsider := reconfig.Record{View: stable(recoveredTo+2, 2, 3, 4)}
	lower, higher := pageWithK(reconfig.Oldest, register.Horizon{}, at(30, "15")), pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))
	merged(outsider, lower, higher).requireK(t, "the lower first", "100", "15")
	merged(outsider, higher, lower).requireK(t, "the lower second", "100", "15")
}

func TestAnOrphanRemembersThatItIncludesALaterCopy(t *testing.T) {
	outsider, later := reconfig.Record{View: stable(recoveredTo+2, 2, 3, 4)}, pageWithK(recoveredTo+3, register.Horizon{}, at(30, "15"))
	old, givenUp := pageWithK(reconfig.Oldest, register.Horizon{}, at(10, "10")), pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))
	old.Objects[0].Name = "j"
	for order, keeper := range map[string]heirStage{"first": merged(outsider, later, old), "second": merged(outsider, old, later)} {
		merged(outsider, keeper.handedOn(), givenUp).requireDoubt(t, order+", and then the disk", "15", "100")
		merged(outsider, givenUp, keeper.handedOn()).requireDoubt(t, order+", after the disk", "15", "100")
	}
}
