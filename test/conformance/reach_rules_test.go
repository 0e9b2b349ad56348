package conformance

import (
	"cmp"
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// regionThatServesNothing has servers that welcome clients and hold their calls. Like those that are cut off, they stop advising other regions.
func regionThatServesNothing(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a", "a", "a", "a", "b")
	d := l.start(t).connect(fakes[0].target(l))
	for _, f := range fakes[:5] {
		f.ranking.Store(new((*f.ranking.Load())[:5]))
	}
	fakes[0].helloInUse().push(&pb.Response{Advice: fakes[0].advice()})
	c := d.send("get", ball)
	fakes[5].next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok", value("1"))
}

// frozenBehindBalancer has a balancer that deals a frozen server until two connections are waiting there. The servers' own addresses are out of reach.
func frozenBehindBalancer(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	balancer := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { balancer.Close() })
	for _, f := range fakes {
		f.ranking.Store(&[]*pb.Server{{Id: "hidden", Region: "a", Address: "127.0.0.1:1", Http: "127.0.0.1:1"}})
	}
	deal := func(near net.Conn, f *fake) {
		defer near.Close()
		address := f.self.Address
		if l.webSocket {
			address = f.self.Http
		}
		if far, err := net.Dial("tcp", address); err == nil {
			defer far.Close()
			go io.Copy(near, far)
			io.Copy(far, near)
		}
	}
	var unanswered atomic.Int32
	go func() {
		for near, err := balancer.Accept(); err == nil; near, err = balancer.Accept() {
			switch {
			case !fakes[0].silent.Load():
				go deal(near, fakes[0])
			case unanswered.Load() >= 2:
				go deal(near, fakes[1])
			default:
				unanswered.Add(1)
				go func() {
					defer near.Close()
					io.Copy(io.Discard, near)
					unanswered.Add(-1)
				}()
			}
		}
	}()
	address := balancer.Addr().String()
	d := l.start(t).connect((&fake{scheme: "http://", self: &pb.Server{Address: address, Http: address}}).target(l))
	fakes[0].silent.Store(true)
	c := d.send("get", ball)
	fakes[1].next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok", value("1"))
}

// connectAndHangLookups connects by a list in a file, and then swaps that for a pipe that nobody writes to.
func connectAndHangLookups(t *testing.T, l *language, target, timeout string) *driver {
	dir := t.TempDir()
	list, d := filepath.Join(dir, "list"), l.start(t)
	check(t, os.WriteFile(list, []byte(target), 0o600))
	d.do("connect", "target=file:"+list, timeout)
	check(t, run(dir, "mkfifo", "pipe"))
	check(t, os.Rename(filepath.Join(dir, "pipe"), list))
	return d
}

// The client comes in by an address that its server doesn't advertise. The call has no more time than a whole lookup.
func failoverBesideHungLookup(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	target := fakes[0].target(l)
	fakes[0].self.Address, fakes[0].self.Http = "127.0.0.1:1", "127.0.0.1:1"
	c := connectAndHangLookups(t, l, target, "timeout=5000").send("get", ball)
	fakes[0].next(pb.Op_OP_GET).conn.Close()
	fakes[1].answerAll(func(request) *pb.Response { return found("1", 1) })
	c.want("ok", value("1"))
}

func escapeBesideHungLookup(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a", "a", "a", "a", "b")
	c := connectAndHangLookups(t, l, fakes[0].target(l), "timeout=30000").send("get", ball)
	fakes[5].answerAll(func(request) *pb.Response { return found("1", 1) })
	c.want("ok", value("1"))
}

// The servers of a cut-off region refuse each call a little before its time is up. Calls have 300 ms, or are cancelled after that long.
func hastyCallsLeaveTheirRegion(cancels bool) func(*testing.T, *language) {
	return func(t *testing.T, l *language) {
		fakes := newFakes(t, nil, "a", "a", "a", "b")
		for _, f := range fakes[:3] {
			f.handleAll(func(r request) {
				time.AfterFunc(time.Duration(cmp.Or(r.TimeoutMs, 5000))*time.Millisecond*3/4, func() { r.reply(unavailable()) })
			})
		}
		fakes[3].answerAll(func(request) *pb.Response { return found("1", 1) })
		d, timeout := l.start(t), "timeout=300"
		if cancels {
			timeout = "timeout=20000"
		}
		eventually(t, "the client has connected", func() bool { return d.send("connect", "target="+fakes[0].target(l), timeout).next().status == "ok" })
		calls := 0
		eventually(t, "a call succeeds", func() bool {
			if calls++; calls > 50 { // which take 15 s
				t.Fatal("the client has stayed in its region")
			}
			c := d.send("put", "name="+rand.Text(), value("1"))
			defer func(next time.Time) { time.Sleep(time.Until(next)) }(time.Now().Add(300 * time.Millisecond))
			if cancels {
				time.Sleep(300 * time.Millisecond)
				d.send("cancel", "id="+c.id).next()
			}
			return c.next().status == "ok"
		})
	}
}

// The servers' own addresses are out of reach, so only the last lookup tells of another.
func fleeBesideHungLookup(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	target := fakes[0].target(l) + "," + fakes[1].target(l)
	for i, address := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
		fakes[i].self.Address, fakes[i].self.Http = address, address
	}
	fakes[1].silent.Store(true)
	d := connectAndHangLookups(t, l, target, "timeout=20000")
	hello, advice := fakes[0].helloInUse(), fakes[0].advice()
	fakes[0].silent.Store(true)
	fakes[1].silent.Store(false)
	advice.Impaired = true
	hello.push(&pb.Response{Advice: advice})
	eventually(t, "the client has moved", func() bool { return d.do("server").Get("id") == fakes[1].self.Id })
}

// The client's target names only the server that fails second. The first has merely lost its connection.
func returnsToAServerThatWasLost(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	d := l.start(t).connect(fakes[1].target(l))
	eventually(t, "the client is at the best server", func() bool { return d.do("server").Get("id") == fakes[0].self.Id })
	c := d.send("get", ball)
	fakes[0].next(pb.Op_OP_GET).conn.Close()
	read := fakes[1].next(pb.Op_OP_GET)
	fakes[1].foreign.Store(true)
	before := len(fakes[1].hellos)
	read.conn.Close()
	fakes[0].next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok")
	if rounds := len(fakes[1].hellos) - before; rounds > 2 {
		t.Errorf("the client tried its target %d times before the server that works", rounds)
	}
}
