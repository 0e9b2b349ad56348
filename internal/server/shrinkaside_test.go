package server

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
func setAsideThreeShards(t *testing.T, split bool) (d *setAsideDisk, refusal *error) {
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
	d = &setAsideDisk{opts: opts}
	t.Cleanup(d.release)
	for done := !split; !done; {
		if _, done, err = d.shrink(nil); err != nil {
			t.Fatal(err)
		}
	}
	d.close()
	return d, refusal
}

func TestAnErrorDoesNotPassForAnEmptySetAsideDisk(t *testing.T) {
	s := &Server{log: slog.New(slog.DiscardHandler)}
	for _, split := range []bool{false, true} {
		d, refusal := setAsideThreeShards(t, split)
		*refusal = syscall.EMFILE
		_, _, obstacle := d.shrink(nil)
		for _, why := range []error{obstacle, store.ErrFull, nil} {
			if err := s.giveUpShard(d, nil, why); errors.Is(err, errNothingToKeep) || errors.Is(err, store.ErrDamaged) {
				t.Errorf("a disk that can't be opened goes whole (split: %v, after: %v)", split, why)
			}
		}
	}
}

func TestOnlyALackOfRoomGivesUpASetAsideShard(t *testing.T) {
	for _, c := range []struct {
		split    bool
		obstacle error
		want     []quorum.Shard
	}{
		{true, nil, []quorum.Shard{1}},
		{true, store.ErrFull, []quorum.Shard{1}},
		{true, syscall.EMFILE, nil},
		{false, syscall.ENOSPC, []quorum.Shard{0, 1, 2}},
		{false, syscall.EIO, nil},
	} {
		d, _ := setAsideThreeShards(t, c.split)
		if got, whole := d.nextToGiveUp([]quorum.Shard{7, 1}, c.obstacle); !slices.Equal(got, c.want) || whole != (len(c.want) == 3) {
			t.Errorf("%+v: it gives up %v (whole: %v)", c, got, whole)
		}
	}
}
