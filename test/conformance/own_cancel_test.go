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

// ownedBall is a Go client that owns the ball, at version 2, on a scripted server.
type ownedBall struct {
	scene
	ctx   context.Context
	db    *client.Client
	owner *client.Ownership
	ended chan error // takes the result of each put
}

func ownBall(t *testing.T) ownedBall {
	s := scene{driver: &driver{t: t}, first: newFakes(t, nil, "a")[0]}
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	db := must(client.Dial(ctx, s.first.self.Address))(t)
	t.Cleanup(func() { db.Close() })
	owned := make(chan *client.Ownership)
	go func() { o, _ := db.Own(ctx, "ball", "ada", time.Hour); owned <- o }()
	s.first.next(pb.Op_OP_GET).reply(found("a", 1))
	s.nextUpdate("ball/owner", pb.Action_ACTION_PUT).reply(applied(11))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
	return ownedBall{s, ctx, db, <-owned, make(chan error, 3)}
}

func (b ownedBall) put(ctx context.Context, value string) {
	client.Go(ctx, func(ctx context.Context) { b.ended <- b.owner.Put(ctx, []byte(value)) })
}

// Two puts wait for one write. The later is cancelled, so the write must carry the value of the earlier.
func TestAnOwnersCancelledPutIsNotSentForAnother(t *testing.T) {
	t.Parallel()
	b := ownBall(t)
	b.put(b.ctx, "held")
	held := b.nextUpdate("ball", pb.Action_ACTION_PUT, 2)
	hasty, giveUp := context.WithCancel(b.ctx)
	b.put(b.ctx, "patient")
	b.put(hasty, "cancelled")
	giveUp()
	if err := <-b.ended; !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the cancelled put ended with %v", err)
	}
	held.reply(applied(3))
	next := b.nextUpdate("ball", pb.Action_ACTION_PUT, 3)
	if next.reply(applied(4)); string(next.Value) != "patient" {
		t.Errorf("the owner wrote %q", next.Value)
	}
	check(t, errors.Join(<-b.ended, <-b.ended))
}

// The write has waited behind a read of the object, and is refused after the put that it carries has been cancelled.
func TestAnOwnersWriteThatHasQueuedIsMadeAnew(t *testing.T) {
	t.Parallel()
	b := ownBall(t)
	b.put(b.ctx, "held")
	held := b.nextUpdate("ball", pb.Action_ACTION_PUT, 2)
	hasty, giveUp := context.WithCancel(b.ctx)
	b.put(b.ctx, "patient")
	b.put(hasty, "cancelled")
	client.Go(b.ctx, func(ctx context.Context) { _, _ = b.db.Get(ctx, "ball") })
	read := b.first.next(pb.Op_OP_GET)
	held.reply(applied(3))
	check(t, <-b.ended)
	time.Sleep(100 * time.Millisecond) // for the write to queue. If it hasn't yet, the test only shows less
	read.reply(found("held", 3))
	refused := b.nextUpdate("ball", pb.Action_ACTION_PUT, 3)
	giveUp()
	<-b.ended
	refused.reply(unavailable())
	next := b.nextUpdate("ball", pb.Action_ACTION_PUT, 3)
	if next.reply(applied(4)); string(next.Value) != "patient" {
		t.Errorf("the owner wrote %q", next.Value)
	}
	check(t, <-b.ended)
}
