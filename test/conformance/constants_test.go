package conformance

import (
	"flag"
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var regenerate = flag.Bool("update", false, "make TestConstants write the TypeScript and C# clients' constants")

const generated = "// Code generated from client/rules.go by \"go test ./test/conformance -run Constants -update\". DO NOT EDIT.\n"

// TestConstants holds the other clients' constants to the Go client's. Durations become milliseconds.
func TestConstants(t *testing.T) {
	t.Parallel()
	files := token.NewFileSet()
	file := must(parser.ParseFile(files, "../../client/rules.go", nil, parser.ParseComments))(t)
	// A binary built with -trimpath doesn't know where the standard library is.
	build.Default.GOROOT = strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output())(t)))
	config := types.Config{Importer: importer.ForCompiler(files, "source", nil)}
	scope := must(config.Check("client", files, []*ast.File{file}, nil))(t).Scope()

	var ts, cs strings.Builder
	for node := range ast.Preorder(file) {
		spec, ok := node.(*ast.ValueSpec)
		if !ok {
			continue
		}
		for line := range strings.Lines(spec.Doc.Text()) {
			ts.WriteString("// " + line)
			cs.WriteString("        // " + line)
		}
		for _, id := range spec.Names {
			c := scope.Lookup(id.Name).(*types.Const)
			name, kind := strings.ReplaceAll(strings.ToUpper(id.Name[:1])+id.Name[1:], "TTL", "Ttl"), "int"
			number, _ := constant.Float64Val(c.Val())
			if c.Type().String() == "time.Duration" {
				name, kind, number = name+"Ms", "double", number/1e6
			}
			text := strconv.FormatFloat(number, 'f', -1, 64)
			fmt.Fprintf(&ts, "export const %s = %s;\n", strings.ToUpper(regexp.MustCompile("(.)([A-Z])").ReplaceAllString(name, "${1}_$2")), text)
			fmt.Fprintf(&cs, "        public const %s %s = %s;\n", kind, name, text)
		}
	}
	for path, want := range map[string]string{
		"../../sdk/typescript/src/rules.ts":          generated + ts.String(),
		"../../sdk/csharp/Runtime/Internal/Rules.cs": generated + "namespace Theseus.Internal\n{\n    static class Rules\n    {\n" + cs.String() + "    }\n}\n",
	} {
		if *regenerate {
			check(t, os.WriteFile(path, []byte(want), 0o644))
		} else if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("%s is stale: run this test with -update", path)
		}
	}
}
