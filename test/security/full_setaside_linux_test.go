package security

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Three servers' disks are half full. One bit flips in the tail of one server's log, so it sets its
// disk aside. The other two are sound and have every object, so the cluster must go on taking writes.
func TestASetAsideDiskStopsNoWrites(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	setAsideAHalfFullDisk(t)
}

func TestASetAsideDiskOutlastsItsBackfill(t *testing.T) {
	bug := openbug.Expect(t, "set-aside-deleted-early")
	if least, all := setAsideAHalfFullDisk(t); least < all {
		bug.Errorf("at one time its folder had only %d MiB of the %d", least>>20, all>>20)
	}
}

// setAsideAHalfFullDisk returns the fewest bytes that the server's folder had, and those of the values.
func setAsideAHalfFullDisk(t *testing.T) (leastBytes, allBytes int64) {
	const diskMB, objects = 400, 3400 // of 64 KiB
	opts := cluster.Options{Shards: 32, Cores: 2, Secure: true, RTT: "a-b=4,b-c=4,a-c=8", Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}
	s := startEach(t, opts, "abc", func(int, *cluster.Spec) string {
		return smallDisk(t, diskMB)
	})
	value, name := bytes.Repeat([]byte("data"), 16<<10), func(i int) string { return fmt.Sprint("k", i) }
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range objects {
		puts.Go(func() error { _, err := s.admin.Put(bounded(t), name(i), value); return err })
	}
	check(t, puts.Wait())
	time.Sleep(3 * time.Second)

	damaged := s.cluster.Servers()[2]
	former := damaged.ID()
	damaged.Kill()
	// The newest segment with several commits. Each commit begins as the file does.
	files := must(filepath.Glob(filepath.Join(damaged.DataDir, "theseus.db", "*.log")))(t)
	for i := len(files) - 1; ; i-- {
		b := must(os.ReadFile(files[i]))(t)
		if len(b) > 0 && bytes.Count(b, b[:8]) > 1 {
			b[bytes.LastIndex(b[:bytes.LastIndex(b, b[:8])], b[:8])+12] ^= 1 // in the header of the last commit but one
			check(t, os.WriteFile(files[i], b, 0o600))
			break
		}
	}
	check(t, damaged.Start(bounded(t)))
	least := watchLogBytes(t, damaged.DataDir)

	for end := time.Now().Add(75 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		st := must(s.Status(bounded(t)))(t)
		refilled := func(row api.ServerStatus) bool {
			return row.Region == "c" && row.ID != former && row.Shards == st.Shards
		}
		if st.Settled && slices.ContainsFunc(st.Servers, refilled) {
			break // the new server has a whole copy, and will take no more room
		}
	}
	refused, last := 0, error(nil)
	for i := range 100 {
		if _, err := s.admin.Put(bounded(t), name(i), []byte("x")); err != nil {
			refused, last = refused+1, err
		}
	}
	status := must(s.Status(bounded(t)))(t)
	_, err := os.Stat(filepath.Join(damaged.DataDir, "set-aside"))
	t.Logf("settled=%v, %d of %d shards are short of a copy, set-aside is still there: %v", status.Settled, len(status.Degraded), status.Shards, err == nil)
	for _, row := range status.Servers {
		if row.State == api.Live {
			t.Logf("region %s: %d MiB of objects, disk %d%%, refusing=%q", row.Region, row.Bytes>>20, row.DiskPercent, row.Refusing)
		}
	}
	if !status.Settled {
		t.Error("the new server has not made its copies")
	}
	if refused > 0 {
		t.Errorf("%d of 100 overwrites with one byte were refused: %.60v", refused, last)
	}
	return least.Load(), int64(objects * len(value))
}

// watchLogBytes keeps the least size that the logs of a data folder have had together. Values move from
// the set-aside log to the new one, so it measures the new one last.
func watchLogBytes(t *testing.T, dir string) *atomic.Int64 {
	least := new(atomic.Int64)
	least.Store(math.MaxInt64)
	go func() {
		for setAside := false; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, "set-aside")); err != nil && !setAside {
				continue
			}
			setAside = true
			var sum int64
			for _, folder := range []string{"set-aside", "."} {
				files, _ := filepath.Glob(filepath.Join(dir, folder, "theseus.db", "*.log"))
				for _, file := range files {
					if info, err := os.Stat(file); err == nil {
						sum += info.Size()
					}
				}
			}
			least.Store(min(least.Load(), sum))
		}
	}()
	return least
}
