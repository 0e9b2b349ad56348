package conformance

import (
	"context"
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// beside is begin for a call that joins no queue.
func beside(t *testing.T, call func() error) goCall {
	c := goCall{t, func() {}, make(chan error, 1)}
	go func() { c.ended <- call() }()
	return c
}

// at answers a snapshot, a page or a replay. The objects have that revision as their version, and their value.
func at(revision byte, names ...string) *pb.Response {
	r := &api.Receipt{Cursor: api.Cursor{Log: 1, Next: uint64(revision)}}
	for _, name := range names {
		text := fmt.Append(nil, revision)
		r.Objects = append(r.Objects, api.Object{Name: name, Value: text, Sum: api.Checksum(text), Version: []byte{revision}})
	}
	return &pb.Response{Receipt: frame.EncodeReceipt(r)}
}

// Each call shows a state of the entry that may be later than its version 2.
func TestNoEventIsOlderThanATransactionHasShown(t *testing.T) {
	t.Parallel()
	commit := func(steps ...client.Step) func(context.Context, *client.Client) error {
		return func(ctx context.Context, db *client.Client) error { return errorOf(db.Commit(ctx, steps...)) }
	}
	snapshot := func(ctx context.Context, db *client.Client) error { return errorOf(db.Snapshot(ctx, anEntry)) }
	ofPlace := func(ctx context.Context, db *client.Client) error { return errorOf(db.SnapshotPlace(ctx, "{p}", "")) }
	absent := client.Check(anEntry, client.IfAbsent())
	for order, opts := range map[string][]client.Option{"ordered": nil, "unordered": {client.Unordered()}} {
		for name, row := range map[string]struct {
			call   func(context.Context, *client.Client) error
			op     pb.Op
			answer *pb.Response
			err    error
		}{
			"a put":                 {commit(client.Put(anEntry, nil)), pb.Op_OP_COMMIT, applied(5), nil},
			"a new entry":           {commit(anAppend), pb.Op_OP_COMMIT, appended(2), nil},
			"a trimmed entry":       {commit(anAppend), pb.Op_OP_COMMIT, appended(3), nil},
			"a check of absence":    {commit(absent), pb.Op_OP_COMMIT, &pb.Response{}, nil},
			"a check of a version":  {commit(client.Check(anEntry, client.IfVersion([]byte{3}))), pb.Op_OP_COMMIT, &pb.Response{}, nil},
			"a snapshot":            {snapshot, pb.Op_OP_SNAPSHOT, at(3, anEntry), nil},
			"a place that has it":   {ofPlace, pb.Op_OP_READ_PAGE, at(3, anEntry), nil},
			"a place that lacks it": {ofPlace, pb.Op_OP_READ_PAGE, at(3), nil},
			"a check before a failure": {commit(absent, client.Check("{p}/x", client.IfPresent())), pb.Op_OP_COMMIT,
				&pb.Response{Code: pb.Code_CODE_CONDITION_FAILED, Receipt: frame.EncodeReceipt(&api.Receipt{Failed: 1})}, client.ErrConditionFailed},
		} {
			t.Run(order+"/"+name, func(t *testing.T) {
				s := newGoScene(t, opts...)
				watching := beside(t, func() error {
					for event, err := range s.db.Watch(t.Context(), anEntry) {
						if string(event.Value) != "later" {
							return fmt.Errorf("the watch gave %q, %v", event.Value, err)
						}
						break
					}
					return nil
				})
				watch := s.first.next(pb.Op_OP_WATCH)
				c := beside(t, func() error { return row.call(t.Context(), s.db) })
				s.first.next(row.op).reply(row.answer)
				c.want(row.err)
				watch.reply(found("earlier", 2))
				select {
				case err := <-watching.ended:
					t.Fatal(err)
				case again := <-s.first.requests:
					again.reply(found("later", 9))
				}
				watching.want(nil)
			})
		}
	}
}

func TestASnapshotIsTakenAfterAnEarlierGetMany(t *testing.T) {
	s := newGoScene(t)
	many := begin(t, func(ctx context.Context) error { return errorOf(s.db.GetMany(ctx, "{p}/x", "slow")) })
	snapshot := begin(t, func(ctx context.Context) error { return errorOf(s.db.Snapshot(ctx, "{p}/x", "{p}/y")) })
	x, slow := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	if string(x.Name) == "slow" {
		x, slow = slow, x
	}
	x.reply(found("1", 1))
	s.nothingElse() // its answer would be held, and a later get of y could overtake it
	slow.reply(found("1", 1))
	many.want(nil)
	s.first.next(pb.Op_OP_SNAPSHOT).reply(at(1))
	snapshot.want(nil)
}

func TestAnOvertakenSnapshotOfAPlaceCatchesUp(t *testing.T) {
	s := newGoScene(t)
	var objects map[string]client.Object
	snapshot := beside(t, func() (err error) {
		objects, err = s.db.SnapshotPlace(t.Context(), "{p}", "")
		return err
	})
	page := s.first.next(pb.Op_OP_READ_PAGE)
	get := begin(t, func(ctx context.Context) error { return errorOf(s.db.Get(ctx, "{p}/x")) })
	s.first.next(pb.Op_OP_GET).reply(found("2", 2))
	get.want(nil)
	page.reply(at(1, "{p}/x", "{p}/y"))

	page = s.first.next(pb.Op_OP_READ_PAGE)
	put := s.put("{p}/z")
	s.nothingElse() // or it could be overtaken for ever
	page.reply(at(2))
	s.first.next(pb.Op_OP_REPLAY).reply(at(2, "{p}/x", "{p}/y"))
	if snapshot.want(nil); string(objects["{p}/x"].Value) != "2" || string(objects["{p}/y"].Value) != "2" {
		t.Errorf("after a get had returned 2, the snapshot had %v", objects)
	}
	s.first.next(pb.Op_OP_PUT).reply(applied(3))
	put.want(nil)
}
