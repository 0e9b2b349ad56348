package admission

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// TickWeight is the most that a server starts in one turn of its event loop, about 10 ms of work.
	// A wait of a second would be too long for the loop, which also has peers' messages and pings to answer.
	TickWeight = 256 * opWeight
	// Against TickWeight a value's bytes count several times, so a turn starts at most 2 MB of writes. That is half of
	// what a turn reads from a peer. A server that started more than its peers can read would overflow its links.
	tickByteWeight = 4

	leastTickWeight = TickWeight / 32
	// A turn may always start one in leastShare of what has come. Or else refusals alone could make turns long, and nothing be served.
	leastShare = 8
)

// Turn bounds the work that a server starts in each turn of its loop. The zero Turn allows TickWeight.
//
// On a processor that is shared or busy copying, that much can take a second. Pings then go unanswered, so clients move,
// and a handover needs dozens of turns. But short turns cost more for each call, so they are only for a server that must
// refuse some calls anyway. journal/surge.md has the runs.
type Turn struct {
	offered, started int // weight, in this turn
	withheld         int // of TickWeight
}

// Offer counts an operation that has come.
func (t *Turn) Offer(p Permit) { t.offered += p.Weight() }

// Start counts one that has been admitted.
func (t *Turn) Start(p Permit) { t.started += p.Weight() }

// Spent reports whether no more may start until Next.
func (t *Turn) Spent() bool { return t.started >= TickWeight-t.withheld }

// Next ends a turn that took so long. If turns must be short and it wasn't, the next starts less. That leaves the time to all other work.
func (t *Turn) Next(took time.Duration, mustBeShort bool) {
	allowed := TickWeight - t.withheld
	if took <= timing.ShortTurn || !mustBeShort {
		allowed += allowed / 16
	} else if used := min(t.started, allowed); used >= leastTickWeight { // with less, it may only have slept
		allowed = max(allowed/2, int(time.Duration(used)*timing.ShortTurn/took))
	}
	*t = Turn{withheld: max(0, TickWeight-max(allowed, leastTickWeight, t.offered/leastShare))}
}

// Weight is the operation's share of TickWeight, and zero if it is exempt.
func (p Permit) Weight() int {
	if p.limiter == nil {
		return 0
	}
	return opWeight + tickByteWeight*(p.weight-opWeight)
}
