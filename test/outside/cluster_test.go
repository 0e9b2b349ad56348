package outside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// shape is the kind of cluster that a seed runs on.
type shape struct {
	seed                      uint64
	older                     string // the build to start with, if not the one under test
	replicas, servers, shards int
	secure                    bool
	rtt                       string
	flags                     []string      // for every server
	env                       []string      // likewise
	clockGap                  time.Duration // between one founder's wall clock and the next one's
}

// lazyGC has servers keep tombstones for as long as they do in production.
const lazyGC = "THESEUS_EAGER_TOMBSTONE_GC=false"

type cluster struct {
	t *testing.T
	*site
	shape
	dir string

	mu      sync.Mutex
	servers []*server // those not yet wiped for good
	made    int
	guards  []net.Listener // see reservePorts

	handing, signing sync.Mutex  // of credentials
	addsUpgraded     atomic.Bool // a new server runs the build under test, and not shape.older
}

// server is an address and a folder, with at most one process at a time.
type server struct {
	*cluster
	name, region string
	port         int // and the next two

	upgraded atomic.Bool

	clockError atomic.Int64 // from its next start on

	life    sync.Mutex
	process *process
	gone    bool
	claimed bool // by a fault; under cluster.mu
}

// serverAttributes is set on Linux only.
var serverAttributes *syscall.SysProcAttr

type process struct {
	*exec.Cmd
	exited chan struct{}
}

func startCluster(t *testing.T, dir string, sh shape) *cluster {
	t.Logf("%+v", sh)
	c := &cluster{t: t, shape: sh, dir: dir}
	c.site = &site{target: "file:" + filepath.Join(dir, "servers"), regions: []string{"a", "b", "c"},
		resp: func() []string { return c.addresses(1) }, http: func() []string { return c.addresses(2) }}
	if sh.secure {
		c.must("credentials", "new", filepath.Join(dir, "creds"))
		c.ca, c.tokenFile = filepath.Join(dir, "clients/ca.pem"), filepath.Join(dir, "clients/token")
		c.handOut(c.creds("ca.pem"), c.ca)
		c.handOut(c.creds("admin.token"), c.tokenFile)
		c.handOut(c.creds("token.key"), filepath.Join(dir, "login/token.key"))
	}
	if err := c.login(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, s := range c.all() {
			s.kill()
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, guard := range c.guards {
			guard.Close()
		}
	})
	for i := range sh.servers {
		c.add(c.regions[i%3]).release()
	}
	for i, s := range c.all() {
		s.clockError.Store(int64(i-sh.servers/2) * int64(sh.clockGap))
		s.start()
	}
	c.await("the founders to meet", func() bool {
		return !slices.ContainsFunc(c.all(), func(s *server) bool { return len(s.status().Servers) < sh.servers })
	})
	c.must("init", "--replicas", fmt.Sprint(sh.replicas), "--shards", fmt.Sprint(sh.shards))
	c.await("the new cluster to settle", c.settled)
	return c
}

func (c *cluster) must(args ...string) {
	if out, err := c.command(c.t.Context(), args...).CombinedOutput(); err != nil {
		c.t.Fatalf("theseus %v: %v: %s", args, err, out)
	}
}

func (c *cluster) await(what string, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), *waitLimit)
	defer cancel()
	if until(ctx, holds) {
		return true
	}
	c.t.Errorf("waited %v for %s", *waitLimit, what)
	for _, s := range c.all() {
		c.t.Logf("%s: %+v", s.name, s.status())
	}
	return false
}

