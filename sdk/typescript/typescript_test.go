// Package typescript_test builds the TypeScript client, and runs the tests in
// test/ against real servers. Those also cover the plaza and the dashboard.
package typescript_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/dev"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

const fewShards = 64

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestRules(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "rules")
}

func TestBundleIsUpToDate(t *testing.T) {
	prepare(t)
	fresh := filepath.Join(t.TempDir(), "theseus.js")
	if err := run("node", "bundle.js", fresh); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(read(t, fresh), read(t, "../../examples/plaza/theseus.js")) {
		t.Error("examples/plaza/theseus.js is stale: run 'npm run bundle' in sdk/typescript, and commit it")
	}
}

func TestCalls(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "calls", "THESEUS_URL=http://"+startCluster(t, 3, fewShards).HTTP, "THESEUS_BIN="+clustertest.Binary(t))
}

func TestSecure(t *testing.T) {
	t.Parallel()
	prepare(t)
	browser := chromium(t)
	c := clustertest.Start(t, cluster.Options{Shards: fewShards, Secure: true})
	runNode(t, "secure", "CHROMIUM="+browser, "THESEUS_URL=https://"+c.Servers()[0].HTTP, "THESEUS_BIN="+clustertest.Binary(t),
		"CREDENTIALS="+c.Credentials(), "NODE_EXTRA_CA_CERTS="+filepath.Join(c.Credentials(), credentials.CAFile))
}

func TestChurn(t *testing.T) {
	prepare(t)
	runNode(t, "churn", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 6, fewShards).HTTP, "THESEUS_BIN="+clustertest.Binary(t))
}

func TestRouting(t *testing.T) {
	prepare(t)
	runNode(t, "routing", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 9, fewShards).HTTP, "THESEUS_BIN="+clustertest.Binary(t))
}

func TestPlaces(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "places", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 6, fewShards).HTTP)
}

func TestSpaces(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "spaces", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 6, fewShards).HTTP, "THESEUS_BIN="+clustertest.Binary(t))
}

func TestFetch(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "fetch", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 3, fewShards).HTTP)
}

func TestPages(t *testing.T) {
	prepare(t)
	// With fewer shards, a move can be over between two of the dashboard's looks.
	runNode(t, "pages", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 3, node.DefaultShards).HTTP)
}

func TestMarket(t *testing.T) {
	t.Parallel()
	prepare(t)
	runNode(t, "market", "CHROMIUM="+chromium(t), "THESEUS_URL=http://"+startCluster(t, 3, fewShards).HTTP)
}

func TestPlazaWithTokens(t *testing.T) {
	t.Parallel()
	prepare(t)
	browser, c := chromium(t), clustertest.Start(t, cluster.Options{Shards: fewShards, RTT: cluster.ThreeRegions, Secure: true})
	runNode(t, "tokens", "CHROMIUM="+browser, "THESEUS_URL=http://"+openFront(t, c).HTTP, "CREDENTIALS="+c.Credentials())
}

func startCluster(t *testing.T, servers, shards int) *dev.Front {
	return openFront(t, clustertest.Start(t, cluster.Options{Servers: servers, Shards: shards, RTT: cluster.ThreeRegions}))
}

func openFront(t *testing.T, processes *cluster.Cluster) *dev.Front {
	front, err := dev.Open(processes, cluster.Ports{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(front.Close)
	return front
}

func runNode(t *testing.T, name string, env ...string) {
	cmd := exec.CommandContext(t.Context(), "node", "--test", "--test-force-exit", "--test-reporter=spec", "test/"+name+".test.js")
	cmd.Env = append(append(os.Environ(), "SCRATCH="+t.TempDir()), env...)
	out, err := cmd.CombinedOutput()
	t.Logf("\n%s", out)
	if err != nil {
		t.Error(err)
	}
}

func prepare(t *testing.T) {
	testutil.Program(t, "node")
	testutil.Program(t, "npm")
	if err := build(); err != nil {
		t.Fatal(err)
	}
}

var build = sync.OnceValue(func() error {
	noteInputs()
	lock, err := os.Stat("package-lock.json")
	if err != nil {
		return err
	}
	if installed, err := os.Stat("node_modules/.package-lock.json"); err != nil || installed.ModTime().Before(lock.ModTime()) {
		if err := run("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"); err != nil {
			return err
		}
	}
	return run("node_modules/.bin/tsc")
})

// noteInputs looks at the files that only Node reads, or go test would go on
// reporting a cached pass after they had changed.
func noteInputs() {
	for _, root := range []string{"src", "test", "bundle.js", "package.json", "README.md", "../../docs/guide.md", "../../internal"} {
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			_, err := os.Stat(path)
			return err
		})
	}
}

func chromium(t *testing.T) string {
	return testutil.Program(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"), "chromium-browser", "google-chrome")
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", program, args, err, out)
	}
	return nil
}

func read(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}
