package conformance

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// TestWatchesSurviveAChangeOfNetwork has a headset with an ordinary token watch 700 objects, of the 1,024 that it may.
// It then changes networks, so its connection is gone without a word. Every watch must carry on.
func TestWatchesSurviveAChangeOfNetwork(t *testing.T) {
	t.Parallel()
	const watches = 700
	c := clustertest.Start(t, cluster.Options{Shards: 16, Cores: 2, Secure: true})
	admin := must(client.Dial(t.Context(), c.Target(), c.Login(client.WithRegion("b"))...))(t)
	defer admin.Close()
	token := must(credentials.Token(c.Credentials(), auth.Grant{Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{""}}))(t)
	var mu sync.Mutex
	var sockets []*roamingSocket
	headset := must(client.Dial(t.Context(), c.Target(), client.WithRegion("a"), client.WithToken(token), client.WithWarnings(func(string) {}),
		client.WithCAFile(filepath.Join(c.Credentials(), credentials.CAFile)),
		client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			mu.Lock()
			defer mu.Unlock()
			sockets = append(sockets, &roamingSocket{Conn: conn})
			return sockets[len(sockets)-1], nil
		})))(t)
	defer headset.Close()

	var began, current, ended atomic.Int64
	for i := range watches {
		go func() {
			first := true
			for event, err := range headset.Watch(t.Context(), fmt.Sprint("door/", i)) {
				if err != nil {
					ended.Add(1)
				} else if first {
					began.Add(1)
				} else if string(event.Value) == "open" {
					current.Add(1)
				}
				first = false
			}
		}()
	}
	eventually(t, "every watch has begun", func() bool { return began.Load() == watches })
	home := headset.Stats().Server.ID

	mu.Lock()
	for _, s := range sockets {
		s.vanish()
	}
	mu.Unlock()
	eventually(t, "the headset has moved", func() bool { s := headset.Stats().Server.ID; return s != "" && s != home })
	must(admin.Put(t.Context(), "door/0", []byte("ajar")))(t)
	eventually(t, "the headset is back at its own server", func() bool { return headset.Stats().Server.ID == home })
	time.Sleep(2 * time.Second)

	for i := range watches {
		must(admin.Put(t.Context(), fmt.Sprint("door/", i), []byte("open")))(t)
	}
	written := time.Now()
	for current.Load() < watches && time.Since(written) < 45*time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	_, err := headset.Get(t.Context(), "door/0")
	summary := fmt.Sprintf("%.0f s after the writes, %d of %d watches have shown them, and %d have ended with an error. Connected: %t. A read works: %t",
		time.Since(written).Seconds(), current.Load(), watches, ended.Load(), headset.Connected(), err == nil)
	if current.Load() < watches {
		t.Error(summary)
	} else {
		t.Log(summary)
	}
}

// roamingSocket can vanish as the socket of a device that has left the network does: no packet comes from it any more.
type roamingSocket struct {
	net.Conn
	gone atomic.Bool
}

func (s *roamingSocket) vanish() {
	s.gone.Store(true)
	if raw, err := s.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
		})
	}
}

func (s *roamingSocket) Write(b []byte) (int, error) {
	if s.gone.Load() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func (s *roamingSocket) Close() error {
	if s.gone.Load() {
		return s.SetReadDeadline(time.Now())
	}
	return s.Conn.Close()
}
