package resp

import (
	"errors"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// change says that a key has a new version.
type change struct {
	key     string
	deleted bool
}

// feed is a watch of a key or a place, without its first state and its values.
type feed interface {
	// next never blocks. It returns nil if there is nothing until the watch wakes its owner,
	// and an empty list if what it took was no change. An error is final.
	next() ([]change, error)
	hasState() bool
	stop()
}

type keyFeed struct {
	key     string
	pass    *auth.Pass
	unwatch func()
	unseen  atomic.Pointer[api.Result]
	began   bool
	existed bool
}

func watchKey(hub *watch.Hub, key string, pass *auth.Pass, wake func()) (feed, error) {
	f := &keyFeed{key: key, pass: pass}
	var err error
	f.unwatch, err = hub.Watch(key, 0, pass, func(event *api.Result) {
		f.note(event)
		wake()
	})
	return f, err
}

// note replaces the event that hasn't been taken. An absence without a version is no change
// by itself, so it takes over the version of an event that it replaces.
func (f *keyFeed) note(event *api.Result) {
	earlier := f.unseen.Load()
	if earlier == nil || len(event.Version) > 0 || !f.unseen.CompareAndSwap(earlier, &api.Result{Err: event.Err, Version: earlier.Version}) {
		f.unseen.Store(event)
	}
}

func (f *keyFeed) next() ([]change, error) {
	event := f.unseen.Swap(nil)
	if event == nil {
		return nil, nil
	}
	deleted := errors.Is(event.Err, api.ErrNotFound)
	if event.Err != nil && !deleted {
		return nil, event.Err
	}
	// An absent key's version becomes empty when its tombstone is collected.
	isChange := f.began && (f.existed || len(event.Version) > 0)
	if f.began, f.existed = true, !deleted; !isChange {
		f.pass.ChargeUnsent(len(event.Value))
		return []change{}, nil
	}
	// The server reads the value for this watch, though it doesn't send it.
	return []change{{f.key, deleted}}, f.pass.DeliverValue(f.key, frontend.RequestCost+len(event.Value))
}

func (f *keyFeed) hasState() bool { return f.began }

func (f *keyFeed) stop() {
	f.unwatch()
	if event := f.unseen.Swap(nil); event != nil {
		f.pass.ChargeUnsent(len(event.Value))
	}
}

type placeFeed struct {
	watch *watch.PlaceWatch
	began bool
}

func watchPlace(hub *watch.Hub, prefix string, pass *auth.Pass, wake func()) (feed, error) {
	w, err := hub.WatchPlace(prefix, pass, wake)
	if err == nil {
		w.NeedEveryChange()
	}
	return &placeFeed{watch: w}, err
}

func (f *placeFeed) next() ([]change, error) {
	batch, err := f.watch.Next()
	if batch == nil {
		return nil, err
	}
	if batch.State {
		f.began = !batch.More
		return []change{}, nil
	}
	changes := make([]change, len(batch.Entries))
	for i, e := range batch.Entries {
		changes[i] = change{e.Name, e.Deleted}
	}
	return changes, nil
}

func (f *placeFeed) hasState() bool { return f.began }
func (f *placeFeed) stop()          { f.watch.Stop() }
