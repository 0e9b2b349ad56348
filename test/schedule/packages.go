package main

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/theseus-mem/theseus/"

// Every package that has tests is of exactly one kind.
type kind string

const (
	pure      kind = "pure"      // its results depend only on what go test can see, so they may be cached
	computing kind = "computing" // it has no deadlines either, but runs other programs
	unit      kind = "unit"
	cluster   kind = "cluster" // it starts real servers
)

var onlyComputes = regexp.MustCompile(`^\./(internal/lab/sim|internal/core|spec)(/|$)`)

type pkg struct {
	path string // such as ./test/faults
	kind kind
	*source
}

func (p pkg) name() string { return filepath.Base(p.path) }

// listing is what go list says of a package.
type listing struct {
	Dir, ImportPath                    string
	GoFiles, TestGoFiles, XTestGoFiles []string
	Imports, TestImports, XTestImports []string
}

func (l listing) parse(names ...[]string) (files []*ast.File, err error) {
	for _, name := range slices.Concat(names...) {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(l.Dir, name), nil, parser.SkipObjectResolution|parser.ParseComments)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func loadPackages() (packages []pkg, err error) {
	list := exec.Command("go", "list", "-json", module+"...")
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, err
	}
	all := map[string]listing{}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var l listing
		if err := decoder.Decode(&l); err != nil {
			return nil, err
		}
		all[l.ImportPath] = l
	}
	for _, l := range all {
		if len(l.TestGoFiles)+len(l.XTestGoFiles) == 0 {
			continue
		}
		files, err := l.parse(l.GoFiles, l.TestGoFiles, l.XTestGoFiles)
		if err != nil {
			return nil, err
		}
		p := pkg{path: "./" + strings.TrimPrefix(l.ImportPath, module), kind: unit, source: scan(files)}
		imports := slices.Concat(l.Imports, l.TestImports, l.XTestImports)
		switch {
		case strings.HasPrefix(p.path, "./test/") || slices.Contains(imports, module+"internal/lab/cluster/clustertest"):
			p.kind = cluster
		case onlyComputes.MatchString(p.path) && staysInSight(files, imports, all):
			p.kind = pure
		case onlyComputes.MatchString(p.path):
			p.kind = computing
		}
		packages = append(packages, p)
	}
	slices.SortFunc(packages, func(a, b pkg) int { return strings.Compare(a.path, b.path) })
	return packages, nil
}

var (
	// The cache sees the source, the environment and the files that a test opens. It sees no other program or machine.
	reachesOut = regexp.MustCompile(`^(os/exec|net|net/http|syscall|plugin|golang.org/x/sys/.*)$`)
	// Nor does it check a file that another checkout opened by its absolute path.
	outOfSight = []string{"os.StartProcess", "os.Getwd", "os.Executable", "filepath.Abs"}
)

// staysInSight reports whether go test can see all that these files, and our packages below them, depend on.
func staysInSight(files []*ast.File, imports []string, all map[string]listing) bool {
	seen := map[string]bool{module + "internal/lab/testutil/openbug": true} // which only skips where the cache is on
	for i := 0; i < len(imports); i++ {
		if reachesOut.MatchString(imports[i]) {
			return false
		}
		if below, ours := all[imports[i]]; ours && !seen[imports[i]] {
			more, err := below.parse(below.GoFiles)
			if err != nil {
				return false
			}
			seen[imports[i]], files, imports = true, slices.Concat(files, more), slices.Concat(imports, below.Imports)
		}
	}
	for _, file := range files {
		for n := range ast.Preorder(file) {
			if slices.Contains(outOfSight, qualified(n)) {
				return false
			}
		}
	}
	return true
}
