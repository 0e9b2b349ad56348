package node

import (
	"testing"
	"time"
)

func (*clockOnly) Busy(bool) bool { return false }

func TestOneSubjectLeavesRoomForOthersToRead(t *testing.T) {
	e, h := newTestEnv()
	b := newValueBudget(e, maxReadBytes, maxPayerReadBytes, false)
	greedy, other := (&Request{Sum: 1}).claimToRead(1<<20), (&Request{Sum: 2}).claimToRead(1<<20)
	b.take((&Request{Sum: 3}).claimToRead(128 << 20))
	var charges []*charge
	refused := 0
	var read func()
	read = func() {
		if c, ok := b.take(greedy); ok {
			charges = append(charges, c)
		} else {
			b.wait(greedy, 0, h.now+time.Minute, read, func(Reply) { refused++ })
		}
	}
	for range 1000 {
		read()
	}
	if _, ok := b.take(other); !ok || len(charges) != 16 || refused != 1000-16-maxWaitingOfPayer {
		t.Fatalf("%d have started, and %d were refused; another place may start: %v", len(charges), refused, ok)
	}
	b.release(charges[0])
	if h.runFor(e, time.Second); len(charges) != 17 {
		t.Errorf("%d have started after one ended", len(charges))
	}
}
