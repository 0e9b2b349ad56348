package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/theseus-mem/theseus/"

// layers are the tree's folders, lowest first. A folder may import its own
// subfolders, and those of its own layer or a lower one.
var layers = []struct {
	name    string
	folders []string
}{
	{"below the core", []string{"bufpool", "plant"}},
	{"the core", []string{"core"}},
	{"a server's parts", []string{"api", "auth", "frontend", "logqueue", "loop", "mesh", "socket", "store", "textfile", "tick", "wait", "wire"}},
	{"one turn of a server", []string{"engine"}},
	{"the server and the client", []string{"server", "client"}},
	{"an operator's tools", []string{"ops"}},
	{"what runs and judges clusters", []string{"lab", "examples", "workloads"}},
	{"programs and tests", []string{"cmd", "deploy", "sdk", "spec", "test"}},
}

func layerOf(pkg string) int {
	folder, _, _ := strings.Cut(strings.TrimPrefix(pkg, "internal/"), "/")
	for i, layer := range layers {
		if slices.Contains(layer.folders, folder) {
			return i
		}
	}
	return -1
}

// ours maps each package to those of ours in a field of go list's, such as Imports.
func ours(t *testing.T, field string) map[string][]string {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	found := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		var paths []string
		for _, path := range strings.Fields(line) {
			if path, ok := strings.CutPrefix(path, module); ok {
				paths = append(paths, path)
			}
		}
		found[paths[0]] = paths[1:]
	}
	return found
}

func TestImportsRunOneWay(t *testing.T) {
	for pkg, imports := range ours(t, "Imports") {
		layer := layerOf(pkg)
		if layer < 0 {
			t.Errorf("%s is in no layer: add it to the list in this file", pkg)
			continue
		}
		for _, other := range imports {
			if above := layerOf(other); above > layer {
				t.Errorf("%s (%s) imports %s (%s)", pkg, layers[layer].name, other, layers[above].name)
			}
		}
	}
}

// An application that imports the client should not be built with a server. Of the core, it needs only the names of spaces and the records of logs.
func TestClientStandsApart(t *testing.T) {
	deps := ours(t, "Deps")["client"]
	if len(deps) == 0 {
		t.Fatal("no package client")
	}
	for _, dep := range deps {
		if layerOf(dep) == layerOf("core") && dep != "internal/core/space" && dep != "internal/core/logs" || slices.Contains([]string{"internal/server", "internal/store", "internal/mesh"}, dep) {
			t.Errorf("the client depends on %s", dep)
		}
	}
}
