package faults

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A put times out when only one member has it, and that member is then cut off for longer than a put can be retried.
// The same client's next write is an add, which the put must not undo when the member returns.
func TestALongLostPutUndoesNoLaterAdd(t *testing.T) {
	bug := openbug.Expect(t, "client-lost-put-undoes-update")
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
	time.Sleep(100 * time.Millisecond)
	must(t, cluster.Isolate(bounded(t), holder))
	time.Sleep(11 * time.Second)
	total, err := db.Add(bounded(t), "score", 1)
	must(t, err)

	must(t, cluster.Heal(bounded(t), holder))
	must(t, c.WaitAllSettled(bounded(t)))
	time.Sleep(3 * time.Second)
	got, err := db.Get(bounded(t), "score")
	if must(t, err); total == 1 && string(got.Value) != "1" {
		bug.Errorf("an add gave 1, and the same client's earlier put then left %s", got.Value)
	}
}
