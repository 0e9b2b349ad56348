package node

import (
	"testing"
	"time"
)

func (*clockOnly) Busy(bool) bool { return false }

func TestOnePlaceLeavesRoomForOthersToRead(t *testing.T) {
	e, h := newTestEnv()
	b, s := newValueBudget(e, maxReadBytes), &shard{}
	greedy, other := s.claimToRead("{a}/x", 1<<20), s.claimToRead("{b}/x", 1<<20)
	var charges []*charge
	refused := 0
	var read func()
	read = func() {
		if c, ok := b.take(greedy); ok {
			charges = append(charges, c)
		} else {
			b.wait(greedy, 0, h.now+time.Minute, read, func() { refused++ })
		}
	}
	for range 1000 {
		read()
	}
	if _, ok := b.take(other); !ok || len(charges) != 8 || refused != 1000-8-maxWaitingInPlace {
		t.Fatalf("%d have started, and %d were refused; another place may start: %v", len(charges), refused, ok)
	}
	b.release(charges[0])
	if h.runFor(e, time.Second); len(charges) != 9 {
		t.Errorf("%d have started after one ended", len(charges))
	}
}
