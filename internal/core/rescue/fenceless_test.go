package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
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
	bug := openbug.Expect(t, "damaged-record-undeletes")
	const proposal = register.InternalPrefix + "a" + "sore"
	if memberWith(proposal, false).undeletes() || memberWith("sore", true).undeletes() {
		t.Fatal("the object is back although the record is sound")
	}
	if memberWith(proposal, true).undeletes() {
		bug.Error("the deleted object is back")
	}
}

func TestAWriteThatIsBeingRetractedUndeletesNothing(t *testing.T) {
	bug := openbug.Expect(t, "damaged-record-undeletes")
	s := memberWith("sore", true)
	if s.Unrepaired("sore", true); !s.Copy().Withholds("sore") {
		t.Fatal("the retraction has not begun")
	}
	if s.undeletes() {
		bug.Error("the deleted object is back")
	}
}
