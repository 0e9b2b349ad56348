package web

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// The tests that repeat writes need real servers: see test/security/httponce_test.go, and sdk/typescript/test/fetch.test.js.

func (s site) ticketFor(request string) string {
	s.t.Helper()
	s.server.Time.Store(1)
	return s.want(request, "", http.StatusTemporaryRedirect, keyHeader, "Origin", "http://localhost").Get("Location")
}

func TestABrowsersWriteWithoutAnIDOnlyGetsATicket(t *testing.T) {
	s := start(t)
	for _, request := range []string{"PUT /v1/objects/x?ttl=5", "DELETE /v1/objects/x", "POST /v1/objects/x?add=1"} {
		_, query, _ := strings.Cut(request, "?")
		if to := s.ticketFor(request); !strings.HasPrefix(to, "?") || !strings.Contains(to, query) || to == s.ticketFor(request) {
			t.Errorf("%s was sent to %q", request, to)
		}
	}
	s.want("PUT /v1/objects/x", "", http.StatusTemporaryRedirect, "needs_id", "User-Agent", "Mozilla/5.0")
	s.server.Unready.Store(true)
	s.want("PUT /v1/objects/x", "", http.StatusServiceUnavailable, "", "Origin", "http://localhost")
	if n := s.server.Requests.Load(); n != 0 {
		t.Errorf("%d of them reached the server", n)
	}
}

func TestABadIDChangesNothing(t *testing.T) {
	s := start(t)
	ticket := s.ticketFor("PUT /v1/objects/a/../x")
	s.want("PUT /v1/objects/x"+ticket, "v", 400, "only for following a redirect")
	s.want("PUT /v1/objects/a/../x"+ticket, "v", 400, "only for following a redirect", keyHeader, "k")
	for _, text := range []string{"", "x", "!", strings.Repeat("A", 100)} {
		s.want("PUT /v1/objects/x?ticket="+text, "v", 400, "only for following a redirect")
	}
	for _, key := range []string{"", `""`, strings.Repeat("k", maxKey+1)} {
		s.want("PUT /v1/objects/x", "v", 400, "1 to 255 bytes", keyHeader, key)
	}
	if answer := s.sendRaw("DELETE /v1/objects/x HTTP/1.0\r\nIdempotency-Key: 1\r\nIdempotency-Key: 2\r\n\r\n"); !strings.Contains(answer, " 400 ") {
		t.Errorf("two keys: %q", answer)
	}
	s.want("PUT /v1/objects/%00%FFtheseus%01record", "v", 400, "reserved")
	if n := s.server.Requests.Load(); n != 0 {
		t.Errorf("%d of them reached the server", n)
	}
}

func TestARefusedCopyDoesNotSpeakForAnEarlierOne(t *testing.T) {
	s := start(t)
	ticket := s.ticketFor("POST /v1/objects/x?add=1")
	for _, refusal := range []error{api.ErrNotReady, api.ErrFull} {
		s.server.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: refusal}) })
		s.want("POST /v1/objects/x"+ticket, "", 504, refusal.Error())
		s.want("POST /v1/objects/x?add=1", "", 504, refusal.Error(), keyHeader, "k")
	}
}

// The first copy's server has died before it could note the outcome, which the object has since forgotten.
func TestALateRepeatKeepsTheFirstCopysID(t *testing.T) {
	s := start(t)
	s.server.Time.Store(1)
	attempts := make(chan api.Retry, 2)
	s.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.KeyRecord {
			done(s.server.Apply(req))
			return
		}
		attempts <- req.Retry
		done(api.Result{Err: api.ErrUnknown})
	})
	s.want("POST /v1/objects/x?add=1", "", 504, "unknown", keyHeader, "k")
	s.server.Time.Add(60e6)
	s.want("POST /v1/objects/x?add=1", "", 504, "too late", keyHeader, `"k"`)
	if first, second := <-attempts, <-attempts; first.ID != second.ID || first.Born != second.Born {
		t.Errorf("the attempts were %+v and %+v", first, second)
	}
}

func TestARepeatDoesNotVouchForAWriteThatARecoveryMayHaveLost(t *testing.T) {
	s := start(t)
	s.server.Time.Store(1)
	s.server.Intercept(func(req api.Request, done func(api.Result)) { done(s.server.Apply(req)) })
	s.want("PUT /v1/objects/x", "v", 204, "", keyHeader, "k")
	s.want("PUT /v1/objects/x", "v", 204, "", keyHeader, "k")
	s.server.Store.Forget("x")
	s.server.Recovery.Store(1)
	s.want("PUT /v1/objects/x", "v", 504, "a recovery may since have lost it", keyHeader, "k")
	s.want("GET /v1/objects/x", "", 404, "")
	s.want("PUT /v1/objects/x", "v", 204, "", keyHeader, "later")
	s.want("PUT /v1/objects/x", "v", 204, "", keyHeader, "later")
}

func TestAKeyedWriteDoesNotStartIfItsCallerHangsUpDuringTheClaim(t *testing.T) {
	server := frontendtest.NewCluster(t).Add("a")
	server.Time.Store(1)
	var hungUp atomic.Bool
	caller := frontend.CallerAt(nil, func(net.Conn) bool { return false })
	caller.Abandoned = hungUp.Load
	server.Intercept(func(req api.Request, done func(api.Result)) {
		hungUp.Store(true)
		done(server.Apply(req))
	})
	r := httptest.NewRequestWithContext(frontend.WithConn(t.Context(), &conn{caller: caller}), http.MethodPut, "/v1/objects/x", nil)
	r.Header.Set(keyHeader, "k")
	d := New(server, watch.NewHub(server), nil, frontend.Origins{}, frontendtest.Quiet)
	if res := d.callOnce(r, api.Request{Op: api.Put, Name: "x"}); !errors.Is(res.Err, frontend.ErrAbandoned) || server.Writes() != 1 {
		t.Errorf("%v, after %d writes with the key's own", res.Err, server.Writes())
	}
}
