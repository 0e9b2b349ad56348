package conformance

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func (s scene) wantServer(f *fake) {
	eventually(s.t, "the client uses "+f.self.Id, func() bool { return s.do("server").Get("id") == f.self.Id })
}

func leavingServer(s scene) {
	s.first.unwell.Store(true)
	s.hello.push(&pb.Response{Advice: s.first.advice()})
	s.wantServer(s.second)
	if len(s.connection.lines) > 0 {
		s.t.Error("a move between live servers was reported as a change of the connection")
	}
}

func connectionIsReported(s scene) {
	s.send("server").want("ok", "connected=true")
	s.first.silent.Store(true)
	s.second.silent.Store(true)
	s.hello.conn.Close()
	s.connection.want("changed", "connected=false")
	s.send("server").want("ok", "connected=false")
	s.second.silent.Store(false)
	s.connection.want("changed", "connected=true")
}

func otherCluster(s scene) {
	s.second.foreign.Store(true)
	s.hello.conn.Close()
	s.second.hello()
	s.send("get", ball)
	if s.first.next(pb.Op_OP_GET); len(s.second.requests) > 0 {
		s.t.Error("a server of another cluster was sent a request")
	}
}

// failSlowly holds three reads for 600 ms, which is far from a stall, and then has the server fail them.
func (s scene) failSlowly(meanwhile func()) {
	var held []request
	for i := range 3 {
		s.send("get", fmt.Sprint("name=", i))
		held = append(held, s.first.next(pb.Op_OP_GET))
	}
	time.Sleep(600 * time.Millisecond)
	meanwhile()
	for _, r := range held {
		r.reply(unavailable())
	}
}

// answerUntil has the first server answer every request at once, until the client is at the second or the time is up.
func (s scene) answerUntil(limit time.Duration) (moved bool) {
	for timeout := time.After(limit); ; {
		select {
		case r := <-s.first.requests:
			r.reply(found("1", 1))
		case <-time.After(20 * time.Millisecond):
			if s.do("server").Get("id") == s.second.self.Id {
				return true
			}
		case <-timeout:
			return s.do("server").Get("id") == s.second.self.Id
		}
	}
}

func failingServer(s scene) {
	if s.failSlowly(func() {}); !s.answerUntil(waitLimit) {
		s.t.Error("the client stayed with a server that failed three calls slowly")
	}
}

func busyServer(s scene) {
	s.failSlowly(func() {
		c := s.send("get", ball)
		s.first.next(pb.Op_OP_GET).reply(found("1", 1))
		c.want("ok")
	})
	if s.answerUntil(1500*time.Millisecond) || len(s.second.requests) > 0 {
		s.t.Error("the client left a server that was only busy")
	}
}

// cutOffRegion has every server give each watch up, as those of a region without a quorum do.
func cutOffRegion(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a", "a", "a", "a")
	l.start(t).connect(fakes[0].target(l)).send("watch", ball)
	giveUp := func(f *fake) {
		subscription := f.next(pb.Op_OP_WATCH)
		time.Sleep(600 * time.Millisecond)
		subscription.reply(unavailable())
	}
	for _, f := range []*fake{fakes[0], fakes[1], fakes[2], fakes[2], fakes[2], fakes[2]} {
		giveUp(f)
	}
	if len(fakes[3].hellos) > 0 {
		t.Error("the client went on changing servers")
	}
}

// slowHandshakes has twelve servers that never answer. A busy machine can only make the client's attempts fewer.
func slowHandshakes(t *testing.T, l *language) {
	dials, targets := make(chan net.Conn, 100), []string{}
	for range 12 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				dials <- conn
			}
		}()
		address := listener.Addr().String()
		targets = append(targets, (&fake{scheme: "http://", self: &pb.Server{Address: address, Http: address}}).target(l))
	}
	l.start(t).send("connect", "target="+strings.Join(targets, ","), "timeout=1900").want("unavailable")
	if len(dials) > 4 {
		t.Errorf("the client began %d handshakes in 1.9 s, want at most 4", len(dials))
	}
}

func resumption(t *testing.T, l *language) {
	if l.name == "csharp" {
		t.Skip("Mono's TLS can't resume a session")
	}
	ca, issuer := filepath.Join(t.TempDir(), "ca.pem"), newAuthority(t)
	check(t, os.WriteFile(ca, issuer.pem(authorityName), 0o600))
	resumed := make(chan bool, 100)
	fakes := newFakes(t, &tls.Config{
		Certificates:     []tls.Certificate{issuer.issue(t, tlsconn.ServerName, time.Now().Add(time.Hour))},
		VerifyConnection: func(state tls.ConnectionState) error { resumed <- state.DidResume; return nil },
	}, "a", "a")
	l.trusting(t, ca).connect(fakes[0].target(l), "ca_file="+ca)
	hello, fresh := fakes[0].helloInUse(), !<-resumed
	for len(resumed) > 0 { // a slow client has dialled again
		<-resumed
	}
	hello.conn.Close()
	if fakes[1].hello(); !fresh || !<-resumed {
		t.Error("the second connection didn't resume the session of the first")
	}
}

// An absence without a version can't be ordered against an event, so the client must look again.
func unversionedAbsence(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	c := s.send("get", ball)
	s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	c.want("ok")
	subscription.reply(found("2", 2))
	s.first.next(pb.Op_OP_WATCH).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	w.want("event", "-value")
}

func failedConditionOrdersEvents(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	c := s.send("put", ball, value("mine"), "if=absent")
	s.first.next(pb.Op_OP_UPDATE).reply(conflict("3", 3))
	c.want("condition_failed")
	subscription.reply(found("2", 2))
	s.first.next(pb.Op_OP_WATCH).reply(found("3", 3))
	w.want("event", value("3"))
}

func watchIsResumed(s scene) {
	w := s.send("watch", ball)
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	subscription.reply(&pb.Response{Value: []byte("damaged"), Version: []byte{2}})
	subscription = s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	s.nothingElse() // so that the next event doesn't replace that one
	subscription.reply(found("2", 2))
	w.want("event", value("2"))
	subscription.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	w.want("denied")
}

func unshownDeletion(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{})
	w.want("event")
	subscription.reply(&pb.Response{Entries: []*pb.Entry{{Name: []byte("{p}unseen"), Deleted: true}, entry("{p}new", "1", 1)}})
	w.want("event", "-@{p}unseen", "@{p}new=31")
}

func oldConnectionIsClosed(s scene) {
	leavingServer(s)
	eventually(s.t, "the old connection is closed", func() bool {
		_, err := s.hello.conn.Write(s.hello.encode(&pb.Response{Id: 1 << 20}))
		return err != nil
	})
}

// stableName has two servers that know only of themselves, so that advice can't lead from one to the other.
func stableName(t *testing.T, l *language) {
	used, other := newFakes(t, nil, "a")[0], newFakes(t, nil, "a")[0]
	other.silent.Store(true)
	l.start(t).connect(used.target(l)+","+other.target(l)).send("get", ball)
	read := used.next(pb.Op_OP_GET)
	used.silent.Store(true)
	other.silent.Store(false)
	read.conn.Close()
	other.next(pb.Op_OP_GET)
}

// A server that says in a plain frame that it uses checksums has not seen the client's whole hello.
func plainGreeting(t *testing.T, l *language) {
	f := newFakes(t, nil, "a")[0]
	f.plain.Store(true)
	l.start(t).send("connect", "target="+f.target(l), "timeout=1500").want("unavailable")
}
