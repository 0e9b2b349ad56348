package mesh

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestAFrameShowsAClockThatIsBehindBeforeItIsDelivered(t *testing.T) {
	t.Parallel()
	const stop = time.Minute
	a := start(t)
	b, overtaken := prepare(t, join(a)), make(chan uint64, 1)
	b.onFrame = func(quorum.ServerID, []byte) { overtaken <- b.ClockOvertaken() }
	b.Start()
	converge(t, a, b)
	linkUp(t, a, b)
	eventually(t, "both have the time", func() bool { return a.ClockConfirmed() && b.ClockConfirmed() })

	// To b this is as if its own clocks had stopped. The lock keeps a from being corrected first.
	before := b.ClockOvertaken()
	l := a.peer(b.id)
	l.mu.Lock()
	a.clock.lock().Offset += stop
	a.clock.unlock()
	l.lanes[LaneTag].link.enqueueData(nil, numbered(1), a.now())
	l.mu.Unlock()
	if got := <-overtaken; got == before || time.Until(time.UnixMicro(int64(got))) < stop/2 {
		t.Errorf("the frame was delivered with the clock overtaken at %d", got)
	}
}
