package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskThatWrites200KBASecondIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		r := mustOpen(t, Options{FS: before(vfs.NewMem(), func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData {
				time.Sleep(25 * time.Second) // for four values and their parity
			}
			return nil
		})})
		slow.Store(true)
		var seq uint64
		for n := range 4 {
			seq = r.Put(0, fmt.Sprint(n), version(1, 1_000_000))
		}
		err := r.sync(seq)
		time.Sleep(time.Minute)
		must(t, errors.Join(err, r.Close()))
	})
}

func TestAReadThatHangsFailsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		release := make(chan struct{})
		defer close(release)
		r := mustOpen(t, Options{FS: before(vfs.NewMem(), func(op errorfs.Op) error {
			if stuck.Load() && op.Kind == errorfs.OpFileReadAt {
				<-release
			}
			return nil
		})})
		must(t, r.sync(r.Put(0, "x", version(1, 10))))
		stuck.Store(true)
		go r.Get(0, "x")
		select {
		case err := <-r.failure:
			if !errors.Is(err, ErrFailing) {
				t.Error(err)
			}
		case <-time.After(2 * time.Minute):
			t.Error("nothing was reported")
		}
	})
}
