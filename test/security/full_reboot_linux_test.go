package security

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// While a server reboots, all its objects are deleted and as many others written. Its disk has room for either, but not for both.
func TestAServerCatchesUpOnANearlyFullDisk(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const objects = 150 // of 1 MiB
	witnesses := t.TempDir()
	opts := cluster.Options{Shards: 4, Cores: 2, Secure: true, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false", "RUNTIME_DIRECTORY=" + witnesses}}
	s := startEach(t, opts, "abc", func(i int, _ *cluster.Spec) string {
		if i < 2 {
			return ""
		}
		return smallDisk(t, 256)
	})
	value := bytes.Repeat([]byte("junk"), 256<<10)
	for i := range objects {
		must(s.admin.Put(bounded(t), fmt.Sprint("old/", i), value))(t)
	}
	small := s.cluster.Servers()[2]
	eventually(t, "the third copy", func() bool { return s.rowOf(small).Bytes >= objects<<20 })
	small.Signal(syscall.SIGUSR1)
	<-small.Process().Done()
	for i := range objects {
		check(t, s.admin.Delete(bounded(t), fmt.Sprint("old/", i)))
		must(s.admin.Put(bounded(t), fmt.Sprint("new/", i), value))(t)
	}
	for _, file := range must(filepath.Glob(filepath.Join(witnesses, "*")))(t) {
		check(t, os.RemoveAll(file))
	}
	check(t, small.Start(bounded(t)))
	check(t, s.cluster.WaitAllSettled(bounded(t)))
	s.cluster.Servers()[1].Kill()
	must(s.admin.Get(bounded(t), "new/0"))(t)
}
