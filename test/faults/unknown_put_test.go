package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A put times out when only one member has it, and that member is then cut off for longer than a put can be retried.
// The same client's next write is an add, which the put must not undo when the member returns. The add may wait for that member,
// but updates of an object whose unknown put has been overwritten may not.
func TestALongLostPutUndoesNoLaterAdd(t *testing.T) {
	if !*full {
		t.Skip("needs -full; the simulator and package conformance have quick tests of the same rules")
	}
	c := start(t, cluster.Options{Servers: 3, Shards: 4, RTT: cluster.ThreeRegions})
	near, holder := c.Servers()[0], c.Servers()[1]
	db, err := client.Dial(bounded(t), near.Address, client.Pinned())
	must(t, err)
	defer db.Close()
	_, err = db.Put(bounded(t), "score", []byte("0"))
	must(t, err)

	must(t, cluster.Slow(bounded(t), time.Minute, holder))
	hasty, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
	defer cancel()
	_, _ = db.Put(hasty, "score", []byte("100"))
	hasty, cancel = context.WithTimeout(t.Context(), 30*time.Millisecond)
	defer cancel()
	_, _ = db.Put(hasty, "overwritten", []byte("100"))
	time.Sleep(100 * time.Millisecond)
	must(t, cluster.Isolate(bounded(t), holder))
	time.Sleep(11 * time.Second)
	_, err = dial(t, near.Address, client.Pinned()).Put(bounded(t), "overwritten", []byte("7"))
	must(t, err)
	if total, err := db.Add(bounded(t), "overwritten", 1); err != nil || total != 8 {
		t.Errorf("an add to 7 gave %d, %v", total, err)
	}
	total, err := db.Add(t.Context(), "score", 1)

	must(t, cluster.Heal(bounded(t), holder))
	must(t, c.WaitAllSettled(bounded(t)))
	if errors.Is(err, client.ErrUnavailable) {
		total, err = db.Add(bounded(t), "score", 1)
	}
	must(t, err)
	time.Sleep(3 * time.Second)
	got, err := db.Get(bounded(t), "score")
	if must(t, err); total != 1 && total != 101 || string(got.Value) != fmt.Sprint(total) {
		t.Errorf("an add gave %d, and the same client's earlier put then left %s", total, got.Value)
	}
}
