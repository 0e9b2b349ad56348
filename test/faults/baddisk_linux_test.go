package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// With the laggard cut off, every write needs the suspect's disk. Afterwards
// that disk and the laggard must have, between them, all that was acknowledged.
func TestABadDiskStopsItsServerAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name, says  string
		needsVolume bool
		spoil       func(trio, *volume) (mend func())
	}{
		{"writes refused", "the disk can't be used", false, func(tr trio, _ *volume) func() {
			limit := &unix.Rlimit{Cur: 16 << 10, Max: 16 << 10} // room for the server's last words
			must(tr.testCluster.t, unix.Prlimit(tr.suspect.Process().Pid(), unix.RLIMIT_FSIZE, limit, nil))
			return func() {}
		}},
		{"full", "the disk is full", true, func(tr trio, v *volume) func() {
			tr.calls.MayBeFull.Store(true) // the server may see that the disk is full before a write fails
			return v.fill()
		}},
		{"failing", "the disk can't be used", true, func(_ trio, v *volume) func() {
			v.cutPower()
			return v.remount
		}},
		{"stalled", "stalled", true, stall},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if tc.name == "stalled" && !*full {
				t.Skip("needs -full: interrupting it would leave a file system frozen")
			}
			t.Parallel()
			var v *volume
			if tc.needsVolume {
				v = newVolume(t, 512<<20)
			}
			tr := newTrio(startOn(t, cluster.Options{Shards: 8, RTT: nearRegions}, func(s *cluster.Server) {
				if v != nil && s.Region == "a" {
					s.DataDir = filepath.Join(v.dir, s.Name)
				}
			}))
			before := tr.suspect.ID()
			tr.insist(tr.pinned(tr.suspect), history.Put, tr.own...)
			tr.cutOffLaggard()
			tr.flow()

			tr.suspect.ExpectExit()
			mend, db := tc.spoil(tr, v), tr.pinned(tr.observer)
			eventually(t, "the server to give up", func() error {
				tr.attempt(db, history.Put, tr.own...)
				if log, _ := os.ReadFile(tr.suspect.Log); !strings.Contains(string(log), tc.says) {
					return errors.New(tr.suspect.LogTail())
				}
				return nil
			})
			if v == nil || tc.name != "stalled" {
				tr.awaitExit(tr.suspect)
			}
			mend()
			if tr.awaitExit(tr.suspect); tr.suspect.Process().ExitCode() == 0 {
				t.Error("it exited with 0, which says that its disk may be wiped")
			}

			freeze(tr.observer)
			tr.rejoinLaggard()
			tr.boot(tr.suspect)
			tr.readBack(tr.pinned(tr.laggard))
			if tr.heal(); tr.suspect.ID() != before {
				t.Error("the mended disk was set aside")
			}
			tr.finish()
		})
	}
}

func stall(_ trio, v *volume) (mend func()) {
	v.control(ioctlFreeze, 0)
	mend = sync.OnceFunc(func() { v.control(ioctlThaw, 0) })
	v.t.Cleanup(mend)
	return mend
}
