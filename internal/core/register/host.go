package register

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// Host is the world as one copy sees it. No method blocks, and each callback is
// run as an event. Times and distances only ever decide how fast things go.
type Host interface {
	votelog.Host // the clocks, timers and limits

	// TimeOvertaken changes whenever a peer shows that Time may be behind. It does so before that peer's message is received.
	TimeOvertaken() uint64

	// Send delivers m at most once, perhaps late and out of order. It reports
	// false if m was certainly not sent.
	Send(to quorum.ServerID, m Message) bool
	Peer(id quorum.ServerID) health.Peer
	// Unanswered says that an answer from a peer should have come by the given time.
	Unanswered(id quorum.ServerID, due time.Duration)

	// Save writes an object, and calls synced once it is durable. A Damaged value stores the tag alone.
	Save(name string, v Version, synced func())
	// Remove deletes all record of an object.
	Remove(name string)
	// AfterSync calls f once every change so far is durable, perhaps at once.
	AfterSync(f func())
	// Load reads an object's last synced version, or a later one. Its value may be Damaged.
	Load(name string, done func(Version))
	// Unrepaired says that no member has supplied the named object's damaged value.
	// unshared is a hint that a majority, not counting this copy, holds only older versions.
	Unrepaired(name string, unshared bool)
	HedgeBudget() *HedgeBudget
	// Space is the one that the shard is in. Only its Home and Far can differ from one call to the next.
	Space() *space.Space

	// Unique returns a pair that no server has used or will use again.
	Unique() (boot, seq uint64)
}

const (
	// An object starts usualRounds reads in a round trip, and as many writes, or
	// more if a caller would otherwise wait over timing.Batch. Large writes start less
	// often, down to fewestRounds, to stay within writeRate bytes a second.
	usualRounds  = 32
	fewestRounds = 8
	writeRate    = 16 << 20
	// Each open operation beyond pileTrips round trips' worth puts the next off by timing.Pile.
	pileTrips = 3
)
