package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// route is one direction between two machines.
type route struct {
	calm            time.Duration // its latency outside the storm, if a scene has set one
	latency         time.Duration // zero until it is first used
	cutUntil        time.Duration
	dropValuesUntil time.Duration // it loses only messages that could carry a value, and so looks healthy
	suspect         bool          // if a scene sets it, pings on this route go unanswered
	holds           bool          // the cut keeps messages for later, as TCP would, instead of losing them
}

func (m *machine) route(to quorum.ServerID) *route {
	for int(to) >= len(m.routes) {
		m.routes = append(m.routes, route{})
	}
	return &m.routes[to]
}

func (w *world) cut(from, to *machine, d time.Duration, holds bool) {
	r := from.route(to.id)
	r.cutUntil, r.holds = max(r.cutUntil, w.now+d), holds
}

func (w *world) dropValues(from, to *machine, d time.Duration) {
	from.route(to.id).dropValuesUntil = w.now + d
}

func carriesValues(e node.Envelope) bool {
	switch e.Body.(type) {
	case *register.Message, *reconfig.Values:
		return true
	}
	return false
}

func (w *world) isCut(from, to *machine) bool { return from.route(to.id).cutUntil > w.now }

func (w *world) latency(r *route) time.Duration {
	if !w.stormy {
		return cmp.Or(r.calm, calmLatency)
	}
	if r.latency == 0 {
		r.latency = 1 + w.upTo(w.mix.Latency>>w.IntN(3))
	}
	return r.latency
}

const calmLatency = 5 * ms

// links are the processes that this one has shaken hands with.
type links struct {
	receiving *packet // the latest
	received  map[claim]bool
	met       []*process
	// seen is the furthest that the process has seen each peer's disk get. The
	// simulator keeps its own, so as not to take the ledger's word for it.
	seen rollback.Ledger
}

// packet is an envelope in flight. One without a body only opens a link.
type packet struct {
	from     *process
	to       quorum.ServerID
	progress uint64
	side     rollback.Side // of which the sender has told, ahead of this
	stamp    time.Duration // the sender's confirmed time, if it runs the cluster clock; or zero
	node.Envelope
}

func (p *process) Connect(to quorum.ServerID) { p.Send(to, node.Envelope{}) }

func (p *process) Send(to quorum.ServerID, e node.Envelope) bool {
	w := p.w
	if p.dead {
		return false
	}
	e.Body = mapValues(e.Body, register.Value.Clone)
	w.checkSend(p, to, e)
	r, k := p.route(to), &packet{p, to, p.progress, p.node.Status().Side(), p.stamp(), e}
	cut := r.cutUntil > w.now
	if (cut || w.listener(to) == nil) && w.chance(300) {
		w.logPacket(k, "not sent")
		return false
	}
	loses, delay := w.targetMessage(k)
	if !loses && delay == 0 {
		loses, delay = w.selectiveFault(k)
	}
	if loses || w.keepsFromRelease(k) || w.losesPledge(k) || w.loses != nil && w.loses(k) || r.dropValuesUntil > w.now && carriesValues(e) || cut && !r.holds {
		w.logPacket(k, "lost")
		return true
	}
	if w.stormy && w.chance(w.mix.Loss) {
		w.lose(k, r)
		return true
	}
	if !w.holdBack(k) {
		w.after(delay+w.transit(r), func() { w.deliver(k) })
	}
	return true
}

// lose loses a message. Half of the offers get as far as a server that has no room for them.
func (w *world) lose(k *packet, r *route) {
	w.logPacket(k, "lost")
	if m, ok := k.Body.(*register.Message); !ok || m.Kind != register.Offer || m.Round%2 == 0 {
		return
	}
	w.after(w.latency(r), func() {
		if p := w.listener(k.to); p != nil && slices.Contains(p.met, k.from) {
			w.mark("offer dropped for lack of room")
			p.run(func() { p.node.Drop(k.from.id, k.Envelope) })
		}
	})
}

