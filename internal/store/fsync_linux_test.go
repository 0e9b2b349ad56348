package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// The other tests of durability replace the file system, or need root. This one runs
// the shipped one, and has the kernel fail fsync and fdatasync on a single file. A
// store that acknowledges a write to that file never made the call, or ignored its result.
func TestTheShippedStoreCallsFsync(t *testing.T) {
	for name, write := range map[string]func(*testing.T, *rig) error{
		"new segment": func(t *testing.T, r *rig) error {
			failFsync(t, r.segmentPath(1))
			return r.sync(r.Put(0, "x", version(1, 100)))
		},
		"reused segment": func(t *testing.T, r *rig) error {
			for n := range uint64(2) {
				must(t, r.sync(r.Put(0, "x", version(n+1, leastSegment))))
			}
			must(t, r.clean(true))
			r.supply.Lock()
			spares := slices.Clone(r.supply.spares)
			r.supply.Unlock()
			reused := slices.IndexFunc(spares, func(seg *segment) bool { return seg.size > 0 })
			if reused < 0 {
				t.Fatal("the first segment is not a spare")
			}
			for range reused { // a new file may have been made ready before it
				must(t, r.sync(r.Put(0, "x", version(3, leastSegment))))
			}
			failFsync(t, r.segmentPath(spares[reused].number))
			return r.sync(r.Put(0, "x", version(9, 100)))
		},
		"checkpoint": func(t *testing.T, r *rig) error {
			r.fs = failingCheckpoint{r.fs, t}
			return r.checkpoint()
		},
	} {
		t.Run(name, func(t *testing.T) {
			// A seccomp filter can't be removed, so each case gets a process of its own.
			const inChild = "THESEUS_FSYNC_CHILD"
			if os.Getenv(inChild) == "" {
				child := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
				child.Env = append(os.Environ(), inChild+"=1")
				if out, err := child.CombinedOutput(); strings.Contains(string(out), "--- SKIP") {
					t.Skipf("%s", out)
				} else if err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
					t.Fatalf("%v\n%s", err, out)
				}
				return
			}
			if err := write(t, mustOpen(t, Options{Dir: t.TempDir(), tick: time.Hour})); !errors.Is(err, ErrFailing) {
				t.Fatalf("the file could not be synced, and the write ended with %v", err)
			}
		})
	}
}

type failingCheckpoint struct {
	vfs.FS
	t *testing.T
}

func (fs failingCheckpoint) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, c)
	if strings.Contains(name, checkpointFiles[1]) {
		failFsync(fs.t, name)
	}
	return f, err
}

// failFsync makes both calls return EIO for the one open file with that suffix.
func failFsync(t *testing.T, suffix string) {
	links, _ := filepath.Glob("/proc/self/fd/*")
	var open []int
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.Contains(target, storeDir) && strings.HasSuffix(target, suffix) {
			fd, _ := strconv.Atoi(filepath.Base(link))
			open = append(open, fd)
		}
	}
	if len(open) != 1 {
		t.Fatalf("%d %s files are open", len(open), suffix)
	}
	const (
		load, equal, give    = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		numberAt, argumentAt = 0, 16 // in struct seccomp_data
	)
	filter := []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: unix.SYS_FSYNC, Jt: 1},
		{Code: equal, K: unix.SYS_FDATASYNC, Jf: 3},
		{Code: load, K: argumentAt},
		{Code: equal, K: uint32(open[0]), Jf: 1},
		{Code: give, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		testutil.Lacks(t, "seccomp (%v)", errno)
	}
}
