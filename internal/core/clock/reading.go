package clock

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Reading is what a server says of the time, since 1970.
type Reading struct {
	Wall       time.Duration
	Cluster    time.Duration // zero unless its clock is set
	Claim      time.Duration
	Standing   Standing      `json:",omitempty"` // of Claim
	Latest     time.Duration `json:",omitempty"` // that an unset clock can account for, but for an unsure Claim; zero if any
	Stopped    time.Duration `json:",omitempty"` // the last confirmed time before its clock was unset, and its timer's since
	LowerBound time.Duration `json:",omitempty"` // of a clock that isn't set
	Lag        time.Duration `json:",omitempty"` // likewise; see Saved
	Words      uint64        `json:",omitempty"` // see words.go
	LeftOut    time.Duration `json:",omitempty"` // see Saved
	Stepped    bool          `json:",omitempty"` // likewise
	Epochs     quorum.Epoch  `json:",omitempty"` // the sum over its views; it may be left out if the peer has had it once
}

// peer is a peer's latest reading, as offsets.
type peer struct {
	wall, cluster, claim  interval
	isSet, stepped        bool
	standing              Standing
	lag, stopped, heardAt time.Duration
	leftOut               bool
	latest, askedAt       time.Duration
	checked               bool // one of its stamps has put this clock in doubt (stamp.go)
	words                 uint64
}

// Read is for a peer to Observe.
func (c *Clock) Read(now time.Duration) Reading {
	c.CheckGap(now)
	claim, latest, is := c.claim()
	r := Reading{Wall: now + c.wall(), Claim: now + claim, Standing: is, Words: c.words, LeftOut: c.outageLeftOut(), Stepped: c.stepped, Epochs: c.voters.epochSum()}
	if c.Set && now < c.vouchedUntil {
		if r.Standing = vouched; c.proposing() {
			r.Standing = vouchedProposal
		}
	}
	if !c.Set && latest != math.MaxInt64 {
		r.Latest = now + latest
	}
	if c.stopped > 0 {
		r.Stopped = now + c.stopped
	}
	if c.Set {
		r.Cluster = c.At(now)
	} else if c.lowerBound > 0 {
		r.LowerBound, r.Lag = now+c.lowerBound, c.lag
	}
	return r
}

// Observe takes a reading that arrived at now, after a trip of at least least and at most most.
func (c *Clock) Observe(from quorum.ServerID, r Reading, now, least, most time.Duration) {
	c.CheckGap(now)
	if r.Epochs != 0 {
		c.epochs[from] = r.Epochs
	}
	askedAt := now - least - most
	if c.gapAt != 0 && askedAt < c.gapAt {
		return // it was asked for before the gap, and would agree with any leap
	}
	span := func(t time.Duration) interval { return interval{t + least - now, t + max(least, most) - now} }
	p := peer{
		wall: span(r.Wall), cluster: span(r.Cluster), claim: span(r.Claim),
		isSet: r.Cluster > 0, standing: r.Standing, lag: r.Lag, askedAt: askedAt, heardAt: now, latest: math.MaxInt64, words: r.Words,
		leftOut: r.LeftOut > 0, stepped: r.Stepped,
	}
	p.checked = c.peers[from].checked && p.isSet && p.cluster.to > c.Offset+Tolerance
	if r.Latest > 0 {
		p.latest = span(r.Latest).to
	}
	if r.Stopped > 0 {
		p.stopped = r.Stopped - now
	}
	if c.peers[from] = p; r.LowerBound > 0 && !c.Set {
		c.hearLowerBound(r.LowerBound - now)
	}
	if c.shareWords(p); c.Confirmed && p.wall.from <= c.Offset+deadBand && p.cluster.within(c.Offset, deadBand) {
		return // this peer agrees, as nearly all do
	}
	if c.deferred++; !c.mayDefer(p, now) {
		c.adjust(now)
	}
}