func (c *cluster) all() []*server {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

func (c *cluster) addresses(offset int) (all []string) {
	for _, s := range c.all() {
		all = append(all, loopback(s.port+offset))
	}
	return all
}

// add makes a server that is claimed and not yet started.
func (c *cluster) add(region string) *server {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.made++
	s := &server{cluster: c, name: fmt.Sprint(region, c.made), region: region, port: c.reservePorts(), claimed: true}
	s.upgraded.Store(c.addsUpgraded.Load())
	c.servers = append(c.servers, s)
	// Retired addresses stay in the stable name, as they do in stale DNS.
	f, err := os.OpenFile(filepath.Join(c.dir, "servers"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	s.check(err)
	fmt.Fprintln(f, loopback(s.port))
	f.Close()
	return s
}

// settled is true if every server says so, of exactly the servers that are running.
func (c *cluster) settled() bool {
	all := c.all()
	var ids []string
	for _, s := range all {
		id := s.id()
		if id == "" || slices.Contains(ids, id) {
			return false
		}
		ids = append(ids, id)
	}
	return !slices.ContainsFunc(all, func(s *server) bool {
		status := s.status()
		return !status.Settled || slices.ContainsFunc(status.Servers, func(row client.ServerStatus) bool {
			return row.Shards > 0 && !slices.Contains(ids, row.ID)
		})
	})
}

func (s *server) check(err error) {
	if err != nil {
		s.t.Errorf("%s: %v", s.name, err)
	}
}

func (s *server) disk() string { return filepath.Join(s.dir, s.name) }

func (s *server) start() {
	s.life.Lock()
	defer s.life.Unlock()
	if s.process != nil || s.gone {
		return
	}
	cmd := exec.Command(s.program(), "server", "--data-dir", s.disk(), "--region", s.region,
		"--listen", loopback(s.port), "--resp", loopback(s.port+1), "--http", loopback(s.port+2),
		"--join", strings.Join(s.addresses(0), ","), "--emulate-rtt", s.rtt, "--allow-faults", "--log-level", "debug")
	cmd.Args = append(cmd.Args, s.flags...)
	if wrong := s.clockError.Load(); wrong != 0 {
		cmd.Args = append(cmd.Args, fmt.Sprint("--emulate-clock-error=", time.Duration(wrong)))
	}
	if s.secure {
		cmd.Args = append(cmd.Args, "--credentials", s.takeKeys())
	}
	log, err := os.OpenFile(s.disk()+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	s.check(err)
	defer log.Close()
	cmd.Env, cmd.Stderr = []string{"GOMAXPROCS=2", "GORACE=halt_on_error=1"}, log
	cmd.Env = append(cmd.Env, "THESEUS_EAGER_TOMBSTONE_GC=true") // a run is too short for tombstones to age
	cmd.Env = append(cmd.Env, "THESEUS_LINGER=0s")               // the checks of /readyz are no balancer's
	if cmd.Env = append(cmd.Env, s.env...); *shippedGC {
		cmd.Env = append(cmd.Env, lazyGC)
	}
	cmd.SysProcAttr = serverAttributes
	if err := cmd.Start(); err != nil {
		s.check(err)
		return
	}
	p := &process{Cmd: cmd, exited: make(chan struct{})}
	s.process = p
	go func() {
		_ = cmd.Wait() // ProcessState has it
		close(p.exited)
	}()
}

func (s *server) current() *process {
	s.life.Lock()
	defer s.life.Unlock()
	return s.process
}

func (s *server) signal(sig syscall.Signal) {
	if p := s.current(); p != nil {
		_ = p.Process.Signal(sig) // it may just have been killed
	}
}

// kill reports whether there was a process. One that had failed by itself is an error.
func (s *server) kill() bool {
	s.life.Lock()
	defer s.life.Unlock()
	p := s.process
	if p == nil {
		return false
	}
	_ = p.Process.Kill() // it may have exited
	<-p.exited
	if code := p.ProcessState.ExitCode(); code > 0 && code != exitRestart {
		s.t.Errorf("%s exited by itself with status %d", s.name, code)
	}
	s.process = nil
	return true
}

// retire wipes a server for good.
func (s *server) retire() {
	s.life.Lock()
	s.gone = true
	s.life.Unlock()
	s.kill()
	s.check(os.RemoveAll(s.disk()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.servers = slices.DeleteFunc(s.servers, func(other *server) bool { return other == s })
}

// ask leaves answer as it is if the server gives none.
func (s *server) ask(method, path, body string, answer any) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	resp, data, err := s.request(ctx, method, loopback(s.port+2), path, []byte(body), "")
	return err == nil && resp.StatusCode < 300 && (answer == nil || json.Unmarshal(data, answer) == nil)
}

func (s *server) id() string {
	var self client.Member
	s.ask(http.MethodGet, "/v1/self", "", &self)
	return self.ID
}

func (s *server) status() (status client.Status) {
	s.ask(http.MethodGet, "/v1/status", "", &status)
	return status
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// reservePorts finds three ports below those that other tests use. It listens on a
// fourth, so that other runs keep off them until the cluster's last server is dead.
// The caller holds c.mu.
func (c *cluster) reservePorts() int {
	for {
		port := 2400 + 4*rand.IntN(600)
		guard, err := net.Listen("tcp", loopback(port+3))
		if err != nil {
			continue
		}
		if !slices.ContainsFunc([]int{port, port + 1, port + 2}, listening) {
			c.guards = append(c.guards, guard)
			return port
		}
		guard.Close()
	}
}

// listening dials, where it might have listened. A child that is between fork and
// exec holds a copy of our sockets, and would keep the port from the server.
func listening(port int) bool {
	conn, err := net.DialTimeout("tcp", loopback(port), time.Second)
	if err == nil {
		conn.Close()
	}
	return !errors.Is(err, syscall.ECONNREFUSED)
}
