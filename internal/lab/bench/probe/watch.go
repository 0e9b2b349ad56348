package probe

import (
	"encoding/json"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	sleep     = 5 * time.Millisecond
	stepEvery = 100 * time.Millisecond
	// Touched pages are kept, up to keptBytes. Otherwise the kernel would hand the same ones back.
	touchedBytes, keptBytes = 64 << 10, 64 << 20
)

// watch never returns.
func watch(folder string, out *json.Encoder) {
	touch, synced := repeat(toucher()), new(atomic.Int64)
	if folder != "" {
		synced = repeat(syncer(folder))
	}
	r, before := reading{Began: time.Now()}, processorTimes()
	for woke := r.Began; ; woke = r.Ended {
		time.Sleep(sleep)
		r.Ended = time.Now()
		if r.Late = max(r.Late, r.Ended.Sub(woke)-sleep); r.Ended.Sub(r.Began) < time.Second {
			continue
		}
		now := processorTimes()
		if all := now.all - before.all; all > 0 {
			r.Busy, r.Stolen = 1-(now.idle-before.idle)/all, (now.stolen-before.stolen)/all
		}
		r.Touch, r.Sync = time.Duration(touch.Swap(0)), time.Duration(synced.Swap(0))
		_ = out.Encode(r) // the parent has gone, and so this process is ending
		r, before = reading{Began: r.Ended, Ended: r.Ended}, now
	}
}

// repeat runs step again and again, and keeps the longest time that it has taken.
func repeat(step func() error) *atomic.Int64 {
	longest := new(atomic.Int64)
	go func() {
		for range time.Tick(stepEvery) {
			began := time.Now()
			if err := step(); err != nil {
				log.Print("the machine's probe has given up a measurement: ", err)
				return
			}
			if took := int64(time.Since(began)); took > longest.Load() {
				longest.Store(took)
			}
		}
	}()
	return longest
}

// toucher writes to fresh pages. A virtual machine's host may first have to find memory for them.
func toucher() func() error {
	var kept, fresh []byte
	return func() (err error) {
		if len(fresh) == 0 {
			_ = unix.Munmap(kept) // there is none at first
			if kept, err = unix.Mmap(-1, 0, keptBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
				return err
			}
			fresh = kept
		}
		clear(fresh[:touchedBytes])
		fresh = fresh[touchedBytes:]
		return nil
	}
}

// syncer writes and syncs one page of a file that has no name.
func syncer(folder string) func() error {
	file, err := os.CreateTemp(folder, "probe")
	if err == nil {
		err = os.Remove(file.Name())
	}
	page := make([]byte, os.Getpagesize())
	return func() error {
		if err == nil {
			_, err = file.WriteAt(page, 0)
		}
		if err == nil {
			err = file.Sync()
		}
		return err
	}
}

type times struct{ all, idle, stolen float64 }

// processorTimes covers the processors that this process may use. It is zero where there is no /proc.
func processorTimes() (t times) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	stat, _ := fs.Stat()
	self, _ := fs.Self()
	status, _ := self.NewStatus()
	for _, i := range status.CpusAllowedList {
		c := stat.CPU[int64(i)]
		t.idle, t.stolen = t.idle+c.Idle+c.Iowait, t.stolen+c.Steal
		t.all += c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
	}
	return t
}
