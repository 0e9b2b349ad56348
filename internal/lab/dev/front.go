// Package dev is what `theseus dev` adds to a local cluster: addresses that
// outlive any server, the dashboard's buttons, and the plaza.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/examples/plaza"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

var errNoServer = errors.New("no server is running and awake; add, thaw or restart one")

// Front is the cluster's stable name: three loopback ports that lead to some
// working server, as a load balancer's would.
type Front struct {
	Native, RESP, HTTP string

	fleet   *fleet
	site    *http.Server
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup
}

// Open listens on the ports wished for, or on others where those are taken. It
// tells out of servers that come and go.
func Open(processes *cluster.Cluster, wish cluster.Ports, out io.Writer) (*Front, error) {
	f := &Front{}
	f.life, f.end = context.WithCancel(context.Background())
	var listeners [3]net.Listener
	for i, port := range []int{wish.Native, wish.RESP, wish.HTTP} {
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			l, err = net.Listen("tcp", "127.0.0.1:0")
		}
		if err != nil {
			f.end()
			return nil, err
		}
		context.AfterFunc(f.life, func() { l.Close() })
		listeners[i] = l
	}
	f.Native, f.RESP, f.HTTP = listeners[0].Addr().String(), listeners[1].Addr().String(), listeners[2].Addr().String()
	f.fleet = newFleet(f.life, &f.workers, processes, out)
	f.site = &http.Server{Handler: f.handler(), ReadHeaderTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return f.life }}
	f.workers.Go(func() { f.forwardAll(listeners[0], func(s *cluster.Server) string { return s.Address }) })
	f.workers.Go(func() { f.forwardAll(listeners[1], func(s *cluster.Server) string { return s.RESP }) })
	f.workers.Go(func() { _ = f.site.Serve(listeners[2]) }) // it ends with Close
	return f, nil
}

// Close leaves the servers running.
func (f *Front) Close() {
	f.end()
	_ = f.site.Shutdown(f.life) // its requests end with life
	f.site.Close()
	f.fleet.changing.Lock() // so that nobody is about to start a worker
	defer f.fleet.changing.Unlock()
	f.fleet.opening.Lock()
	defer f.fleet.opening.Unlock()
	f.workers.Wait()
}

func (f *Front) handler() http.Handler {
	own := http.NewServeMux()
	own.Handle("/dev/", f.fleet.controls())
	own.Handle("GET /plaza/", http.StripPrefix("/plaza", http.FileServerFS(plaza.Files)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The rest avoids the mux, which would redirect objects' names such as "a//b".
		if strings.HasPrefix(r.URL.Path, "/dev/") || strings.HasPrefix(r.URL.Path, "/plaza") {
			own.ServeHTTP(w, r)
			return
		}
		s := f.fleet.pick()
		if s == nil {
			fail(w, r, errNoServer.Error(), http.StatusServiceUnavailable)
			return
		}
		f.fleet.proxy(w, r, s)
	})
}

// proxy passes a request on, over TLS if the cluster has credentials. It adds no token.
func (f *fleet) proxy(w http.ResponseWriter, r *http.Request, s *cluster.Server) {
	// With no connection reused, the transport never has cause to resend a write.
	target, transport := &url.URL{Scheme: "http", Host: s.HTTP}, &http.Transport{DisableKeepAlives: true}
	if f.cluster.Credentials() != "" {
		var err error
		if transport.TLSClientConfig, err = f.cluster.TLS(); err != nil {
			fail(w, r, err.Error(), http.StatusServiceUnavailable)
			return
		}
		target.Scheme = "https"
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = transport
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		fail(w, r, "outcome unknown: "+err.Error(), http.StatusGatewayTimeout)
	}
	proxy.ServeHTTP(w, r)
}

// fail answers a request that no server has. An EventSource gives up for good on
// any status but 200, so a watch gets an empty stream, after which the browser tries again.
func fail(w http.ResponseWriter, r *http.Request, why string, status int) {
	const events = "text/event-stream"
	if r.Method != http.MethodGet || !strings.Contains(r.Header.Get("Accept"), events) {
		http.Error(w, why, status)
		return
	}
	w.Header().Set("Content-Type", events)
	fmt.Fprintf(w, "retry: 500\n\n: %q\n\n", why)
}

func (f *Front) forwardAll(l net.Listener, port func(*cluster.Server) string) {
	for {
		client, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(100 * time.Millisecond) // out of files, perhaps
			continue
		}
		f.workers.Go(func() {
			defer client.Close()
			if s := f.fleet.pick(); s != nil {
				f.forward(client, port(s))
			}
		})
	}
}

func (f *Front) forward(client net.Conn, address string) {
	server, err := new(net.Dialer).DialContext(f.life, "tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(f.life, func() { server.Close(); client.Close() })()
	// Whatever ends a copy is seen by both parties as the connection closing.
	f.workers.Go(func() {
		_, _ = io.Copy(server, client)
		_ = server.(*net.TCPConn).CloseWrite()
	})
	_, _ = io.Copy(client, server)
}
