// Package replay keeps a copy of a client's attempt at a write from being applied.
//
// The attempts at one write agree on its tag only if each attempt is run once, just as a
// Paxos ballot must have one proposer. Two runs of one attempt could choose two tags. And a
// client that was refused goes on with a new write id, so the refusal must hold for every
// copy of the refused attempt too.
//
// The technique is that of TLS and IPsec: a nonce for each connection, and a sequence number.
// An attempt names the connection that it was made for, and the request ids of a connection's
// attempts rise. That needs no clock, no disk and no word with other servers.
package replay

import "github.com/theseus-mem/theseus/internal/plant"

// Nonce names one connection. The server draws it at random.
type Nonce [8]byte

// Guard is the state of one connection.
//
// Invariant: over all guards with different nonces, Admit is true at most once for
// one nonce and id, and never after Spend has been called with that id.
type Guard struct {
	Nonce Nonce
	spent uint64 // the highest id
}

// Admit reports whether an attempt is new. The server must ask before it refuses the attempt
// for any other reason. It must answer any other attempt with "outcome unknown".
func (g *Guard) Admit(madeFor Nonce, id uint64) bool {
	return (madeFor == g.Nonce || plant.Bug == "an attempt is applied on another connection too") && g.Spend(id)
}

// Spend is for a request that is refused unread, and so may be an attempt. It reports whether its id is new.
func (g *Guard) Spend(id uint64) bool {
	if id <= g.spent && !(plant.Bug == "an attempt is applied twice on its own connection" && id == g.spent) {
		return false
	}
	g.spent = id
	return true
}
