package client

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Change is a state of one object of a watched place.
type Change struct {
	Name string
	Event
}

// GetPlace returns every object whose name starts with prefix, in about one round trip
// to a quorum. The prefix must include a whole {tag}, as "{plaza}/" does.
//
// Each value, and the absence of each other name, is what a Get during the call could
// have returned. Together they are not a snapshot of one instant. Expiry times are left out.
func (c *Client) GetPlace(ctx context.Context, prefix string) (map[string]Object, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	w := c.newPlaceWatch(prefix)
	defer w.unsubscribe()
	changes, err := w.next(ctx)
	if err != nil && ctx.Err() != nil {
		return nil, gaveUp(ctx, w.refusal)
	} else if err != nil {
		return nil, err
	}
	objects := make(map[string]Object, len(changes))
	for _, change := range changes {
		objects[change.Name] = change.Object
	}
	return objects, nil
}

// WatchPlace yields what GetPlace would return, even if that is nothing, and then
// batches of the objects that have been created, changed or deleted:
//
//	for changes, err := range c.WatchPlace(ctx, "{plaza}/") { ... }
//
// Each object's states only go forward. Some may be skipped, but the last always comes. A
// change can be older than the answer to another call that overtook it, which their versions
// tell. Like Watch, it rides out every fault, ends in the same ways, and counts as one watch.
func (c *Client) WatchPlace(ctx context.Context, prefix string) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		w := c.newPlaceWatch(prefix)
		yieldAll(ctx, &w.feed, w.next, yield)
	}
}

// placeWatch never needs to order versions. Each subscription starts with a state that is at
// least as new as all that the earlier ones delivered.
type placeWatch struct {
	feed
	state map[string]*pb.Entry // of this subscription, while it is arriving
	shown map[string]string    // the version of each object that the caller knows as present
}

func (c *Client) newPlaceWatch(prefix string) *placeWatch {
	w := &placeWatch{feed: feed{client: c, op: pb.Op_OP_WATCH_PLACE, name: prefix}}
	w.begin = func() { w.state = map[string]*pb.Entry{} }
	return w
}

func (w *placeWatch) next(ctx context.Context) ([]Change, error) {
	if err := api.ValidatePlace(w.name); err != nil {
		return nil, err
	}
	for {
		res, err := w.receive(ctx)
		if err != nil {
			return nil, err
		}
		entries, first := res.Entries, w.shown == nil
		if w.state != nil {
			if entries = w.gatherState(res); res.More {
				continue
			}
		}
		if changes := w.show(entries); first || len(changes) > 0 {
			return changes, nil
		}
	}
}

// gatherState takes in part of a state. After the last part it returns the state, with a
// deletion for each object that has gone since the subscription before.
func (w *placeWatch) gatherState(res *pb.Response) []*pb.Entry {
	for _, e := range res.Entries {
		w.state[string(e.Name)] = e
	}
	if res.More {
		return nil
	}
	for name := range w.shown {
		if w.state[name] == nil {
			w.state[name] = &pb.Entry{Name: []byte(name), Deleted: true}
		}
	}
	entries := slices.SortedFunc(maps.Values(w.state), func(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) })
	w.state = nil
	return entries
}

// show returns the entries that are news to the caller.
func (w *placeWatch) show(entries []*pb.Entry) []Change {
	if w.shown == nil {
		w.shown = make(map[string]string, len(entries))
	}
	changes := make([]Change, 0, len(entries))
	for _, e := range entries {
		name := string(e.Name)
		switch version, present := w.shown[name]; {
		case e.Deleted && !present || !e.Deleted && version == string(e.Version):
			continue
		case e.Deleted:
			delete(w.shown, name)
		default:
			w.shown[name] = string(e.Version)
		}
		w.client.watches.note(name, e.Version)
		changes = append(changes, Change{name, Event{Object{Value: e.Value, Version: e.Version}, e.Deleted}})
	}
	return changes
}

// mergeEntries returns the later entries, after those earlier ones that they don't replace.
func mergeEntries(earlier, later []*pb.Entry) []*pb.Entry {
	replaced := make(map[string]bool, len(later))
	for _, e := range later {
		replaced[string(e.Name)] = true
	}
	return append(slices.DeleteFunc(earlier, func(e *pb.Entry) bool { return replaced[string(e.Name)] }), later...)
}
