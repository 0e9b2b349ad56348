package client

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Event is a state of a watched object. It doesn't tell when the object expires.
type Event struct {
	Object
	// Absent means that the object has been deleted, or was never written.
	Absent bool
}

// A WatchOption changes one watch.
type WatchOption func(*watch)

// AtMost limits a watch to so many events a second. The default is 30.
func AtMost(perSecond int) WatchOption { return func(w *watch) { w.rate = uint32(max(perSecond, 0)) } }

// Watch yields an object's current state, and then newer ones:
//
//	for event, err := range c.Watch(ctx, "plaza/ball") { ... }
//
// Each is one that a read could have returned, and none is older than what this
// Client has seen of the object by any call. It may skip states, but in the end
// it yields the last. It rides out every fault, in silence if need be. It ends
// when the loop does, or with an error: ErrInvalid, ctx's, or ErrUnavailable once
// the Client is closed. A Client may have 1,024 watches at a time.
func (c *Client) Watch(ctx context.Context, name string, opts ...WatchOption) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := (api.Request{Op: api.Get, Name: name}).Validate(); err != nil {
			yield(Event{}, err)
			return
		}
		w := &watch{feed: feed{client: c, op: pb.Op_OP_WATCH, name: name}}
		w.begin = func() { c.watches.forget(w) }
		for _, opt := range opts {
			opt(w)
		}
		defer c.watches.add(w)()
		yieldAll(ctx, &w.feed, w.next, yield)
	}
}

// watch runs on its caller's goroutine, so it checks each event at the last possible moment.
//
// A subscription starts with a fresh read and then only goes forward. So all that can overtake its
// events is what the client has learnt by other calls since it began. If an event may have been
// overtaken, the watch subscribes afresh. Waiting for the next event couldn't settle every doubt,
// since an object has no version both before its first write and long after a delete.
type watch struct {
	feed
	last *Event // without its value

	// What other calls have shown since the subscription began. The mutex of watches guards them.
	newest      Version
	unversioned bool
}

func (w *watch) next(ctx context.Context) (Event, error) {
	for {
		res, err := w.receive(ctx)
		if err != nil {
			return Event{}, err
		}
		absent := res.Code == pb.Code_CODE_NOT_FOUND
		switch {
		case w.last != nil && absent == w.last.Absent && (absent || bytes.Equal(res.Version, w.last.Version)):
		case w.client.watches.admit(w, res.Version):
			w.last = &Event{Object{Version: bytes.Clone(res.Version)}, absent}
			return Event{Object{Value: res.Value, Version: res.Version}, absent}, nil
		default:
			w.unsubscribe()
		}
	}
}

// watches are a client's watches of single objects.
type watches struct {
	mu     sync.Mutex
	byName map[string][]*watch
}

func (ws *watches) add(w *watch) (remove func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.byName[w.name] = append(ws.byName[w.name], w)
	return func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if ws.byName[w.name] = slices.DeleteFunc(ws.byName[w.name], func(other *watch) bool { return other == w }); len(ws.byName[w.name]) == 0 {
			delete(ws.byName, w.name)
		}
	}
}

func (ws *watches) forget(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w.newest, w.unversioned = w.newest[:0], false
}

// note records what a call is about to show the application.
func (ws *watches) note(name string, version Version) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.tellOthers(name, version, nil)
}

// admit reports whether an event is certainly no older than anything shown, and if so notes it.
func (ws *watches) admit(w *watch, version Version) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if bytes.Compare(version, w.newest) < 0 || w.unversioned && len(version) > 0 {
		return false
	}
	ws.tellOthers(w.name, version, w)
	return true
}

func (ws *watches) tellOthers(name string, version Version, source *watch) {
	for _, w := range ws.byName[name] {
		if w != source && len(version) == 0 {
			w.unversioned = true
		} else if w != source && bytes.Compare(version, w.newest) > 0 {
			w.newest = append(w.newest[:0], version...)
		}
	}
}
