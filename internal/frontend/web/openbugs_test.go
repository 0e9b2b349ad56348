package web

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// keyedCall makes a request about the object x under one Idempotency-Key, and returns the status.
func (s site) keyedCall(method, body string) int {
	s.t.Helper()
	req, _ := http.NewRequest(method, s.url+"/v1/objects/x", strings.NewReader(body))
	req.Header.Set(keyHeader, "k")
	res, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		s.t.Fatal(err)
	}
	defer res.Body.Close()
	io.Copy(io.Discard, res.Body)
	return res.StatusCode
}

// The recovery loses every place but the object's own.
func TestARepeatTakesEffectOnceThoughOtherShardsWereLost(t *testing.T) {
	bug := openbug.Expect(t, "key-counts-twice")
	s := start(t)
	s.server.Time.Store(1)
	var elsewhere sync.Map
	s.server.Intercept(func(req api.Request, done func(api.Result)) {
		if space.PlaceOf(req.Name) != space.PlaceOf("x") {
			elsewhere.Store(req.Name, true)
		}
		done(s.server.Apply(req))
	})
	s.want("PUT /v1/objects/x", "first", 204, "", keyHeader, "k")
	s.want("PUT /v1/objects/x", "later", 204, "")
	for name := range elsewhere.Range {
		s.server.Store.Forget(name.(string))
	}
	status := s.keyedCall(http.MethodPut, "first")
	if value := s.server.Apply(api.Request{Op: api.Get, Name: "x"}).Value; string(value) != "later" {
		bug.Errorf("the repeat got %d, and the object has %q again", status, value)
	}
}

// The server hears of the recovery only once it asks the object's shard.
func TestAServerThatMissedARecoveryVouchesForNoLostWrite(t *testing.T) {
	bug := openbug.Expect(t, "sleeper-vouches-for-lost-write")
	s := start(t)
	s.server.Time.Store(1)
	s.want("PUT /v1/objects/x", "v", 204, "", keyHeader, "k")
	s.server.Store.Forget("x")
	s.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Name == "x" {
			s.server.Recovery.Store(1)
		}
		done(s.server.Apply(req))
	})
	status := s.keyedCall(http.MethodPut, "v")
	if err := s.server.Apply(api.Request{Op: api.Get, Name: "x"}).Err; status == 204 && err != nil {
		bug.Errorf("the repeat succeeded, and a read gives: %v", err)
	}
}

func TestAFullClusterTakesADeleteWithAKey(t *testing.T) {
	bug := openbug.Expect(t, "keyed-delete-refused-when-full")
	s := start(t)
	s.server.Time.Store(1)
	s.want("PUT /v1/objects/x", "v", 204, "")
	s.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op == api.Put {
			done(api.Result{Err: api.ErrFull})
			return
		}
		done(s.server.Apply(req))
	})
	if status := s.keyedCall(http.MethodDelete, ""); status != 204 {
		bug.Errorf("the delete got %d", status)
	}
}

func TestTwoChecksFromOneBalancerDoNotShortenItsLag(t *testing.T) {
	bug := openbug.Expect(t, "two-checks-halve-the-linger")
	const period = 4 * time.Second
	var b balancers
	now := time.Now()
	for range 10 { // the two backends' checks alternate
		now = now.Add(period / 2)
		b.noteCheck("balancer", now)
	}
	if lag := b.lag(now); lag < failedChecks*period {
		bug.Errorf("each backend needs %v to notice, and the lag is %v", failedChecks*period, lag)
	}
}
