package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// expiryLookahead is longer than the slowest tick, in microseconds. With an expiry
// that close, the ticker runs fast.
const expiryLookahead = uint64(idleTickEvery+2*tickEvery) / 1000

// Any number of objects may fall due at once, and their expiry bypasses admission control.
// These bound one server's part in it, so that clients are served meanwhile.
const (
	maxSweptAtOnce = 1024 // objects for which one event starts sweeps
	urgentRoom     = 768  // the part of the window that is kept for what watchers and reads wait for
	maxExpiring    = 256  // updates under way; internal records may take half
)

// sweepWindow is how many objects may be in the sweeps that are under way. It covers the
// round trip, and little more: clients' requests queue behind the excess at every member.
func sweepWindow(roundTrip time.Duration) int {
	return maxSweptAtOnce + 32*int(min(roundTrip.Milliseconds(), 200))
}

// backlogPollEvery is how soon more expiries are started, while more are waiting.
const backlogPollEvery = 10 * time.Millisecond

// Nobody can tell when an object goes that nobody watches or reads. So while reads queue at this
// server or at a peer, which must store every tombstone too, such objects are swept slowly.
const (
	yieldFor      = 300 * time.Millisecond // after a read has queued; longer than the gap between heartbeats
	yieldingSweep = 128                    // objects for each tick
	// maxYield bounds the backlog under a lasting load. Sweeps that have been behind
	// for so long don't yield for as long again, and until they have caught up.
	maxYield = 10 * time.Second
)

// expirer has this server's voting copies delete the objects whose time to live is over.
type expirer struct {
	*env
	ticker     *ticker
	shards     *shardTable
	admitter   *admitter
	polling    bool
	peerQueued time.Duration // when a peer last reported that its reads queue; zero if never
	behindFrom time.Duration // since when sweeps have been left for later, or zero
}

// scheduled notes the expiry of a version that has just been stored.
func (x *expirer) scheduled(at uint64) {
	if at != 0 && at < x.host.Time()+expiryLookahead {
		x.ticker.hurry()
	}
}

// tick reports whether another expiry is due soon.
func (x *expirer) tick() (soon bool) { return x.run(yieldingSweep) }

func (x *expirer) runSoon() {
	if !x.polling {
		x.polling = true
		x.After(backlogPollEvery, func() {
			x.polling = false
			x.run(0)
		})
	}
}

// run starts as much as there is room for. If it has to yield, it sweeps only so many objects that aren't urgent.
func (x *expirer) run(ifYielding int) (soon bool) {
	w := x.survey()
	due := slices.Concat(w.urgent, w.others)
	if len(due) == 0 {
		x.noteBacklog(false)
		return w.soon
	}
	room, updateRoom := sweepWindow(due[0].Copy().Updates.QuorumRoundTrip())-w.sweeping, maxExpiring-w.updating
	started, backlog := sweep(w.urgent, min(room, maxSweptAtOnce))
	room = min(room-urgentRoom, maxSweptAtOnce) - started
	yielding := x.mustYield()
	if yielding {
		room = min(room, ifYielding)
	}
	_, more := sweep(w.others, room)
	x.noteBacklog(more)
	for _, s := range due {
		updateRoom -= s.Copy().Expiry.Expire(min(updateRoom, maxExpiring/2))
	}
	for i := 0; i < len(due) && !backlog && !more; i++ { // no client waits for these
		updateRoom -= due[i].Copy().Expiry.ExpireRecords(min(updateRoom-maxExpiring/2, maxExpiring/4))
	}
	if backlog || more && !yielding || updateRoom <= maxExpiring/2 {
		x.runSoon()
	}
	return true
}

func (x *expirer) mustYield() bool {
	now := x.Now()
	queued := x.admitter.readsQueue() || x.peerQueued != 0 && now-x.peerQueued < yieldFor
	return queued && (x.behindFrom == 0 || now-x.behindFrom < maxYield)
}

func (x *expirer) noteBacklog(behind bool) {
	switch since := x.Now() - x.behindFrom; {
	case behind && x.behindFrom == 0:
		x.behindFrom = x.Now()
	case !behind && (since < maxYield || since > 2*maxYield):
		x.behindFrom = 0
	}
}

// expiryWork is what the copies have to expire, and have under way.
type expiryWork struct {
	urgent, others     []*shard // each in the order in which to sweep them
	sweeping, updating int
	soon               bool // more is about to fall due
}

// survey takes the shards as urgent that watchers or reads are waiting for. Then come
// those in which it is this server's turn, and the rest.
func (x *expirer) survey() (w expiryWork) {
	var watched, read, own, rest []*shard
	now := x.host.Time()
	for _, s := range x.shards.all {
		c := s.Copy()
		if c == nil {
			continue
		}
		w.sweeping, w.updating = w.sweeping+s.Sweeping(), w.updating+c.Expiry.Expiring()
		switch next := c.Expiry.Next(); {
		case !s.Serves():
		case next > now:
			w.soon = w.soon || next < now+expiryLookahead
		case c.Feed.Followed():
			watched = append(watched, s)
		case c.Expiry.Awaited():
			read = append(read, s)
		case c.Expiry.Turn(s.turnKey()) == 0:
			own = append(own, s)
		default:
			rest = append(rest, s)
		}
	}
	for _, shards := range [][]*shard{watched, read, own, rest} { // so that a backlog in one doesn't hold up the rest
		x.rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	}
	w.urgent, w.others = slices.Concat(watched, read), slices.Concat(own, rest)
	return w
}

// sweep starts to sweep up to limit objects, and reports whether it has left any that are due.
func sweep(shards []*shard, limit int) (started int, more bool) {
	for _, s := range shards {
		if more && started >= limit {
			break
		}
		n, left := s.Sweep(s.turnKey(), limit-started)
		started, more = started+n, more || left
	}
	return started, more
}

// turnKey gives each shard its own order in which the members sweep it.
func (s *shard) turnKey() uint64 { return quorum.Mix(uint64(s.id)) }
