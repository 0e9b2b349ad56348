package resp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestAKeysOwnDateIsNeitherGreaterNorLess(t *testing.T) {
	f := start(t)
	f.server.Time.Store(uint64(time.Now().Add(-time.Minute).UnixMilli())*1000 + 700)
	var stored atomic.Uint64
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op == api.Put {
			stored.Store(req.ExpiresBy)
		}
		left := time.Duration(stored.Load()-f.server.Time.Load()) * time.Microsecond
		f.server.Time.Add(1234) // the answer takes a while
		done(api.Result{Version: api.Version("v"), TTL: left, Expires: stored.Load()})
	})
	ctx, c, date := t.Context(), f.goRedis(t, 2), time.Now().UnixMilli()+1e6
	if err := c.Do(ctx, "SET", "x", "v", "PXAT", date).Err(); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		later  int64
		option string
		want   int
	}{{0, "GT", 0}, {0, "LT", 0}, {-1, "GT", 0}, {1, "LT", 0}, {1, "GT", 1}, {-1, "LT", 1}} {
		if got, err := c.Do(ctx, "PEXPIREAT", "x", date+step.later, step.option).Int(); err != nil || got != step.want {
			t.Errorf("%+v: got %d, %v", step, got, err)
		}
	}
	if got, err := c.Do(ctx, "PEXPIRETIME", "x").Int64(); got != date {
		t.Errorf("the date was %d, and is reported as %d, %v", date, got, err)
	}
}
