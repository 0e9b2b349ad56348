package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/wait"
)

// collectEvery spaces the collections. A tombstone can't go until some ten seconds after its object's last update.
const collectEvery = 3 * time.Second

var errOldTombstone = errors.New("it was deleted before the restore, and until the cluster has forgotten that, it would get a lower version than the backup's")

// floorKeeper keeps a restore from creating an object under the floor. A conditional put's
// version follows on from the object's tombstone, if it has one, however high the floor is.
type floorKeeper struct {
	Options
	cluster versioned
	space   string
	floor   uint64  // that the restore raised before its first write
	window  *window // see look
	vacant  bool    // since the floor was raised, the prefix has been seen with no object and no tombstone

	mu          sync.Mutex // held for a collection
	raised      uint64
	collectedAt time.Time
}

// survey spares a new cluster the read of each name. If it fails, they are read.
func (k *floorKeeper) survey(ctx context.Context, prefix string) {
	for cursor := ""; ; {
		page, err := k.cluster.ListPageWithDeleted(ctx, prefix, cursor, 1)
		if cursor = page.Cursor; err != nil || len(page.Names) > 0 {
			return
		} else if k.vacant = cursor == ""; k.vacant {
			return
		}
	}
}

// awaitVacancy returns once the object would be created above the floor, or else reports that it is an application's.
func (k *floorKeeper) awaitVacancy(ctx context.Context, name string) (taken bool, err error) {
	if k.vacant {
		return false, nil
	}
	var first client.Version
	for began := time.Now(); ; {
		var version client.Version
		asked := time.Now()
		err := k.look(ctx, k.window, name, func(ctx context.Context) (err error) {
			version, taken, err = k.cluster.LatestVersion(ctx, name)
			return err
		})
		switch {
		case err != nil || taken || len(version) == 0 || timeOf(version) >= k.floor:
			return taken, err
		case first != nil && !bytes.Equal(version, first):
			return true, nil // it has been written meanwhile, and a tombstone that is in use never goes
		case first != nil && asked.Sub(began) > k.Timeout:
			return false, errOldTombstone
		}
		first = version
		if err := k.collect(ctx, asked); err != nil {
			return false, err
		}
	}
}

// collect has every shard drop what it can of its old tombstones, which it does whenever its floor is
// raised. It does nothing if a collection has ended since the caller looked.
func (k *floorKeeper) collect(ctx context.Context, looked time.Time) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.collectedAt.After(looked) {
		return nil
	}
	if !wait.Sleep(ctx, collectEvery) {
		return context.Cause(ctx)
	}
	raised, _, err := k.raiseVersions(ctx, k.cluster, client.Raise{Space: k.space, Floor: max(k.floor, k.raised) + 1, Begun: true})
	if err != nil {
		return fmt.Errorf("%w: %v", errOldTombstone, err) // not ErrLowerVersions, which says that nothing was written
	}
	k.raised, k.collectedAt = raised, time.Now()
	return nil
}
