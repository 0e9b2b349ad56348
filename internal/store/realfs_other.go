//go:build !linux

package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var realFS = vfs.Default

// readCached reads nothing, since only Linux can read without the risk of waiting.
func readCached(vfs.File, []byte, int64) int { return 0 }

func dropCached(vfs.File) {}

func rest(d time.Duration) { time.Sleep(d) }
