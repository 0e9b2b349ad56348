package backup

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	"github.com/theseus-mem/theseus/internal/wait"
)

// thinUplink carries writes one after another, at 8 bits in perByte.
type thinUplink struct {
	Cluster
	perByte time.Duration
	mu      sync.Mutex
	freeAt  time.Time
}

func (l *thinUplink) Put(ctx context.Context, _ string, value []byte, _ ...client.WriteOption) (client.Version, error) {
	l.mu.Lock()
	crossing := max(0, time.Until(l.freeAt)) + time.Duration(len(value))*l.perByte
	l.freeAt = time.Now().Add(crossing)
	l.mu.Unlock()
	if !wait.Sleep(ctx, crossing) {
		return nil, client.ErrUnknown
	}
	return client.Version("v"), nil
}

func TestSmallWritesOpenTheUplinkNoWiderThanTheyHaveTried(t *testing.T) {
	var u uplink
	for range 10_000 {
		u.give(1000, u.take(1000), 0)
	}
	if u.extra > 2000 {
		t.Fatalf("it lets %d more bytes go at once", u.extra)
	}
}

func TestARestoreFitsItsWritesToASlowLink(t *testing.T) {
	objects := map[string][]byte{"large/1": make([]byte, client.MaxValue), "large/2": make([]byte, client.MaxValue)}
	for i := range 100 {
		objects[fmt.Sprint("middling/", i)] = make([]byte, 50_000)
	}
	b, _ := taken(t, objects, "")
	bubble.Test(t, func(t *testing.T) {
		if out, err := b.Restore(t.Context(), &thinUplink{perByte: 10 * time.Microsecond}, Overwrite, Options{Parallel: 256, Timeout: 2 * time.Minute}); err != nil || out.Written != 102 {
			t.Errorf("it wrote %d, and %d are in doubt: %v", out.Written, len(out.Doubtful), err)
		}
	})
}

// The link has about 300 kbit/s.
func TestARestoreWaitsForAValueThatOutlastsACall(t *testing.T) {
	bug := openbug.Expect(t, "restore-needs-value-in-20s")
	b, _ := taken(t, map[string][]byte{"large": make([]byte, client.MaxValue)}, "")
	var out Outcome
	var err error
	bubble.Test(t, func(t *testing.T) {
		out, err = b.Restore(t.Context(), &thinUplink{perByte: 27 * time.Microsecond}, Overwrite, Options{Parallel: 256, Timeout: 2 * time.Minute})
	})
	if err != nil || out.Written != 1 {
		bug.Errorf("it wrote %d, and %d are in doubt: %v", out.Written, len(out.Doubtful), err)
	}
}
