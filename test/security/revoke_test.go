package security

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

func (s site) at(server *cluster.Server) site {
	s.Server = server
	return s
}

func (s site) operate(args ...string) {
	s.t.Helper()
	dir := s.cluster.Credentials()
	must(theseus(s.t, append(args, "--addr", s.Address, "--timeout", waitLimit.String(),
		"--ca", filepath.Join(dir, credentials.CAFile), "--token-file", filepath.Join(dir, credentials.AdminTokenFile))...))(s.t)
}

// refuses needs no majority.
func (s site) refuses(token string) bool {
	c := s.frames(s.native())
	defer c.Close()
	c.send(hello(token))
	return strings.Contains(c.next().Error, "revoked")
}

// linger opens a connection of each kind that could hear of the object, and returns what waits until they have all been ended.
func (s site) linger(token, name string) (awaitEnd func()) {
	framed := []*frames{
		s.frames(s.native()).expect(hello(token), ok),
		s.frames(s.webSocket()).expect(hello(token), ok).expect(request(watch, name), ok),
	}
	subscriber := s.redis()
	subscriber.expect("AUTH "+token, "+OK")
	subscriber.expect("SUBSCRIBE __keyspace@0__:"+name, "*3")
	req := must(http.NewRequestWithContext(bounded(s.t), "GET", "https://"+s.HTTP+"/v1/objects/"+name+"?access_token="+token, nil))(s.t)
	req.Header.Set("Accept", "text/event-stream")
	stream := must(s.web().Do(req))(s.t) //nolint:bodyclose // by the function that is returned
	return func() {
		defer stream.Body.Close()
		for _, c := range framed {
			if res := c.next(); !res.Goodbye || res.Code != unauthenticated {
				s.t.Errorf("a connection was sent %v", res)
			}
		}
		if rest, err := io.ReadAll(subscriber.in); len(rest) > 0 || err != nil {
			s.t.Errorf("the subscriber got %q, %v", rest, err)
		}
		if events, err := io.ReadAll(stream.Body); !strings.Contains(string(events), "revoked") {
			s.t.Errorf("the stream had %q, %v", events, err)
		}
	}
}

func TestARevocationHoldsEverywhereAndForGood(t *testing.T) {
	c := clustertest.Start(t, options())
	s, name := visit(t, c), "{room}/ball"
	s.put(name, "3,4")
	grant := func(subject string) string {
		return s.token(auth.Grant{Subject: subject, Read: under(""), Write: under("")})
	}
	eve, mallory, ada := grant("eve"), grant("mal/lory&é"), grant("ada")
	var lingering []func()
	for _, server := range c.Running() {
		lingering = append(lingering, s.at(server).linger(eve, name))
	}

	const ban = "/v1/revoke?subject=mal%2Flory%26%C3%A9"
	if got := s.post(ban, ada); got != http.StatusForbidden {
		t.Errorf("a player revoked another: %d", got)
	}
	if _, err := s.dial(client.WithToken(ada)).Revoke(bounded(t), "eve"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a player revoked another: %v", err)
	}
	eventually(t, "HTTP has revoked", func() bool { return s.post(ban, s.token(auth.Grant{Admin: true})) == http.StatusOK })
	s.operate("revoke", "eve")
	for _, awaitEnd := range lingering {
		awaitEnd()
	}
	for _, server := range c.Running() {
		for _, d := range s.at(server).drivers() {
			if got := d.try(eve, put, name); got != unauthenticated {
				t.Errorf("%s: %v", d.name, got)
			}
		}
		if at := s.at(server); !at.refuses(mallory) || at.refuses(ada) || at.refuses(grant("eve")) {
			t.Error("the wrong tokens are refused")
		}
	}

	saved, opts := filepath.Join(t.TempDir(), "backup"), options()
	opts.Credentials = c.Credentials()
	s.operate("put", "game/map", "flat")
	s.operate("backup", saved)
	for _, part := range [][]string{nil, {"--prefix", "game/"}} {
		restored := visit(t, clustertest.Start(t, opts))
		restored.operate(append([]string{"restore", saved}, part...)...)
		for _, server := range restored.cluster.Running() {
			eventually(t, "the restored cluster refuses", func() bool { return restored.at(server).refuses(eve) })
		}
		check(t, restored.cluster.Close())
	}

	// With no majority, the list can come only from a disk, and then from gossip.
	for _, server := range c.Running() {
		server.Kill()
	}
	check(t, s.Start(bounded(t)))
	if !s.refuses(eve) || s.refuses(ada) {
		t.Error("a restarted server refuses the wrong tokens")
	}
	newcomer := s.at(must(c.Add(bounded(t), "a"))(t))
	eventually(t, "a newcomer refuses", func() bool { return newcomer.refuses(eve) })
	eventually(t, "a revocation that can't be stored reaches a neighbour", func() bool {
		s.post("/v1/revoke?subject=ada", s.token(auth.Grant{Admin: true}))
		return newcomer.refuses(ada)
	})
}

func TestASubjectIsRevokedWithNoMajorityThoughOthersAreForgotten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options())
	s := visit(t, c)
	eve, dir := s.token(auth.Grant{Subject: "eve"}), c.Credentials()
	for _, server := range c.Running() {
		if server != s.Server {
			server.Kill()
		}
	}
	eventually(t, "the server that was asked refuses", func() bool {
		if out, err := theseus(t, "revoke", "--forget-after", "2160h", "eve", "--addr", s.Address, "--timeout", "3s",
			"--ca", filepath.Join(dir, credentials.CAFile), "--token-file", filepath.Join(dir, credentials.AdminTokenFile)); err == nil {
			t.Errorf("it succeeded: %s", out)
		}
		return s.refuses(eve)
	})
}

func (s site) post(path, token string) int {
	req := must(http.NewRequestWithContext(bounded(s.t), "POST", "https://"+s.HTTP+path, nil))(s.t)
	req.Header.Set("Authorization", "Bearer "+token)
	res := must(s.web().Do(req))(s.t)
	res.Body.Close()
	return res.StatusCode
}
