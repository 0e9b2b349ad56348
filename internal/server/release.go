package server

import (
	"runtime/debug"
	"sync"
)

// releaseNumber is the release that this source is, or will be. CHANGELOG.md has a section for each.
const releaseNumber = "0.5.0"

// version is set by the linker, in deploy/release.sh and the Dockerfile.
var version string

// Release names this build: the version that it was packaged as, or else releaseNumber and its commit.
var Release = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return unpackagedRelease(info.Settings)
	}
	return unpackagedRelease(nil)
})

// unpackagedRelease keeps the commit as semantic versioning's build metadata, so that status tells two builds of one release apart.
func unpackagedRelease(settings []debug.BuildSetting) string {
	var commit, dirty string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			commit = "+" + s.Value[:min(8, len(s.Value))]
		case s.Key == "vcs.modified" && s.Value == "true":
			dirty = ".dirty"
		}
	}
	if commit == "" {
		return "v" + releaseNumber
	}
	return "v" + releaseNumber + commit + dirty
}
