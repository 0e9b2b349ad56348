package auth

import (
	"sync/atomic"
	"time"
)

// spareSeats are beyond a subject's limit, and good for one request each. A client at
// its limit may open a connection before the server has seen its last one close.
const spareSeats = 64

// Seat counts an HTTP connection against a subject, and remembers the last token that it
// showed. It is nil on a server without credentials.
type Seat struct {
	gate  *Gate
	usage *usage
	grant atomic.Pointer[verified]
	spare bool
}

// TakeSeat admits an HTTP connection, until Leave. A subject may keep as many as it may have
// requests. lapsed is called at each review while the token doesn't count, and must not block.
func (p *Pass) TakeSeat(lapsed func()) (*Seat, error) {
	if p == nil {
		return nil, nil
	}
	g, u, limit := p.gate, p.usage, p.limits().Requests
	s := &Seat{gate: g, usage: u, spare: !u.take(&u.keptAlive, 1, limit)}
	if s.spare && !u.take(&u.keptAlive, 1, limit+spareSeats) {
		return nil, g.over(limit, "HTTP connections")
	}
	s.grant.Store(p.grant.Load())
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seated[s] = lapsed
	return s, nil
}

// Renew takes on p's token, and reports whether it could: the subject must be the same.
func (s *Seat) Renew(p *Pass) bool {
	if s == nil {
		return p == nil
	}
	if s.usage != p.usage {
		return false
	}
	s.grant.Store(p.grant.Load())
	return true
}

// Lasts reports whether the connection may stay open for another request.
func (s *Seat) Lasts() bool { return s == nil || !s.spare && !s.lapsed(time.Now()) }

func (s *Seat) lapsed(now time.Time) bool {
	return s.gate.lapse(s.grant.Load(), now) != nil
}

// Leave must be called once.
func (s *Seat) Leave() {
	if s == nil {
		return
	}
	s.gate.mu.Lock()
	defer s.gate.mu.Unlock()
	delete(s.gate.seated, s)
	s.usage.give(&s.usage.keptAlive, 1)
}
