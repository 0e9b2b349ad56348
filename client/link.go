package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// probationHellos is how many a server must answer before its link is used again, if the watchdog gave the last one up.
const probationHellos = 3

// link is a routing client's way to one server. It reconnects until it is dropped.
type link struct {
	router *router
	server *pb.Server
	drop   context.CancelFunc
	broke  wait.Signal // wakes keep

	conn atomic.Pointer[conn] // nil while there is none that takes requests
}

func (r *router) newLink(server *pb.Server, spread bool) *link {
	ctx, cancel := context.WithCancel(r.client.life)
	l := &link{router: r, server: server, drop: cancel, broke: wait.NewSignal()}
	r.keepers.Go(func() {
		if spread {
			wait.Sleep(ctx, jitter(linkSpread))
		}
		l.keep(ctx)
	})
	return l
}

// usable returns the link's connection, if it has one. l may be nil.
func (l *link) usable() *conn {
	if l == nil {
		return nil
	}
	return l.conn.Load()
}

func (l *link) keep(ctx context.Context) {
	suspect := false
	for failures, missed := 0, 0; ctx.Err() == nil; failures++ {
		// A client that is away from its region gets no map, and so wouldn't hear that the server has retired.
		for missed >= maxStrikes && l.router.client.isAway() {
			if !wait.Sleep(ctx, minRelink) {
				return
			}
		}
		missed++
		if cn := l.connect(ctx, suspect); cn != nil {
			missed = 0
			began := time.Now()
			select {
			case <-l.broke:
			case <-ctx.Done():
				l.conn.Store(nil)
			}
			suspect = cn.givenUp.Load()
			if cn.retire(); cn.hasStalled.Load() { // the server would welcome it back, and hold more calls
				wait.Sleep(ctx, avoidFor)
			}
			if time.Since(began) > maxRelink {
				failures = 0
			}
		}
		pause := backoff(minRelink, failures, maxRelink)
		wait.Sleep(ctx, pause/2+jitter(pause/2))
	}
}

// connect makes a suspect server answer several hellos in a row, each promptly. One that runs in fits
// and starts would answer a single hello in its next waking moment, and then hold up the calls again.
func (l *link) connect(ctx context.Context, suspect bool) *conn {
	c := l.router.client
	token, err := c.token(ctx)
	if err != nil {
		return nil
	}
	for i := 0; suspect && i < probationHellos; i++ {
		cn := l.greet(ctx, token, minPingWait+3*c.pace.overdue())
		if cn == nil {
			return nil
		}
		cn.socket.Close()
		wait.Sleep(ctx, minOverdue)
	}
	cn := l.greet(ctx, token, linkTimeout)
	if cn == nil {
		return nil
	}
	c.mu.Lock()
	c.enlist(cn)
	c.mu.Unlock()
	l.conn.Store(cn)
	go cn.read()
	cn.renewLater()
	return cn
}

func (l *link) greet(ctx context.Context, token token, limit time.Duration) *conn {
	c, address := l.router.client, l.server.Address
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c.attempting(address, false)
	cn, err := c.open(ctx, address, token, l)
	if err == nil && !cn.advice.Move && !cn.advice.Impaired && cn.server.Id == l.server.Id {
		return cn
	}
	if err == nil {
		cn.socket.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats.Failures[address]++
	return nil
}

// lost stops new requests from going to cn. It reports whether they still did.
func (l *link) lost(cn *conn) bool {
	if !l.conn.CompareAndSwap(cn, nil) {
		return false
	}
	l.broke.Wake()
	return true
}

// linkFailed takes a link's connection out of use. If the main connection goes to the
// same server, the client moves that too: the shard map comes from there.
func (c *Client) linkFailed(cn *conn) {
	if !cn.link.lost(cn) {
		return
	}
	c.mu.Lock()
	main := c.current
	c.mu.Unlock()
	if main != nil && main.server.Id == cn.server.Id {
		c.distrust(main)
	}
}
