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
	leaver.event(func() { leaver.node.Drain(); leaver.announce(leaver.node.State()) })
	frontendtest.Eventually(t, "a chunk to wait", func() bool { return held() > 0 })
	heir.event(func() {
		before := len(heir.chunks.queue)
		if before == 0 {
			return
		}
		for heir.store.Admit(1<<20) && heir.store.Backlog() > 0 {
		}
		heir.chunks.queue[0].at -= timing.HeldChunk
		if heir.releaseChunk(); len(heir.chunks.queue) != before-1 {
			t.Error("a chunk that had waited its longest was held for longer")
		}
	})
	heir.faults.syncDelay.Store(0)
	frontendtest.Eventually(t, "the heir to have every value", func() bool { return heir.store.Stats().LiveBytes == objects*size && held() == 0 })
}