// mayDefer reports whether a reading may be weighed later, with others. Wall clocks always differ a little, and weighing costs as much
// as there are shards and peers. So only a reading that could dispute the time, or step it, is weighed at once by a clock that has many peers.
func (c *Clock) mayDefer(p peer, now time.Duration) bool {
	gap := BeatEvery
	if !c.Confirmed {
		gap = timing.ShortPoll
	}
	harmless := p.isSet && p.cluster.within(c.Offset, leastLead) && p.wall.from < c.Offset+Tolerance || !p.isSet && !c.Confirmed
	return harmless && len(c.peers) > fewPeers && c.deferred < len(c.peers) && now-c.adjustedAt < gap
}

// Forget takes away the say of a peer that is no longer linked. That settles no dispute.
func (c *Clock) Forget(id quorum.ServerID) {
	delete(c.peers, id)
	delete(c.epochs, id)
	c.Confirmed = c.Confirmed && c.undisputed()
}

// forgetGivenUp drops a differing reading that a peer gave before it had heard of a recovery, once that peer gets a seat.
// It has taken the members' time since, and two such readings would outvote an heir.
func (c *Clock) forgetGivenUp(next *Voters) {
	for id, p := range c.peers {
		if c.missedRecovery(id, next) && next.seats(id) && !c.voters.seats(id) && c.Set && p.isSet && !c.agrees(p.cluster) {
			delete(c.peers, id)
		}
	}
}

func (c *Clock) missedRecovery(id quorum.ServerID, v *Voters) bool {
	return c.epochs[id]+quorum.RecoveryLeap <= v.epochSum()
}

// interval is where a clock's offset lies.
type interval struct{ from, to time.Duration }

func (i interval) clamp(d time.Duration) time.Duration { return min(max(d, i.from), i.to) }
func (i interval) within(d, slack time.Duration) bool  { return (i.clamp(d) - d).Abs() <= slack }

// clocks is one reading for each server that is heard.
type clocks map[quorum.ServerID]interval

func heard(interval) bool { return true }

func (cs clocks) earliest() time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, i := range cs {
		least = min(least, i.from)
	}
	return least
}

// median is the upper one.
func (cs clocks) median() interval {
	var from, to []time.Duration
	for _, i := range cs {
		from, to = append(from, i.from), append(to, i.to)
	}
	slices.Sort(from)
	slices.Sort(to)
	return interval{from[len(cs)/2], to[len(cs)/2]}
}

// walls includes this server's.
func (c *Clock) walls() clocks {
	own := c.wall()
	walls := clocks{c.voters.selfID(): {own, own}}
	for id, p := range c.peers {
		walls[id] = p.wall
	}
	return walls
}

func (c *Clock) hearsQuorum() bool { return c.voters.quorum(c.walls(), heard) }

// everyClock includes this server's.
func (c *Clock) everyClock() map[quorum.ServerID]peer {
	all := maps.Clone(c.peers)
	all[c.voters.selfID()] = c.asPeer()
	return all
}

func (c *Clock) asPeer() peer {
	wall := c.wall()
	claim, latest, is := c.claim()
	return peer{
		wall: interval{wall, wall}, claim: interval{claim, claim},
		isSet: c.Set, standing: is, stopped: c.stopped, heardAt: math.MaxInt64, latest: latest, words: c.words,
	}
}

// setClocks includes this server's, if it is set. A peer with no seat counts only if no member has the time,
// and not if its views are older: it may have been replaced or given up, and have set its clock with others that were.
// Its views are those of its handshake, so one with a seat in another space need only have heard of every recovery.
func (c *Clock) setClocks() clocks {
	set := clocks{}
	if c.Set {
		set[c.voters.selfID()] = interval{c.Offset, c.Offset}
	}
	spares, seated := clocks{}, c.Set && c.voters.seats(c.voters.selfID())
	for id, p := range c.peers {
		switch {
		case !p.isSet:
		case c.voters.seats(id):
			set[id], seated = p.cluster, true
		case c.epochs[id] == 0 || c.epochs[id] >= c.voters.epochSum(),
			c.voters.everySpace().seats(id) && !c.missedRecovery(id, c.voters) && plant.Bug != "an old link gives a home no time":
			spares[id] = p.cluster
		}
	}
	if !seated {
		maps.Copy(set, spares)
	}
	return set
}
