package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A rolling upgrade as the Helm chart makes it: each pod gets SIGUSR1, and comes back with its volume
// at a new address. The next goes 20 s after that one is ready. The first finds its disk damaged.
func TestADamagedDiskAtANewAddressFailsNoCallOfAnUpgrade(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const shards = 64
	c := start(t, cluster.Options{Servers: 6, Shards: shards})
	first := c.Servers()[0]
	stop := func(s *cluster.Server) {
		s.Signal(syscall.SIGUSR1)
		c.awaitExit(s)
	}
	stop(first)
	must(t, damage(func([]byte) []byte { return nil }, checkpoints)(first))
	moved := c.addOn(first.Region, func(s *cluster.Server) { must(t, os.CopyFS(s.DataDir, os.DirFS(first.DataDir))) })
	eventually(t, "the pod to be ready", func() error { return moved.Ready(t.Context()) })
	time.Sleep(20 * time.Second)
	status, err := c.Servers()[1].Status(bounded(t))
	must(t, err)
	if len(status.Exposed) == 0 {
		return
	}
	t.Errorf("20 s after the first server was ready again, %d of %d shards can't lose another", len(status.Exposed), shards)

	name := "k"
	for i := 0; !slices.Contains(status.Exposed, int(quorum.ShardOf(name, shards))); i++ {
		name = fmt.Sprint("k", i)
	}
	db, members := c.pinned(moved), c.inspect(moved, name).Current
	_, err = db.Put(bounded(t), name, []byte("v"))
	must(t, err)
	stop(c.Running()[slices.IndexFunc(c.Running(), func(s *cluster.Server) bool { return slices.Contains(members, s.ID()) })])
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = db.Get(ctx, name)
	t.Logf("during the next server's restart, a read gives: %v", err)
}
