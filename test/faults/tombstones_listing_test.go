package faults

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// Three servers in the usual three regions, and one dies. A place goes on getting short-lived events, whose
// tombstones can't be collected meanwhile. Listings and backups must still work, as a majority is up.
func TestAListingOutlastsTombstones(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const events = 130_000
	c := start(t, cluster.Options{Shards: 8, RTT: cluster.ThreeRegions})
	at := c.in("a")[0]
	db := c.pinned(at)
	_, err := db.Put(bounded(t), "{plaza}/score", []byte("1"))
	must(t, err)
	c.in("b")[0].Kill()

	var next atomic.Int64
	var writers sync.WaitGroup
	writing := []*client.Client{c.pinned(at), c.pinned(at), c.pinned(at), c.pinned(at), c.pinned(at), c.pinned(at)}
	for w := range 1500 {
		db := writing[w%len(writing)]
		writers.Go(func() {
			for i := next.Add(1); i <= events; i = next.Add(1) {
				name := fmt.Sprintf("{plaza}/event/2027-01-05T19:25:00/%06d", i)
				for range 5 { // a refusal on a busy machine is tried again
					if _, err := db.Put(t.Context(), name, []byte("x"), client.TTL(time.Second)); err == nil {
						break
					}
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
	eventually(t, "the events to expire", func() error {
		if n := c.metric(at, "theseus_tombstones"); n < events*0.99 {
			return fmt.Errorf("%v tombstones", n)
		}
		return nil
	})
	time.Sleep(2 * time.Second) // the servers are idle from here on

	_, getErr := db.Get(bounded(t), "{plaza}/score")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var names []string
	var listErr error
	began := time.Now()
	for name, err := range db.List(ctx, "{plaza}/") {
		if listErr = err; err == nil {
			names = append(names, name)
		}
	}
	took := time.Since(began).Round(time.Second)
	out, backupErr := exec.Command(clustertest.Binary(t), "backup", filepath.Join(t.TempDir(), "b"), "--addr", at.Address, "--wait", "15s").CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if listErr != nil || backupErr != nil || len(names) != 1 {
		t.Errorf("with %v tombstones and one live object in a place, and two of three servers up:\nget: error %v\nlist: %q after %v, error %v\nbackup: %v: %s",
			c.metric(at, "theseus_tombstones"), getErr, names, took, listErr, backupErr, lines[len(lines)-1])
	}
	t.Logf("listed %q in %v", names, took)
}
