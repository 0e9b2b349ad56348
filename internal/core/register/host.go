package register

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// Host is the world as one copy sees it. No method blocks, and each callback is
// run as an event. Times and distances only ever decide how fast things go.
type Host interface {
	votelog.Host // the clocks, timers and limits

	// Send delivers m at most once, perhaps late and out of order. It reports
	// false if m was certainly not sent.
	Send(to quorum.ServerID, m Message) bool
	Peer(id quorum.ServerID) Peer

	// Save writes an object, and calls synced once it is durable. A Damaged value stores the tag alone.
	Save(name string, v Version, synced func())
	// Remove deletes all record of an object.
	Remove(name string)
	// AfterSync calls f once every change so far is durable, perhaps at once.
	AfterSync(f func())
	// Load reads an object's last synced version, or a later one. Its value may be Damaged.
	Load(name string, done func(Version))
	HedgeBudget() *HedgeBudget

	// Unique returns a pair that no server has used or will use again.
	Unique() (boot, seq uint64)
}

// Peer is what has been measured of another server.
type Peer struct {
	RTT     time.Duration
	Lag     time.Duration // what its latest answer took, if that was far more
	Timeout time.Duration // an answer later than this is overdue
	Suspect bool
	Down    bool   // a suspect that is not merely late: it has been silent for a while, or gossip doesn't list it as up
	Region  string // empty if unknown
}

// delay is how long the peer's next answer is likely to take.
func (p Peer) delay() time.Duration { return max(p.RTT, p.Lag) }

// ByDistance appends ids to buf in the order in which they are worth asking.
func ByDistance(buf, ids []quorum.ServerID, peer func(quorum.ServerID) Peer) []quorum.ServerID {
	// An insertion sort, which looks each peer up once. It runs several times for each operation.
	var few [8]time.Duration
	costs, first := few[:0], len(buf)
	for _, id := range ids {
		p := peer(id)
		cost := p.delay()
		if p.Suspect {
			cost = p.RTT + time.Hour
		}
		at := len(costs)
		for at > 0 && costs[at-1] > cost {
			at--
		}
		costs, buf = slices.Insert(costs, at, cost), slices.Insert(buf, first+at, id)
	}
	return buf
}

const (
	// linger is how long an idle object keeps its value and what it knows of
	// its peers in memory.
	linger = 300 * time.Millisecond

	// resendAfter is how long, beyond the peer's timeout, a value counts as
	// still on its way. Values are costly, and resending them feeds an overload.
	resendAfter = 400 * time.Millisecond

	// maxResendGap caps the back-off, so that work resumes soon after a cut heals.
	maxResendGap = 500 * time.Millisecond

	// An object starts at most usualRounds reads in a round trip, and as many
	// writes. Over long distances it starts up to mostRounds, so that no caller
	// waits more than roundWait for the next. Large writes start less often, down
	// to fewestRounds, to stay within writeRate bytes a second.
	usualRounds  = 32
	mostRounds   = 128
	fewestRounds = 8
	roundWait    = 2500 * time.Microsecond
	writeRate    = 16 << 20
	// Each open operation beyond pileTrips round trips' worth puts the next off by pileGap.
	pileTrips = 3
	pileGap   = 200 * time.Microsecond
)
