package imports

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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
// all, which also shows that the search can find each of them. Neither has a planted bug.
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
	for _, name := range plantedBugs(t) {
		if bytes.Contains(production, name) || bytes.Contains(plain, name) {
			t.Errorf("the compiler has kept the site of the planted bug %q", name)
		}
	}
}

// plantedBugs returns the names at the sites in the program's source.
func plantedBugs(t *testing.T) (names [][]byte) {
	out, err := exec.Command("go", "list", "-deps", "-f", `{{if .Module}}{{if .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}{{end}}`, module+"cmd/theseus").Output()
	if err != nil {
		t.Fatal(err)
	}
	site := regexp.MustCompile(`plant\.Bug [=!]= "([^"]+)"`)
	for path := range strings.Lines(string(out)) {
		source, err := os.ReadFile(strings.TrimSpace(path))
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range site.FindAllSubmatch(source, -1) {
			names = append(names, m[1])
		}
	}
	if len(names) == 0 {
		t.Fatal("no site of a planted bug was found")
	}
	return names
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
