package auth

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

type immediate struct{ api.Objects }

func (immediate) Do(_ api.Request, done func(api.Result)) { done(api.Result{Value: make([]byte, 100)}) }

// stuck answers nothing until it is closed.
type stuck chan struct{}

func (s stuck) Do(_ api.Request, done func(api.Result)) {
	go func() {
		<-s
		done(api.Result{})
	}()
}

func (s stuck) List(context.Context, string, string, int) (api.Page, error) {
	<-s
	return api.Page{}, nil
}

// get comes as HTTP does, with a pass for the one request.
func get(t *testing.T, g *Gate, subject string, limits Limits, from api.Objects) (admitted bool) {
	pass := enter(t, g, subject, limits)
	defer pass.Close()
	refusal := make(chan error, 1)
	pass.Objects(from).Do(api.Request{Op: api.Get, Name: "x"}, func(res api.Result) { refusal <- res.Err })
	return len(refusal) == 0 || !errors.Is(<-refusal, api.ErrUnavailable)
}

func enter(t *testing.T, g *Gate, subject string, limits Limits) *Pass {
	token, _ := Sign(signingKey, Grant{Subject: subject, Expires: time.Now().Add(time.Hour), Read: []string{""}, Limits: limits})
	pass, err := g.Enter(token)
	if err != nil {
		t.Fatal(err)
	}
	return pass
}

func TestRatesOutlastPassesAndReviews(t *testing.T) {
	for _, limits := range []Limits{{RequestsPerSecond: 10}, {BytesPerSecond: 1000}} {
		bubble.Test(t, func(t *testing.T) {
			g, admitted := testGate(), 0
			for range 300 {
				if get(t, g, "greedy", limits, immediate{}) {
					admitted++
				}
				g.Review()
				time.Sleep(10 * time.Millisecond)
			}
			if admitted != 40 || !get(t, g, "modest", limits, immediate{}) {
				t.Errorf("%+v: admitted %d in three seconds and a burst, or shut another subject out", limits, admitted)
			}
			time.Sleep(2 * time.Second)
			if g.Review(); len(g.subjects) > 0 {
				t.Errorf("%d idle subjects are remembered", len(g.subjects))
			}
		})
	}
}

func TestWorkUnderWayOutlastsItsPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, backend, limits := testGate(), make(stuck), Limits{Requests: 3, Lists: 1}
		lister := enter(t, g, "a", limits).Objects(backend)
		go lister.List(t.Context(), "", "", 0)
		synctest.Wait()
		if _, err := lister.List(t.Context(), "", "", 0); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("a second listing: %v", err)
		}
		for i := range 4 {
			time.Sleep(time.Second)
			if g.Review(); get(t, g, "b", limits, backend) != (i < 3) {
				t.Errorf("request %d went the wrong way", i)
			}
		}
		close(backend)
		if synctest.Wait(); !get(t, g, "b", limits, backend) {
			t.Error("refused after the others had ended")
		}
	})
}

func TestForgedRenewalsAreRationed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pass, checked := enter(t, testGate(), "a", Limits{}), 0
		for range 3 * renewalsPerSecond {
			if errors.Is(pass.Renew("forged"), api.ErrUnauthenticated) {
				checked++
			}
		}
		if checked != renewalsPerSecond {
			t.Errorf("checked %d at once", checked)
		}
	})
}

// lateScans answers at once, as a listing does when its first shard fills the page. Its other scans end later.
type lateScans struct{ api.Objects }

func (lateScans) List(ctx context.Context, _, _ string, _ int) (api.Page, error) {
	time.AfterFunc(time.Millisecond, func() { api.ChargeScan(ctx, 3*DefaultLimits.RequestsPerSecond) })
	return api.Page{Shards: 1}, nil
}

func TestAScanIsChargedThoughItOutlastsItsListing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lister := enter(t, testGate(), "a", Limits{}).Objects(lateScans{})
		for second, served := range []bool{true, false, false, true} {
			if _, err := lister.List(t.Context(), "", "", 1); (err == nil) != served {
				t.Errorf("after %d s: %v", second, err)
			}
			time.Sleep(time.Second)
		}
	})
}
