package conformance

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// language is one client, and how to get its driver.
type language struct {
	name      string
	needs     []string // programs
	webSocket bool     // it connects to --http ports rather than --listen ports
	build     func(dir string, m mutation) (command []string, err error)

	once    sync.Once
	command []string
	err     error
}

var languages = []*language{
	{name: "go", build: buildGo},
	{name: "typescript", needs: []string{"node", "npm"}, webSocket: true, build: buildTypeScript},
	{name: "csharp", needs: []string{"mono", "mcs"}, build: buildCSharp},
}

// each runs a test for every language at once.
func each(t *testing.T, test func(t *testing.T, l *language)) {
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			l.prepare(t)
			test(t, l)
		})
	}
}

func (l *language) prepare(t testing.TB) {
	for _, program := range l.needs {
		testutil.Program(t, program)
	}
	if *mutant != "" {
		l.once.Do(func() { l.command = strings.Fields(*mutant) })
		return
	}
	dir := filepath.Join(filepath.Dir(clustertest.Binary(t)), l.name) // which clustertest.Main removes
	l.once.Do(func() {
		if l.err = os.Mkdir(dir, 0o700); l.err == nil {
			l.command, l.err = l.build(dir, mutation{})
		}
	})
	if l.err != nil {
		t.Fatal(l.err)
	}
}

func buildGo(dir string, m mutation) ([]string, error) {
	driver, overlay := filepath.Join(dir, "driver"), "{}"
	if m.file != "" {
		original, _ := filepath.Abs("../../client/" + m.file)
		overlay = fmt.Sprintf(`{"Replace": {%q: %q}}`, original, filepath.Join(dir, m.file))
		if err := cmp.Or(run(".", "cp", original, dir), m.apply(dir)); err != nil {
			return nil, err
		}
	}
	return []string{driver}, cmp.Or(os.WriteFile(dir+"/overlay.json", []byte(overlay), 0o600),
		run(".", "go", "build", "-overlay", dir+"/overlay.json", "-o", driver, "./godriver"))
}

func buildTypeScript(dir string, m mutation) ([]string, error) {
	sdk, _ := filepath.Abs("../../sdk/typescript")
	if _, err := os.Stat(sdk + "/node_modules/.package-lock.json"); err != nil {
		if err := run(sdk, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"); err != nil {
			return nil, err
		}
	}
	return []string{"node", dir + "/driver.mjs"}, cmp.Or(
		run(".", "cp", "-R", "testdata/driver.mjs", sdk+"/src", sdk+"/package.json", sdk+"/tsconfig.json", dir),
		os.Symlink(sdk+"/node_modules", dir+"/node_modules"),
		m.apply(dir+"/src"),
		run(dir, "node_modules/.bin/tsc", "--noCheck", fmt.Sprint(m.file != "")))
}

// buildCSharp holds the client to C# 6 and to the API of .NET Framework 4.6.1, the oldest that
// implements .NET Standard 2.0. Mono has no reference assembly for the standard itself.
func buildCSharp(dir string, m mutation) ([]string, error) {
	library, driver, warnings := dir+"/Theseus.dll", dir+"/Driver.exe", "-warnaserror"
	if m.file != "" {
		warnings = "-warn:0"
	}
	if err := cmp.Or(run(".", "cp", "-R", "../../sdk/csharp/Runtime", dir), m.apply(dir+"/Runtime/Internal")); err != nil {
		return nil, err
	}
	if err := run(".", "mcs", "-target:library", "-out:"+library, "-sdk:4.6.1", "-langversion:6", warnings, "-checked",
		"-r:System.Numerics", "-recurse:"+dir+"/Runtime/*.cs"); err != nil {
		return nil, err
	}
	return []string{"mono", driver}, run(".", "mcs", "-out:"+driver, "-r:"+library, "testdata/Driver.cs")
}

func run(dir string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", args, err, out)
	}
	return nil
}
