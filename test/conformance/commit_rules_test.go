package conformance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// goScene is a scene for the calls and options that only the Go client has.
type goScene struct {
	scene
	db *client.Client
}

func newGoScene(t *testing.T, opts ...client.Option) goScene {
	t.Parallel()
	server := newFakes(t, nil, "a")[0]
	server.withdraws.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	db := must(client.Dial(ctx, server.self.Address, opts...))(t)
	t.Cleanup(func() { db.Close() })
	return goScene{scene{driver: &driver{t: t}, first: server}, db}
}

// goCall is a call that isn't awaited.
type goCall struct {
	t      testing.TB
	cancel func()
	ended  chan error
}

func begin(t testing.TB, call func(context.Context) error) goCall {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	c := goCall{t, cancel, make(chan error, 1)}
	client.Go(ctx, func(ctx context.Context) { c.ended <- call(ctx) })
	return c
}

func (c goCall) want(want error) {
	c.t.Helper()
	defer c.cancel()
	select {
	case err := <-c.ended:
		if !errors.Is(err, want) {
			c.t.Fatalf("got %v, want %v", err, want)
		}
	case <-time.After(waitLimit):
		c.t.Fatal("the call never ended")
	}
}

func errorOf[T any](_ T, err error) error { return err }

func (s goScene) commit(steps ...client.Step) goCall {
	return begin(s.t, func(ctx context.Context) error { return errorOf(s.db.Commit(ctx, steps...)) })
}

func (s goScene) put(name string) goCall {
	return begin(s.t, func(ctx context.Context) error { return errorOf(s.db.Put(ctx, name, []byte("put"))) })
}

// abandon returns the request of a call whose caller gives up once it has been sent.
func (s goScene) abandon(c goCall, op pb.Op) request {
	s.t.Helper()
	r := s.first.next(op)
	c.cancel()
	c.want(client.ErrUnknown)
	return r
}

func (s goScene) nextWithdrawal(of request) request {
	s.t.Helper()
	r := s.first.next(of.Op)
	if !r.Retry.Withdraw || !bytes.Equal(r.Retry.Id, of.Retry.Id) {
		s.t.Fatalf("got %v, want the withdrawal of %v", r.Request, of.Request)
	}
	return r
}

// nothingElse requires that the next request is that of a call on another name.
func (s goScene) nothingElse() {
	s.t.Helper()
	time.Sleep(50 * time.Millisecond)
	c := begin(s.t, func(ctx context.Context) error { return s.db.Delete(ctx, client.EntryName("{q}/log/", 1)) })
	s.first.next(pb.Op_OP_DELETE).reply(applied(1))
	c.want(nil)
}

var (
	anAppend = client.Append("{p}/count", "{p}/log/", []byte("entry"), 1)
	anEntry  = client.EntryName("{p}/log/", 2)
)

func appended(total int64) *pb.Response {
	return &pb.Response{Version: []byte{5}, Receipt: &pb.Receipt{Totals: []int64{total}}}
}

func TestAnUnknownAppendIsWithdrawnBeforeAWriteOfAnEntry(t *testing.T) {
	s := newGoScene(t)
	late := s.abandon(s.commit(anAppend), pb.Op_OP_COMMIT)
	s.nothingElse()
	put := s.put(anEntry)
	s.nextWithdrawal(late).reply(&pb.Response{})
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	put.want(nil)
}

func TestAnUnknownPutOfAnEntryIsFinishedBeforeAnAppend(t *testing.T) {
	s := newGoScene(t)
	s.abandon(s.put(anEntry), pb.Op_OP_PUT)
	commit := s.commit(anAppend)
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	s.first.next(pb.Op_OP_COMMIT).reply(appended(2))
	commit.want(nil)
}

func TestAnAppendTakesTheTurnsOfItsEntries(t *testing.T) {
	s := newGoScene(t)
	calls := []goCall{s.put(client.EntryName("{p}/log/", 1)), s.commit(anAppend), s.commit(anAppend), s.put(anEntry)}
	for _, op := range []pb.Op{pb.Op_OP_PUT, pb.Op_OP_COMMIT, pb.Op_OP_COMMIT, pb.Op_OP_PUT} {
		r := s.first.next(op)
		s.nothingElse()
		r.reply(appended(2))
	}
	for _, c := range calls {
		c.want(nil)
	}
}

func TestAnUnknownCommitIsWithdrawnOnceForAllItsNames(t *testing.T) {
	s := newGoScene(t)
	late := s.abandon(s.commit(client.Delete("{p}/ada"), client.Delete("{p}/bo")), pb.Op_OP_COMMIT)
	ada, bo := s.put("{p}/ada"), s.put("{p}/bo")
	withdrawal := s.nextWithdrawal(late)
	s.nothingElse()
	withdrawal.reply(&pb.Response{})
	for range 2 {
		s.first.next(pb.Op_OP_PUT).reply(applied(1))
	}
	ada.want(nil)
	bo.want(nil)
}

