// Package detector is the failure detector within a replica set. It finds a dead
// member in about a second, at any size of fleet, whether or not the death closed
// any connection. Gossip, which takes several seconds, still decides who is in the
// fleet.
//
// # Technique
//
// Servers that share a shard send each other heartbeats, and any other message
// counts as one too. A peer that has sent nothing for the timeout is silent. Each
// heartbeat lists the peers that its sender finds silent, and a member is convicted
// when a majority of its configuration does. As in Rapid, one observer's bad link
// therefore convicts nobody. As in Lifeguard, an observer that was itself stalled
// abstains: it counts only the silence for which it was running.
//
// A whole region that falls silent is far more often cut off than dead, so nobody
// in it is convicted (regions.go). In one that is starved of CPU the servers fall
// silent in turn, so each heartbeat also says how late its sender's timers are.
//
// # Invariants
//
// No promise depends on this package. A wrong verdict costs two reconfigurations
// and some copying, which is why the timeout can be so short.
package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Heartbeat says that its sender is running.
type Heartbeat struct {
	Silent    []quorum.ServerID // the sender's peers that it has not heard for the timeout
	Missing   []quorum.ServerID // servers of its own region that it has long probed in vain, since others find them silent
	Probe     bool              // asks for a heartbeat in return
	Available bool              // the sender would accept an invitation to stand in
	Load      health.Load
	Sick      health.Cause
	Stall     time.Duration // how late the sender's timers are apt to ring, and so its heartbeats to be sent
	Arrears   health.Arrears
	NeedsRoom bool   // for copying: the receiver should throttle calls to the sender's shards
	Sent      uint64 // the weight of all the values that the sender has tried to send the receiver
}

// Detector is what one server has heard from its peers. Every method that takes
// the time must be given the same monotonic clock.
type Detector struct {
	timeout time.Duration
	peers   map[quorum.ServerID]*peer // those that are watched, or were probed lately
	watched []quorum.ServerID         // sorted
	darkness

	longestSilence time.Duration // of any watched peer, as of the latest Prune
}

type peer struct {
	heardAt   time.Duration // zero if never
	countFrom time.Duration // silence before this doesn't count
	probedAt  time.Duration
	askedAt   time.Duration // of the first probe since it was last heard, or zero
	report    Heartbeat     // its latest
	reportAt  time.Duration // when that came, or zero
}

// New returns a detector that watches nobody.
func New(timeout time.Duration) *Detector {
	return &Detector{timeout: timeout, peers: map[quorum.ServerID]*peer{}}
}

// Timeout is how long a peer must have sent nothing to be silent.
func (d *Detector) Timeout() time.Duration { return d.timeout }

// Interval is the time between heartbeats.
func (d *Detector) Interval() time.Duration { return d.timeout * 2 / 9 }

// Watch replaces the set of peers that are expected to send heartbeats.
func (d *Detector) Watch(ids []quorum.ServerID, now time.Duration) {
	for _, id := range ids {
		if !d.watches(id) {
			d.peer(id).countFrom = now
		}
	}
	d.watched = slices.Sorted(slices.Values(ids))
}

// Watched lists the watched peers in order. The caller must not change the list.
func (d *Detector) Watched() []quorum.ServerID { return d.watched }

func (d *Detector) watches(id quorum.ServerID) bool {
	_, found := slices.BinarySearch(d.watched, id)
	return found
}

func (d *Detector) peer(id quorum.ServerID) *peer {
	p := d.peers[id]
	if p == nil {
		p = &peer{}
		d.peers[id] = p
	}
	return p
}

// Heard notes that a message of any kind has come from id.
func (d *Detector) Heard(id quorum.ServerID, now time.Duration) {
	if p := d.peers[id]; p != nil {
		p.heardAt, p.askedAt = now, 0
	}
}

// Report notes the contents of a heartbeat that has just been Heard, and reports whether it newly accuses a peer that is silent here too.
func (d *Detector) Report(from quorum.ServerID, h Heartbeat) (news bool) {
	p := d.peers[from]
	if p == nil {
		return false
	}
	news = d.timeout > 0 && slices.ContainsFunc(h.Silent, func(id quorum.ServerID) bool {
		return d.Silence(id, p.heardAt) >= d.timeout && !slices.Contains(p.report.Silent, id)
	})
	p.report, p.reportAt = h, p.heardAt
	return news
}

// Probe reports whether it is time to ask id, which may not be watched, for a heartbeat.
func (d *Detector) Probe(id quorum.ServerID, now time.Duration) bool {
	p := d.peer(id)
	if p.probedAt != 0 && now-p.probedAt < d.Interval() {
		return false
	}
	p.probedAt, p.askedAt = now, cmp.Or(p.askedAt, now)
	return true
}

