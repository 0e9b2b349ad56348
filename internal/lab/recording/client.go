// Package recording is the client that tests use on a real cluster. It makes
// calls through the Go client, and records each one for the linearizability
// checker in package history.
//
// Every put writes a value that no other put writes, and every byte of that value
// follows from the put's id. A read therefore names the put that it saw, or is
// recorded as corrupt.
//
// test/outside has a client and a checker of its own on purpose, so that one
// mistake can't blind every test.
package recording

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// ErrWrongKind marks a failure that is neither client.ErrUnavailable nor
// client.ErrUnknown. No fault may cause one, so Check reports it too.
var ErrWrongKind = errors.New("an error of the wrong kind")

// Client makes calls on numbered objects, and keeps their history. The objects
// must be absent at first, and nothing else may write them. A Client may be used
// from many goroutines, and through any number of connections.
type Client struct {
	// History takes operations that a test makes by other means.
	History *history.Recorder
	// MayBeFull admits client.ErrFull, as a refusal that must have changed nothing.
	MayBeFull atomic.Bool

	name      func(object uint64) string
	size      func(id uint64) int // nil if values are numbers
	seen      sync.Map            // from view to sighting
	lastID    atomic.Uint64
	written   sync.Map              // the objects that any put was sent to
	wrongKind atomic.Pointer[error] // the first
}

// New returns a Client with an empty history. name gives each object's name, and
// size the length of the value with each id, from MinSize to client.MaxValue.
func New(name func(object uint64) string, size func(id uint64) int) *Client {
	return &Client{History: history.NewRecorder(), name: name, size: size}
}

// NewNumeric returns a Client whose values are their ids in decimal, so that Add works on them.
func NewNumeric(name func(object uint64) string) *Client { return New(name, nil) }

// Numbered names each object by a prefix and its number.
func Numbered(prefix string) func(object uint64) string {
	return func(object uint64) string { return fmt.Sprint(prefix, object) }
}

// Caller is a connection, and the number by which the history knows its user.
// The checker holds a watch to the order of the calls with the same number.
type Caller struct {
	DB *client.Client
	ID uint32
}

// Name is an object's name in the cluster.
func (c *Client) Name(object uint64) string { return c.name(object) }

// Do makes one call, and returns what it recorded. The error is nil if the cluster
// answered, even if the answer was that the object is absent or a condition failed.
//
// A Swap, Remove or Renew names the version that the caller saw last. If the caller
// has seen none, or saw that the object is absent, it makes a Get instead.
func (c *Client) Do(ctx context.Context, by Caller, kind history.Kind, object uint64) (history.Op, error) {
	return c.DoWithTTL(ctx, by, kind, object, 0)
}

// DoWithTTL is Do with a time to live, which gets and deletes ignore.
func (c *Client) DoWithTTL(ctx context.Context, by Caller, kind history.Kind, object uint64, ttl time.Duration) (history.Op, error) {
	op, opts := c.prepare(history.Op{Kind: kind, Object: object, Client: by.ID}, ttl)
	name := c.name(object)
	var value []byte
	if op.Value != 0 {
		value = c.value(object, op.Value)
	}

	// Only the call lies between Start and End: the shorter the interval, the stricter the check.
	var got client.Object
	var total int64
	var err error
	op.Start = c.History.Now()
	switch op.Kind {
	case history.Get:
		got, err = by.DB.Get(ctx, name)
	case history.Put, history.Swap, history.Create:
		got.Version, err = by.DB.Put(ctx, name, value, opts...)
	case history.Delete, history.Remove:
		err = by.DB.Delete(ctx, name, opts...)
	case history.Add:
		total, err = by.DB.Add(ctx, name, int64(op.Delta()), opts...)
	case history.Renew:
		if op.TTL == 0 {
			got.Version, err = by.DB.Persist(ctx, name, opts...)
		} else {
			got.Version, err = by.DB.Expire(ctx, name, op.TTL, opts...)
		}
	default:
		panic(fmt.Sprint("recording: Do can't make a ", kind))
	}
	op.End = c.History.Now()

	failed, _ := errors.AsType[*client.ConditionError](err)
	switch op.Outcome, err = c.outcome(op, err); {
	case op.Outcome == history.Conflict:
		got, op.Value = failed.Current, c.Identify(object, failed.Current.Value)
	case op.Outcome != history.OK:
	case op.Kind == history.Get:
		op.Value = c.Identify(object, got.Value)
	case op.Kind == history.Add:
		op.Value = uint64(total)
	case op.Kind == history.Renew:
		op.Value = op.Base
	}
	if err == nil {
		c.seen.Store(view{by.ID, object}, sighting{op.Value, got.Version})
	}
	c.History.Record(op)
	return op, err
}

