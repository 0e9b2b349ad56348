package client

import (
	"context"
	"sync"
)

// catchUps lets the overtaken snapshots of one scope share their next catching up. Each keeps
// the place's other calls waiting, so one for every snapshot would be a queue that never drains.
type catchUps struct {
	mu   sync.Mutex
	next map[scope][]*sharer // those that wait for one which hasn't asked yet
}

// sharer is a call that waits for another's catching up.
type sharer struct {
	result chan map[string]Object // is closed if that fails
	left   chan struct{}
}

// A leading calls asking just before it asks. If it succeeds, it calls hand while the place's other calls still wait.
type leading func(asking func(), hand func(map[string]Object)) error

// share runs lead, or gives take a copy of the result of another that hasn't yet called asking. That result is new enough for both.
func (c *catchUps) share(ctx context.Context, names scope, lead leading, take func(map[string]Object)) error {
	left := make(chan struct{})
	defer close(left)
	for s := c.join(names, left); s != nil; s = c.join(names, left) {
		select {
		case objects, succeeded := <-s.result:
			if succeeded {
				own := make(map[string]Object, len(objects))
				for name, o := range objects {
					own[name] = o.clone()
				}
				take(own)
				return nil
			}
		case <-ctx.Done():
			return gaveUp(ctx, nil)
		}
	}
	others := sync.OnceValue(func() []*sharer {
		c.mu.Lock()
		defer c.mu.Unlock()
		defer delete(c.next, names)
		return c.next[names]
	})
	err := lead(func() { others() }, func(objects map[string]Object) {
		for _, s := range others() {
			s.result <- objects
		}
		take(objects)
		for _, s := range others() {
			<-s.left
		}
	})
	for _, s := range others() {
		close(s.result)
	}
	return err
}

// join returns nil if the caller must lead.
func (c *catchUps) join(names scope, left chan struct{}) *sharer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = map[scope][]*sharer{}
	}
	waiting, led := c.next[names]
	if !led {
		c.next[names] = nil
		return nil
	}
	s := &sharer{make(chan map[string]Object, 1), left}
	c.next[names] = append(waiting, s)
	return s
}
