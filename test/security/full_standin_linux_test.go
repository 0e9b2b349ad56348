package security

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Two servers of a region are each over half full, and one dies. The other has no room for both shares.
// It must go on taking overwrites, and a new server must be able to take the rest.
func TestAStandInLeavesItsDisksMarginAlone(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const diskMB, objects = 256, 3600 // of 64 KiB
	opts := cluster.Options{Shards: 32, Cores: 2, Secure: true, RTT: "a-b=10,b-c=10,a-c=10"}
	s := startEach(t, opts, "abcc", func(i int, _ *cluster.Spec) string {
		if i < 2 {
			return ""
		}
		return smallDisk(t, diskMB)
	})
	value, name := bytes.Repeat([]byte("data"), 16<<10), func(i int) string { return fmt.Sprint("k", i) }
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range objects {
		puts.Go(func() error { _, err := s.admin.Put(bounded(t), name(i), value); return err })
	}
	check(t, puts.Wait())

	standIn := s.cluster.Servers()[2]
	s.cluster.Servers()[3].Kill()
	eventually(t, "the stand-in to fill up", func() bool {
		refusing := s.rowOf(standIn).Refusing
		return refusing == api.RefusingGrowth || refusing == api.RefusingPuts
	})
	time.Sleep(5 * time.Second) // in which a backfill would use up the margin
	db := must(client.Dial(bounded(t), standIn.Address, s.cluster.Login(client.Pinned())...))(t)
	defer db.Close()
	for i := range 100 {
		if _, err := db.Put(bounded(t), name(i), []byte("x")); err != nil {
			t.Fatalf("an overwrite with one byte: %v", err)
		}
	}
	must(s.cluster.Add(bounded(t), "c"))(t)
	check(t, s.cluster.WaitAllSettled(bounded(t)))
}
