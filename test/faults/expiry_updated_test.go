package faults

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

// Objects are created by updates, and then put again with a time to live. All fall due together.
func TestObjectsThatWereOnceUpdatedExpireOnTime(t *testing.T) {
	if !*full {
		t.Skip("needs -full; the simulator has a quick test of the same rule")
	}
	const objects = 5000
	c := start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	db := dial(t, c.Target(), client.WithRegion("a"))
	each := func(put func(name string) (client.Version, error)) {
		var puts errgroup.Group
		puts.SetLimit(300)
		for i := range objects {
			puts.Go(func() error { _, err := put(fmt.Sprint("{room}/", i)); return err })
		}
		must(t, puts.Wait())
	}
	each(func(name string) (client.Version, error) { return db.Put(t.Context(), name, nil, client.IfAbsent()) })
	due := time.Now().Add(5 * time.Second)
	each(func(name string) (client.Version, error) {
		return db.Put(t.Context(), name, nil, client.TTL(max(time.Until(due), time.Millisecond)))
	})
	gone := 0
	for changes, err := range dial(t, c.Target(), client.WithRegion("a")).WatchPlace(bounded(t), "{room}/") {
		must(t, err)
		for _, change := range changes {
			if change.Absent {
				gone++
			}
		}
		if gone == objects {
			break
		}
	}
	speed.AtMost(t, "how late the last object went", time.Since(due), 1200*time.Millisecond)
}