// selectiveFault loses or delays one kind of message on one route. A cut stops
// everything, but the worst races need more precise faults: a copy that misses values
// while its handover goes ahead, or an answer that is slow while news of a view is
// fast.
func (w *world) selectiveFault(k *packet) (loses bool, delay time.Duration) {
	if !w.stormy || w.mix.Selective == 0 {
		return false, 0
	}
	kind, odds := uint64(0), w.mix.Selective/4
	switch m := k.Body.(type) {
	case *register.Message:
		kind, odds = uint64(m.Kind), w.mix.Selective
		if u, ok := m.Payload.(*update.Message); ok {
			kind = 16 + uint64(u.Kind)
		}
	case reconfig.Message:
		kind = 32 + kindNumbers[m.Kind()]
	}
	from := k.from.id
	if w.mix.SelectiveAll {
		from = 0
	}
	h := quorum.Mix(w.seed<<32 + uint64(from)<<24 + uint64(k.to)<<16 + kind<<8 + uint64(w.now/w.mix.SelectiveFor))
	if perMille(h%1000) >= odds {
		return false, 0
	}
	return h>>32&1 == 0, w.upTo(20 * w.mix.Latency)
}

func (w *world) transit(r *route) time.Duration {
	d := w.latency(r)
	switch {
	case !w.stormy:
		return d
	case w.chance(w.mix.LongDelay):
		return w.upTo(w.mix.Storm)
	case w.chance(w.mix.Straggle):
		d += w.spell(30 * w.mix.Latency)
	}
	return max(0, r.cutUntil-w.now) + d + w.upTo(d/2)
}

// listener is the process that answers to id just now. Twins take turns.
func (w *world) listener(id quorum.ServerID) (p *process) {
	for _, m := range w.machines {
		if m.id == id && m.proc != nil && (p == nil || w.chance(500)) {
			p = m.proc
		}
	}
	return p
}

func (w *world) deliver(k *packet) {
	p := w.listener(k.to)
	if p == nil {
		w.logPacket(k, "lost")
		return
	}
	p.run(func() {
		switch {
		case w.outlivesItsEra(k):
			w.logPacket(k, "lost")
		case !slices.Contains(p.met, k.from) && !w.handshake(k.from, p):
			w.logPacket(k, "no link")
		case !p.node.Follows(k.side.Recoveries) && !p.greetAgain(k):
			w.logPacket(k, "from a rival")
		case !p.noteProgress(k):
			w.logPacket(k, "from an earlier start")
			w.mark("message from an earlier start")
			p.met = slices.DeleteFunc(p.met, func(q *process) bool { return q == k.from })
		case k.Body != nil:
			w.logPacket(k, "")
			w.markDelivery(p, k)
			p.receiving = k
			p.noteClaim(k)
			p.receive(k)
		}
	})
}

// handshake opens a link, if each end admits the other. One that is refused
// retires its disk, and comes back as a new server, unless it has caught up and is needed.
func (w *world) handshake(a, b *process) bool {
	if a.dead || a.paused() || w.isCut(a.machine, b.machine) || w.isCut(b.machine, a.machine) {
		return false
	}
	ends := [2][2]*process{{a, b}, {b, a}}
	if here, there := b.node.Meet(a.id, a.node.Status().Side()), a.node.Meet(b.id, b.node.Status().Side()); !here || !there {
		return false
	}
	for _, e := range ends {
		if p, peer := e[0], e[1]; !p.admit(peer) {
			if w.mark("disk refused"); peer.stale != nil || !peer.node.OutlastsRefusal(p.id, peer.lineage, p.node.Status().Seen(peer.id)) {
				w.replace(peer.machine, "is refused by "+p.String())
			}
			return false
		}
	}
	for _, e := range ends {
		p, peer := e[0], e[1]
		if !slices.Contains(p.met, peer) {
			p.met = append(p.met, peer)
		}
		p.node.Follow(peer.node.Status().Side().Recoveries)
		p.noteDiskCheck(peer.id)
		p.noteAdmission(peer.id)
		p.node.DiskCheckedBy(peer.id)
		if p.keeper != nil { // so no message comes before a reading
			p.observe(peer, peer.keeper.Read(peer.timer()), 0)
		}
	}
	return true
}

// greetAgain is the handshake on an open link that precedes the news of a recovery. It reports whether the link stays open.
func (p *process) greetAgain(k *packet) bool {
	if p.node.Meet(k.from.id, k.side) {
		p.node.Follow(k.side.Recoveries)
		return true
	}
	p.met = slices.DeleteFunc(p.met, func(q *process) bool { return q == k.from })
	k.from.met = slices.DeleteFunc(k.from.met, func(q *process) bool { return q == p })
	return false
}

func (p *process) Linked() []quorum.ServerID {
	ids := make([]quorum.ServerID, 0, len(p.met))
	for _, peer := range p.met {
		if !peer.dead {
			ids = append(ids, peer.id)
		}
	}
	return ids
}
