package client

import (
	"context"
	"slices"
	"time"
)

// A ping must be given long, as it may be the client's own link that is slow. Another server can tell the
// two apart. So when a ping is a little late, the client opens a standby connection. If that has been
// answered, which takes several round trips, and the ping still hasn't, then the first server is given up at once.
// As soon as it answers, the standby is closed, which spares the handshakes after a stall of every server. See journal/standing-by.md.

// standByLater is for a ping that the watchdog has just sent. It needs the conn's mutex.
func (cn *conn) standByLater() {
	if cn.link != nil || len(cn.calls) == 0 || cn.patience() > 0 {
		return
	}
	c, heardAt, wait := cn.client, cn.watchdog.heardAt, cn.client.pace.standbyWait()
	due := time.Now().Add(wait)
	time.AfterFunc(wait, func() {
		stoodStill := time.Since(due) > minStandbyWait
		if !stoodStill && cn.silentSince(heardAt) {
			c.doubt(cn, heardAt)
		}
	})
}

// doubt asks for a standby, if the client's region has another server. To go abroad costs more than a hiccup does.
func (c *Client) doubt(cn *conn, heardAt int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cn == c.current && c.dir.hasNeighbour(cn.server) && c.pace.mayStandBy() {
		cn.doubted = heardAt
		c.news.Wake()
	}
}

// silentSince reports whether the watchdog's ping has left, and nothing has arrived since heardAt.
func (cn *conn) silentSince(heardAt int64) bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return !cn.retired && !cn.givenUp.Load() && !cn.watchdog.pingHeld && !hasUnread(cn.socket) && cn.heardAt.Load() == heardAt
}

// untilAnswer returns a context that ends with the server's first answer since heardAt.
func (cn *conn) untilAnswer(ctx context.Context, heardAt int64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.watchdog.onAnswer = append(cn.watchdog.onAnswer, cancel); cn.heardAt.Load() != heardAt {
		cancel()
	}
	return ctx, cancel
}

// standBy is a search that moves only if the current server is still silent when another has answered.
func (c *Client) standBy(ctx context.Context) bool {
	c.mu.Lock()
	old, addresses, indirect := c.current, c.dir.known(false), c.dir.indirect
	if old == nil {
		c.mu.Unlock()
		return false
	}
	heardAt := old.doubted
	old.doubted = 0
	c.mu.Unlock()
	ctx, cancel := old.untilAnswer(ctx, heardAt)
	defer cancel()
	if indirect {
		addresses = c.fromName(ctx, 0)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == old.server.Address })
	cn := c.race(ctx, addresses[:min(len(addresses), firstRoundWidth)], "", minDialTimeout)
	if cn == nil {
		return false
	}
	if !cn.advice.Move && old.silentSince(heardAt) {
		c.pace.alarm()
		old.giveUp(errSilent, silentTimeout)
	}
	if c.Connected() {
		cn.socket.Close()
		return false
	}
	return c.switchTo(cn, false)
}
