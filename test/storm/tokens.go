//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// readerToken may read everything, and write nothing.
func (c *cluster) readerToken(subject string) string {
	token, err := exec.Command(*binary, "credentials", "token", c.dir+"/creds", "--subject", subject, "--read", "", "--space", c.space(), "--ttl", "1h").Output()
	if err != nil {
		panic(err)
	}
	return strings.TrimSpace(string(token))
}

// An intruder has no right to write. Its writes are recorded as refused, so that the checks fail if anyone sees one.
type intruder struct {
	*run
	db *native
}

func (l *load) intrude() {
	d := intruder{l.run, l.dial("reader", "b", client.WithToken(l.readerToken("reader")))}
	l.spawn(3, 150*time.Millisecond, func(r *rand.Rand, _ driver, _ int) { l.mixed(r, d, fmt.Sprint("mix/", skewed(r, mixKeys))) })
}

func (d intruder) do(ctx context.Context, o *op) {
	if d.db.do(ctx, o); o.Kind != get {
		if d.count("rights", 1); o.Outcome == ok {
			d.broken("rights", "a token that may only read has written: %v", o)
		}
		o.Client, o.Outcome, o.Seen, o.Version = "intruder", refused, absent, ""
	}
}

// ban revokes a new subject, and keeps its token if that was acknowledged.
func (c *chaos) ban(*rand.Rand) {
	subject := fmt.Sprint("cheat", c.load.ids.Add(1))
	token := c.readerToken(subject)
	err := c.cli("revoke", subject).Run()
	if c.strike("ban", "%s: %v", subject, err); err == nil {
		c.locked(func() { c.banned = append(c.banned, token) })
	}
}

// checkBans requires every server of a settled cluster to refuse the revoked tokens, and to take another like them.
func (c *cluster) checkBans() {
	if len(c.banned) == 0 {
		return
	}
	innocent := c.readerToken("innocent")
	parallel(c.all(), func(s *server) {
		shows := func(token string) int {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			res, _, err := c.request(ctx, s, http.MethodGet, "/v1/self", http.Header{"Authorization": {"Bearer " + token}}, nil)
			if err != nil {
				return 0
			}
			return res.StatusCode
		}
		if status := shows(innocent); status != http.StatusOK {
			c.broken("bans", "%s answers %d to a token that nobody revoked", s.name, status)
		}
		for _, token := range c.banned {
			if c.count("bans", 1); !await(2*time.Second, func() bool { return shows(token) == http.StatusUnauthorized }) {
				c.broken("bans", "%s answers %d to a revoked token", s.name, shows(token))
			}
		}
	})
}
