package planted

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const internal = "../../.."

// An entry is a bug's name, and the trials of which one must catch it.
type entry struct {
	name   string
	trials []trial
}

// entries reads the files of bugs/, whose form doc.go describes.
func entries(t *testing.T) (list []entry) {
	paths, err := filepath.Glob("bugs/*.txt")
	check(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		check(t, err)
		var trials []trial
		named := false // whether the trials so far have had their bugs
		for line := range strings.Lines(string(text)) {
			switch words := strings.Fields(line); {
			case len(words) == 0 || strings.HasPrefix(words[0], "#"):
			case line[0] != '\t' && line[0] != ' ':
				if words[0] != soak && len(words) < 2 {
					t.Fatalf("%s: %q is neither an indented name, nor a package and a pattern", path, line)
				}
				if named {
					trials, named = nil, false
				}
				trials = append(trials, trial{words[0], words[1:]})
			case trials == nil:
				t.Fatalf("%s: no trial comes before %q", path, line)
			default:
				list, named = append(list, entry{strings.TrimSpace(line), trials}), true
			}
		}
	}
	return list
}

// sites maps each name that plant.Bug is compared with to where it is.
func sites(t *testing.T) map[string]token.Position {
	found, files := map[string]token.Position{}, token.NewFileSet()
	check(t, filepath.WalkDir(internal, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		ast.PreorderStack(file, nil, func(n ast.Node, above []ast.Node) bool {
			if isPlantBug(n) {
				name, at := comparedWith(above[len(above)-1]), files.Position(n.Pos())
				if name == "" {
					t.Fatalf("%v: plant.Bug must be followed by == or !=, and a name in quotes", at)
				}
				found[name] = at
			}
			return true
		})
		return nil
	}))
	return found
}

func comparedWith(n ast.Node) (name string) {
	if e, ok := n.(*ast.BinaryExpr); ok && (e.Op == token.EQL || e.Op == token.NEQ) {
		if literal, ok := e.Y.(*ast.BasicLit); ok {
			name, _ = strconv.Unquote(literal.Value)
		}
	}
	return name
}

func isPlantBug(n ast.Node) bool {
	selector, ok := n.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	pkg, ok := selector.X.(*ast.Ident)
	return ok && pkg.Name == "plant" && selector.Sel.Name == "Bug"
}

func TestEveryBugHasASiteAndAnEntry(t *testing.T) {
	sites, listed := sites(t), map[string]bool{}
	for _, e := range entries(t) {
		listed[e.name] = true
		if _, ok := sites[e.name]; !ok {
			t.Errorf("%q is listed in bugs/, but it has no site", e.name)
		}
	}
	for name, at := range sites {
		if !listed[name] {
			t.Errorf("%v: no file in bugs/ lists %q", at, name)
		}
	}
	if len(listed) == 0 {
		t.Error("no bug is listed")
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
