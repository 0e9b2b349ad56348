package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// The sequencer of a later ballot may be renewing the version.
func TestSweepsMeetAnObjectionFromAMemberThatKnowsOfALaterBallot(t *testing.T) {
	v := register.Version{Tag: register.Tag{Time: 5}, Value: register.Value{Data: []byte("v")}}
	s := newStage(1, quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}}, v)
	schedule := s.Copy().Expiry
	swept, closedBallot := register.Entry{Name: "k", Tag: v.Tag}, register.Tag{Time: 6, Boot: 2, RMW: 1}
	promise := func(ballot register.Tag) {
		s.Copy().Keep(register.InternalPrefix+"pk", register.Version{Tag: ballot, Value: register.Value{Deleted: true}})
	}
	if promise(closedBallot); schedule.ObjectsToSweep(swept, closedBallot) {
		t.Error("the member objects to a sweep that names the last ballot")
	}
	if promise(register.Tag{Time: 7, Boot: 3}); !schedule.ObjectsToSweep(swept, closedBallot) {
		t.Error("the member agrees to a sweep though it has promised a later ballot")
	}
}