// view names what one caller has last seen of one object.
type view struct {
	caller uint32
	object uint64
}

// sighting is a value's id, and the version that came with it. The version is empty if none did.
type sighting struct {
	value   uint64
	version client.Version
}

// prepare chooses an operation's arguments.
func (c *Client) prepare(op history.Op, ttl time.Duration) (_ history.Op, opts []client.WriteOption) {
	switch op.Kind {
	case history.Swap, history.Remove, history.Renew:
		seen, _ := c.seen.Load(view{op.Client, op.Object})
		if last, _ := seen.(sighting); len(last.version) > 0 {
			op.Base, opts = last.value, append(opts, client.IfVersion(last.version))
		} else {
			op.Kind = history.Get
		}
	case history.Create:
		opts = append(opts, client.IfAbsent())
	case history.Add:
		op.Base = 1 + rand.Uint64N(maxDelta)
	}
	switch op.Kind {
	case history.Get, history.Delete, history.Remove:
		return op, opts
	case history.Put, history.Swap, history.Create:
		op.Value = c.newID()
	}
	c.written.LoadOrStore(op.Object, nil)
	if op.TTL = ttl; ttl > 0 {
		opts = append(opts, client.TTL(ttl))
	}
	return op, opts
}

// outcome classifies the result of a call.
func (c *Client) outcome(op history.Op, err error) (history.Outcome, error) {
	switch failed, _ := errors.AsType[*client.ConditionError](err); {
	case err == nil:
		return history.OK, nil
	case failed != nil && failed.Found:
		return history.Conflict, nil
	case failed != nil, errors.Is(err, client.ErrNotFound):
		return history.NotFound, nil
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrFull) && c.MayBeFull.Load():
		return history.Unavailable, err
	case errors.Is(err, client.ErrUnknown):
		return history.Unknown, err
	}
	wrong := fmt.Errorf("%v of %s: %w: %w", op.Kind, c.name(op.Object), ErrWrongKind, err)
	c.wrongKind.CompareAndSwap(nil, &wrong)
	return history.Unknown, wrong
}

// Watch follows an object until ctx ends, and records the watch and each update.
// It gives each update to consume, and takes no more until consume returns. It
// returns an error if the watch ended before ctx did.
func (c *Client) Watch(ctx context.Context, by Caller, object uint64, consume func(update history.Op)) error {
	whole := history.Op{Kind: history.Watch, Object: object, Client: by.ID, Start: c.History.Now()}
	defer func() {
		whole.End = c.History.Now()
		c.History.Record(whole)
	}()
	waiting := whole.Start
	for event, err := range by.DB.Watch(ctx, c.name(object)) {
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		update := history.Op{Kind: history.Update, Object: object, Client: by.ID, Start: waiting, End: c.History.Now()}
		if event.Absent {
			update.Outcome = history.NotFound
		} else {
			update.Value = c.Identify(object, event.Value)
		}
		c.History.Record(update)
		consume(update)
		waiting = c.History.Now()
	}
	return nil
}

// Written lists the objects that any put was sent to. Reading them all at the end
// of a test turns a lost write into a violation.
func (c *Client) Written() (objects []uint64) {
	for object := range c.written.Range {
		objects = append(objects, object.(uint64))
	}
	return objects
}

// Check judges the history so far, and returns it. The error holds every
// violation, and the first error of the wrong kind.
func (c *Client) Check(opts history.Options) (history.History, error) {
	h := c.History.History()
	err := history.Check(h, opts).Err()
	if wrong := c.wrongKind.Load(); wrong != nil {
		err = errors.Join(err, *wrong)
	}
	return h, err
}
