package conformance

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// regionThatServesNothing has servers that welcome clients and hold their calls. Like those that are cut off, they stop advising other regions.
func regionThatServesNothing(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a", "a", "a", "a", "b")
	d := l.start(t).connect(fakes[0].target(l))
	for _, f := range fakes[:5] {
		f.ranking.Store(new((*f.ranking.Load())[:5]))
	}
	fakes[0].hello().push(&pb.Response{Advice: fakes[0].advice()})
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
