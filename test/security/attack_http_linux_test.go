package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// holdHTTPConnections sends text on each of count connections, and leaves them open.
func holdHTTPConnections(s site, count int, text string) {
	config := s.tls.Clone()
	config.SessionTicketsDisabled, config.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
	var all sync.WaitGroup
	request := []byte(text)
	for range 8 {
		all.Go(func() {
			for range count / 8 {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Second}, "tcp", s.HTTP, config)
				if err != nil {
					return
				}
				s.t.Cleanup(func() { conn.NetConn().Close() })
				conn.SetDeadline(time.Now().Add(3 * time.Second))
				conn.Write(request)
			}
		})
	}
	all.Wait()
}

func dialAsAdministrator(s site) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	db, err := client.Dial(ctx, s.Address, s.cluster.Login(client.Pinned())...)
	if err == nil {
		db.Close()
	}
	return err
}

// One token with the default limits may keep 1,024 HTTP connections. The server has room for 1,792 clients.
func TestOneTokenCannotTakeEveryConnection(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	needDescriptors(t, 4096)
	c := clustertest.Start(t, options())
	s := visit(t, c)
	for _, server := range c.Running() {
		check(t, unix.Prlimit(server.Process().Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 4096, Max: 4096}, nil))
	}

	t.Run("a token with no rights", func(t *testing.T) {
		s := s
		s.t = t
		holdHTTPConnections(s, 2000, "GET /v1/self HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\nAuthorization: Bearer "+s.token(auth.Grant{})+"\r\n\r\n")
		if err := dialAsAdministrator(s); err != nil {
			t.Errorf("the administrator can't connect: %v", err)
		}
	})

	t.Run("a token that has expired", func(t *testing.T) {
		s := s
		s.t, s.Server = t, c.Running()[1]
		expires := time.Now().Add(25 * time.Second)
		token := s.token(auth.Grant{Write: under("mine/"), Expires: expires})
		// One byte too many, and the body never ends.
		holdHTTPConnections(s, 2000, fmt.Sprintf("PUT /v1/objects/mine/x HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer %s\r\n\r\n%x\r\n%s",
			token, 2*api.MaxValue, strings.Repeat("v", api.MaxValue+1)))
		silent := time.Now()
		time.Sleep(max(time.Until(expires)+5*time.Second, 30*time.Second))
		if err := dialAsAdministrator(s); err != nil {
			t.Errorf("%v after the token's last byte and %v after its expiry, the administrator can't connect: %v",
				time.Since(silent).Round(time.Second), time.Since(expires).Round(time.Second), err)
		}
	})
}
