package mesh

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// clock is the cluster clock: this process's monotonic time plus an offset. Objects expire by it,
// so no single server may decide what it reads. Linked servers tell each other their wall clock
// and their cluster clock, in every handshake and pong. Each keeps its cluster clock at the later of
//
//   - the median of the cluster clocks, which is how a server with a wrong wall clock gets the time, and
//   - the time that a majority of the wall clocks have reached, which is how a cluster starts.
//
// A reading has been on its way for an unknown part of a round trip, so it gives an interval, as in
// NTP. The clock moves only when it is outside the interval of the median, and only to its edge.
// Noise therefore moves nothing.
//
// A server's first reading sets its clock before any of that link's frames is delivered. Until
// then it shows the wall clock, and has no say in the median. The clock goes back only to rejoin the
// median. If most wall clocks were ahead and are set right, it keeps its lead, because updates are dated by it.
type clock struct {
	offset     atomic.Int64
	isSet      atomic.Bool
	roughUntil atomic.Int64 // until then it is still converging after a jump, and wants more samples

	wall  func() time.Duration // the wall clock's offset
	floor time.Duration        // the offset that the last process's cluster clock had reached

	mu    sync.Mutex // taken inside all other locks
	peers map[quorum.ServerID]peerClock
}

// clockReading is what a server says of the time, since 1970. Cluster is zero until its clock is set.
type clockReading struct{ Wall, Cluster time.Duration }

// peerClock is a peer's latest reading, as offsets from this process's monotonic time.
type peerClock struct {
	wall, cluster time.Duration
	isSet         bool
	doubt         time.Duration // by which both may be too low
}

func (c *clock) init(wall func() time.Duration, floor time.Duration) {
	c.wall, c.floor, c.peers = wall, floor, map[quorum.ServerID]peerClock{}
	c.offset.Store(int64(max(wall(), floor)))
}

// at converts monotonic time to time since 1970.
func (c *clock) at(now time.Duration) time.Duration { return now + time.Duration(c.offset.Load()) }

func (c *clock) rough(now time.Duration) bool { return int64(now) < c.roughUntil.Load() }

func (c *clock) read(now time.Duration) clockReading {
	r := clockReading{Wall: now + max(c.wall(), c.floor)}
	if c.isSet.Load() {
		r.Cluster = c.at(now)
	}
	return r
}

// observe takes a reading that arrived at now, after a trip of at least least and at most most.
func (c *clock) observe(from quorum.ServerID, r clockReading, now, least, most time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := peerClock{wall: r.Wall + least - now, cluster: r.Cluster + least - now, isSet: r.Cluster != 0, doubt: max(most-least, 0)}
	c.peers[from] = p
	own := c.at(0)
	if c.isSet.Load() && max(p.wall, p.cluster) <= own+clockDeadBand && own <= p.cluster+p.doubt+clockDeadBand {
		return // this peer agrees, as nearly all do
	}
	earliest, latest := c.agreed()
	if !c.isSet.Load() && own > latest {
		latest = earliest // a guess that is too late could take a lone peer with it
	}
	step := min(max(own, earliest), latest) - own
	if step.Abs() > clockDeadBand {
		c.offset.Add(int64(step))
	}
	if step.Abs() > clockJump {
		c.roughUntil.Store(int64(now + clockRoughFor))
	}
	c.isSet.Store(true)
}

// agreed is the interval in which the offset belongs.
func (c *clock) agreed() (earliest, latest time.Duration) {
	var walls, clusters intervals
	walls.add(max(c.wall(), c.floor), 0)
	if c.isSet.Load() {
		clusters.add(c.at(0), 0)
	}
	for _, p := range c.peers {
		if walls.add(p.wall, p.doubt); p.isSet {
			clusters.add(p.cluster, p.doubt)
		}
	}
	// Of two wall clocks that disagree the earlier counts, since it is better to expire late than early.
	earliest, _ = medians(walls.from)
	latest, _ = medians(walls.to)
	if len(clusters.from) > 0 {
		_, from := medians(clusters.from)
		_, to := medians(clusters.to)
		earliest, latest = max(earliest, from), max(latest, to)
	}
	return earliest, latest
}

// forget takes away the say of a peer that is no longer linked.
func (c *clock) forget(id quorum.ServerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.peers, id)
}

type intervals struct{ from, to []time.Duration }

func (s *intervals) add(from, width time.Duration) {
	s.from, s.to = append(s.from, from), append(s.to, from+width)
}

func medians(values []time.Duration) (lower, upper time.Duration) {
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}

// Now is the cluster clock, in microseconds.
func (m *Mesh) Now() uint64 { return uint64(m.clock.at(m.now()) / time.Microsecond) }

// ClockError is how far this server's wall clock is ahead of the cluster clock.
func (m *Mesh) ClockError() time.Duration { return m.clock.wall() - m.clock.at(0) }

func (m *Mesh) wallOffset() time.Duration {
	return time.Duration(time.Now().UnixNano()) + m.cfg.ClockError - m.now()
}
