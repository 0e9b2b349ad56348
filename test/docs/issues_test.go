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
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, match := range knownIssue.FindAllStringSubmatch(string(page), -1) {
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
				t.Errorf("%s expects %s, which the known issues don't list", path, match[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name := range listed {
		if !tested[name] {
			t.Errorf("the known issues list %s, which no test expects", name)
		}
	}
}
