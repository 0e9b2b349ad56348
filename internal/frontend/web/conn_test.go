package web

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// onePipe is a listener with one connection, whose writes wait for their reader.
type onePipe struct {
	net.Conn
	once sync.Once
}

func (l *onePipe) Accept() (c net.Conn, err error) {
	err = net.ErrClosed
	l.once.Do(func() { c, err = l.Conn, nil })
	return c, err
}

func (l *onePipe) Close() error   { return nil }
func (l *onePipe) Addr() net.Addr { return l.LocalAddr() }

func pipeTo(t *testing.T, server *frontendtest.Server) net.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	NewServer(New(server, watch.NewHub(server), nil, frontend.Origins{}, frontendtest.Quiet)).Serve(&onePipe{Conn: far})
	return near
}

func TestEveryRequestHasABoundOnItsHeaders(t *testing.T) {
	const get = "GET /readyz HTTP/1.1\r\nHost: localhost\r\n"
	var names []string
	for i := range 26 * 26 {
		names = append(names, string([]byte{byte('a' + i/26), byte('a' + i%26)}))
	}
	server := frontendtest.NewCluster(t).Add("a")
	for name, c := range map[string]struct {
		text   string
		status int
	}{
		"within the bound": {get + strings.Repeat("a: "+strings.Repeat("v", 100)+"\r\n", 90) + "\r\n", 200},
		"lines in a body":  {"PUT /v1/objects/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000\r\n\r\n" + strings.Repeat("\n", 9000), 204},
		"short requests":   {strings.Repeat(get+"\r\n", 200), 200},
		"whole":            {get + strings.Repeat("a:\n", 200) + "\r\n", 431},
		"unfinished":       {get + strings.Repeat("a:\n", 3000), 400},
		"trailers":         {get + "Transfer-Encoding: chunked\r\nTrailer: " + strings.Join(names, ",") + "\r\n\r\n", 431},
	} {
		for _, before := range []string{"", get + "\r\n"} {
			conn := pipeTo(t, server)
			conn.SetDeadline(time.Now().Add(time.Minute))
			go io.WriteString(conn, before+c.text)
			in, status := bufio.NewReader(conn), 0
			for range strings.Count(before+c.text, "HTTP/1.1") {
				res, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Fatalf("%s, after %q: %v", name, before, err)
				}
				if status = res.StatusCode; !res.Close {
					io.Copy(io.Discard, res.Body)
				}
			}
			if status != c.status {
				t.Errorf("%s, after %q: got %d, want %d", name, before, status, c.status)
			}
		}
	}
}

func TestAPageThatIsNotReadEndsItsConnection(t *testing.T) {
	server := frontendtest.NewCluster(t).Add("a")
	for _, request := range []string{"GET /v1/openapi.yaml", "GET /readyz", "GET /nowhere", "no request at all"} {
		bubble.Test(t, func(t *testing.T) {
			conn := pipeTo(t, server)
			io.WriteString(conn, request+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			time.Sleep(frontend.Timeout + time.Second)
			conn.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s: the server is still waiting", request)
			}
		})
	}
}
