package security

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestWithoutCredentials covers what a cluster must withstand even with no TLS and no tokens.
func TestWithoutCredentials(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4, Flags: []string{"--allow-origin", "app.example.com"}})
	for name, test := range map[string]func(site){
		"flipped bits":         flippedBits,
		"names that are bytes": namesThatAreBytes,
		"DNS rebinding":        dnsRebinding,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := site{Server: c.Running()[0], t: t, cluster: c}
			s.admin = s.dial()
			test(s)
		})
	}
}

// flipConn flips one bit in the next write that holds a pattern.
type flipConn struct {
	net.Conn
	pattern *atomic.Pointer[string] // the bit is the lowest of its last byte
}

func (c flipConn) Write(b []byte) (int, error) {
	if pattern := c.pattern.Load(); pattern != nil {
		if at := bytes.Index(b, []byte(*pattern)); at >= 0 {
			b = bytes.Clone(b)
			b[at+len(*pattern)-1] ^= 1
			c.pattern.Store(nil)
		}
	}
	return c.Conn.Write(b)
}

func flippedBits(s site) {
	var pattern atomic.Pointer[string]
	noisy := s.dial(client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return flipConn{conn, &pattern}, err
	}))
	for i := range 5 {
		s.put(fmt.Sprint("acct/", i), fmt.Sprint("old ", i))
	}
	pattern.Store(new("\x10\x04")) // the put's op, which becomes a delete's
	must(noisy.Put(bounded(s.t), "acct/4", []byte("new")))(s.t)
	if o, err := s.admin.Get(bounded(s.t), "acct/4"); string(o.Value) != "new" || pattern.Load() != nil {
		s.t.Errorf("after an acknowledged put, the object is %q, %v", o.Value, err)
	}
	pattern.Store(new("acct/0"))
	must(noisy.Put(bounded(s.t), "acct/0", []byte("new")))(s.t)
	if meant, other := s.value("acct/0"), s.value("acct/1"); meant != "new" || other != "old 1" || pattern.Load() != nil {
		s.t.Errorf("after a put to acct/0, it is %q and acct/1 is %q", meant, other)
	}
	pattern.Store(new("acct/2"))
	if o := must(noisy.Get(bounded(s.t), "acct/2"))(s.t); string(o.Value) != "old 2" || pattern.Load() != nil {
		s.t.Errorf("acct/2 reads as %q", o.Value)
	}
}

// plainCall takes headers as alternating names and values.
func (s site) plainCall(method, path, host string, headers ...string) *http.Response {
	req := must(http.NewRequestWithContext(bounded(s.t), method, "http://"+s.HTTP+path, strings.NewReader(written)))(s.t)
	req.Host = host
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	res := must(http.DefaultClient.Do(req))(s.t)
	s.t.Cleanup(func() { res.Body.Close() })
	return res
}

func namesThatAreBytes(s site) {
	for _, name := range []string{"id/\xfe", "id/\xff %", "id/é"} {
		s.put(name, "value of "+name)
	}
	var page struct {
		Names   []string
		Escaped []string `json:"escaped_names"`
	}
	check(s.t, json.NewDecoder(s.plainCall("GET", "/v1/objects?prefix=id/", "").Body).Decode(&page))
	if slices.Sort(page.Escaped); !slices.Equal(page.Names, []string{"id/é"}) || !slices.Equal(page.Escaped, []string{"id%2F%FE", "id%2F%FF%20%25"}) {
		s.t.Errorf("the listing is %+q", page)
	}
	for _, name := range page.Escaped {
		if res := s.plainCall("GET", "/v1/objects/"+name, ""); res.StatusCode != http.StatusOK {
			s.t.Errorf("%s: %s", name, res.Status)
		}
	}
	out := string(must(exec.Command(clustertest.Binary(s.t), "list", "--json", "--addr", s.Address, "id/").Output())(s.t))
	if strings.Contains(out, `\ufffd`) || !strings.Contains(out, "id%2F%FE") {
		s.t.Errorf("theseus list --json printed %s", out)
	}
}

func dnsRebinding(s site) {
	s.put("secret", "x")
	_, port, _ := net.SplitHostPort(s.HTTP)
	upgrade := []string{"Connection", "Upgrade", "Upgrade", "websocket", "Sec-WebSocket-Version", "12"} // 400 once past the origin
	for host, allowed := range map[string]bool{
		s.HTTP: true, "localhost:" + port: true, "app.example.com": true,
		"evil.test:" + port: false, "localhost.evil.test:" + port: false, "127.0.0.1.evil.test:" + port: false,
	} {
		for _, res := range []*http.Response{
			s.plainCall("GET", "/v1/objects/secret", host), // a page's reads from its own origin name none
			s.plainCall("PUT", "/v1/objects/secret", host, "Origin", "http://"+host),
			s.plainCall("GET", "/v1/ws", host, append(upgrade, "Origin", "http://"+host)...),
		} {
			if (res.StatusCode != http.StatusForbidden) != allowed {
				s.t.Errorf("%s %s as %s: %s", res.Request.Method, res.Request.URL.Path, host, res.Status)
			}
		}
	}
}

func TestEmulatedDelaysDoNotAllowFaults(t *testing.T) {
	ports, release, err := cluster.ReservePorts(0)
	check(t, err)
	defer release()
	s := site{t: t, Server: &cluster.Server{HTTP: fmt.Sprint("127.0.0.1:", ports.HTTP)}}
	process := must(cluster.Command{Log: t.TempDir() + "/log", Args: []string{clustertest.Binary(t), "server", "--data-dir", t.TempDir(), "--region", "a",
		"--listen", fmt.Sprint("127.0.0.1:", ports.Native), "--http", s.HTTP, "--emulate-rtt", "a-b=40"}}.Start())(t)
	defer func() { process.Signal(syscall.SIGKILL); <-process.Done() }()
	eventually(t, "the server listens", func() bool {
		conn, err := net.Dial("tcp", s.HTTP)
		return !errors.Is(err, syscall.ECONNREFUSED) && conn.Close() == nil
	})
	for _, path := range []string{"/debug/faults", "/debug/die-at"} {
		if res := s.plainCall("POST", path, ""); res.StatusCode != http.StatusNotFound && res.StatusCode != http.StatusMethodNotAllowed {
			t.Errorf("%s: %s", path, res.Status)
		}
	}
}
