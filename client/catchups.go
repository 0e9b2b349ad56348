package client

import (
	"context"
	"sync"
)

// catchUps lets the overtaken snapshots of one scope share their next catching up. Each keeps
// the place's other calls waiting, so one for every snapshot would be a queue that never drains.
type catchUps struct {
	mu   sync.Mutex
	next map[scope][]chan map[string]Object // those that wait for one which hasn't asked yet
}

// share runs lead, or takes the result of another that hasn't yet called asking. That result is new enough for both.
func (c *catchUps) share(ctx context.Context, names scope, lead func(asking func()) (map[string]Object, error)) (map[string]Object, error) {
	for result := c.join(names); result != nil; result = c.join(names) {
		select {
		case objects, succeeded := <-result:
			if succeeded {
				return objects, nil
			}
		case <-ctx.Done():
			return nil, gaveUp(ctx, nil)
		}
	}
	others := sync.OnceValue(func() []chan map[string]Object {
		c.mu.Lock()
		defer c.mu.Unlock()
		defer delete(c.next, names)
		return c.next[names]
	})
	objects, err := lead(func() { others() })
	for _, result := range others() {
		if err == nil {
			own := make(map[string]Object, len(objects))
			for name, o := range objects {
				own[name] = o.clone()
			}
			result <- own
		}
		close(result)
	}
	return objects, err
}

// join returns nil if the caller must lead.
func (c *catchUps) join(names scope) chan map[string]Object {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = map[scope][]chan map[string]Object{}
	}
	waiting, led := c.next[names]
	if !led {
		c.next[names] = nil
		return nil
	}
	result := make(chan map[string]Object, 1)
	c.next[names] = append(waiting, result)
	return result
}
