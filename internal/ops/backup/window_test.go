package backup

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// thinLink carries a large value in 0.8 s, plus slower. As from a real server, answers keep coming for a while after their calls have ended.
type thinLink struct {
	Cluster
	small, large int
	slower       time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

func (l *thinLink) ListPage(context.Context, string, string, int) (page client.Page, err error) {
	for i := range l.small {
		page.Names = append(page.Names, fmt.Sprint("small/", i))
	}
	for i := range l.large {
		page.Names = append(page.Names, fmt.Sprint("large/", i))
	}
	return page, nil
}

func (l *thinLink) GetMany(ctx context.Context, names ...string) (map[string]client.Object, error) {
	arrivals, found := make([]time.Time, len(names)), map[string]client.Object{}
	l.mu.Lock()
	for i, name := range names {
		if l.freeAt.Before(time.Now()) {
			l.freeAt = time.Now()
		}
		if name[0] == 'l' && time.Until(l.freeAt) < time.Minute { // the server refuses what is beyond that
			l.freeAt = l.freeAt.Add(800*time.Millisecond + l.slower)
		}
		arrivals[i] = l.freeAt
	}
	l.mu.Unlock()
	for i, name := range names {
		select {
		case <-time.After(time.Until(arrivals[i])):
			found[name] = client.Object{Value: []byte("x"), Version: client.Version("v")}
		case <-ctx.Done():
			return found, client.ErrUnavailable
		}
	}
	return found, nil
}

func TestABackupFitsItsReadsToASlowLink(t *testing.T) {
	for _, small := range []int{0, 1000} {
		bubble.Test(t, func(t *testing.T) {
			link, began := &thinLink{small: small, large: 300}, time.Now()
			m, err := Take(t.Context(), link, t.TempDir(), "", Options{Parallel: 256, Timeout: 2 * time.Minute})
			if took := time.Since(began); err != nil || m.Objects != int64(small+300) || took > 6*time.Minute {
				t.Errorf("after %d small values, it has %d objects after %v, where the link needs 4m: %v", small, m.Objects, took, err)
			}
		})
	}
}

func TestABackupWaitsForAValueThatOutlastsACall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		link := &thinLink{large: 20, slower: callTimeout}
		if m, err := Take(t.Context(), link, t.TempDir(), "", Options{Parallel: 256, Timeout: 2 * time.Minute}); err != nil || m.Objects != 20 {
			t.Errorf("it has %d objects: %v", m.Objects, err)
		}
	})
}

func TestSmallValuesDoNotOpenTheWindowWideAfterATimeout(t *testing.T) {
	w := newWindow(288)
	read := func(took time.Duration) {
		n, limit := w.take(batchSize)
		w.give(n, limit, took, true)
	}
	for w.limit < w.most {
		read(0)
	}
	read(callTimeout)
	for range 8 {
		read(0)
	}
	if w.limit > 2*firstWindow {
		t.Fatalf("it lets %d reads go at once", w.limit)
	}
}

// datedLink is a thinLink to a cluster that has versions.
type datedLink struct{ *thinLink }

func (datedLink) Clock() uint64 { return 0 }

func (datedLink) RaiseVersions(_ context.Context, r client.Raise) (client.Raise, error) {
	return r, nil
}

func (l datedLink) LatestVersion(ctx context.Context, name string) (client.Version, bool, error) {
	found, err := l.GetMany(ctx, name)
	return found[name].Version, len(found) > 0, err
}

func TestARestoreThatKeepsFitsItsReadsToASlowLink(t *testing.T) {
	objects := map[string][]byte{}
	for i := range 300 {
		objects[fmt.Sprint("large/", i)] = []byte("it has grown since")
	}
	b, _ := taken(t, objects, "")
	for _, lower := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			opts := Options{Parallel: 256, Timeout: 2 * time.Minute, LowerVersions: lower}
			if out, err := b.Restore(t.Context(), datedLink{&thinLink{}}, Keep, opts); err != nil || out.Kept != 300 {
				t.Errorf("with LowerVersions=%v: %+v, %v", lower, out, err)
			}
		})
	}
}
