package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	knownIssue      = regexp.MustCompile("(?m)^\\| \\[?`([a-z0-9-]+)`")
	expectedFailure = regexp.MustCompile(`= openbug\.Expect\(t, "([^"]+)"\)`)
)

func TestTheKnownIssuesAreTheExpectedFailures(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatalf("the README has no known issues: %v", err)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, match := range knownIssue.FindAllStringSubmatch(section, -1) {
		listed[match[1]] = true
	}
	err = filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules":
			return filepath.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := os.ReadFile(path)
		for _, match := range expectedFailure.FindAllStringSubmatch(string(source), -1) {
			if tested[match[1]] = true; !listed[match[1]] {
				t.Errorf("%s expects %s, which the README doesn't list", path, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name := range listed {
		if !tested[name] {
			t.Errorf("the README lists %s, which no test expects", name)
		}
	}
}
