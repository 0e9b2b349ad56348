package rescue

import (
	"testing"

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

// The disk's version may be a real one that the survivor has missed. It must be, if it shows the era.
func TestADiskWithNoRecordSavesWhatItMayHaveUndone(t *testing.T) {
	for release, h := range earlierRecoveries() {
		for what, tc := range map[string]struct {
			survivors, disks register.Version
			saved            []string
		}{
			"a put with no bump":      {at(30, "15"), at(50, "100"), []string{"15"}},
			"an add with no proposal": {updated(at(10, "10"), recoveredTo, "15"), at(50, "100"), []string{"15"}},
			"a later put":             {since(at(30, "15")), since(at(50, "100")), nil},
			"a later add":             {at(30, "15"), updated(at(30, ""), recoveredTo, "100"), nil},
		} {
			for route, s := range everyRoute(pageWithK(recoveredTo+3, h, tc.survivors), pageWithK(reconfig.Oldest, register.Horizon{}, tc.disks)) {
				if route != "forget" {
					s.requireK(t, release+", "+what+", "+route, "100", tc.saved...)
				}
			}
		}
	}
}
