package faults

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// The leaver is the last of its region, so its drain waits for a replacement. The signal says that it can't wait.
func TestASignalHurriesADrainThatHadNoDeadline(t *testing.T) {
	if !*full {
		t.Skip("needs -full, as it waits for a notice to run out")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Shards: 8, RTT: nearRegions, Flags: []string{"--notice", "4s"}})
	db, leaver := c.pinned(c.in("a")[0]), c.in("c")[0]
	must(t, db.Drain(bounded(t), leaver.ID()))
	eventually(t, "the drain to begin", func() error {
		status, err := db.Status(bounded(t))
		if row, _ := client.FindServer(status, leaver.ID()); err == nil && row.State != api.Leaving {
			err = fmt.Errorf("it is %s", row.State)
		}
		return err
	})
	c.retire(leaver)
	if c.total(steps, standingIn) == 0 {
		t.Errorf("the drain found no stand-in")
	}
}
