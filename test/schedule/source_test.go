package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

func parsed(t *testing.T, text string) []*ast.File {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), "x_test.go", "package p\n"+text, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	return []*ast.File{file}
}

func TestAFormIsLeftOutOnlyIfItChecksNothingMore(t *testing.T) {
	const shared = `
		var full = flag.Bool("full", false, "")
		func sized() int { if *full { return 2 }; return 1 }
		func needFull(t *testing.T) { t.Helper(); if !*full { t.Skip("needs -full") } }
		func (c cluster) grow() { sized() }
		var table = []func() int{sized}
	`
	short, long, both := []string{"p/short/TestX"}, []string{"p/full/TestX"}, []string{"p/short/TestX", "p/full/TestX"}
	for _, c := range []struct {
		body, beside string
		want         []string
	}{
		{body: `work()`, want: short},
		{body: `if !*full { t.Skip() }; work()`, want: long},
		{body: `t.Parallel(); needFull(t); work()`, want: long},
		{body: `sized()`, want: both},
		{body: `start().grow()`, want: both},
		{body: `table[0]()`, want: both},
		{body: `flag.Lookup("full")`, want: both},
		{body: `work(); if !*full { t.Skip() }`, want: both},
		{body: `if !*full { work(); t.Skip() }`, want: both},
		{body: `if !*full && rare { t.Skip() }`, want: both},
		{body: `if *full { t.Skip() }`, want: both},
		{body: `if work(); !*full { t.Skip() }`, want: both},
		{body: `t.Run("a", func(t *testing.T) { needFull(t) }); work()`, want: both},
		{body: `work()`, beside: `func TestMain(m *testing.M) { size = sized() }`, want: both},
		{body: `work()`, beside: `func (c cluster) String() string { return name(sized()) }`, want: both},
	} {
		in := pkg{path: "./test/p", kind: cluster, source: scan(parsed(t, shared+"func TestX(t *testing.T) { "+c.body+" }\n"+c.beside))}
		if got := names(planner{}.ofPackage(in)); !slices.Equal(got, c.want) {
			t.Errorf("%s %s: the jobs are %q, not %q", c.body, c.beside, got, c.want)
		}
	}
}

func TestOnlyWhatTheCacheCanSeeIsPure(t *testing.T) {
	all := map[string]listing{"ours/runner": {Imports: []string{"os/exec"}}, "ours/above": {Imports: []string{"ours/runner"}}, "ours/sums": {Imports: []string{"math"}}}
	for _, c := range []struct {
		body, imports string
		want          bool
	}{
		{`os.ReadFile("testdata/a")`, "ours/sums", true},
		{``, "os/exec", false},
		{``, "net", false},
		{``, "ours/above", false},
		{`filepath.Abs("testdata/a")`, "os", false},
	} {
		if got := staysInSight(parsed(t, "func f() { "+c.body+" }"), []string{c.imports}, all); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
