package resp

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// Frontend serves Redis clients.
type Frontend struct {
	// Ration may be set before the first connection.
	Ration *frontend.Ration

	backend   api.Backend
	hub       *watch.Hub
	gate      *auth.Gate
	log       *slog.Logger
	budget    frontend.Budget
	watches   frontend.Budget // apart from budget, since a subscription lasts for as long as its client likes
	backlogs  atomic.Int64    // bytes
	cursors   cursors
	rivals    rivals
	slowCalls frontend.SlowCalls
	stopping  atomic.Bool
	sendsAway atomic.Bool
	running   sync.WaitGroup

	multiGrace time.Duration // how long a connection that must end may take over its transaction

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[net.Conn]*session
}

// New returns a frontend.
func New(backend api.Backend, hub *watch.Hub, gate *auth.Gate, log *slog.Logger) *Frontend {
	return &Frontend{backend: backend, hub: hub, gate: gate, log: log, multiGrace: 2 * time.Second, conns: make(map[net.Conn]*session)}
}

// Serve accepts clients until the listener is closed, as it is by Shutdown.
func (d *Frontend) Serve(listener net.Listener) error {
	d.mu.Lock()
	d.listeners = append(d.listeners, listener)
	d.mu.Unlock()
	if d.stopping.Load() {
		return listener.Close()
	}
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			d.start(conn)
		case errors.Is(err, net.ErrClosed) || d.stopping.Load():
			return nil
		default: // most likely out of file descriptors, which passes
			d.log.Warn("can't accept a Redis client", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// Connections is the number of clients connected.
func (d *Frontend) Connections() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.conns)
}

func (d *Frontend) start(conn net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stopping.Load() || len(d.conns) >= frontend.MaxConnections {
		conn.Close()
		return
	}
	s := d.newSession(conn)
	d.conns[conn] = s
	d.running.Go(func() {
		s.run()
		conn.Close()
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.conns, conn)
	})
}

// SendAway, when turned on, ends every connection once its commands are answered. While it
// is on, a new connection lasts until one of its commands has failed, so that its caller learns why.
func (d *Frontend) SendAway(on bool) {
	if was := d.sendsAway.Swap(on); was || !on {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.conns {
		s.lapse(nil)
	}
}

// Shutdown answers the commands that have been read and closes every
// connection. When ctx ends, it cuts off those that remain.
func (d *Frontend) Shutdown(ctx context.Context) error {
	d.mu.Lock()
	d.stopping.Store(true)
	for _, listener := range d.listeners {
		listener.Close()
	}
	for conn := range d.conns {
		conn.SetReadDeadline(time.Now())
	}
	d.mu.Unlock()

	done := make(chan struct{})
	go func() {
		d.running.Wait()
		close(done)
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		d.mu.Lock()
		defer d.mu.Unlock()
		for conn := range d.conns {
			conn.Close()
		}
		return ctx.Err()
	}
}
