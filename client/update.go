package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Add adds delta to a counter atomically, and returns the new total. A counter is an
// object that holds a decimal 64-bit integer, and an absent one counts as 0. Add
// keeps the counter's expiry, unless it is given a TTL. Min and Max bound the total.
func (c *Client) Add(ctx context.Context, name string, delta int64, opts ...WriteOption) (int64, error) {
	res, err := c.object(ctx, api.Request{Op: api.Add, Name: name, Delta: delta}, opts...)
	if err != nil {
		return 0, err
	}
	total, err := strconv.ParseInt(string(res.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: the server answered an add with %.40q", ErrUnknown, res.Value)
	}
	return total, nil
}

// Expire gives an object a new time to live, keeps its value, and returns its new version.
// With IfVersion, it renews a lock or a lease only for its holder. It fails with
// ErrConditionFailed if the object is absent.
func (c *Client) Expire(ctx context.Context, name string, ttl time.Duration, opts ...WriteOption) (Version, error) {
	return c.setExpiry(ctx, name, append(slices.Clip(opts), TTL(ttl)))
}

// Persist is like Expire, but removes the object's time to live.
func (c *Client) Persist(ctx context.Context, name string, opts ...WriteOption) (Version, error) {
	return c.setExpiry(ctx, name, opts)
}

func (c *Client) setExpiry(ctx context.Context, name string, opts []WriteOption) (Version, error) {
	res, err := c.object(ctx, api.Request{Op: api.Expire, Name: name}, opts...)
	return res.Version, err
}

// Update changes an object atomically, and returns the value that it wrote, with its version and expiry.
// It reads the object, calls change, and writes the result on condition that the object is
// still as it was. If another write came first, Update backs off and calls change again,
// until ctx ends, or for a minute if that has no deadline. Exactly one of change's results takes effect, unless Update fails.
//
// A Client's updates of one object call their functions one at a time, and share a write. So change should be quick, and must not update that object.
//
// If change returns an error, Update writes nothing and returns that error. The object
// keeps its expiry, unless Update is given a TTL. Update takes no condition.
func (c *Client) Update(ctx context.Context, name string, change func(current []byte, found bool) ([]byte, error), opts ...WriteOption) (Object, error) {
	c, name, err := c.resolve(name)
	if err != nil {
		return Object{}, err
	}
	req, err := withOptions(api.Request{Op: api.Put, Name: name, If: api.IfPresent}, opts)
	if err != nil {
		return Object{}, err
	}
	u := c.joinUpdates(ctx, req)
	defer u.end()
	announceJoined(ctx)
	for {
		select {
		case current := <-u.turn:
			u.offer(change(current.Value, !current.absent))
		case <-u.done:
			return u.written, u.err
		case <-u.ctx.Done():
			return u.giveUp()
		}
	}
}
