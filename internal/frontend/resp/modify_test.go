package resp

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestAWriteInDoubtIsNotTriedAgain(t *testing.T) {
	f := start(t)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		res := f.Store.Apply(req)
		if req.Op != api.Get {
			res = api.Result{Err: api.ErrUnknown}
		}
		done(res)
	})
	c := f.goRedis(t, 2)
	if err := c.Append(t.Context(), "x", "a").Err(); !strings.HasPrefix(fmt.Sprint(err), "UNKNOWN") {
		t.Errorf("got %v", err)
	}
	if got := c.Get(t.Context(), "x").Val(); got != "a" {
		t.Errorf("the key holds %q", got)
	}
}

func TestARivalsWriteIsNotOverwritten(t *testing.T) {
	f := start(t)
	rivals := []api.Request{*put([]byte("first")), {Op: api.Delete}, *put([]byte("last"))}
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op != api.Get && len(rivals) > 0 {
			rivals[0].Name = "x"
			f.Store.Apply(rivals[0])
			rivals = rivals[1:]
		}
		f.Store.Do(req, done)
	})
	c := f.goRedis(t, 2)
	if size, got := c.Append(t.Context(), "x", "!").Val(), c.Get(t.Context(), "x").Val(); size != 5 || got != "last!" {
		t.Errorf("APPEND gave %d, and the key holds %q", size, got)
	}
}

// The fake is a full member whose copy lags: it learns of a key only by a read.
func TestOneOfRivalDelsCountsInAFullCluster(t *testing.T) {
	f := start(t)
	ctx, c := t.Context(), f.goRedis(t, 2)
	c.Set(ctx, "x", "v", 0)
	c.Set(ctx, "contested", "v", 0)
	var read sync.Map
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if _, known := read.Load(req.Name); req.Op == api.Delete && !known {
			done(api.Result{Err: api.ErrFull})
			return
		}
		f.Store.Do(req, func(res api.Result) {
			if req.Op == api.Get && res.Err == nil {
				read.Store(req.Name, true)
			}
			if req.Op == api.Get && req.Name == "contested" { // a rival deletes it just after the read
				go f.Store.Do(api.Request{Op: api.Delete, Name: req.Name}, func(api.Result) { done(res) })
				return
			}
			done(res)
		})
	})
	if n, err := c.Del(ctx, "x", "absent", "contested").Result(); n != 1 || c.Exists(ctx, "x").Val() != 0 {
		t.Errorf("DEL gave %d, %v", n, err)
	}
}

func TestADelOfSomeKeysIsUnknown(t *testing.T) {
	f := start(t)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Name == "cut off" {
			done(api.Result{Err: api.ErrUnavailable})
		} else {
			f.Store.Do(req, done)
		}
	})
	ctx, c := t.Context(), f.goRedis(t, 2)
	c.Set(ctx, "x", "v", 0)
	for _, want := range []string{"UNKNOWN", "UNAVAILABLE"} { // the second time, x is absent and nothing changes
		if err := c.Del(ctx, "cut off", "x").Err(); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestADateDoesNotPassSoonerAtAServerWhoseClockIsFast(t *testing.T) {
	f := start(t)
	now := time.Now().Add(-time.Hour) // by the cluster's clock
	f.server.Time.Store(uint64(now.UnixMicro()))
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op != api.Put || req.TTL < time.Minute-time.Second || req.TTL > time.Minute {
			t.Errorf("a key that has a minute left gets operation %d, with %v to live", req.Op, req.TTL)
		}
		f.Store.Do(req, done)
	})
	f.goRedis(t, 2).Do(t.Context(), "SET", "x", "1", "EXAT", now.Unix()+60)
}
