package client

import (
	"context"
	"maps"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A client that finds no server quicker than its own is slow itself, or its link is. To dial and to send its calls again would add to
// that, and a crowd behind one link would keep it full for good. So only another server's answer proves a server silent or slow.
// See journal/starved-clients.md.

// outlastsOthers waits until a silent connection or another has answered, and reports whether this one was first, and goes on.
// Its calls stay with it, since they could go nowhere else meanwhile.
func (cn *conn) outlastsOthers(heardAt int64) bool {
	c := cn.client
	ctx, stop := context.WithTimeout(c.life, silentTimeout)
	defer stop()
	ctx, answered := cn.untilAnswer(ctx, heardAt)
	defer answered()
	heard := func() bool { return cn.heardAt.Load() != heardAt }
	if cn.link != nil {
		if cn.link.usable() != cn {
			return false
		}
		c.pingOthers(ctx, cn, answered)
		<-ctx.Done()
		return heard() && cn.resume()
	}
	if !c.shelve(cn) {
		return false
	}
	_, _ = c.connection(ctx)
	return heard() && c.unshelve(cn) && cn.resume()
}

// pingOthers is for a silent link. It asks another link beside the main connection, which may go to the same server.
func (c *Client) pingOthers(ctx context.Context, silent *conn, answered func()) {
	go func() {
		c.reach(ctx)
		answered()
	}()
	if other := c.router.table.Load().relay(0, silent); other != nil {
		go func() {
			if other.answersPing(ctx) {
				answered()
			}
		}()
	}
}

// reach returns once the main connection has answered a ping, or there can be none.
func (c *Client) reach(ctx context.Context) {
	for cn, err := c.connection(ctx); err == nil && ctx.Err() == nil && !cn.answersPing(ctx); {
		cn, err = c.connection(ctx)
	}
}

func (cn *conn) answersPing(ctx context.Context) bool {
	return cn.roundTrip(ctx, &pb.Request{Op: pb.Op_OP_PING}, false).res != nil
}

// shelve keeps new calls from the main connection, and starts the search for another. It reports whether cn was that connection.
func (c *Client) shelve(cn *conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cn != c.current {
		return false
	}
	c.disconnect(errSilent)
	c.shelved = cn
	return true
}

// unshelve takes a connection back, unless it has been lost or replaced.
func (c *Client) unshelve(cn *conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cn != c.shelved {
		return false
	}
	c.current, c.shelved, c.roundRejection, c.rejected = cn, nil, nil, nil
	c.blameSelf(takeBackPause)
	close(c.connected)
	c.news.Wake()
	return true
}

// untilConnected returns a context that ends when the client has a connection, as it may by unshelve.
func (c *Client) untilConnected(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		if _, err := c.connection(ctx); err == nil {
			cancel()
		}
	}()
	return ctx, cancel
}

// stayIfSlow ends the search for a quicker server, after a round that has found none.
func (c *Client) stayIfSlow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cn := c.current; cn != nil && cn.advice == tooSlow {
		cn.advice, cn.overruled = cn.overruled, nil
		c.blameSelf(hopEvery)
	}
}

// blameSelf forgets what was held against the current server and those that were tried, and puts off leaveSlow. It needs the mutex.
func (c *Client) blameSelf(pause time.Duration) {
	if at := time.Now().Add(pause - hopEvery); at.After(c.leftSlowAt) {
		c.leftSlowAt = at
	}
	maps.DeleteFunc(c.dir.strikes, func(address string, s strike) bool {
		return s.count > 0 || address == c.current.address || address == c.current.server.Address
	})
}
