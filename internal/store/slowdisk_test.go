package store

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

func TestASlowDisksFilesShareItsSpeed(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		disk, began := SlowDisk(1000), time.Now()
		var syncs sync.WaitGroup
		for name, size := range map[string]int{"log": 1000, "checkpoint": 2000} {
			file, err := disk.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if _, err := file.WriteAt(make([]byte, size), 0); err != nil {
				t.Fatal(err)
			}
			syncs.Go(func() {
				for range 2 { // the second has nothing to write
					if err := file.SyncData(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if syncs.Wait(); time.Since(began) != 3*time.Second {
			t.Errorf("3,000 bytes at 1,000 a second took %v", time.Since(began))
		}
	})
}