// They come to over 10,000 names, and over 32 MiB.
func TestTheOldestUnknownCommitsAreWithdrawn(t *testing.T) {
	s := newGoScene(t)
	const commits = 140
	var withdrawn [commits]atomic.Bool
	s.first.answerAll(func(r request) *pb.Response {
		var i int
		switch fmt.Sscanf(string(r.Name), "{p}/%d/", &i); {
		case r.Op == pb.Op_OP_PUT && withdrawn[i].Load():
			return applied(1)
		case r.Retry.Withdraw:
			withdrawn[i].Store(true)
			return &pb.Response{}
		case r.Op == pb.Op_OP_COMMIT && r.Retry.From == 0:
			return inDoubt()
		}
		return &pb.Response{Code: pb.Code_CODE_DENIED}
	})
	var calls []goCall
	for i := range commits {
		var steps []client.Step
		for j := range 128 {
			steps = append(steps, client.Put(fmt.Sprint("{p}/", i, "/", j), make([]byte, 2000)))
		}
		if calls = append(calls, s.commit(steps...)); i%20 == 0 || i == commits-1 {
			for _, c := range calls {
				c.want(client.ErrUnknown)
			}
			calls = nil
		}
	}
	eventually(t, "the oldest is withdrawn to make room", withdrawn[0].Load)
	s.put("{p}/0/1").want(nil)
	s.put(fmt.Sprint("{p}/", commits-1, "/1")).want(nil)
}

func TestAnUnorderedClientsPagesOrderItsEvents(t *testing.T) {
	s := newGoScene(t, client.Unordered())
	events := make(chan client.Event, 10)
	go func() {
		for event := range s.db.Watch(t.Context(), "ball") {
			events <- event
		}
	}()
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	<-events
	s.first.answerAll(func(r request) *pb.Response {
		if r.Op != pb.Op_OP_LIST {
			return &pb.Response{Code: pb.Code_CODE_NOT_FOUND}
		} else if len(r.Cursor) == 0 {
			return &pb.Response{Cursor: []byte("more")}
		}
		return &pb.Response{}
	})
	first := must(s.db.ListPage(t.Context(), "", "", 0))(t)
	must(s.db.ListPage(t.Context(), "", first.Cursor, 0))(t)
	subscription.reply(found("2", 2))
	if event := <-events; !event.Absent {
		t.Errorf("after a listing without the object, its watch gave the earlier %q", event.Value)
	}
}

func TestAnUnorderedOwnerIsFenced(t *testing.T) {
	s := newGoScene(t, client.Unordered())
	owner := s.own()
	put := begin(t, func(ctx context.Context) error { return owner.Put(ctx, []byte("late")) })
	s.nextUpdate("{p}/ball", pb.Action_ACTION_PUT, 2).reply(conflict("the next owner's", 3))
	s.nextUpdate("{p}/ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(conflict("bo", 13))
	put.want(client.ErrNotOwner)
}

// own leaves the ball with version 2, and its lock with 11.
func (s goScene) own() (owner *client.Ownership) {
	c := begin(s.t, func(ctx context.Context) (err error) {
		owner, err = s.db.Own(ctx, "{p}/ball", "ada", time.Hour)
		return err
	})
	s.first.next(pb.Op_OP_GET).reply(found("a", 1))
	s.nextUpdate("{p}/ball/owner", pb.Action_ACTION_PUT).reply(applied(11))
	s.nextUpdate("{p}/ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
	c.want(nil)
	return owner
}

func TestARenewalWaitsForNoLaterCommit(t *testing.T) {
	s := newGoScene(t)
	owner := s.own()
	put := begin(t, func(ctx context.Context) error { return owner.Put(ctx, []byte("mine")) })
	commit := s.commit(client.Check("{p}/ball/owner", client.IfPresent()), client.Put("{p}/ball", nil))
	s.nextUpdate("{p}/ball", pb.Action_ACTION_PUT, 2).reply(conflict("a plain put", 3))
	s.nextUpdate("{p}/ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(applied(12))
	s.nextUpdate("{p}/ball", pb.Action_ACTION_PUT, 3).reply(applied(4))
	put.want(nil)
	s.first.next(pb.Op_OP_COMMIT).reply(applied(5))
	commit.want(nil)
}

func TestAStepSendsTheClockOfTTLUntil(t *testing.T) {
	s := newGoScene(t)
	date := s.first.now()
	commit := s.commit(client.Put("{p}/ball", nil, client.TTLUntil(time.Hour, date)))
	sent := s.first.next(pb.Op_OP_COMMIT)
	if got := sent.Steps[0].Update.ExpiresBy; got != date {
		t.Errorf("the step expires by %d, and not %d", got, date)
	}
	sent.reply(applied(5))
	commit.want(nil)
}
