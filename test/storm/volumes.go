//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// With plan.Volumes, each server's folder is an ext4 file system of its own, so that a power cut drops what wasn't synced.
type volume struct {
	sync.Mutex
	dir     string
	mounted bool
}

// EXT4_IOC_SHUTDOWN, and its flag to write neither the journal nor the data.
const ioctlShutdown, noLogFlush = 0x8004587d, 2

func (v *volume) create(dir string) {
	v.dir, v.mounted = dir, true
	shell("mkdir -p %[1]s; truncate -s 8G %[1]s.img; mkfs.ext4 -q -m 0 -N 4096 -J size=16 %[1]s.img; mount -o loop %[1]s.img %[1]s", dir)
}

func (v *volume) unmount() {
	if !await(time.Minute, func() bool { return unix.Unmount(v.dir, 0) == nil }) {
		panic(v.dir + " stays busy")
	}
}

func (v *volume) destroy() {
	v.Lock()
	defer v.Unlock()
	if v.mounted {
		v.mounted = false
		v.unmount()
		os.Remove(v.dir + ".img")
	}
}

// cutPower calls stop once the volume takes no more writes, and then mounts what is left of it.
func (v *volume) cutPower(stop func()) {
	v.Lock()
	defer v.Unlock()
	if !v.mounted {
		stop()
		return
	}
	if err := v.shutDown(); err != nil {
		panic(err)
	}
	stop()
	v.unmount()
	shell("mount -o loop %[1]s.img %[1]s; rm -rf %[1]s/run", v.dir)
}

// shutDown refuses to touch any file system but the volume's own.
func (v *volume) shutDown() error {
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	var mount, parent unix.Stat_t
	if unix.Fstat(int(dir.Fd()), &mount) != nil || unix.Stat(filepath.Dir(v.dir), &parent) != nil || mount.Dev == parent.Dev {
		return errors.New(v.dir + " is not mounted")
	}
	return unix.IoctlSetPointerInt(int(dir.Fd()), ioctlShutdown, noLogFlush)
}

// unplug keeps servers down until release. If they have volumes, they lose their vote files and all that they hadn't synced.
func (c *cluster) unplug(servers ...*server) {
	if !c.Volumes {
		for _, s := range servers {
			c.kill(s)
		}
		return
	}
	for _, s := range servers {
		c.locked(func() { s.holds, s.killed = s.holds+1, true })
		c.signal(s, syscall.SIGSTOP) // or it would see its disk fail
	}
	parallel(servers, func(s *server) { s.volume.cutPower(func() { c.signal(s, syscall.SIGKILL) }) })
	c.count("disks that lost power", len(servers))
}
