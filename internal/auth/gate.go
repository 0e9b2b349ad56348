package auth

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Gate authenticates clients for all of a server's frontends, and keeps each subject's usage.
type Gate struct {
	keys *Keyring
	// Revocations, unless it is nil, must be set before the gate is used.
	Revocations *Revocations

	// Refusals so far, by kind.
	Unauthenticated, Denied, Limited atomic.Uint64

	mu        sync.Mutex
	tokens    map[string]*verified
	subjects  map[string]*usage
	connected map[*Pass]func(error)
	seated    map[*Seat]func()
}

// NewGate returns nil if keys is nil. Otherwise Review must be called every ReviewEvery.
func NewGate(keys *Keyring) *Gate {
	if keys == nil {
		return nil
	}
	return &Gate{keys: keys, tokens: map[string]*verified{}, subjects: map[string]*usage{}, connected: map[*Pass]func(error){}, seated: map[*Seat]func(){}}
}

// Enter admits the holder of a token for one request. The pass must be closed.
func (g *Gate) Enter(token string) (*Pass, error) {
	if g == nil {
		return nil, nil
	}
	v, err := g.check(token)
	if err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	u := g.subjects[v.Subject]
	if u == nil {
		u = &usage{payer: v.digest | 1}
		g.subjects[v.Subject] = u
	}
	u.passes++
	p := &Pass{gate: g, usage: u}
	p.grant.Store(v)
	return p, nil
}

// Connect admits the holder for the life of a connection. If the token stops
// counting before the pass is closed, lapsed is called, and must not block.
func (g *Gate) Connect(token string, lapsed func(error)) (*Pass, error) {
	p, err := g.Enter(token)
	if p == nil {
		return nil, err
	}
	if limit := p.limits().Connections; !p.usage.take(&p.usage.connections, 1, limit) {
		p.Close()
		return nil, g.over(limit, "connections")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.connected[p] = lapsed
	return p, nil
}

func (g *Gate) leave(p *Pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p.usage.passes--
	if _, ok := g.connected[p]; ok {
		delete(g.connected, p)
		p.usage.give(&p.usage.connections, 1)
	}
}

// Review ends the connections whose tokens have lapsed, and forgets idle subjects.
func (g *Gate) Review() {
	now := time.Now()
	if g.Revocations != nil {
		g.Revocations.reachAheadDates(now)
	}
	g.mu.Lock()
	maps.DeleteFunc(g.subjects, func(_ string, u *usage) bool { return u.idle(now) })
	connected, seated := maps.Clone(g.connected), maps.Clone(g.seated)
	g.mu.Unlock()
	for s, lapsed := range seated {
		if s.lapsed(now) {
			lapsed()
		}
	}
	for p, lapsed := range connected {
		if err := p.Valid(); err != nil {
			lapsed(err)
		}
	}
}

// check remembers good signatures, as HTTP presents its token with every request. A token that was
// read from a file may come with its line ending.
func (g *Gate) check(token string) (v *verified, err error) {
	token = strings.TrimSpace(token)
	g.mu.Lock()
	v = g.tokens[token]
	g.mu.Unlock()
	if v == nil {
		if v, err = verify(token, g.keys.Current().signers); err != nil {
			g.Unauthenticated.Add(1)
			return nil, err
		}
		if r := g.Revocations; r != nil {
			if err := r.ahead.note(v, r.list.Load(), time.Now()); err != nil {
				g.Limited.Add(1)
				return nil, err
			}
		}
		g.mu.Lock()
		if len(g.tokens) >= remembered {
			clear(g.tokens)
		}
		g.tokens[strings.Clone(token)] = v // a frontend may reuse the bytes
		g.mu.Unlock()
	}
	return v, g.current(v, time.Now())
}

func (g *Gate) current(v *verified, now time.Time) error {
	err := g.lapse(v, now)
	if err != nil {
		g.Unauthenticated.Add(1)
	}
	return err
}

// lapse says why a token doesn't count now, if it doesn't.
func (g *Gate) lapse(v *verified, now time.Time) error {
	if err := v.current(now, g.keys.Current().signers); err != nil || g.Revocations == nil {
		return err
	}
	return g.Revocations.list.Load().refusal(v, now)
}

// ErrOverLimit refuses what a token's limits don't allow.
var ErrOverLimit = fmt.Errorf("%w: this client is at its limit", api.ErrUnavailable)

func (g *Gate) over(limit int, what string) error {
	g.Limited.Add(1)
	return fmt.Errorf("%w of %d %s", ErrOverLimit, limit, what)
}
