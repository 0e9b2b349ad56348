package node

import (
	"testing"
	"time"
)

type stoppedClock struct{ now time.Duration }

func (c *stoppedClock) Now() time.Duration { return c.now }

func TestOnlyADiskThatIsBehindReportsALag(t *testing.T) {
	clock := &stoppedClock{now: time.Second}
	s := &scheduler{clock: clock}
	sync := func(took time.Duration) (lag time.Duration) {
		s.wrote(s.written + 1)
		clock.now += took
		lag = s.syncTime()
		s.runSynced(s.written)
		return lag
	}
	for range 20 {
		if lag := sync(time.Second); lag != time.Second {
			t.Fatalf("a sync that has taken 1 s reports %v", lag)
		}
	}
	if s.syncTime() == 0 {
		t.Error("the lag is forgotten between two slow syncs")
	}
	if clock.now += 2 * time.Second; s.syncTime() != 0 {
		t.Error("an idle disk still reports its old lag")
	}
}
