package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

// receiver is the reading half of a link.
type receiver struct {
	l        *link
	m        *Mesh
	from     *Hello // replaced, never changed, as the handler may keep it
	progress uint64
	readAt   time.Duration
	frames   [][]byte
}

func newReceiver(l *link, from Hello) *receiver { return &receiver{l: l, m: l.p.m, from: &from} }

// readAll returns nil once the peer has said bye.
func (r *receiver) readAll() error {
	buffer := valueReadBuffer
	if r.l.lane == LaneTag {
		buffer = tagReadBuffer
	}
	in := frame.NewReader(r, buffer)
	if copyFrame := r.m.cfg.CopyFrame; copyFrame != nil {
		in.Copy = func(kind frame.Kind, payload []byte) []byte {
			if kind != kindData {
				return nil
			}
			return copyFrame(payload)
		}
	}
	for {
		kind, payload, err := in.Next()
		switch {
		case err != nil:
			return err
		case kind == kindData:
			r.frames = append(r.frames, payload)
		case kind == kindBye:
			r.bye()
			return nil
		default:
			if err := r.control(kind, payload); err != nil {
				return err
			}
		}
		if !in.Ready() {
			r.deliver()
		}
	}
}

// Read reads from the socket. Any bytes count as hearing from the peer, as a
// large frame may take a while.
func (r *receiver) Read(b []byte) (int, error) {
	l, p := r.l, r.l.p
	l.receiving.Store(false)
	n, err := l.conn.Read(b)
	if cut := r.m.network.Reach(l.ctx, p.id); cut != nil {
		return 0, cut
	}
	if n == 0 {
		return 0, err
	}
	l.receiving.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.closed {
		return 0, io.ErrClosedPipe
	}
	r.readAt = r.m.now()
	if r.m.sleptSince(l.openedAt, r.readAt) {
		return 0, errSlept // the frames that piled up in the socket describe views that are long gone
	}
	l.heardAt = r.readAt
	p.heard()
	return n, err
}

func (r *receiver) deliver() {
	if p := r.l.p; len(r.frames) > 0 {
		p.mu.Lock()
		p.lanes[r.l.lane].usedAt = r.readAt
		p.mu.Unlock()
	}
	r.m.cfg.Handler.Receive(r.from, r.progress, r.frames)
	clear(r.frames)
	r.frames = r.frames[:0]
}

func (r *receiver) bye() {
	l := r.l
	r.deliver()
	close(l.drained)
	l.receiving.Store(false)
	l.p.mu.Lock()
	defer l.p.mu.Unlock()
	l.byeRead = true
	l.retire(r.m.now())
}

func (r *receiver) control(kind frame.Kind, payload []byte) error {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(payload[8*i:]) }
	switch {
	case kind == kindProgress && len(payload) == 8:
		r.progress = number(0)
	case kind == kindPing && len(payload) == 8:
		r.ping(number(0))
	case kind == kindPong && len(payload) == 32:
		r.pong(time.Duration(number(0)), time.Duration(number(1)), clockReading{time.Duration(number(2)), time.Duration(number(3))})
	case kind == kindFollow && len(payload) == 8:
		r.follow(number(0))
	case kind == kindGreeting:
		r.deliver() // under the Hello that they were sent with
		return r.greeted(payload)
	default:
		return fmt.Errorf("%w: kind %d with %d bytes", frame.ErrDamaged, kind, len(payload))
	}
	return nil
}

// ping notes that a pong is owed. On a busy link the pong waits to be piggybacked on
// the next frame.
func (r *receiver) ping(stamp uint64) {
	l := r.l
	l.p.mu.Lock()
	defer l.p.mu.Unlock()
	l.inbound.add(time.Duration(stamp), r.readAt)
	l.owed = ping{pending: true, stamp: stamp, arrivedAt: r.readAt}
	if r.readAt-l.p.lanes[l.lane].usedAt > busyPing {
		l.pingAndPong(r.m.now())
	} else {
		r.m.tickBy(r.readAt)
	}
}

// pong measures the round trip. Only the tag lane's is used, as the others'
// includes their queues.
func (r *receiver) pong(sentAt, held time.Duration, theirs clockReading) {
	p := r.l.p
	rtt := r.readAt - sentAt - held
	p.mu.Lock()
	defer p.mu.Unlock()
	r.l.unansweredAt = 0
	if r.l.lane != LaneTag || rtt <= 0 || held < 0 || r.m.pausedSince(sentAt, r.readAt) {
		return
	}
	p.backoff = 0 // only now, so that a link that opens and breaks at once still backs off
	p.samples.add(rtt)
	p.measured.store(p.samples.rtt, p.samples.spread)
	var lag time.Duration
	if p.samples.deviant {
		lag = rtt
		r.m.tickBy(r.readAt)
	}
	p.lag.Store(int64(lag))
	region := p.region.Load()
	region.blend(&p.samples)
	if least := region.leastOneWay(&p.samples); !r.l.closed {
		r.m.clock.observe(p.id, theirs, r.readAt, least, rtt-least)
	}
}

// follow keeps a lane's frames in order when the peer moves the lane to this link. It
// waits until the previous link has delivered everything.
func (r *receiver) follow(id uint64) {
	var previous *link
	r.l.p.mu.Lock()
	for _, other := range r.l.p.links {
		if other.id == id && other != r.l {
			previous = other
		}
	}
	r.l.p.mu.Unlock()
	if previous == nil {
		return
	}
	r.l.receiving.Store(false) // now we are waiting for the peer
	select {
	case <-previous.drained:
	case <-previous.ctx.Done():
	case <-r.l.ctx.Done():
	}
	r.l.receiving.Store(true)
}

// greeted takes a step of a handshake on a link that is already open.
func (r *receiver) greeted(payload []byte) error {
	l, m := r.l, r.m
	theirs, err := parseGreeting(payload)
	if err != nil {
		return err
	}
	if theirs.Hello.ID != r.from.ID || theirs.Hello.Lineage.Running().Boot != l.boot.Boot {
		return errors.New("the peer changed its identity")
	}
	reply, err := m.respond(theirs)
	if theirs.Step != stepVerdict {
		l.p.mu.Lock()
		reply.Hello.Cluster = m.cluster.Load() // under the lock, so that it cannot undo a later greetAgain
		l.enqueue(kindGreeting, reply.encode(), nil, m.now())
		l.p.mu.Unlock()
	}
	if err != nil {
		return r.refuse(err, theirs.Step)
	}
	r.from = &theirs.Hello
	if theirs.Step != stepHello {
		m.cfg.Handler.Admitted(theirs.Hello)
	}
	return nil
}

// refuse delivers nothing more, but lets our verdict get out before the link goes.
func (r *receiver) refuse(why error, at step) error {
	l := r.l
	if at != stepVerdict {
		l.p.mu.Lock()
		l.retire(r.m.now())
		wait := l.lastDue - r.m.now() + l.p.timeout()
		l.p.mu.Unlock()
		_ = r.m.network.Sleep(l.ctx, wait)
	}
	return why
}

// greetAgain starts a handshake on an open link. It needs p.mu.
func (l *link) greetAgain() {
	m := l.p.m
	l.enqueue(kindGreeting, m.greeting(stepHello).encode(), nil, m.now())
}
