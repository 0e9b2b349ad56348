package cluster

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// bin holds the disks whose deletion is put off.
type bin struct {
	mu       sync.Mutex
	disks    []string
	mostRoom uint64 // in blocks, that the device has been seen to have
}

// discard puts a disk beyond any server's reach.
func (c *Cluster) discard(dir string) error {
	if !c.opts.LateWipes {
		return os.RemoveAll(dir)
	}
	binned := dir + ".wiped"
	if err := errors.Join(os.RemoveAll(binned), os.Rename(dir, binned)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var device syscall.Statfs_t
	err := syscall.Statfs(c.opts.Dir, &device)
	if roomy := c.bin.add(binned, device.Bavail); roomy && err == nil {
		return nil
	}
	return c.EmptyBin()
}

// add reports whether the device still has three quarters of the room that it had.
func (b *bin) add(disk string, room uint64) (roomy bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.disks, b.mostRoom = append(b.disks, disk), max(b.mostRoom, room)
	return room > b.mostRoom/4*3
}

// EmptyBin deletes the disks that LateWipes has kept.
func (c *Cluster) EmptyBin() (err error) {
	c.bin.mu.Lock()
	disks := c.bin.disks
	c.bin.disks = nil
	c.bin.mu.Unlock()
	for _, disk := range disks {
		err = errors.Join(err, os.RemoveAll(disk))
	}
	return err
}
