package faults

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

var full = flag.Bool("full", false, "run the tests at full size")

var ordered = flag.Bool("ordered", false, "use the default client, which orders and merges each object's calls")

func TestMain(m *testing.M) { clustertest.Main(m) }

// waitLimit bounds every wait. Reaching it means stuck, not slow.
const waitLimit = 90 * time.Second

// nearRegions keeps messages in flight long enough to race, and tests short.
const nearRegions = "a-b=4,b-c=8,a-c=12"

func sized[T any](short, long T) T {
	if *full {
		return long
	}
	return short
}

// cluster is a cluster.Cluster whose failures end the test.
type testCluster struct {
	*cluster.Cluster
	t *testing.T
}

func empty(t *testing.T, opts cluster.Options) testCluster {
	t.Helper()
	opts.Cores = 2
	return testCluster{clustertest.New(t, opts), t}
}

func start(t *testing.T, opts cluster.Options) testCluster {
	t.Helper()
	return startOn(t, opts, func(*cluster.Server) {})
}

// startOn is start with each server's disk wherever place puts it.
func startOn(t *testing.T, opts cluster.Options, place func(*cluster.Server)) testCluster {
	t.Helper()
	c := empty(t, opts)
	for i := range max(opts.Servers, 3) {
		c.addOn(string(rune('a'+i%3)), place)
	}
	must(t, c.Init(bounded(t)))
	return c
}

func (c testCluster) add(region string) *cluster.Server {
	c.t.Helper()
	return c.addOn(region, func(*cluster.Server) {})
}

func (c testCluster) addOn(region string, place func(*cluster.Server)) *cluster.Server {
	c.t.Helper()
	s, err := c.Prepare(cluster.Spec{Region: region})
	must(c.t, err)
	place(s)
	c.boot(s)
	return s
}

func (c testCluster) boot(servers ...*cluster.Server) {
	c.t.Helper()
	for _, s := range servers {
		must(c.t, s.Start(bounded(c.t)))
	}
}

func (c testCluster) settle() {
	c.t.Helper()
	must(c.t, c.WaitSettled(bounded(c.t)))
}

// retire drains a server and wipes it the moment that it exits.
func (c testCluster) retire(s *cluster.Server) {
	c.t.Helper()
	if exit := s.Terminate(waitLimit); exit.Code != 0 {
		c.t.Fatalf("%s did not drain: %+v\n%s", s.Name, exit, s.LogTail())
	}
	must(c.t, s.Remove())
}

// awaitExit waits until one of the servers has ended.
func (c testCluster) awaitExit(servers ...*cluster.Server) {
	c.t.Helper()
	deadline := time.Now().Add(waitLimit)
	for !slices.ContainsFunc(servers, func(s *cluster.Server) bool { return !s.Running() }) {
		if time.Sleep(time.Millisecond); time.Now().After(deadline) {
			c.t.Fatalf("%s is still running\n%s", servers[0].Name, servers[0].LogTail())
		}
	}
}

func (c testCluster) in(region string) []*cluster.Server {
	return slices.DeleteFunc(c.Running(), func(s *cluster.Server) bool { return s.Region != region })
}

// pinned is a client that stays with one server whatever happens to it.
func (c testCluster) pinned(s *cluster.Server) *client.Client {
	c.t.Helper()
	return dial(c.t, s.Address, client.Pinned())
}

func (c testCluster) inspect(at *cluster.Server, name string) (in client.Inspection) {
	c.t.Helper()
	db := c.pinned(at)
	defer db.Close()
	eventually(c.t, "an inspection", func() (err error) {
		in, err = db.Inspect(c.t.Context(), name)
		return err
	})
	return in
}

func (c testCluster) metric(s *cluster.Server, name string, labels ...string) float64 {
	c.t.Helper()
	m, err := s.Metrics(bounded(c.t))
	must(c.t, err)
	return m.Sum(name, labels...)
}

// killOnceSynced kills an idle server with all that it has shown on its disk.
func (c testCluster) killOnceSynced(s *cluster.Server) {
	c.t.Helper()
	eventually(c.t, "a sync at "+s.Name, func() error {
		if backlog := c.metric(s, "theseus_disk_backlog_bytes"); backlog > 0 {
			return fmt.Errorf("%v bytes are waiting", backlog)
		}
		return nil
	})
	s.Kill()
}

// awaitEqualCopies waits until each object has all its copies, and they agree. A copy may be only in memory yet.
func (c testCluster) awaitEqualCopies(names []string) {
	c.t.Helper()
	db := dial(c.t, c.Target())
	for _, name := range names {
		eventually(c.t, "repair of "+name, func() error {
			in, err := db.Inspect(c.t.Context(), name)
			if err != nil {
				return err
			}
			odd := func(c client.Copy) bool { return c.Version == "" || c.Version != in.Copies[0].Version }
			if len(in.Copies) < 3 || slices.ContainsFunc(in.Copies, odd) {
				return fmt.Errorf("its copies are %+v", in.Copies)
			}
			return nil
		})
	}
}

// dial makes a client that merges no calls, so that the servers get every one that a test makes at once.
// With -ordered it makes the client that users get. CI runs handovers, power cuts and damage both ways.
func dial(t *testing.T, target string, opts ...client.Option) *client.Client {
	t.Helper()
	if !*ordered {
		opts = append(slices.Clip(opts), client.Unordered())
	}
	db, err := client.Dial(bounded(t), target, opts...)
	must(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually returns how long check took to pass.
func eventually(t *testing.T, what string, check func() error) time.Duration {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return time.Since(began).Round(time.Millisecond)
		}
		if time.Since(began) > waitLimit {
			t.Fatalf("waiting for %s: %v", what, err)
		}
	}
}
