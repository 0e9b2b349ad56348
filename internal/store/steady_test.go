package store

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestChangesThatComeWhileTheWriterSleepsAreCommitted(t *testing.T) {
	r := mustOpen(t, Options{FS: vfs.NewMem()})
	const changes = 100
	for n := range uint64(changes) {
		seq := r.Put(0, fmt.Sprint(n), version(n+1, 10))
		r.Flush()
		r.Steady()
		if n%10 == 9 { // the stream ends here, with no further flush
			eventually(t, "the last change is synced", func() bool { return r.synced.Load() >= seq })
		}
		time.Sleep(time.Duration(n) * 20 * time.Microsecond)
	}
	for n := range uint64(changes) {
		if got, err := r.Get(0, fmt.Sprint(n)); err != nil || !reflect.DeepEqual(got, version(n+1, 10)) {
			t.Errorf("object %d is %v: %v", n, got, err)
		}
	}
}
