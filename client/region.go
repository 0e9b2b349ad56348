package client

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// WithWarnings sets the function that is told when the client has to use a server of
// another region. It must return quickly. The default logs with log/slog.
func WithWarnings(warn func(message string)) Option { return func(o *options) { o.warn = warn } }

// logEvery keeps a process with thousands of Clients from flooding its log in a region's outage.
const logEvery = 10 * time.Second

var loggedAt atomic.Int64

func logWarning(message string) {
	last, now := loggedAt.Load(), time.Now().UnixNano()
	if now-last > int64(logEvery) && loggedAt.CompareAndSwap(last, now) {
		slog.Warn("theseus: " + message)
	}
}

// warnIfAway says so, once for each stay, when the client has settled in another region.
func (c *Client) warnIfAway() {
	if reason, _ := c.moveReason(); reason != stay || c.opts.pinned {
		return
	}
	if message := c.noteRegion(); message != "" {
		c.opts.warn(message)
	}
}

func (c *Client) isAway() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current != nil && c.current.server.Region != c.dir.region
}

// noteRegion returns a warning if the client has left its region since the last call.
func (c *Client) noteRegion() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil {
		return ""
	}
	home, using, wasAway := c.dir.region, c.current.server.Region, c.away
	if c.away = using != home; !c.away || wasAway {
		return ""
	}
	why := "has no live server, or is misspelt"
	if slices.ContainsFunc(c.dir.servers, func(s *pb.Server) bool { return s.Region == home }) {
		if why = "has no usable server"; c.lastError != nil {
			why += fmt.Sprintf(" (%v)", c.lastError)
		}
	}
	return fmt.Sprintf("region %q %s; using a server in region %q", home, why, using)
}
