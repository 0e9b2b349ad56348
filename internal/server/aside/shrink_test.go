package aside

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/store"
)

// setAsideThreeShards returns a closed disk, every use of which fails with *refusal.
func setAsideThreeShards(t *testing.T, split bool) (d *disk, refusal *error) {
	synced := make(chan uint64, 16)
	opts := store.Options{Dir: t.TempDir(), Region: "a", Synced: func(seq uint64) { synced <- seq }}
	s, err := store.Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	for shard := range quorum.Shard(3) {
		value := fmt.Append(nil, shard)
		seq := s.Put(shard, "name", register.Version{Tag: register.Tag{Time: 7, Seq: 1}, Value: register.Value{Data: value, Sum: api.Checksum(value)}})
		s.Flush()
		for <-synced < seq {
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	refusal = new(error)
	opts.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error { return *refusal }))
	d = &disk{opts: opts}
	t.Cleanup(d.release)
	for done := !split; !done; {
		if done, err = d.shrink(nil); err != nil {
			t.Fatal(err)
		}
	}
	d.close()
	return d, refusal
}

func TestNoErrorCostsASetAsideDiskAShard(t *testing.T) {
	for _, split := range []bool{false, true} {
		for _, why := range []error{syscall.EMFILE, syscall.ENOSPC, syscall.EIO} {
			d, refusal := setAsideThreeShards(t, split)
			*refusal = why
			if _, err := d.shrink(nil); err == nil || errors.Is(err, errNothingToKeep) || errors.Is(err, store.ErrDamaged) {
				t.Errorf("a disk that can't be opened gives %v (split: %v, after: %v)", err, split, why)
			}
			*refusal = nil
			if _, err := d.shrink(nil); err != nil || len(d.names) != 3 {
				t.Errorf("it then has %d shards of 3: %v (split: %v, after: %v)", len(d.names), err, split, why)
			}
		}
	}
}

func TestADroppedShardNeedsNoRoom(t *testing.T) {
	d, _ := setAsideThreeShards(t, true)
	if _, err := d.shrink([]quorum.Shard{0, 1}); err != nil || d.largest.Load() == 0 {
		t.Fatalf("its last shard has %d bytes: %v", d.largest.Load(), err)
	}
	if _, err := d.shrink([]quorum.Shard{2}); !errors.Is(err, errNothingToKeep) || d.largest.Load() != 0 {
		t.Errorf("with no shard, the largest has %d bytes: %v", d.largest.Load(), err)
	}
}
