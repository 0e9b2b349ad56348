// Package clustertest gives tests clusters of real server processes.
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		c := clustertest.Start(t, cluster.Options{Servers: 6})
//		...
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

const startTimeout = 2 * time.Minute

var (
	mu       sync.Mutex
	buildDir string
	built    = map[string]string{} // build flags to program
)

// Main runs the tests, and then removes what Binary built.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "theseus-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	os.RemoveAll(buildDir)
	os.Exit(code)
}

// Binary builds cmd/theseus, once for each set of flags to go build.
// THESEUS_TEST_BINARY may name a build without flags, for many test processes to share.
func Binary(t testing.TB, buildFlags ...string) string {
	t.Helper()
	mu.Lock()
	defer mu.Unlock()
	if buildDir == "" {
		t.Fatal("the package's TestMain must call clustertest.Main")
	}
	if underRaceDetector() {
		buildFlags = append([]string{"-race"}, buildFlags...)
	}
	key := strings.Join(buildFlags, " ")
	if shared := os.Getenv("THESEUS_TEST_BINARY"); key == "" && shared != "" {
		return shared
	}
	if built[key] == "" {
		path := filepath.Join(buildDir, fmt.Sprint(len(built)), "theseus")
		args := append([]string{"build", "-buildvcs=false", "-o", path}, buildFlags...)
		if out, err := exec.Command("go", append(args, "github.com/theseus-mem/theseus/cmd/theseus")...).CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, out)
		}
		built[key] = path
	}
	return built[key]
}

// New returns a cluster with no servers, which ends with the test. A server
// that has crashed or raced by then fails the test. A failed test keeps the logs.
func New(t testing.TB, opts cluster.Options) *cluster.Cluster {
	t.Helper()
	opts.Env = append([]string{"THESEUS_EAGER_TOMBSTONE_GC=true"}, opts.Env...) // a test is too short for tombstones to age
	if opts.Binary == "" {
		opts.Binary = Binary(t)
	}
	c, err := cluster.New(opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashes(); err != nil {
			t.Error(err)
		}
		reportRaces(t, c.Dir())
		end := c.Close
		if t.Failed() {
			t.Logf("the servers' logs are in %s", c.Dir())
			end = c.CloseKeepingLogs
		}
		if err := end(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Start is New with the first servers started, initialised and settled.
func Start(t testing.TB, opts cluster.Options) *cluster.Cluster {
	t.Helper()
	c := New(t, opts)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := c.Bootstrap(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}
