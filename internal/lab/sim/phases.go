package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Limits on progress once faults have stopped, in true time.
const (
	bootstrapLimit = time.Minute
	handoverLimit  = time.Minute
	valueLimit     = 30 * time.Second // that a handover may hope for a value which no member can read
	callLimit      = 30 * time.Second
	// settleLimit allows for the longest wait of placement, and a full round of anti-entropy.
	settleLimit = 20 * time.Minute
)

// storm runs clients, handovers and faults all at once.
func (w *world) storm() {
	w.logf(nil, "THE STORM BEGINS")
	w.stormy = true
	for _, p := range w.running() {
		p.perturb()
	}
	for range w.mix.Clients {
		w.after(w.upTo(200*ms), w.client)
	}
	for range 3 * len(w.counters) {
		w.after(w.upTo(200*ms), w.updater)
	}
	w.startIndexers()
	w.startForger()
	w.startTraders()
	w.startCreators()
	w.repeat(w.mix.FaultGap, w.strike)
	w.repeat(100*ms, w.control)
	w.repeat(w.mix.HandoverGap/time.Duration(w.mix.Replicas), func(p *process) { w.provokeHandover(p, oneOf(w.dice, w.objects...).shard) })
	w.runFor(w.mix.Storm)
	w.stormy = false
}

// repeat does f to some server about every gap, while the storm lasts.
func (w *world) repeat(gap time.Duration, f func(*process)) {
	w.after(w.upTo(2*gap), func() {
		if !w.stormy {
			return
		}
		w.atOneOf(w.running(), f)
		w.repeat(gap, f)
	})
}

// healMajorities takes down as many servers as promise 4 allows, and heals the rest.
func (w *world) healMajorities() {
	w.logf(nil, "ONLY THE MAJORITIES ARE HEALED")
	w.mix.liftLimits()
	w.finishBootstrap()
	var keptDown []quorum.ServerID
	machines := slices.Clone(w.machines)
	w.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	for _, m := range machines {
		switch {
		case m.stale != nil || m.disk.lost:
			w.replace(m, "is one of two twins")
		case !w.bootstrapped && m.disk.clusterConfig.Started && !w.othersKnowClusterConfig(m):
			w.heal(m)
		case len(keptDown)+2 < len(w.machines) && w.canLose(append(keptDown, m.id)...) && w.regionsSurvive(append(keptDown, m.id)...): // a lone heir that restarts needs one peer
			keptDown, m.keptDown = append(keptDown, m.id), true
			w.stop(m)
		default:
			w.heal(m)
		}
	}
	w.grain = 50 * ms
	w.awaitHandovers()
	if w.canLose(keptDown...) && w.exposeOldDisks() {
		w.awaitHandovers()
	}
	for _, p := range w.running() { // if clocks are seconds apart, a write that waits out a stall of the storm's may end unknown
		if p.syncEnds > w.now+ms && (w.mix.Skew >= time.Second || w.mix.WildClock) {
			w.runFor(p.syncEnds - w.now)
		}
	}
	if w.mix.Walls != noClusterClock {
		w.setWallsRight()
		w.awaitTime()
	}
	w.overwriteLost()
	w.callEverywhere(opWrite, opRead, opScan)
	w.updateEverywhere()
	w.tradeEverywhere()
	w.useForgedObject()
	w.indexEverywhere()
}

func (w *world) awaitHandovers() {
	w.runFor(200 * ms) // a write sent to a server that has just gone is rightly unknown
	for end := w.now + handoverLimit; w.unfinishedHandover() != ""; w.runFor(100 * ms) {
		if w.now >= end+time.Duration(len(w.waitedForValue))*valueLimit {
			w.failf("no progress: after %v, %s", handoverLimit, w.unfinishedHandover())
		}
	}
}

// exposeOldDisks has each disk that has gone back meet every server, and reports whether one was refused.
// That stops its server, which is therefore not healthy, even if it has caught up and no member objects to it.
func (w *world) exposeOldDisks() (refused bool) {
	for _, p := range w.running() {
		for _, peer := range w.running() {
			if p.disk.old && peer != p && !p.dead && !slices.Contains(p.met, peer) {
				w.handshake(peer, p)
				refused = refused || p.dead || peer.dead
			}
		}
	}
	return refused
}

func (w *world) heal(m *machine) {
	m.keptDown = false
	clear(m.routes)
	if m.proc != nil && m.proc.restarting {
		w.stop(m)
	}
	w.start(m)
	if p := m.proc; p != nil {
		p.noiseSeed, p.liedUntil, p.unconfirmed = 0, 0, unconfirmed{}
		p.setClock(16, 0)
		p.resume()
		p.run(func() {})
	}
}

func (w *world) unfinishedHandover() string {
	for _, p := range w.running() {
		if !p.node.Status().Ready() {
			return fmt.Sprintf("%v is not ready", p)
		}
		for s, t := range w.chains {
			newest := quorum.View{Current: t.configs[len(t.configs)-1]}
			if r := p.disk.records[s]; r.View.Epoch() != newest.Epoch() || r.Consent != nil || r.Proposal != nil {
				return fmt.Sprintf("%v has not finished a handover of shard %d", p, s)
			}
		}
	}
	return ""
}

// callEverywhere requires one operation of each kind on each object to succeed.
func (w *world) callEverywhere(kinds ...opKind) {
	var calls []*call
	procs := w.readyServers()
	for _, o := range w.objects {
		for _, kind := range kinds {
			if len(procs) > 0 && (kind != opWrite || w.chance(500)) { // leave some objects as the storm left them
				calls = append(calls, w.call(oneOf(w.dice, procs...), kind, o, callLimit, nil))
			}
		}
	}
	w.awaitDone(2*callLimit, slices.Clone(w.open), func() bool { return len(w.open) == 0 })
	for _, c := range calls {
		if c.status != register.OK {
			w.failf("no progress: %v fails with a majority healthy", c)
		}
	}
}

// healAll brings every server back, and waits for the cluster to come to rest.
func (w *world) healAll() {
	w.logf(nil, "EVERYTHING IS HEALED")
	for _, m := range w.machines {
		w.heal(m)
	}
	w.grain = 500 * ms
	w.await(handoverLimit, w.unfinishedHandover)
	if w.mix.Walls != noClusterClock {
		w.awaitTime()
	}
	w.overwriteLost()
	w.createSpaces()
	w.grain = 1500 * ms
	w.await(settleLimit, w.unrepaired)
	w.await(settleLimit, w.wrongReplicas)
	w.await(settleLimit, w.unsettled)
	w.await(settleLimit, w.differentDigestKeys)
	w.grain = 100 * ms
	w.callEverywhere(opRead)
	w.auditEverywhere()
	w.await(handoverLimit, w.unsweptLog)
	w.await(handoverLimit, w.overdueExpiry)
	w.grain = 500 * ms
	w.awaitQuiet()
}
