package conformance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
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

// Two puts wait for one write. The later is cancelled, so the write must carry the value of the earlier.
func TestAnOwnersCancelledPutIsNotSentForAnother(t *testing.T) {
	t.Parallel()
	s := scene{driver: &driver{t: t}, first: newFakes(t, nil, "a")[0]}
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	db := must(client.Dial(ctx, s.first.self.Address))(t)
	defer db.Close()
	owned := make(chan *client.Ownership)
	go func() { o, _ := db.Own(ctx, "ball", "ada", time.Hour); owned <- o }()
	s.first.next(pb.Op_OP_GET).reply(found("a", 1))
	s.nextUpdate("ball/owner", pb.Action_ACTION_PUT).reply(applied(11))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
	o, ended := <-owned, make(chan error, 3)
	put := func(ctx context.Context, value string) {
		client.Go(ctx, func(ctx context.Context) { ended <- o.Put(ctx, []byte(value)) })
	}

	put(ctx, "held")
	held := s.nextUpdate("ball", pb.Action_ACTION_PUT, 2)
	hasty, giveUp := context.WithCancel(ctx)
	put(ctx, "patient")
	put(hasty, "cancelled")
	giveUp()
	if err := <-ended; !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the cancelled put ended with %v", err)
	}
	held.reply(applied(3))
	next := s.nextUpdate("ball", pb.Action_ACTION_PUT, 3)
	if next.reply(applied(4)); string(next.Value) != "patient" {
		t.Errorf("the owner wrote %q", next.Value)
	}
	check(t, errors.Join(<-ended, <-ended))
}
