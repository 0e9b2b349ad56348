// Package bubble runs tests in virtual time.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

var oneAtATime sync.Mutex

// Test is synctest.Test, but on one processor under the race detector. In Go 1.26 a bubble's timers share
// one context of the detector's, which crashes if two fire at once. See journal/bugs/ci-race-detector-crashes.md.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if racing {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, f)
}
