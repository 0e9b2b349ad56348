package planted

import (
	"strings"
	"testing"
)

// blindBugs need five copies, a death at the moment of a cut, and then the loss of the home. Only a scene has all that.
var blindBugs = []bug{
	{"a ballot that lacks a promise from the home isn't blind", "update/blind.go",
		" && homePromised(view.Current)", ""},
	{"a ballot that adopts a blind proposal isn't blind", "update/blind.go",
		"first = sightOf(p.adopted.Tag)", ""},
	{"a ballot overlooks the proposals of a former member", "update/blind.go",
		"p.hasFar && ", ""},
}

func TestBlindBugsAreCaught(t *testing.T) {
	for _, b := range blindBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-failfast", "-run", "ExpiryThatWasShown").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.300s", out)
		})
	}
}
