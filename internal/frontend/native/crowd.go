package native

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The holder of a place coordinates every operation on it wherever the clients are.
// Relays can still spare the holder the connections, the TLS and the fan-out of
// watches. So a holder keeps only so many clients of one place, and the rest spread
// over the region as if they had no place.
const (
	// MaxResidents is how many clients of one place its holder keeps.
	MaxResidents = 256

	// A relay sends clients of one place to the holder at this rate at most. All the relays of a region together send at most
	// mostInvited in fullFor. That bounds the handshakes which a crowd costs the holder, however late they hear that it is full.
	invitesPerSecond = 10
	inviteBurst      = 16
	mostInvited      = 2 * MaxResidents

	// fullFor is how long a relay sends nobody to a holder that has turned a client away.
	fullFor = 30 * time.Second
)

// crowds has an entry for each place that a connected client is in.
type crowds struct {
	mu      sync.Mutex
	byPlace map[place]*crowd
}

// crowd is the clients of one place at this server.
type crowd struct {
	place   place
	clients int // guarded by the mutex of crowds
	invites *rate.Limiter

	mu        sync.Mutex
	residents int // at most MaxResidents
	fullUntil time.Time
	invited   int // since countFrom
	countFrom time.Time
}

func (cs *crowds) join(p place) *crowd {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byPlace == nil {
		cs.byPlace = make(map[place]*crowd)
	}
	c := cs.byPlace[p]
	if c == nil {
		c = &crowd{place: p, invites: rate.NewLimiter(invitesPerSecond, inviteBurst)}
		cs.byPlace[p] = c
	}
	c.clients++
	return c
}

func (cs *crowds) leave(c *crowd) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.clients--; c.clients == 0 {
		delete(cs.byPlace, c.place)
	}
}

// admit counts one more resident, if there is room.
func (c *crowd) admit() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.residents == MaxResidents {
		return false
	}
	c.residents++
	return true
}

func (c *crowd) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.residents--
}

func (c *crowd) markFull() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fullUntil = time.Now().Add(fullFor)
}

// invite reports whether one more client may be sent to the holder now, whose region has that many servers.
func (c *crowd) invite(servers int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.countFrom) >= fullFor {
		c.invited, c.countFrom = 0, now
	}
	if !now.After(c.fullUntil) || c.invited*servers >= mostInvited || !c.invites.Allow() {
		return false
	}
	c.invited++
	return true
}
