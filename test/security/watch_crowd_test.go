package security

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// thinLink reads 200 KiB a second.
type thinLink struct{ net.Conn }

func (l thinLink) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b[:min(len(b), 16<<10)])
	time.Sleep(time.Duration(n) * time.Second / (200 << 10))
	return n, err
}

func dialThinLink(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return thinLink{conn}, conn.(*net.TCPConn).SetReadBuffer(64 << 10)
}

// The watchers' copies of one value are more than the budget for events, so they must take turns.
func TestALargeValueReachesACrowdOnThinLinks(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const crowd = 200
	s := visit(t, clustertest.Start(t, options()))
	s.put("scene", "small")
	var began, got atomic.Int64
	for i := range crowd {
		db := s.dial(client.WithToken(s.token(auth.Grant{Subject: fmt.Sprint(i), Read: under("scene")})), client.WithDialer(dialThinLink))
		go func() {
			for event := range db.Watch(t.Context(), "scene") {
				if len(event.Value) == client.MaxValue {
					got.Add(1)
					return
				}
				began.Add(1)
			}
		}()
	}
	eventually(t, "every watch has begun", func() bool { return began.Load() >= crowd })
	s.put("scene", strings.Repeat("x", client.MaxValue))
	eventually(t, "every watcher has the value", func() bool { return got.Load() == crowd })
}
