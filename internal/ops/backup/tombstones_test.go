package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// buried is a cluster with one deleted object, whose version depends on how many collections there have been.
type buried struct {
	versioned
	collections uint64
	tombstone   func(collections uint64) tags.Tag
}

func (b *buried) RaiseVersions(_ context.Context, r client.Raise) (client.Raise, error) {
	b.collections++
	return r, nil
}

func (b *buried) LatestVersion(context.Context, string) (client.Version, bool, error) {
	if tag := b.tombstone(b.collections); !tag.IsZero() {
		return tag.Append(nil), false, nil
	}
	return nil, false, nil
}

func TestNothingIsCreatedOnATombstoneUnderTheFloor(t *testing.T) {
	const floor = 100
	for _, c := range []struct {
		name        string
		tombstone   func(collections uint64) tags.Tag
		collections uint64
		taken       bool
		err         error
	}{
		{"none", func(uint64) tags.Tag { return tags.Tag{} }, 0, false, nil},
		{"above the floor", func(uint64) tags.Tag { return tags.Tag{Time: floor} }, 0, false, nil},
		{"collected in the end", func(n uint64) tags.Tag { return tags.Tag{Time: 1 - min(n/3, 1)} }, 3, false, nil},
		{"a lock that is in use", func(n uint64) tags.Tag { return tags.Tag{Time: 1, RMW: n} }, 1, true, nil},
		{"never collected", func(uint64) tags.Tag { return tags.Tag{Time: 1} }, uint64(time.Minute/collectEvery) + 1, false, errOldTombstone},
	} {
		bubble.Test(t, func(t *testing.T) {
			cluster := &buried{tombstone: c.tombstone}
			k := &floorKeeper{Options: Options{Timeout: time.Minute}, cluster: cluster, floor: floor}
			taken, err := k.awaitVacancy(t.Context(), "name")
			if taken != c.taken || !errors.Is(err, c.err) || cluster.collections != c.collections {
				t.Errorf("%s: taken=%v, %v, after %d collections", c.name, taken, err, cluster.collections)
			}
		})
	}
}
