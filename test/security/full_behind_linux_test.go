package security

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A server is restarted while objects are written, and its disk is too small to catch up.
// The cluster is then full, and a client of that server deletes objects to make room.
func TestAFullServerThatIsBehindDeletes(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const objects = 200 // of 1 MiB
	opts := cluster.Options{Shards: 16, Cores: 2, Secure: true, RTT: "a-b=4,b-c=10,a-c=10", Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}
	s := startEach(t, opts, "abc", func(i int, _ *cluster.Spec) string {
		if i < 2 {
			return ""
		}
		return smallDisk(t, 192)
	})
	small := s.cluster.Servers()[2]
	small.Signal(syscall.SIGUSR1)
	<-small.Process().Done()
	value, name := bytes.Repeat([]byte("junk"), 256<<10), func(i int) string { return fmt.Sprint("junk/", i) }
	for i := range objects {
		must(s.admin.Put(bounded(t), name(i), value))(t)
	}
	check(t, small.Start(bounded(t)))
	time.Sleep(15 * time.Second)
	row := s.rowOf(small)
	t.Logf("the small server has %d MiB of %d, and refusing=%q", row.Bytes>>20, objects, row.Refusing)

	db := must(client.Dial(bounded(t), s.cluster.Target(), s.cluster.Login(client.WithRegion("c"))...))(t)
	defer db.Close()
	tried, refused, last := 0, 0, error(nil)
	for i := range objects {
		in := must(s.admin.Inspect(bounded(t), name(i)))(t)
		if !slices.ContainsFunc(in.Copies, func(c client.Copy) bool { return c.Version != in.Copies[0].Version }) {
			continue // the small server has it
		}
		tried++
		if err := db.Delete(bounded(t), name(i)); err != nil {
			must(s.admin.Get(bounded(t), name(i)))(t) // it exists
			refused, last = refused+1, err
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d deletes of objects that exist, but that it lacks, were refused: %v", refused, tried, last)
	}
}
