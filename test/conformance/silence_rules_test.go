package conformance

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// silentServerIsLeftBy has a client with a watch keep making a request, and giving it up sooner than its watchdog would.
func silentServerIsLeftBy(verb, name string) func(scene) {
	return func(s scene) {
		w := s.send("watch", ball)
		s.first.next(pb.Op_OP_WATCH).reply(found("1", 1))
		w.want("event")
		s.first.silent.Store(true)
		for i, began := 0, time.Now(); len(s.second.hellos) == 0; i++ {
			if time.Since(began) > waitLimit/2 {
				s.t.Fatal("the client is still at its silent server")
			}
			c := s.send(verb, fmt.Sprint(name, i))
			time.Sleep(20 * time.Millisecond)
			s.do("cancel", "id="+c.id)
		}
	}
}

// An answer that waited while the client stood still has an old reading of the clock. A write that was born at that time couldn't be retried.
func oldReadingIsIgnored(s scene) {
	c, read := s.get()
	check(s.t, s.process.Signal(syscall.SIGSTOP))
	must(syscall.Wait4(s.process.Pid, nil, syscall.WUNTRACED, nil))(s.t)
	read.reply(found("1", 1))
	time.Sleep(11 * time.Second)
	resumed := s.first.now()
	check(s.t, s.process.Signal(syscall.SIGCONT))
	defer s.explainFailure()
	for timeout := time.After(waitLimit); ; {
		var r request
		select {
		case a := <-c.lines:
			s.t.Logf("%s: %v", c.line, a)
			if strings.HasPrefix(c.line, "get") {
				c = s.send("put", ball, value("2"))
			}
			continue
		case r = <-s.first.requests:
		case r = <-s.second.requests:
		case <-timeout:
			s.t.Fatal("no put came")
		}
		if r.reply(found("1", 1)); r.Op == pb.Op_OP_PUT {
			if r.Retry.Born < resumed-8e6 {
				s.t.Errorf("a put was born %d µs before its client woke", resumed-r.Retry.Born)
			}
			return
		}
	}
}

// More calls pile up behind a frozen server than a connection may have under way. The next server refuses any excess.
func backlogKeepsToTheLimit(s scene) {
	const calls = 1500
	s.nothingElse()
	s.first.silent.Store(true)
	ended := make(chan string, calls)
	for i := range calls {
		c := s.send("get", fmt.Sprint("name=", i))
		go func() { ended <- c.next().status }()
	}
	underWay := map[net.Conn][]request{}
	for left := calls; left > 0; {
		select {
		case r := <-s.second.requests:
			if len(underWay[r.conn]) >= frontend.MaxRequests {
				r.reply(unavailable())
			} else {
				underWay[r.conn] = append(underWay[r.conn], r)
			}
		case status := <-ended:
			if left--; status != "ok" {
				s.t.Fatalf("a call ended as %s", status)
			}
		case <-time.After(100 * time.Millisecond):
			for _, requests := range underWay {
				for _, r := range requests {
					r.reply(found("1", 1))
				}
			}
			clear(underWay)
		}
	}
}

// A server asks its client to move, and then answers nothing but pings.
func stalledServerThatWasLeft(s scene) {
	c, read := s.get()
	advice := s.first.advice()
	advice.Move = true
	read.push(&pb.Response{Advice: advice})
	s.second.next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok")
}

func slowUpload(s scene) {
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	for range 60 {
		put.push(&pb.Response{Receiving: put.Id})
		time.Sleep(50 * time.Millisecond)
	}
	put.reply(unavailable())
	again := s.first.next(pb.Op_OP_PUT)
	if r := again.Retry; r.From != 0 || r.Until-r.Born < 3e6 {
		s.t.Errorf("after an upload of 3 s came %v", r)
	}
	again.reply(applied(1))
	c.want("ok")
}

// To leave would throw the upload away, so its link may pause for longer than a server may otherwise be silent.
func uploadOutlastsAPause(s scene) {
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(20 * time.Millisecond) {
		put.push(&pb.Response{Receiving: put.Id})
	}
	s.first.silent.Store(true) // pings wait behind the value
	time.Sleep(1200 * time.Millisecond)
	if len(s.second.hellos) > 0 {
		s.t.Fatal("the client left after a short pause")
	}
	s.second.next(pb.Op_OP_PUT).reply(applied(1)) // but it doesn't wait for ever
	c.want("ok")
}

func slowDownload(s scene) {
	c, read := s.get()
	answer := found(strings.Repeat("x", 6000), 1)
	answer.Id = read.Id
	read.trickle(answer, 100, 50*time.Millisecond)
	c.want("ok")
}

func stalledListing(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no listings")
	}
	c := s.send("list", "name=p")
	s.first.next(pb.Op_OP_LIST)
	for range 2 { // so far the page is only slow
		s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	}
	s.second.next(pb.Op_OP_LIST).reply(&pb.Response{})
	c.want("ok")
}

// No server can be reached during the pause, so it is the client's own link.
func uploadOutlastsItsLink(s scene) {
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(20 * time.Millisecond) {
		put.push(&pb.Response{Receiving: put.Id})
	}
	s.second.silent.Store(true)
	s.first.silent.Store(true)
	eventually(s.t, "the client tries another server", func() bool { return s.second.ignored.Load() != nil })
	time.Sleep(3 * time.Second)
	put.reply(applied(1))
	c.want("ok")
}

// When the link is back, TCP may take a while to send what it has lost, though a new connection works at once.
// The put has minutes, as the search backs off while both servers are silent.
func uploadOutlastsAnotherServersAnswer(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	s := scene{driver: l.start(t), first: fakes[0], second: fakes[1]}
	s.do("connect", "target="+s.first.target(l), "timeout=120000")
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		put.push(&pb.Response{Receiving: put.Id})
	}
	s.second.silent.Store(true)
	s.first.silent.Store(true)
	s.connection.want("changed", "connected=false")
	time.Sleep(2 * time.Second)
	s.second.silent.Store(false)
	s.connection.want("changed", "connected=true")
	time.Sleep(200 * time.Millisecond)
	put.reply(applied(1))
	c.want("ok")
}

// The ping goes ahead of the call, and so is not the one that an overdue answer brings.
func roundTripIsMeasuredAgain(s scene) {
	time.Sleep(3100 * time.Millisecond)
	_, read := s.get()
	if s.first.firstPing.Load() != read.Id-1 {
		s.t.Errorf("no ping came just before request %d", read.Id)
	}
}
