package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Transact is Update for several objects. It gives change the named objects as they all were at one moment, and commits the steps
// that change returns, on condition that those objects are still as they were. If one isn't, it starts again, until ctx ends.
// One that keeps losing gets a turn, and this Client's own on the same names run one after another, unless change takes over a second.
// If change returns an error or no steps, Transact writes nothing.
//
// If this Client is watching the names' place, the first try may start from what that watch has shown, which saves a round trip.
// Unless that try commits, change is called again with a Snapshot.
func (c *Client) Transact(ctx context.Context, names []string, change func(current map[string]Object) ([]Step, error)) (_ Committed, err error) {
	inner, qualified := c, make([]string, len(names))
	for i, name := range names {
		if inner, qualified[i], err = c.resolve(name); err != nil {
			return Committed{}, err
		}
	}
	var current map[string]Object
	giveWay := func() {}
	if len(names) > 0 && !inner.opts.unordered {
		giveWay = sync.OnceFunc(inner.rivals.await(ctx, qualified))
		defer giveWay()
		current = c.plainKeys(inner.watched(qualified))
	}
	var claim api.Claim
	for losses := 0; ; current = nil {
		mayBeOld := len(current) > 0
		if !mayBeOld {
			if current, err = c.Snapshot(ctx, names...); err != nil {
				return Committed{}, err
			}
		}
		checks, began := unchanged(names, current), time.Now()
		slow := time.AfterFunc(slowChange, giveWay)
		steps, err := change(current)
		slow.Stop()
		if (err != nil || len(steps) == 0) && mayBeOld {
			continue
		} else if err != nil || len(steps) == 0 {
			return Committed{}, err
		}
		res, err := c.transact(ctx, api.Request{Op: api.Commit, Claim: claim}, append(checks, steps...))
		failed, ok := errors.AsType[*StepError](err)
		if err == nil {
			return Committed{res.Version, res.Totals}, nil
		} else if !ok {
			return Committed{}, err
		} else if failed.Step -= len(checks); failed.Step >= 0 {
			return Committed{}, err
		}
		took := time.Since(began)
		if losses >= claimAfter && !res.Claimed {
			wait.Sleep(ctx, jitter(backoff(took, losses-claimAfter+1, maxUpdatePause)))
		}
		if losses++; losses >= claimAfter {
			claim = api.Claim{ID: cmp.Or(claim.ID, rand.Uint32()|1), Losses: uint32(losses), For: claimTrips * took}
		}
	}
}

// rivals has the end of the latest Transact on each name. Those that overlapped would keep defeating each other.
type rivals struct {
	mu     sync.Mutex
	latest map[string]chan struct{}
}

// await waits for the earlier ones, or until ctx ends.
func (r *rivals) await(ctx context.Context, names []string) (end func()) {
	var earlier []chan struct{}
	ended := make(chan struct{})
	r.mu.Lock()
	if r.latest == nil {
		r.latest = map[string]chan struct{}{}
	}
	for _, name := range names {
		if other := r.latest[name]; other != nil && other != ended {
			earlier = append(earlier, other)
		}
		r.latest[name] = ended
	}
	r.mu.Unlock()
	for _, other := range earlier {
		announceJoined(ctx)
		select {
		case <-other:
		case <-ctx.Done():
		}
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, name := range names {
			if r.latest[name] == ended {
				delete(r.latest, name)
			}
		}
		close(ended)
	}
}

func unchanged(names []string, current map[string]Object) []Step {
	checks := make([]Step, len(names))
	for i, name := range names {
		if checks[i] = Check(name, IfAbsent()); len(current[name].Version) > 0 {
			checks[i] = Check(name, IfVersion(current[name].Version))
		}
	}
	return checks
}

// watched returns the objects as one watch last showed them. It returns nil unless they all exist and have no time to
// live, which a watch doesn't tell, and unless nothing newer has been shown or is being written by this client.
func (c *Client) watched(names []string) map[string]Object {
	if slices.ContainsFunc(names, c.turns.taken) {
		return nil
	}
	r := &c.record
	r.mu.Lock()
	defer r.mu.Unlock()
	r.transacts = true
	for v := range r.byPrefix {
		if objects := v.current(names); len(objects) > 0 {
			return objects
		}
	}
	return nil
}

func (v *view) current(names []string) map[string]Object {
	objects := map[string]Object{}
	for _, name := range names {
		o, has := v.objects[name]
		if g := v.find(name); !has || !v.whole || v.full || g.gone+g.there != 0 || bytes.Compare(g.Version, o.Version) > 0 || len(v.record.pins[name]) > 0 {
			return nil
		}
		objects[name] = o.clone()
	}
	return objects
}

// keepObject is for a change that the view's watch shows, as part of a whole batch. A client that never calls Transact keeps nothing.
func (v *view) keepObject(e placeEntry) {
	if e.deleted || e.expires || !v.record.transacts {
		delete(v.objects, e.name)
		return
	}
	if v.objects == nil {
		v.objects = map[string]Object{}
	}
	v.objects[e.name] = e.state().Object.clone()
}

func (o *order) taken(name string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, taken := o.queues[name]
	return taken
}
