package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// The heir's syncs are slow, so whatever the leaver sends beyond a commit's share has to wait.
func TestADrainsChunksWaitForRoomInACommitAndThenAllArrive(t *testing.T) {
	const objects, size = 256, 128 << 10
	servers := startSettled(t, "a", "a", "b", "c")
	leaver, heir := servers[0], servers[1]
	value := make([]byte, size)
	for i := range objects {
		ended := make(chan error, 1)
		leaver.Do(api.Request{Op: api.Put, Name: fmt.Sprint(i), Value: value, Sum: api.Checksum(value)}, func(r api.Result) { ended <- r.Err })
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
	held := func() (bytes int) {
		heir.event(func() { bytes = heir.chunks.bytes })
		return bytes
	}

	heir.faults.syncDelay.Store(int64(200 * time.Millisecond))
	leaver.event(func() { leaver.node.Operator().Drain(); leaver.announce(leaver.node.Status().State()) })
	frontendtest.Eventually(t, "a chunk is held for want of room", func() (judged bool) {
		heir.event(func() {
			if len(heir.chunks.queue) == 0 {
				return
			}
			heir.store.Admit(1<<30, true) // which takes any room that there is
			before := heir.chunksHeldAfter(timing.HeldChunk - 1)
			if judged = before > 0; !judged {
				return // the store is idle, or the drain's deadline has let them in
			}
			if left := heir.chunksHeldAfter(timing.HeldChunk); left > 0 {
				t.Errorf("of %d chunks that had waited their longest, %d were left for a later turn", before, left)
			}
		})
		return judged
	})
	heir.faults.syncDelay.Store(0)
	frontendtest.Eventually(t, "the heir to have every value", func() bool { return heir.store.Stats().LiveBytes == objects*size && held() == 0 })
}

// chunksHeldAfter counts the chunks that a turn leaves, once they have all waited that long.
func (s *Server) chunksHeldAfter(wait time.Duration) int {
	for i := range s.chunks.queue {
		s.chunks.queue[i].at = s.now - wait
	}
	s.releaseChunks()
	return len(s.chunks.queue)
}

// No commit has room, and the server is so starved that it has a turn every 40 ms.
func TestChunksThatAreDueKeepTheirPaceHoweverFewTheTurns(t *testing.T) {
	const rate, chunk, turn, length = 100e6, 280 << 10, 40 * time.Millisecond, 10 * time.Second
	var p pace
	taken := 0.0
	for now := time.Duration(0); now <= length; now += turn {
		for ; p.behind(rate, now); taken += chunk {
			p.took(chunk)
		}
	}
	if want := rate * length.Seconds(); taken < want || taken > want+chunk {
		t.Errorf("%.0f bytes were taken in, and not %.0f", taken, want)
	}
	if p.behind(0, length+time.Hour) {
		t.Error("a chunk is due with no deadline")
	}
}
