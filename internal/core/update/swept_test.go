package update

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// A member with a faster clock may have agreed to sweep the version, so the tombstone is its only possible successor.
func TestSweepsBindASequencerWhoseClockIsBehind(t *testing.T) {
	s := newStage()
	seq := s.lead(outcomes{}, addOne, func(Result) {})
	seq.current = register.Version{Tag: register.Tag{Time: 50, RMW: 7}, Value: register.Value{Data: []byte("1"), Expires: s.time + 10}}
	if seq.base().Value.Deleted {
		t.Fatal("the version has expired early")
	}
	seq.promises.expired = seq.current.Value.Expires
	if got, want := seq.base(), s.TombstoneAfter(seq.current.Tag); !got.Value.Deleted || got.Tag != want.Tag {
		t.Errorf("the next update applies to %+v, not to the sweep's tombstone %+v", got, want)
	}
}
