package server

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// version is set by the linker, in deploy/release.sh and the Dockerfile.
var version string

// Release names this build: its version, or else its commit.
var Release = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" && info.Main.Version != "" {
		return info.Main.Version
	}
	return cmp.Or(version, "(devel)")
})