// Unanswered is how long id has sent nothing in spite of being probed.
func (d *Detector) Unanswered(id quorum.ServerID, now time.Duration) time.Duration {
	if p := d.peers[id]; p != nil && p.askedAt != 0 {
		return now - p.askedAt
	}
	return 0
}

// Prune forgets the peers that are neither watched nor being probed. It is called at each heartbeat.
func (d *Detector) Prune(now time.Duration) {
	d.longestSilence = 0
	for _, id := range d.watched {
		d.longestSilence = max(d.longestSilence, d.Silence(id, now))
	}
	for id, p := range d.peers {
		if !d.watches(id) && now-p.probedAt > 2*d.timeout {
			delete(d.peers, id)
		}
	}
}

// Excuse counts a watched peer's silence from now, as if it had just been heard.
func (d *Detector) Excuse(id quorum.ServerID, now time.Duration) { d.peer(id).countFrom = now }

// Abstain is for an observer that has just been stalled, and so may have its peers'
// heartbeats waiting unread. The stall doesn't count as anyone's silence. The time
// before it still does, or an overloaded server, which stalls often, would never act.
func (d *Detector) Abstain(stall, now time.Duration) {
	for _, id := range d.watched {
		p := d.peers[id]
		p.countFrom = min(now, max(p.heardAt, p.countFrom)+stall)
	}
	for _, p := range d.peers {
		if p.askedAt != 0 {
			p.askedAt = min(now, p.askedAt+stall)
		}
	}
}

// Silence is how long a watched peer has sent nothing. It is zero for any other.
func (d *Detector) Silence(id quorum.ServerID, now time.Duration) time.Duration {
	if !d.watches(id) {
		return 0
	}
	p := d.peers[id]
	return now - max(p.heardAt, p.countFrom)
}

// Quiet lists the watched peers that have sent nothing for at least that long.
func (d *Detector) Quiet(least, now time.Duration) (ids []quorum.ServerID) {
	for _, id := range d.watched {
		if d.Silence(id, now) >= least {
			ids = append(ids, id)
		}
	}
	return ids
}

// Responsive reports whether id has been heard lately. Usually that is within two
// heartbeats. But the longer some other peer has been silent, the less it takes to tell
// the two apart, so a verdict that overload has put off becomes easier to reach.
func (d *Detector) Responsive(id quorum.ServerID, now time.Duration) bool {
	p := d.peers[id]
	return p != nil && p.heardAt != 0 && now-p.heardAt < min(max(d.timeout, d.longestSilence)/2, timing.Stall)
}

// Outlived reports whether id has been heard since well after the silent peer last was.
func (d *Detector) Outlived(id, silent quorum.ServerID, now time.Duration) bool {
	return d.Responsive(id, now) && d.wellAfter(d.peers[id].heardAt, silent, now)
}

func (d *Detector) wellAfter(at time.Duration, silent quorum.ServerID, now time.Duration) bool {
	return at != 0 && now-at < max(d.timeout, d.Silence(silent, now))/2
}

// Stall is what id last said of its timers. It is current if that was well after the silent peer was last heard.
func (d *Detector) Stall(id, silent quorum.ServerID, now time.Duration) (stall time.Duration, current bool) {
	p := d.peers[id]
	if p == nil {
		return 0, false
	}
	return p.report.Stall, d.wellAfter(p.reportAt, silent, now)
}

// Available reports whether id is responsive, and has offered to stand in.
func (d *Detector) Available(id quorum.ServerID, now time.Duration) bool {
	return d.Responsive(id, now) && d.peers[id].report.Available
}

// Declines reports whether id is responsive, and has said that it would not stand in.
func (d *Detector) Declines(id quorum.ServerID, now time.Duration) bool {
	return d.Responsive(id, now) && d.peers[id].reportAt != 0 && !d.peers[id].report.Available
}

// Convicted reports whether a majority of c, self included, finds the member silent.
func (d *Detector) Convicted(c quorum.Config, self, member quorum.ServerID, now time.Duration) bool {
	return d.Silence(member, now) >= d.timeout && c.Majority(func(id quorum.ServerID) bool {
		return id == self || d.Accuses(id, member, now) || plant.Bug == "one member's word convicts another"
	})
}

// Accuses reports whether id is responsive, and finds the member silent.
func (d *Detector) Accuses(id, member quorum.ServerID, now time.Duration) bool {
	return slices.Contains(d.AccusedBy(id, now), member)
}

// AccusedBy lists the peers that id finds silent, if it is responsive itself. The caller must not change the list.
func (d *Detector) AccusedBy(id quorum.ServerID, now time.Duration) []quorum.ServerID {
	if !d.Responsive(id, now) {
		return nil
	}
	return d.peers[id].report.Silent
}
