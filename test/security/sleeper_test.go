package security

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// A device loses its network, takes a token for a round of attempts to connect, and sleeps until that has run out.
// Its source has a valid one, so its watch must carry on. The sleep is played by the source.
func TestATokenThatLapsedInASleepEndsNoWatch(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	s.put("ball", "1")
	var sleeps atomic.Bool
	source := func(context.Context) (string, error) {
		grant := auth.Grant{Subject: "ada", Read: under(""), Expires: time.Now().Add(time.Hour)}
		if !sleeps.Swap(false) {
			return s.token(grant), nil
		}
		grant.Expires = time.Now().Add(2 * time.Second)
		defer time.Sleep(3 * time.Second)
		return s.token(grant), nil
	}
	var sockets sync.Map
	db := s.dial(client.WithTokenSource(source), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			sockets.Store(socket, nil)
		}
		return socket, err
	}))
	for event, err := range db.Watch(bounded(t), "ball") {
		if check(t, err); string(event.Value) == "2" {
			return
		}
		sleeps.Store(true)
		for socket := range sockets.Range {
			socket.(net.Conn).Close()
		}
		s.put("ball", "2")
	}
}
