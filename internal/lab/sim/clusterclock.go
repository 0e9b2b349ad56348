package sim

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// In most seeds the cluster clock is just the true time with an error. In the others each process runs package clock, as
// packages mesh and server do. wallclocks.go has the faults of those seeds, and expiry_oracle.go their checks.

// hasClusterClock chooses those seeds. All of them have counters.
func hasClusterClock(seed uint64) bool { return seed%(5*updateSeeds) == 2*updateSeeds }

// timekeeper is a process's cluster clock. Its timer is not the node's, which may run at any pace.
type timekeeper struct {
	*clock.Clock
	zero     time.Duration // the true time at which the timer read zero
	views    uint64        // how many the clock has been told of
	peers    []*process    // whose readings it has
	dialer   clock.Dialer
	pingedAt time.Duration

	savedSecond    time.Duration
	savedProposals uint64
}

func (p *process) timer() time.Duration { return p.w.now - p.keeper.zero }

// openClock comes before the node, which reads the time as it is restored.
func (p *process) openClock() {
	w := p.w
	p.keeper = &timekeeper{zero: w.now - 1}
	p.keeper.Clock = clock.New(func() time.Duration { return w.epoch + p.keeper.zero + p.wallError }, p.disk.clock, p.timer())
	p.keeper.SetVoters(clock.NewVoters(p.id, nil), p.timer())
}

// clusterClock is for reading the time.
func (p *process) clusterClock() *clock.Clock {
	if !p.paused() { // the simulator's own look at a paused process is no sign of life
		p.keeper.CheckGap(p.timer())
	}
	return p.keeper.Clock
}

// pulse shows the clock that the process is running, between one beat and the next.
func (p *process) pulse() { p.run(func() { p.keeper.Beat(p.timer()) }) }

// beat is the clock's periodic work.
func (p *process) beat() {
	w, k := p.w, p.keeper
	if views := p.node.Status().ClockChanges(); views != k.views {
		k.views = views
		voting, others := p.node.Status().ClockViews()
		k.SetVoters(clock.NewVoters(p.id, voting, others...).At(p.node.Status().ClockSites()), p.timer())
	}
	k.Beat(p.timer())
	k.peers = slices.DeleteFunc(k.peers, func(peer *process) bool {
		closed := (peer.dead || w.isCut(p.machine, peer.machine)) && w.chance(500)
		if closed {
			k.Forget(peer.id)
		}
		return closed
	})
	wanted := k.dialer.Next(k.Wants(), func(id quorum.ServerID) bool { return w.listener(id) != nil })
	if len(wanted) > 0 || w.stormy || w.now-k.pingedAt > 5*time.Second {
		k.pingedAt = w.now
		for _, peer := range w.running() {
			if peer.id != p.id && (slices.Contains(p.met, peer) || slices.Contains(wanted, peer.id) || !k.Confirmed && w.chance(200)) {
				p.ping(peer)
			}
		}
	}
	p.saveClock()
	w.checkClocks(p)
	gap := timing.IdleTick
	if !k.Confirmed {
		gap = timing.SlowPoll
	}
	for d := clock.BeatEvery; d < gap; d += clock.BeatEvery {
		w.after(d, p.pulse)
	}
	w.after(gap, func() { p.run(p.beat) })
}

// ping opens the link if need be.
func (p *process) ping(peer *process) {
	w, sent := p.w, p.timer()
	carry := func(from, to *process, arrive func()) {
		if r := from.route(to.id); !w.isCut(from.machine, to.machine) || r.holds {
			w.after(w.transit(r), func() { to.run(arrive) })
		}
	}
	carry(p, peer, func() {
		if !slices.Contains(peer.met, p) {
			w.handshake(p, peer)
			return
		}
		reading := peer.keeper.Read(peer.timer())
		carry(peer, p, func() {
			if !peer.dead { // or the link has closed, and the next may be open
				p.observe(peer, reading, p.timer()-sent)
			}
		})
	})
}

func (p *process) observe(peer *process, r clock.Reading, trip time.Duration) {
	k := p.keeper
	k.peers = append(slices.DeleteFunc(k.peers, func(q *process) bool { return q.id == peer.id }), peer)
	k.Observe(peer.id, r, p.timer(), 0, trip)
	p.saveClock()
	p.w.checkClocks(p)
}

// stamp is as old as a link's may be.
func (p *process) stamp() time.Duration {
	if p.keeper == nil || !p.TimeConfirmed() {
		return 0
	}
	return p.keeper.At(p.timer()) - clock.StampEvery
}

func (p *process) hearStamp(k *packet) {
	if k.stamp != 0 {
		p.keeper.HearStamp(k.from.id, k.stamp, p.timer())
	}
}

func (p *process) TimeOvertaken() uint64 {
	if p.keeper == nil {
		return 0
	}
	return uint64(p.keeper.Overtaken.Microseconds())
}

// saveClock saves whole seconds.
func (p *process) saveClock() {
	k := p.keeper
	second := k.At(p.timer()).Truncate(time.Second)
	if !p.node.Status().Ready() || second == k.savedSecond && k.Proposals == k.savedProposals {
		return
	}
	saved, ok := k.ToSave(p.timer())
	if k.savedSecond, k.savedProposals = second, k.Proposals; !ok {
		return
	}
	saved.Time = saved.Time.Truncate(time.Second)
	proposals, proposing := k.Proposals, !k.Confirmed
	p.w.markIf(saved.Led, "saved a lead")
	p.write(change{what: "the clock", apply: func() {
		if p.disk.clock = saved; proposing {
			p.w.after(0, func() { p.run(func() { k.NoteSaved(proposals, p.timer()) }) })
		}
	}})
}
