package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

const publicHost = "127.0.0.2"

// forward stands in for a server's load balancer: it passes on TCP alone, from the same port of publicHost.
func forward(t *testing.T, private string) (public string) {
	public = strings.Replace(private, "127.0.0.1", publicHost, 1)
	l, err := net.Listen("tcp", public)
	if err != nil {
		t.Skip(err) // macOS has only one loopback address
	}
	t.Cleanup(func() { l.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", private); err == nil {
				go pipe(in, out)
				go pipe(out, in)
			} else {
				in.Close()
			}
		}
	}()
	return public
}

func TestAClientOutsideIsOnlyEverSentToPublicAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Options{Secure: true, Flags: []string{"--public-host", publicHost}})
	var entry string
	for range 4 {
		s, err := c.Add(t.Context(), "a")
		if err != nil {
			t.Fatal(err)
		}
		entry = forward(t, s.Address)
	}
	await := func(what string, done func(client.Status) bool) client.Status {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if status, err := c.Servers()[0].Status(t.Context()); err == nil && done(status) {
				return status
			}
		}
		t.Fatal("gave up waiting for ", what)
		return client.Status{}
	}
	await("the servers to meet", func(s client.Status) bool { return len(s.Servers) == 4 })
	if err := connect(t, c.Servers()[0].Address, c.Login(client.Pinned())...).Init(t.Context(), client.InitOptions{Shards: 16}); err != nil {
		t.Fatal(err)
	}
	status := await("the cluster to settle", func(s client.Status) bool { return s.Settled })
	db := connect(t, entry, c.Login()...)
	for _, s := range status.Servers {
		if !strings.HasPrefix(s.Address, publicHost) || !strings.HasPrefix(s.HTTP, publicHost) || s.Release != status.Self.Release {
			t.Errorf("status lists %+v", s)
		}
	}
	first := db.Stats().Server
	c.ByID(first.ID).Terminate(time.Minute)
	for i := range 10 {
		if _, err := db.Put(t.Context(), fmt.Sprint(i), nil, client.IfAbsent()); err != nil {
			t.Fatal(err)
		}
	}
	if now := db.Stats().Server; now.ID == first.ID || !strings.HasPrefix(now.Address, publicHost) {
		t.Errorf("the client moved from %+v to %+v", first, now)
	}
}
