//go:build !production

package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SlowDisk is the real file system, on which a sync takes at least as long as on a disk of its own that
// writes so many bytes a second. The disk serves syncs in order, so one file's bytes hold up another's.
func SlowDisk(bytesPerSecond float64) vfs.FS {
	return &slowDisk{FS: realFS, bytesPerSecond: bytesPerSecond}
}

type slowDisk struct {
	vfs.FS
	bytesPerSecond float64

	mu     sync.Mutex
	freeAt time.Time
}

func (d *slowDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.slowed(d.FS.Create(name, c))
}

func (d *slowDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.slowed(d.FS.OpenReadWrite(name, c, opts...))
}

func (d *slowDisk) slowed(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &slowFile{File: f, disk: d}, nil
}

// queue returns when the disk will have written so many more bytes.
func (d *slowDisk) queue(bytes int64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.freeAt.Before(now) {
		d.freeAt = now
	}
	d.freeAt = d.freeAt.Add(time.Duration(float64(bytes) / d.bytesPerSecond * float64(time.Second)))
	return d.freeAt
}

type slowFile struct {
	vfs.File
	disk     *slowDisk
	unsynced atomic.Int64
}

// Unwrap lets reads of the page cache stay as quick as they are on the real disk.
func (f *slowFile) Unwrap() vfs.File { return f.File }

func (f *slowFile) Write(b []byte) (int, error) {
	f.unsynced.Add(int64(len(b)))
	return f.File.Write(b)
}

func (f *slowFile) WriteAt(b []byte, offset int64) (int, error) {
	f.unsynced.Add(int64(len(b)))
	return f.File.WriteAt(b, offset)
}

func (f *slowFile) Sync() error     { return f.slowly(f.File.Sync) }
func (f *slowFile) SyncData() error { return f.slowly(f.File.SyncData) }

func (f *slowFile) slowly(sync func() error) error {
	done := f.disk.queue(f.unsynced.Swap(0))
	err := sync()
	time.Sleep(time.Until(done))
	return err
}
