// Package deploy checks the files here against the program, and with their own tools.
package deploy

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// optional skips a test even in CI, which doesn't install the tool.
func optional(t *testing.T, tool string) {
	t.Helper()
	if _, err := exec.LookPath(tool); err != nil {
		t.Skip(err)
	}
}

func run(t *testing.T, tool string, args ...string) string {
	t.Helper()
	out, err := exec.Command(tool, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", tool, args, err, out)
	}
	return string(out)
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestAlerts(t *testing.T) {
	testutil.Program(t, "promtool")
	run(t, "promtool", "check", "rules", "alerts.yml")
	run(t, "promtool", "test", "rules", "alerts_test.yml")
}

func TestServersExportTheMetricsThatAreNamed(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 16, Secure: true})
	s := c.Servers()[0]
	db, err := client.Dial(t.Context(), c.Target(), c.Login()...)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.CreateSpace(t.Context(), client.SpaceInfo{Name: "plaza", Home: s.Region, Survive: "zone", Shards: 1}); err != nil {
		t.Fatal(err)
	}
	named := regexp.MustCompile(`theseus_[a-z_]+`).FindAllString(read(t, "alerts.yml")+read(t, "../docs/runbook.md")+read(t, "../docs/operating.md"), -1)
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		metrics, err := s.Metrics(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		exported := map[string]bool{
			"theseus_backup_success_timestamp_seconds": true, // by theseus backup
			"theseus_sick_servers":                     true, // while one is sick, which test/faults/sick_test.go sees
		}
		for series := range metrics {
			name, _, _ := strings.Cut(series, "{")
			exported[name], exported[strings.TrimSuffix(name, "_count")] = true, true
		}
		var missing []string
		for _, name := range named {
			if !exported[name] {
				missing = append(missing, name)
			}
		}
		if len(missing) == 0 {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatalf("not exported: %v", missing)
		}
	}
}

func TestEveryVariableIsAFlag(t *testing.T) {
	help := run(t, clustertest.Binary(t), "server", "--help") + run(t, clustertest.Binary(t), "backup", "--help")
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(path, ".go") {
			return err
		}
		for _, match := range regexp.MustCompile(`THESEUS_([A-Z_]+)`).FindAllStringSubmatch(read(t, path), -1) {
			if flag := "--" + strings.ToLower(strings.ReplaceAll(match[1], "_", "-")); !strings.Contains(help, flag+" ") {
				t.Errorf("%s sets %s, and there is no %s", path, match[0], flag)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestUnits(t *testing.T) {
	optional(t, "systemd-analyze")
	dir := t.TempDir()
	for from, to := range map[string][]string{"theseus.service": {"theseus.service", "theseus@.service"}, "several.conf": {"theseus@.service.d/several.conf"}} {
		text := strings.ReplaceAll(read(t, from), "/usr/local/bin/theseus", clustertest.Binary(t))
		for _, name := range to {
			path := filepath.Join(dir, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, unit := range []string{"theseus.service", "theseus@03.service"} {
		if out := run(t, "systemd-analyze", "verify", filepath.Join(dir, unit)); strings.Contains(out, unit) || strings.Contains(out, dir) {
			t.Error(out)
		}
	}
}
