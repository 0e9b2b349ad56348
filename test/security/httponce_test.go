package security

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// httpRequest can be sent any number of times.
type httpRequest struct {
	method, path, body, token string
	header                    http.Header
}

type httpAnswer struct {
	status     int
	etag, body string
}

// send follows no redirect.
func (s site) send(ctx context.Context, to *cluster.Server, w httpRequest) (httpAnswer, http.Header) {
	req, _ := http.NewRequestWithContext(ctx, w.method, "https://"+to.HTTP+w.path, strings.NewReader(w.body))
	req.Header = w.header.Clone()
	req.Header.Set("Authorization", "Bearer "+w.token)
	res, err := s.web().Transport.RoundTrip(req)
	if err != nil {
		return httpAnswer{body: err.Error()}, nil
	}
	defer res.Body.Close()
	body, _ := io.ReadAll(res.Body)
	return httpAnswer{res.StatusCode, res.Header.Get("ETag"), strings.TrimSpace(string(body))}, res.Header
}

func (s site) wantAnswer(to *cluster.Server, w httpRequest, status int) httpAnswer {
	s.t.Helper()
	answer, _ := s.send(bounded(s.t), to, w)
	if answer.status != status {
		s.t.Fatalf("%s %s: %+v, want %d", w.method, w.path, answer, status)
	}
	return answer
}

func withKey(_ site, w httpRequest) httpRequest {
	w.header.Set("Idempotency-Key", w.method)
	return w
}

func withTicket(s site, w httpRequest) httpRequest {
	w.header.Set("Origin", "http://localhost")
	answer, header := s.send(bounded(s.t), s.Server, w)
	if answer.status != http.StatusTemporaryRedirect {
		s.t.Fatalf("a browser's %s: %+v", w.method, answer)
	}
	path, _, _ := strings.Cut(w.path, "?")
	w.path = path + header.Get("Location")
	return w
}

func TestHTTPWritesWithAnIDTakeEffectOnce(t *testing.T) {
	c := clustertest.Start(t, options())
	must(visit(t, c).admin.CreateSpace(bounded(t), space.Space{Name: "game", Shards: 1, Transactions: true}))(t)
	for _, in := range []string{space.Default, "game"} {
		for name, giveID := range map[string]func(site, httpRequest) httpRequest{"key": withKey, "ticket": withTicket} {
			t.Run(in+"/"+name, func(t *testing.T) {
				repeatEveryKindOfWrite(visit(t, c), in, "/v1/spaces/"+in+"/objects/"+name, giveID)
			})
		}
		t.Run(in+"/listing", func(t *testing.T) {
			s := visit(t, c)
			for _, limit := range []int{1, 1000} {
				if names := s.listOverHTTP(in, limit); !slices.Equal(names, []string{"key/count", "key/value", "ticket/count", "ticket/value"}) {
					t.Errorf("in pages of %d, the names are %q", limit, names)
				}
			}
		})
	}
	t.Run("limits", func(t *testing.T) { limitsOfKeys(visit(t, c)) })
	t.Run("replacement", func(t *testing.T) { repeatAfterReplacement(visit(t, c)) })
}

func repeatEveryKindOfWrite(s site, in, prefix string, giveID func(site, httpRequest) httpRequest) {
	grant := auth.Grant{Read: under(""), Write: under(""), Spaces: []string{in}}
	token, servers := s.token(grant), s.cluster.Running()
	request := func(method, path, body string) httpRequest {
		return httpRequest{method, prefix + path, body, token, http.Header{}}
	}
	wantValue := func(path, want string) {
		s.t.Helper()
		if got := s.wantAnswer(s.Server, request("GET", path, ""), 200).body; got != want {
			s.t.Errorf("%s is %q, want %q", path, got, want)
		}
	}

	add := giveID(s, request("POST", "/count?add=5", ""))
	var copies sync.WaitGroup
	for _, server := range slices.Repeat(servers, 3) {
		copies.Go(func() {
			if answer, _ := s.send(bounded(s.t), server, add); answer.status != 200 || answer.body != "5" {
				s.t.Errorf("one of several copies of an add: %+v", answer)
			}
		})
	}
	copies.Wait()
	wantValue("/count", "5")
	grant.Subject = "another"
	add.token = s.token(grant)
	s.wantAnswer(s.Server, add, 200)
	wantValue("/count", "10")

	for _, w := range []httpRequest{request("PUT", "/value", "early"), request("DELETE", "/value", "")} {
		w = giveID(s, w)
		first := s.wantAnswer(servers[0], w, 204)
		s.wantAnswer(servers[0], request("PUT", "/value", "late"), 204)
		if second := s.wantAnswer(servers[1], w, 204); second != first {
			s.t.Errorf("a %s was answered %+v, and then %+v", w.method, first, second)
		}
		wantValue("/value", "late")
	}

	create := request("PUT", "/lock", "mine")
	create.header.Set("If-None-Match", "*")
	create = giveID(s, create)
	s.wantAnswer(s.Server, request("PUT", "/lock", "theirs"), 204)
	s.wantAnswer(servers[0], create, 412)
	s.wantAnswer(s.Server, request("DELETE", "/lock", ""), 204)
	s.wantAnswer(servers[1], create, 412)
	s.wantAnswer(s.Server, request("GET", "/lock", ""), 404)
}

