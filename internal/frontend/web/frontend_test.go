package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

type site struct {
	t      *testing.T
	server *frontendtest.Server
	url    string
}

func start(t *testing.T) site {
	server := frontendtest.NewCluster(t).Add("a")
	d := New(server, watch.NewHub(server), nil, frontend.Origins{}, frontendtest.Quiet)
	d.Ration = &server.Ration
	listening := httptest.NewServer(d)
	t.Cleanup(listening.Close)
	return site{t, server, listening.URL}
}

// want makes a request such as "GET /readyz" and checks the status and part of the body.
func (s site) want(request, body string, status int, answer string, header ...string) http.Header {
	s.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, _ := http.NewRequest(method, s.url+path, strings.NewReader(body))
	if len(header) > 0 {
		req.Header.Set(header[0], header[1])
	}
	res, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		s.t.Fatal(err)
	}
	defer res.Body.Close()
	if got, _ := io.ReadAll(res.Body); res.StatusCode != status || !strings.Contains(string(got), answer) {
		s.t.Errorf("%.60s: got %d %.100q, want %d %q", request, res.StatusCode, got, status, answer)
	}
	return res.Header
}

func TestObjects(t *testing.T) {
	s := start(t)
	s.want("GET /v1/objects/a//b/../c", "", 404, "not_found")
	first := s.want("PUT /v1/objects/a//b/../c", "\x00one", 204, "").Get("ETag")
	s.want("GET /v1/objects/a%2F%2Fb%2F..%2Fc", "", 200, "\x00one")
	s.want("GET /v1/objects/a/c", "", 404, "")
	s.want("GET /v1/objects/a//b/../c", "", 304, "", "If-None-Match", first)
	s.want("GET /v1/objects/a//b/../c", "", 304, "", "If-None-Match", `"zz", W/`+first)
	s.want("PUT /v1/objects/a//b/../c", "two", 204, "")
	s.want("GET /v1/objects/a//b/../c", "", 200, "two", "If-None-Match", first)
	s.want("DELETE /v1/objects/a//b/../c", "", 204, "")
	s.want("HEAD /v1/objects/a//b/../c", "", 404, "")
}

// A redirect to the cleaned path would name another object.
func TestAnUncleanPathToANameIsRefused(t *testing.T) {
	s := start(t)
	for _, path := range []string{"//v1/objects/a//b", "//v1/objects/caf%C3%A9", "/v1//objects/a", "/./v1/objects/a%2F..%2F..%2Fb", "//v1/objects/a/.."} {
		s.want("PUT "+path, "v", 400, "must begin with")
	}
	s.want("GET //v1/places/%7Byard%7D", "", 400, "must begin with")
	s.want("GET /v1/objects?prefix=/objects/", "", 200, "")
}

func TestErrors(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/objects/", "v", 400, "a name is")
	s.want("PUT /v1/objects/x", strings.Repeat("v", api.MaxValue+1), 413, "at most")
	s.want("POST /v1/objects/x", "v", 400, "use PUT")
	s.want("PATCH /v1/objects/x", "v", 405, "")
	for status, err := range map[int]error{503: api.ErrUnavailable, 504: api.ErrUnknown} {
		s.server.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: err}) })
		s.want("PUT /v1/objects/x", "v", status, err.Error())
	}
}

func TestAboutTheCluster(t *testing.T) {
	s := start(t)
	s.want("GET /readyz", "", 200, "")
	s.want("GET /v1/status", "", 200, `"settled":true`)
	s.want("GET /v1/members", "", 200, s.server.Address)
	s.want("GET /readyz?whole", "", 200, "")
	s.server.Short.Store(true)
	s.want("GET /readyz?whole", "", 503, "short of a copy")
	s.want("GET /readyz", "", 200, "")
	s.server.Unready.Store(true)
	s.want("GET /readyz", "", 503, "not ready")
}

func TestList(t *testing.T) {
	s := start(t)
	s.want("GET /v1/objects", "", 200, `{"names":[]}`)
	for _, name := range []string{"a/1", "a/2", "b"} {
		s.want("PUT /v1/objects/"+name, "v", 204, "")
	}
	s.want("GET /v1/objects?prefix=a/&limit=1", "", 200, `{"names":["a/1"],"cursor":"YS8x"}`)
	s.want("GET /v1/objects?prefix=a/&cursor=YS8x", "", 200, `{"names":["a/2"]}`)
	s.want("GET /v1/objects?limit=none", "", 400, "limit")
	s.want("GET /v1/openapi.yaml", "", 200, "openapi: 3.1")
}

func TestLargeBodiesBeyondTheRationAreRefused(t *testing.T) {
	s, large := start(t), strings.Repeat("v", 64<<10)
	s.server.Ration.Set(1)
	s.want("PUT /v1/objects/x", large, http.StatusNoContent, "")
	s.want("PUT /v1/objects/y", large, http.StatusServiceUnavailable, "short of CPU")
	s.want("GET /v1/objects/y", "", http.StatusNotFound, "")
	s.want("PUT /v1/objects/y", "small", http.StatusNoContent, "")
}
