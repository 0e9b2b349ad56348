package outside

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of proto/client.proto.
const (
	opUpdate  = 11
	actionAdd = 3
)

// TestReplayedAttemptsTakeEffectOnce copies the bytes of each attempt at a write, to its own
// connection and to others: at once, and again after the object has been read and overwritten.
// The history has only the originals, so a copy must change nothing, even if its original was
// refused. With -long it runs beside the usual load, while servers fail.
func TestReplayedAttemptsTakeEffectOnce(t *testing.T) {
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		if !*long && sh.seed != *first {
			t.Skip("needs -long")
		}
		sh.shards = 2
		c := startCluster(t, evidence(t), sh)
		if !*long {
			l := &load{t: t, site: c.site, record: newRecord(), prefix: "outside/"}
			l.running, l.stop = context.WithCancel(t.Context())
			replays := l.startReplays()
			c.await("fifty writes to be replayed", func() bool { return replays.replayed.Load() >= 50 })
			l.halt()
			for _, v := range append(append(check(l.record), checkPutVersions(l.record)...), replays.check()...) {
				t.Error(v)
			}
			return
		}
		l := startLoad(t, c.site)
		l.startAtomics()
		replays := l.startReplays()
		storm := newChaos(c, l)
		storm.run(r, only("pause", "slow", "isolate", "kill", "restart", "drain"), *duration)
		storm.finish(l)
		for _, v := range replays.check() {
			t.Error(v)
		}
	})
}

// replays is the part of a load whose attempts are sent more than once.
type replays struct {
	*load
	replayed atomic.Int64 // writes that succeeded, and were sent again after an overwrite

	noting sync.Mutex
	adds   []step
}

func (l *load) startReplays() *replays {
	p := &replays{load: l}
	for room := range 4 {
		var turns atomic.Int64
		current := func() string { return fmt.Sprintf("%sreplayed/%d/%d", l.prefix, room, turns.Load()/opsPerRoom) }
		for range 1 + room%2 { // an object is quiet after a replay, or has a rival
			p.start(func(d *replayer) {
				p.overwriteAndReplay(d, anyOf([]kind{put, put, put, del}), anyOf([]kind{put, put, del}), current())
				turns.Add(4)
			})
		}
		p.start(func(d *replayer) { p.overwriteAndReplay(d, put, put, l.hot(room%hotObjects)) })
		p.start(p.add)
	}
	return p
}

func (p *replays) start(act func(*replayer)) {
	p.clients.Go(func() {
		d := &replayer{socketDriver: &socketDriver{site: p.site, forge: firstAttempt}, other: &socketDriver{site: p.site}}
		defer d.other.Close()
		defer d.Close()
		for rest(p.running, rand.N(20*time.Millisecond)) {
			if d.ready(soon(p.t, 2*time.Second)) {
				act(d)
			}
		}
	})
}

func (p *replays) overwriteAndReplay(d *replayer, first, second kind, name string) {
	original := p.do(d, first, name)
	frame := d.sent
	p.do(d, get, name)
	p.do(d, second, name)
	rest(p.running, rand.N(anyOf([]time.Duration{time.Millisecond, time.Millisecond, 100 * time.Millisecond, 2 * time.Second})))
	if d.replay(frame) && original.outcome == ok {
		p.replayed.Add(1)
	}
	rest(p.running, rand.N(100*time.Millisecond))
	p.do(d, get, name)
}

func (p *replays) add(d *replayer) {
	s := step{op: op{name: "replayed/" + p.prefix, kind: add, outcome: unknown, driver: "websocket", start: p.now()}, delta: 1}
	request := withBytes(withNumber(nil, 2, opUpdate), 3, []byte(s.name))
	request = withBytes(request, 30, withNumber(withNumber(nil, 1, actionAdd), 4, protowire.EncodeZigZag(s.delta)))
	ctx := soon(p.t, 2*time.Second)
	r, err := d.exchange(ctx, slices.Concat(request, firstAttempt(), d.binding()))
	if s.end = p.now(); err != nil || r.goodbye || ctx.Err() != nil {
		d.Close()
	} else if r.code == codeOK {
		s.outcome, s.value = ok, number(r.value)
	} else if r.code == codeUnavailable {
		s.outcome = refused
	}
	d.replay(d.sent)
	p.noting.Lock()
	defer p.noting.Unlock()
	p.adds = append(p.adds, s)
}

func (p *replays) check() []violation {
	p.t.Logf("%d puts and deletes were replayed after an overwrite, and %d adds", p.replayed.Load(), len(p.adds))
	if p.replayed.Load() == 0 || !slices.ContainsFunc(p.adds, func(s step) bool { return s.outcome == ok }) {
		p.t.Error("no original succeeded, which shows nothing")
	}
	return checkCounter(p.adds)
}

// firstAttempt is field 12 of a request, with a new id.
func firstAttempt() []byte {
	fields := withBytes(nil, 1, []byte(cryptorand.Text()[:16]))
	fields = protowire.AppendFixed64(protowire.AppendTag(fields, 2, protowire.Fixed64Type), clockIn(0))
	until := clockIn(anyOf([]time.Duration{500 * time.Millisecond, 2 * time.Second, 5 * time.Second}))
	return withBytes(nil, 12, protowire.AppendFixed64(protowire.AppendTag(fields, 4, protowire.Fixed64Type), until))
}

// replayer is a WebSocket client behind a proxy that duplicates frames.
type replayer struct {
	*socketDriver
	other *socketDriver // to any server; its answers are ignored
	sent  []byte        // the latest frame
}

// ready opens both connections, if they are not open.
func (d *replayer) ready(ctx context.Context) bool {
	if d.other.conn == nil {
		if d.other.connect(ctx) != nil {
			d.other.Close()
			return false
		}
		go io.Copy(io.Discard, d.other.conn)
	}
	if d.conn == nil {
		if d.connect(ctx) != nil {
			d.Close()
			return false
		}
		d.conn = duplicator{d.conn, d}
	}
	return true
}

// replay sends a frame again on either connection, and reports whether it went.
func (d *replayer) replay(frame []byte) bool {
	if own, open := d.conn.(duplicator); open && rand.IntN(2) == 0 {
		return send(own.Conn, frame)
	}
	if !send(d.other.conn, frame) {
		d.other.Close()
	}
	return d.other.conn != nil
}

// send gives up on a connection whose server doesn't read, as a frozen one may not.
func send(conn net.Conn, frame []byte) bool {
	if conn == nil {
		return false
	}
	defer time.AfterFunc(time.Second, func() { conn.Close() }).Stop()
	_, err := conn.Write(frame)
	return err == nil
}

// duplicator remembers each frame, and sends a third of them twice. The copy may go first.
type duplicator struct {
	net.Conn
	*replayer
}

func (c duplicator) Close() error { return c.Conn.Close() }

func (c duplicator) Write(frame []byte) (int, error) {
	if c.sent = slices.Clone(frame); rand.IntN(3) == 0 {
		c.replay(frame)
	}
	return c.Conn.Write(frame)
}
