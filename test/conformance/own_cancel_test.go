package conformance

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// Only in Go can an owner's put be cancelled. The first here is under way by then, and the second may still be waiting.
func TestAnOwnersCancelledPutIsNotSentLater(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	db := must(client.Dial(ctx, c.Target(), client.WithRegion("a")))(t)
	defer db.Close()
	o := must(db.Own(ctx, "ball", "ada", time.Minute))(t)
	for _, value := range []string{"first", "second"} {
		short, cancel := context.WithCancel(ctx)
		time.AfterFunc(5*time.Millisecond, cancel)
		_ = o.Put(short, []byte(value))
	}
	must(db.Put(ctx, "ball", []byte("acknowledged")))(t)
	check(t, o.Release()) // which waits for the owner's puts
	if got := must(db.Get(ctx, "ball"))(t); string(got.Value) != "acknowledged" {
		t.Errorf("the object holds %q", got.Value)
	}
}
