package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wire"
)

// The survivor's disk is slow, and loses its power as soon as the command has succeeded.
func TestARecoveryThatHasSucceededOutlivesAPowerCut(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := stoppedCluster{ctx: ctx, t: t}
	c.servers, _ = found(ctx, t, "a", "b", "c")
	c.awaitLease(c.servers[0])

	var slow, cut atomic.Bool
	c.stop(c.servers[0])
	c.servers[0].cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && slow.Load() {
			if time.Sleep(100 * time.Millisecond); cut.Load() {
				return errorfs.ErrInjected
			}
		}
		return nil
	}))
	survivor := c.start(0, 0)
	c.awaitLease(survivor)
	db := c.dial(survivor)
	status, err := db.Status(ctx)
	if err != nil {
		t.Fatal(err)
	}
	var lost []string
	for _, s := range status.Servers {
		if s.Region != "a" {
			lost = append(lost, s.ID)
		}
	}
	c.stop(c.servers[1:]...)

	slow.Store(true)
	eventually(ctx, t, "the recovery", func() error { _, err := db.Recover(ctx, lost); return err })
	cut.Store(true)
	c.stop(survivor)

	records := c.records(survivor)
	for shard := range quorum.Shard(status.Shards) {
		if r, err := wire.DecodeRecord(records[store.ShardRecord(shard)]); err != nil || r.View.Current.Number < quorum.RecoveryLeap {
			t.Fatalf("the disk has shard %d in %v: %v", shard, r.View, err)
		}
	}
}
