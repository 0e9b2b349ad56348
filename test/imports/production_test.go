package imports

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// testOnly is text that appears in a binary only if it links a test rig or a
// fault hook: a function's name, an endpoint's path or a flag's name.
var testOnly = []string{
	module + "internal/lab/bench.",
	module + "internal/lab/cluster.",
	module + "internal/lab/dev.",
	module + "internal/lab/history.",
	module + "internal/lab/", // and any other rig
	module + "workloads.",
	module + "internal/server.die",
	").SetFaults",
	"/debug/faults",
	"/debug/die-at",
	"/debug/slow-disk",
	"/debug/lose-filled",
	"allow-faults",
	"emulate-rtt",
	"emulate-jitter",
	"emulate-disk",
	"emulate-clock-error",
	"eager-tombstone-gc",
}

// The production image has no rigs and no fault hooks. A plain build has them
// all, which also shows that the search can find each of them.
func TestTheProductionImageLinksNoRigOrFaultHook(t *testing.T) {
	dockerfile, err := os.ReadFile("../../deploy/Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	tags := regexp.MustCompile(`go build -tags (\S+)`).FindSubmatch(dockerfile)
	if tags == nil {
		t.Fatal("the Dockerfile builds without tags")
	}
	production, plain := build(t, string(tags[1])), build(t, "")
	for _, text := range testOnly {
		if bytes.Contains(production, []byte(text)) {
			t.Errorf("the production build contains %q: give its file the constraint //go:build !production", text)
		}
		if !bytes.Contains(plain, []byte(text)) {
			t.Errorf("a plain build lacks %q", text)
		}
	}
}

// build returns the bytes of the theseus binary.
func build(t *testing.T, tags string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "theseus")
	if out, err := exec.Command("go", "build", "-tags", tags, "-o", path, module+"cmd/theseus").CombinedOutput(); err != nil {
		t.Fatalf("building with tags %q: %v\n%s", tags, err, out)
	}
	binary, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return binary
}
