package outside

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// TestRotation takes the three steps of docs/security.md again and again during
// faults. Clients have tokens of ten seconds, and none may be turned away.
func TestRotation(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		sh.secure = true
		c := startCluster(t, evidence(t), sh)
		c.rotates = true
		l := startLoad(t, c.site)
		storm := newChaos(c, l)
		ctx, stop := context.WithTimeout(t.Context(), *duration)
		defer stop()
		var operators sync.WaitGroup
		rotations := 0
		operators.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); rotations++ {
				storm.rotate(l)
			}
		})
		issuing, retire := context.WithCancel(t.Context())
		var issuer sync.WaitGroup
		defer issuer.Wait()
		defer retire()
		issuer.Go(func() {
			for rest(issuing, time.Second) {
				c.handOutToken("10s")
			}
		})
		storm.run(r, weighted(r), *duration)
		operators.Wait()
		storm.counts["rotations"] = rotations
		storm.finish(l)
	})
}

func (c *cluster) creds(name string) string { return filepath.Join(c.dir, "creds", name) }

// handOut replaces a file in one step.
func (c *cluster) handOut(from, to string) {
	c.handing.Lock()
	defer c.handing.Unlock()
	data, err := os.ReadFile(from)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to+".new", data, 0o600), os.Rename(to+".new", to)); err != nil {
		c.t.Error(err)
	}
}

// sign makes a token as the login service would, with the key that it was last given.
func (c *cluster) sign(args ...string) string {
	out, err := c.command(context.Background(), append([]string{"credentials", "token", filepath.Join(c.dir, "login")}, args...)...).Output()
	if err != nil {
		c.t.Errorf("signing a token: %v", err)
	}
	return strings.TrimSpace(string(out))
}

func (c *cluster) handOutToken(ttl string) {
	c.signing.Lock()
	defer c.signing.Unlock()
	path := filepath.Join(c.dir, "login/latest")
	if err := os.WriteFile(path, []byte(c.sign("--subject", "load", "--admin", "--ttl", ttl)), 0o600); err != nil {
		c.t.Error(err)
	}
	c.handOut(path, c.tokenFile)
}

// rotate also leaks a token, which must work until its key is retired and never after.
func (c *chaos) rotate(l *load) {
	leaked := c.sign("--subject", "thief", "--read", "", "--write", "")
	var thief *client.Client
	if !c.await("the leaked token to work", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		thief, _ = client.Dial(ctx, c.target, client.WithCAFile(c.ca), client.WithToken(leaked))
		return thief != nil
	}) {
		return
	}
	defer thief.Close()

	c.step("trust")
	c.handOut(c.creds("ca.pem"), c.ca)
	c.step("switch")
	c.handOut(c.creds("token.key"), filepath.Join(c.dir, "login/token.key"))
	c.handOutToken("10s")
	time.Sleep(3 * time.Second) // for calls that have picked up the old token; connections still rest on it
	c.step("retire")
	c.handOut(c.creds("ca.pem"), c.ca)

	// The puts are recorded as refused, so the check fails if anyone reads one.
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	stolen := func() op {
		o := op{name: l.hot(0), kind: put, value: l.numbers.Add(1), outcome: refused, start: l.now(), end: l.now(), driver: "thief"}
		l.add(o)
		return o
	}
	if _, err := thief.Put(ctx, l.hot(0), encode(l.hot(0), stolen().value)); err == nil {
		c.t.Error("a connection outlived its token's key")
	}
	for _, address := range c.http() {
		req, _ := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+address+"/v1/objects/"+l.hot(0), strings.NewReader(string(encode(l.hot(0), stolen().value))))
		req.Header.Set("Authorization", "Bearer "+leaked)
		if resp, err := c.web.Do(req); err == nil {
			if resp.Body.Close(); resp.StatusCode != http.StatusUnauthorized {
				c.t.Errorf("%s answers a retired token with %s", address, resp.Status)
			}
		}
	}
}

// step gives the servers their keys one by one, and waits for all to have them.
func (c *chaos) step(name string) {
	c.note("rotation: %s", name)
	c.must("credentials", "rotate", c.creds(""), name)
	for _, s := range c.all() {
		time.Sleep(rand.N(500 * time.Millisecond))
		s.takeKeys()
	}
	c.await("every server to have the keys of "+name, func() bool {
		return c.command(c.t.Context(), "credentials", "check", c.creds(""), "--addr", c.target).Run() == nil
	})
}

// takeKeys returns the server's own copy of the folder.
func (s *server) takeKeys() string {
	s.handOut(s.creds("server/keys.pem"), s.disk()+".keys/keys.pem")
	return s.disk() + ".keys"
}
