package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// inProcess is one call of Run.
type inProcess struct {
	cfg   Config
	drain chan struct{}
	crash context.CancelFunc
	ended chan error
}

func runInProcess(ctx context.Context, cfg Config) *inProcess {
	s := &inProcess{cfg: cfg, drain: make(chan struct{}), ended: make(chan error, 1)}
	ctx, s.crash = context.WithCancel(ctx)
	go func() { s.ended <- Run(ctx, cfg, s.drain) }()
	return s
}

func configOnFreePorts(t *testing.T, region string) Config {
	ports, release, err := cluster.ReservePorts(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	at := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
	return Config{
		DataDir: t.TempDir(), Region: region, Listen: at(ports.Native), RESP: at(ports.RESP), HTTP: at(ports.HTTP),
		Logger: slog.New(slog.DiscardHandler),
	}
}

func eventually(ctx context.Context, t *testing.T, what string, try func() error) {
	t.Helper()
	for err := try(); err != nil; err = try() {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

// found starts a cluster with a server in each of the regions.
func found(ctx context.Context, t *testing.T, regions ...string) (servers []*inProcess, db *client.Client) {
	var seeds []string
	for _, region := range regions {
		cfg := configOnFreePorts(t, region)
		seeds = append(seeds, cfg.Listen)
		cfg.Join = seeds
		servers = append(servers, runInProcess(ctx, cfg))
	}
	eventually(ctx, t, "dial", func() (err error) { db, err = client.Dial(ctx, seeds[0]); return err })
	t.Cleanup(func() { db.Close() })
	eventually(ctx, t, "meeting", func() error {
		status, err := db.Status(ctx)
		if err == nil && len(status.Servers) < len(servers) {
			err = fmt.Errorf("%d servers have met", len(status.Servers))
		}
		return err
	})
	if err := db.Init(ctx, client.InitOptions{Shards: 16}); err != nil {
		t.Fatal(err)
	}
	return servers, db
}

// Servers end by draining and by being stopped, with a client at every frontend.
func TestRunLeavesNoGoroutine(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	servers, db := found(ctx, t, "a", "b", "c", "a")
	eventually(ctx, t, "put", func() error { _, err := db.Put(ctx, "ship", []byte("plank")); return err })
	for _, s := range servers {
		leaveOpen(t, s.cfg.RESP, "GET ship\r\n")
		leaveOpen(t, s.cfg.HTTP, "GET /v1/objects/ship HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	for _, err := range db.Watch(ctx, "ship") {
		if err != nil {
			t.Fatal(err)
		}
		close(servers[3].drain)
		if err := <-servers[3].ended; err != nil {
			t.Errorf("the drain ended with %v", err)
		}
		for _, s := range servers[:3] {
			s.crash()
			if err := <-s.ended; !errors.Is(err, context.Canceled) {
				t.Errorf("a stopped server ended with %v", err)
			}
		}
		break
	}
	db.Close()
	// Gossip's last probes wait out their timeouts, so give the stragglers time.
	eventually(ctx, t, "the last goroutine", func() error { return goleak.Find() })
}

// leaveOpen has one request answered, and then keeps the connection until the test ends.
func leaveOpen(t *testing.T, address, request string) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if _, err := io.WriteString(conn, request); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}
