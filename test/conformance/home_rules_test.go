package conformance

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// goesHome has the only server of the client's region turn it away twice, as one does that is starting or sick. No
// advice comes afterwards. A put is under way when the client moves, and the next must wait for it all the same.
func goesHome(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "b")
	home, abroad := fakes[0], fakes[1]
	home.unwell.Store(true)
	s := scene{driver: l.start(t).connect(abroad.target(l), "region=a"), first: abroad}
	home.hello()
	home.hello()
	home.unwell.Store(false)
	s.send("server").want("ok", "id="+abroad.self.Id)

	// Each put is answered once the next has been made, and the client has had time to send that out of turn.
	put := s.send("put", ball, value("0"))
	for i, deadline := 1, time.Now().Add(waitLimit); time.Now().Before(deadline); i++ {
		var r request
		select {
		case r = <-abroad.requests:
		case r = <-home.requests:
		case <-time.After(waitLimit):
			t.Fatal("no put came")
		}
		next := s.send("put", ball, value(fmt.Sprint(i)))
		if time.Sleep(50 * time.Millisecond); len(home.requests)+len(abroad.requests) > 0 {
			t.Fatalf("a request came while %v was under way", r.Request)
		}
		r.reply(applied(1))
		if put.want("ok"); r.server == home {
			return
		}
		put = next
	}
	t.Error("the client stayed in another region")
}

// answerSlowly has a server answer each read after 1.2 s, until the test ends. It gets there by steps, which can't pass for a stall. Pings are answered at once.
func (f *fake) answerSlowly() {
	go func() {
		for delay := time.Duration(0); ; delay = min(delay+200*time.Millisecond, 1200*time.Millisecond) {
			select {
			case r := <-f.requests:
				time.AfterFunc(delay, func() { r.reply(found("1", 1)) })
			case <-f.t.Context().Done():
				return
			}
		}
	}()
}

// readWhile makes five reads a second, none of which may fail.
func (s scene) readWhile(goOn func() bool) {
	s.t.Helper()
	var calls []*call
	for i := 0; goOn(); i++ {
		calls = append(calls, s.send("get", fmt.Sprint("name=", i)))
		time.Sleep(200 * time.Millisecond)
	}
	for _, c := range calls {
		c.want("ok")
	}
}

func (s scene) readFor(d time.Duration) {
	s.t.Helper()
	end := time.Now().Add(d)
	s.readWhile(func() bool { return time.Now().Before(end) })
}

// slowServers has a whole region be slow. The client tries one other server, and then stays for longer than it avoids a server that has failed.
func slowServers(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a", "a")
	for _, f := range fakes {
		f.answerSlowly()
	}
	s := scene{driver: l.start(t).connect(fakes[0].target(l))}
	fakes[0].helloInUse()
	limit := time.Now().Add(waitLimit)
	s.readWhile(func() bool { return len(fakes[1].hellos) == 0 && time.Now().Before(limit) })
	s.readFor(14 * time.Second)
	s.send("server").want("ok", "id="+fakes[1].self.Id)
	if n := len(fakes[0].hellos) + len(fakes[2].hellos); n > 0 {
		t.Errorf("the client tried %d more servers", n)
	}
}

func slowServerAlone(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "b")
	fakes[0].answerSlowly()
	s := scene{driver: l.start(t).connect(fakes[0].target(l))}
	if s.readFor(9 * time.Second); len(fakes[1].hellos) > 0 {
		t.Error("the client went to another region")
	}
}

// slowLinkStays has every answer trickle in, and each wait behind the one before.
func slowLinkStays(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	s := scene{driver: l.start(t).connect(fakes[0].target(l))}
	var calls []*call
	var reads []request
	for i := range 14 {
		calls = append(calls, s.send("get", fmt.Sprint("name=", i)))
		reads = append(reads, fakes[0].next(pb.Op_OP_GET))
	}
	for i, r := range reads {
		res := found("a value that comes byte by byte", 1)
		res.Id = r.Id
		r.trickle(res, 1, 7*time.Millisecond)
		calls[i].want("ok")
	}
	if s.do("server").Get("id") != fakes[0].self.Id || len(fakes[1].requests) > 0 { // it may have come back
		t.Error("the client changed servers")
	}
}

// A server that had failed would be avoided for 8 s. This one has only been outrun.
func outrunServerIsTriedAgain(t *testing.T, l *language) {
	const tries = 5
	for range tries {
		// On a busy machine the first attempt may time out, which is a failure. Only then may the client stay.
		switch returned, leftIn := outrunServer(t, l); {
		case returned:
			return
		case leftIn <= time.Second:
			t.Fatal("the client stayed abroad")
		}
	}
	t.Errorf("%d times, the client took over a second to find a server, and then stayed abroad", tries)
}

// outrunServer reports whether the client has tried the slow server again sooner than one that had failed, and how long it took to find any.
func outrunServer(t *testing.T, l *language) (returned bool, leftIn time.Duration) {
	fakes := newFakes(t, nil, "a", "a", "b")
	busy, far := fakes[1], fakes[2]
	s := scene{driver: l.start(t).connect(fakes[0].target(l))}
	busy.lateHello.Store(int64(time.Minute))
	hello, began := fakes[0].helloInUse(), time.Now()
	hello.conn.Close()
	far.hello()
	eventually(t, "the client has a server", func() bool { id := s.do("server").Get("id"); return id == far.self.Id || id == busy.self.Id })
	leftIn = time.Since(began)
	const limit = 7500 * time.Millisecond
	select {
	case <-busy.hellos:
		return leftIn < limit, leftIn
	case <-time.After(limit - leftIn):
		return false, leftIn
	}
}
