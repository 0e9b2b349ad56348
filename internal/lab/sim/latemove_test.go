package sim

import (
	"testing"
	"time"
)

// A move hangs at a server that is cut off. Its caller gives up, which that server may not see, and makes another.
func TestAnInterruptedMoveOfASpaceUndoesNoLaterOne(t *testing.T) {
	for _, c := range []struct {
		hangUpSeen bool
		cut        time.Duration
	}{{true, time.Second}, {true, 8 * time.Second}, {false, 8 * time.Second}} {
		playAtHome(t, func(s homeScene) {
			late, withdraw := s.where("c")[0].proc, func() {}
			s.cutOffFor(c.cut, func(m *machine) bool { return m == late.machine })
			late.run(func() { withdraw = late.node.Operator().MoveSpace("plaza", "b", "a", 15*time.Second, func(error) {}) })
			s.runFor(100 * ms)
			if c.hangUpSeen {
				late.run(withdraw)
			}
			s.moveSpace(s.where("a")[0].proc, s.mix.Spaces[0], "c")
			s.runFor(20 * time.Second)
			s.require(s.marks["a home is moved"] == 1, "the second move was not confirmed")
			s.require(late.node.Status().Spaces().Named("plaza").Home == "c", "the first move has undone the second")
		})
	}
}

func TestAnInterruptedMoveOfASpaceIsNotTriedAgain(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		late, withdraw := s.where("c")[0].proc, func() {}
		s.cutOffFor(time.Second, func(m *machine) bool { return m == late.machine })
		late.run(func() { withdraw = late.node.Operator().MoveSpace("plaza", "b", "a", 15*time.Second, func(error) {}) })
		s.runFor(100 * ms)
		late.run(withdraw)
		s.runFor(20 * time.Second)
		s.require(late.node.Status().Spaces().Named("plaza").Home == "a", "the move has gone on without its caller")
	})
}
