package main

import (
	"go/ast"
	"go/doc"
	"go/token"
	"regexp"
	"slices"
	"strconv"
)

// source says what a package's tests can reach. It goes by names alone, so a local variable
// or another type's method may be taken for a use. That costs a job, and never loses one.
type source struct {
	tests    []string
	declared map[string][]ast.Node // by name, methods too
	everyone []ast.Node            // what may run in any test, though no test names it
	flags    map[string]string     // each flag's variable
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|[^a-z])`)

func scan(files []*ast.File) *source {
	s := &source{declared: map[string][]ast.Node{}, flags: map[string]string{}}
	for _, file := range files {
		for _, decl := range file.Decls {
			switch decl := decl.(type) {
			case *ast.FuncDecl:
				s.addFunction(decl)
			case *ast.GenDecl:
				for _, spec := range decl.Specs {
					if spec, ok := spec.(*ast.ValueSpec); ok {
						s.addValues(spec)
					}
				}
			}
		}
	}
	for _, example := range doc.Examples(files...) {
		if example.Output != "" || example.EmptyOutput {
			s.tests = append(s.tests, "Example"+example.Name)
		}
	}
	return s
}

func (s *source) addFunction(f *ast.FuncDecl) {
	name := f.Name.Name
	s.declared[name] = append(s.declared[name], f)
	switch {
	case name == "init", name == "TestMain", f.Recv != nil && f.Name.IsExported(): // other packages call these
		s.everyone = append(s.everyone, f)
	case f.Recv == nil && testName.MatchString(name):
		s.tests = append(s.tests, name)
	}
}

func (s *source) addValues(spec *ast.ValueSpec) {
	for _, name := range spec.Names {
		s.declared[name.Name] = append(s.declared[name.Name], spec)
	}
	if len(spec.Values) == 1 {
		if call, ok := spec.Values[0].(*ast.CallExpr); ok && qualified(call.Fun) == "flag.Bool" {
			s.flags[firstString(call)] = spec.Names[0].Name
		}
	}
}

// reached lists every node that a test may run.
func (s *source) reached(test string) (nodes []ast.Node) {
	queue, seen := slices.Concat(s.declared[test], s.everyone), map[string]bool{test: true}
	for i := 0; i < len(queue); i++ {
		for n := range ast.Preorder(queue[i]) {
			nodes = append(nodes, n)
			if id, ok := n.(*ast.Ident); ok && !seen[id.Name] {
				seen[id.Name] = true
				queue = append(queue, s.declared[id.Name]...)
			}
		}
	}
	return nodes
}

// ignores reports whether a test is sure to run alike with and without some boolean flags.
func (s *source) ignores(test string, flags ...string) bool {
	watched := []string{"flag.Lookup", "flag.Visit", "flag.VisitAll", "flag.CommandLine"}
	for _, name := range flags {
		variable, known := s.flags[name]
		if !known {
			return false
		}
		watched = append(watched, variable)
	}
	return !slices.ContainsFunc(s.reached(test), func(n ast.Node) bool { return slices.Contains(watched, qualified(n)) })
}

// needs reports whether a test does nothing but skip without a flag. It must begin with
// "if !*flag { t.Skip(...) }", or with a call of a function that begins so.
func (s *source) needs(test, flag string) bool {
	if len(s.declared[test]) != 1 {
		return false
	}
	f, ok := s.declared[test][0].(*ast.FuncDecl)
	if !ok || f.Body == nil {
		return false
	}
	for _, statement := range f.Body.List {
		if check, ok := statement.(*ast.IfStmt); ok {
			return check.Init == nil && negated(check.Cond) == s.flags[flag] && s.flags[flag] != "" &&
				len(check.Body.List) == 1 && slices.Contains([]string{"t.Skip", "t.Skipf"}, called(check.Body.List[0]))
		}
		if name := called(statement); name != "t.Parallel" && name != "t.Helper" {
			return name != test && passesOnlyT(statement) && s.needs(name, flag)
		}
	}
	return false
}

// firstCall returns a test's first call of any of the functions, such as "speed.AtMost", or nil.
func (s *source) firstCall(test string, functions ...string) *ast.CallExpr {
	for _, n := range s.reached(test) {
		if call, ok := n.(*ast.CallExpr); ok && slices.Contains(functions, qualified(call.Fun)) {
			return call
		}
	}
	return nil
}

// qualified returns the x or x.y that a node is, or nothing.
func qualified(n ast.Node) string {
	switch n := n.(type) {
	case *ast.Ident:
		return n.Name
	case *ast.SelectorExpr:
		if x, ok := n.X.(*ast.Ident); ok {
			return x.Name + "." + n.Sel.Name
		}
	}
	return ""
}

// negated returns the x of !*x.
func negated(e ast.Expr) string {
	if not, ok := e.(*ast.UnaryExpr); ok && not.Op == token.NOT {
		if star, ok := not.X.(*ast.StarExpr); ok {
			return qualified(star.X)
		}
	}
	return ""
}

func callOf(statement ast.Stmt) *ast.CallExpr {
	if e, ok := statement.(*ast.ExprStmt); ok {
		if call, ok := e.X.(*ast.CallExpr); ok {
			return call
		}
	}
	return &ast.CallExpr{}
}

func called(statement ast.Stmt) string { return qualified(callOf(statement).Fun) }

func passesOnlyT(statement ast.Stmt) bool {
	args := callOf(statement).Args
	return len(args) == 1 && qualified(args[0]) == "t"
}

func firstString(call *ast.CallExpr) string {
	for _, arg := range call.Args {
		if literal, ok := arg.(*ast.BasicLit); ok {
			text, _ := strconv.Unquote(literal.Value)
			return text
		}
	}
	return ""
}
