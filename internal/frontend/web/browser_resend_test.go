package web

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// postAsChromium is one fetch, and reports whether it succeeded. Chromium repeats even a POST if a connection that it has reused closes before the answer.
func postAsChromium(ctx context.Context, server *httptest.Server, path string) bool {
	for {
		reused := false
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused = c.Reused }})
		req, _ := http.NewRequestWithContext(traced, http.MethodPost, server.URL+path, nil)
		req.Header.Set("User-Agent", "Mozilla/5.0")
		req.Header.Set("Origin", "http://localhost")
		res, err := server.Client().Do(req)
		if err == nil {
			io.Copy(io.Discard, res.Body)
			res.Body.Close()
			return res.StatusCode < http.StatusMultipleChoices
		}
		if !reused {
			return false
		}
	}
}

func TestOneFetchOfAnAddCountsOnce(t *testing.T) {
	const add = "/v1/objects/score?add=1"
	backend := frontendtest.NewCluster(t).Add("a")
	server := httptest.NewServer(New(backend, watch.NewHub(backend), nil, frontend.Origins{}, frontendtest.Quiet))
	defer server.Close()
	var applied atomic.Int64
	backend.Intercept(func(_ api.Request, done func(api.Result)) {
		if applied.Add(1) == 2 { // as when the server dies just before its answer
			server.CloseClientConnections()
		}
		done(api.Result{})
	})
	if !postAsChromium(t.Context(), server, add) || applied.Load() != 1 {
		t.Fatal("the first add has not counted once")
	}
	if succeeded := postAsChromium(t.Context(), server, add); applied.Load() > 2 {
		t.Errorf("two fetches made %d adds; the second's success is %v", applied.Load(), succeeded)
	}
}
