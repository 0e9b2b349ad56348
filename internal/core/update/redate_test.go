package update

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// The promise says that the proposal's ballot has been closed, which lets a sweep delete the object.
func TestARestoreKeepsThePromiseOfAnUndecidedObject(t *testing.T) {
	s, ballot := newStage(), register.Tag{Time: 70}
	s.copy.Keep(promisePrefix+"k", tombstone(closed(ballot)))
	s.copy.Keep(proposalPrefix+"k", register.Version{Tag: register.Tag{Time: 70, RMW: 71}, Value: encodeProposal(register.Version{}, &outcomes{})})
	s.run()
	if s.NoteRestore(90); !s.KeepsTombstone(register.Entry{Name: promisePrefix + "k"}) {
		t.Error("the promise may be collected")
	}
}
