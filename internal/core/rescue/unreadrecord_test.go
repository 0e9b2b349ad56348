package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// memberWith is a whole copy that has collected the tombstone of "k", and has one other object.
func memberWith(name string, damaged bool) heirStage {
	s, v := merged(reconfig.Record{View: stable(2, 1, 2, 3), Since: 1, Horizon: afterGC}), version(30)
	if damaged {
		v.Value = register.Value{Damaged: true}
	}
	s.saved[name] = v
	s.Copy().Restore(register.Entry{Name: name, Tag: v.Tag, Damaged: damaged})
	return s
}

// undeletes reports whether "k" is back once an orphan has taken in this copy and a disk from before the delete.
func (s heirStage) undeletes() bool {
	return keepsIt(reconfig.Record{View: stable(2, 2, 3, 4)}, s.handedOn(), underCollected{}.page())
}

func TestADamagedRecordOfAnUpdateUndeletesNothing(t *testing.T) {
	const proposal = register.InternalPrefix + "a" + "sore"
	if memberWith(proposal, false).undeletes() || memberWith("sore", true).undeletes() {
		t.Fatal("the object is back although the record is sound")
	}
	if memberWith(proposal, true).undeletes() {
		t.Error("the deleted object is back")
	}
}

func TestAWriteThatIsBeingRetractedUndeletesNothing(t *testing.T) {
	s := memberWith("sore", true)
	if s.Unrepaired("sore", true); !s.Copy().Withholds("sore") {
		t.Fatal("the retraction has not begun")
	}
	if s.undeletes() {
		t.Error("the deleted object is back")
	}
}

// cannotRead is a whole copy that has a proposal for "k" at that time, and can't read it.
func cannotRead(ballot uint64) reconfig.Page {
	return reconfig.Page{AsOf: 3, Horizon: afterGC, Unread: []register.Entry{{Name: proposalOfK, Tag: proposalAt(ballot).Version.Tag}}}
}

const proposalOfK = register.InternalPrefix + "ak"

func proposalAt(ballot uint64) reconfig.Object {
	tag := register.Tag{Time: ballot, RMW: ballot}
	return reconfig.Object{Name: proposalOfK, Version: register.Version{Tag: tag, Value: register.Value{Data: []byte("proposal")}}}
}

// byEveryRoute merges a whole copy and an old disk into an orphan.
func byEveryRoute(whole, disk reconfig.Page) map[string]heirStage {
	outsider := reconfig.Record{View: stable(2, 2, 3, 4)}
	return map[string]heirStage{
		"the disk first":                          merged(outsider, disk, whole),
		"the whole copy first":                    merged(outsider, whole, disk),
		"the disk first, and then another orphan": merged(outsider, disk, merged(outsider, whole).handedOn()),
		"another orphan first, and then the disk": merged(outsider, merged(outsider, whole).handedOn(), disk),
	}
}

// The fence must not cost the last readable copy of the record. An earlier proposal must go, as its version may have been deleted.
func TestAnOldDiskRepairsAnUnreadRecordButDoesNotReplaceIt(t *testing.T) {
	for _, tc := range []struct{ whole, disk uint64 }{{10, 10}, {30, 30}, {10, 5}, {30, 10}, {30, 25}} {
		disk := reconfig.Page{AsOf: reconfig.Oldest, Objects: []reconfig.Object{proposalAt(tc.disk)}}
		for route, s := range byEveryRoute(cannotRead(tc.whole), disk) {
			if e := s.Copy().Entry(proposalOfK); e.Tag.Time != tc.whole || e.Damaged != (tc.disk < tc.whole) {
				t.Errorf("%+v, %s: the orphan has %+v", tc, route, e)
			}
		}
	}
}

// Without the record, the disk would seem to have an update that the whole copy has missed.
func TestAnUnreadProposalMayFollowADelete(t *testing.T) {
	for route, s := range byEveryRoute(cannotRead(50), underCollected{register.Horizon{Floor: 20}, 1, 25}.page()) {
		if got := s.fate(); got != inDoubt {
			t.Errorf("%s: its fate is %d", route, got)
		}
	}
}

func TestAnUnreadRecordDisplacesNoneWithoutNeed(t *testing.T) {
	member, outsider := reconfig.Record{View: stable(2, 1, 2, 3), Since: 1, Horizon: afterGC}, reconfig.Record{View: stable(2, 2, 3, 4)}
	recent, partial := reconfig.Page{AsOf: 3, Objects: []reconfig.Object{proposalAt(25)}}, cannotRead(30)
	partial.Horizon.Fence = 0
	for what, s := range map[string]heirStage{
		"the target knows of the same deletes": merged(member, cannotRead(30), recent),
		"its record is from since the fence":   merged(outsider, recent, cannotRead(30)),
		"the source vouches for nothing":       merged(outsider, partial, recent),
	} {
		if e := s.Copy().Entry(proposalOfK); e.Tag.Time != 25 || e.Damaged {
			t.Errorf("%s, and it has %+v", what, e)
		}
	}
}