func limitsOfKeys(s site) {
	keyed := func(method, path, token, key string) httpRequest {
		return httpRequest{method, "/v1/objects/" + path, "", token, http.Header{"Idempotency-Key": {key}}}
	}
	token := s.token(auth.Grant{Read: under(""), Write: under("mine/")})
	s.wantAnswer(s.Server, keyed("POST", "mine/a?add=1", token, "k"), 200)
	s.wantAnswer(s.Server, keyed("POST", "mine/a?add=2", token, "k"), 422)
	s.wantAnswer(s.Server, keyed("POST", "mine/b?add=2", token, "k"), 200)
	s.wantAnswer(s.Server, keyed("POST", "theirs?add=1", token, "k"), 403)
	if a, b := s.value("mine/a"), s.value("mine/b"); a != "1" || b != "2" {
		s.t.Errorf("the counters are %s and %s", a, b)
	}
	if answer := s.wantAnswer(s.Server, keyed("PUT", "mine/b", s.token(auth.Grant{Write: under("")}), "put"), 204); answer.etag != "" {
		s.t.Errorf("a token that may not read was told the version %s, which gives the one before away", answer.etag)
	}

	token = s.token(auth.Grant{Subject: "headset", Read: under(""), Write: under(""), Limits: auth.Limits{NewNamesPerSecond: 1}})
	n := 0
	eventually(s.t, "keys count as new names", func() bool {
		n++
		answer, _ := s.send(bounded(s.t), s.Server, keyed("POST", "mine/a?add=1", token, fmt.Sprint(n)))
		return strings.Contains(answer.body, "new names a second")
	})
}

// No server that saw the first copies is left. A ticket may be too old by then to be answered.
func repeatAfterReplacement(s site) {
	token, old := s.token(auth.Grant{Read: under(""), Write: under("")}), s.cluster.Running()
	add := func() httpRequest { return httpRequest{"POST", "/v1/objects/moved?add=1", "", token, http.Header{}} }
	keyed, ticketed := withKey(s, add()), withTicket(s, add())
	first := s.wantAnswer(s.Server, keyed, 200)
	s.wantAnswer(s.Server, ticketed, 200)
	for _, server := range old {
		must(s.cluster.Add(bounded(s.t), server.Region))(s.t)
	}
	old[1].Kill()
	for _, server := range []*cluster.Server{old[0], old[2]} {
		check(s.t, s.cluster.WaitSettled(bounded(s.t)))
		server.Terminate(waitLimit)
	}
	s = visit(s.t, s.cluster)
	if second := s.wantAnswer(s.Server, keyed, 200); second != first {
		s.t.Errorf("the add was answered %+v, and then %+v", first, second)
	}
	if answer, _ := s.send(bounded(s.t), s.Server, ticketed); answer.status != 504 && answer.body != "2" {
		s.t.Errorf("the browser's add was answered %+v", answer)
	}
	if total := s.value("moved"); total != "2" {
		s.t.Errorf("two adds made %s", total)
	}
}

func (s site) listOverHTTP(in string, limit int) (names []string) {
	token := s.token(auth.Grant{Read: under(""), Spaces: []string{in}})
	for cursor := ""; ; {
		var page struct {
			Names   []string
			Escaped []string `json:"escaped_names"`
			Cursor  string
		}
		path := fmt.Sprintf("/v1/spaces/%s/objects?limit=%d&cursor=%s", in, limit, cursor)
		check(s.t, json.Unmarshal([]byte(s.wantAnswer(s.Server, httpRequest{"GET", path, "", token, http.Header{}}, 200).body), &page))
		if names, cursor = slices.Concat(names, page.Names, page.Escaped), page.Cursor; cursor == "" {
			return slices.Sorted(slices.Values(names))
		}
	}
}
