package server

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestABuildIsNamedByItsReleaseAndCommit(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"}
	for suffix, settings := range map[string][]debug.BuildSetting{
		"":                nil,
		"+01234567":       {commit, {Key: "vcs.modified", Value: "false"}},
		"+01234567.dirty": {commit, {Key: "vcs.modified", Value: "true"}},
	} {
		if got, want := unpackagedRelease(settings), "v"+releaseNumber+suffix; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheChangelogAndTheClientsHaveThisRelease(t *testing.T) {
	const manifest = `"version": "(.*)"`
	for file, pattern := range map[string]string{
		"CHANGELOG.md": `(?m)^## (.*)$`, "package.json": manifest, "sdk/typescript/package.json": manifest, "sdk/csharp/package.json": manifest,
	} {
		text, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		first := regexp.MustCompile(pattern).FindStringSubmatch(string(text))
		if first == nil || first[1] != releaseNumber && first[1]+".0" != releaseNumber {
			t.Errorf("%s has %q, but this is release %s", file, first, releaseNumber)
		}
	}
}
