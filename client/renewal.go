package client

import (
	"context"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Invariant: a connection is never shown a token that was asked for earlier than one that it has been shown.

// token is one answer of the token source.
type token struct {
	text   string
	serial uint64 // rises with each time that the source is asked
}

// RefreshToken asks the token source now, as after the login service has changed the player's rights. Every call that is
// made after it has returned uses the new token, or a later one. Watches carry on, if that still covers them.
// The subject must stay the same. If a server refuses the token, the connection keeps the one before.
func (c *Client) RefreshToken(ctx context.Context) error {
	if c.opts.token == nil {
		return fmt.Errorf("%w: the client has no token source", ErrInvalid)
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	fresh, err := c.token(ctx)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	c.spread(fresh)
	for {
		cn, err := c.connection(ctx)
		if err != nil {
			return err
		}
		select {
		case out := <-cn.present(fresh):
			if out.res != nil {
				return frame.Error(out.res)
			}
		case <-ctx.Done():
		}
		if !wait.Sleep(ctx, minRetryPause) {
			return c.unreachable(ctx)
		}
	}
}

// spread gives a token to the connections beside the current one, and to those that are being made.
func (c *Client) spread(fresh token) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if fresh.serial > c.refreshed.serial {
		c.refreshed = fresh
	}
	if c.current == nil { // it was another token that was refused
		c.rejected, c.excuse = nil, true
	}
	for cn := range c.conns {
		if cn != c.current {
			cn.present(fresh)
		}
	}
}

// enlist takes on a connection before it is given any call. It needs the client's mutex.
func (c *Client) enlist(cn *conn) {
	if c.conns[cn] = struct{}{}; c.refreshed.serial > cn.tokenSerial {
		cn.present(c.refreshed)
	}
}

// present sends a token, behind which the server holds later requests. If a later one has been sent, it only pings.
func (cn *conn) present(t token) <-chan outcome {
	answered := make(chan outcome, 1)
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.retired {
		answered <- outcome{err: errRetired}
		return answered
	}
	k := newCall(&pb.Request{Op: pb.Op_OP_PING}, false)
	if t.serial >= cn.tokenSerial {
		k.req.Op, k.req.Hello, cn.tokenSerial = pb.Op_OP_AUTH, &pb.Hello{Token: t.text}, t.serial
	}
	cn.begin(k)
	go func() {
		out := <-k.done
		if out.res.GetTokenLifeMs() > 0 {
			cn.noteTokenLife(out.res)
		}
		cn.renewLater()
		answered <- out
	}()
	return answered
}

// renewLater has the token replaced before it expires. If that fails, the server
// says goodbye in the end, and the client connects again.
func (cn *conn) renewLater() {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.renewal != nil {
		cn.renewal.Stop()
	}
	if left := time.Until(cn.tokenEnds); left > 0 && !cn.retired {
		cn.renewal = time.AfterFunc(max(minRenewal, left/2+jitter(left/8)), cn.renew)
	}
}

func (cn *conn) renew() {
	if t, err := cn.client.token(cn.client.life); err == nil {
		cn.present(t)
	} else {
		cn.renewLater()
	}
}

func (cn *conn) noteTokenLife(res *pb.Response) {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.tokenEnds = time.Now().Add(time.Duration(res.TokenLifeMs) * time.Millisecond)
}
