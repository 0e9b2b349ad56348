package resp

import (
	"fmt"
	"strings"
	"testing"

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

func TestDelWorksWhereConditionsDoNot(t *testing.T) {
	for _, refusal := range []error{api.ErrFull} {
		f := start(t)
		f.server.Intercept(func(req api.Request, done func(api.Result)) {
			if req.IsUpdate() {
				done(api.Result{Err: refusal})
			} else {
				f.Store.Do(req, done)
			}
		})
		ctx, c := t.Context(), f.goRedis(t, 2)
		c.Set(ctx, "x", "v", 0)
		if n, err := c.Del(ctx, "x", "y").Result(); n != 1 || c.Exists(ctx, "x").Val() != 0 {
			t.Errorf("%v: DEL gave %d, %v", refusal, n, err)
		}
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
