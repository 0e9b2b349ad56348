package conformance

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// When every server is silent, it is the client's own link that is congested. A silent fake still sends what the scene gives it.

func silentServerIsTakenBack(s scene) {
	c, read := s.get()
	s.second.silent.Store(true)
	s.first.silent.Store(true)
	s.connection.want("changed", "connected=false")
	read.reply(found("1", 1))
	c.want("ok", value("1"))
	s.connection.want("changed", "connected=true")
	s.first.silent.Store(false)
	if _, next := s.get(); next.conn != read.conn {
		s.t.Error("the client didn't keep the connection that had answered")
	}
}

func latePingIsRepeated(s scene) {
	_, read := s.get()
	s.second.silent.Store(true)
	s.first.silent.Store(true)
	s.connection.want("changed", "connected=false")
	eventually(s.t, "the client has pinged", func() bool { return read.conn.lastPing.Load() > read.Id })
	late := read.conn.lastPing.Load()
	read.reply(found("1", 1))
	s.connection.want("changed", "connected=true")
	time.Sleep(100 * time.Millisecond) // an answer from before the watchdog starts again doesn't keep that from pinging
	read.push(&pb.Response{Id: late})
	eventually(s.t, "the client has pinged again", func() bool { return read.conn.lastPing.Load() > late })
}

// The second server is advised only after the silence, so that no attempt to connect is under way there.
func slowServerIsLeftAfterATakeBack(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	both := fakes[0].ranking.Swap(&[]*pb.Server{fakes[0].self})
	s := scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].helloInUse()}
	silentServerIsTakenBack(s)
	limit := time.Now().Add(27 * time.Second) // a search that had found nothing would put the next off for longer
	s.first.ranking.Store(both)
	s.hello.push(&pb.Response{Advice: s.first.advice()})
	s.second.silent.Store(false)
	s.wantsToLeaveSlowServer(limit)
}

// The servers advertise no address that a WebSocket client has a route to.
func slowServerIsLeftByName(t *testing.T, l *language) {
	if !l.webSocket {
		t.Skip("it has a route to every server")
	}
	fakes := newFakes(t, nil, "a", "a")
	target := fakes[0].target(l) + "," + fakes[1].target(l)
	fakes[0].self.Http, fakes[1].self.Http = "", ""
	fakes[1].silent.Store(true)
	s := scene{driver: l.start(t).connect(target), first: fakes[0], second: fakes[1]}
	s.second.silent.Store(false)
	s.wantsToLeaveSlowServer(time.Now().Add(waitLimit))
}

func (s scene) wantsToLeaveSlowServer(limit time.Time) {
	s.first.answerSlowly()
	s.second.answerAll(func(request) *pb.Response { return found("1", 1) })
	stays := func() bool { return s.do("server").Get("id") != s.second.self.Id }
	if s.readWhile(func() bool { return stays() && time.Now().Before(limit) }); stays() {
		s.t.Error("the client has stayed at the slow server")
	}
}

// A second round would go by the stable name, and so dial the first server again.
func slowServerIsKeptIfNoneIsQuicker(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	fakes[0].answerSlowly()
	s := scene{driver: l.start(t).connect(fakes[0].target(l))}
	hello := fakes[0].helloInUse()
	fakes[1].silent.Store(true)
	limit := time.Now().Add(waitLimit)
	s.readWhile(func() bool { return fakes[1].ignored.Load() == nil && time.Now().Before(limit) })
	if s.readFor(6 * time.Second); hello.conn.ended.Load() {
		t.Error("the client gave up its connection, though no other server had answered")
	} else if len(fakes[0].hellos) > 0 {
		t.Error("the client went on searching")
	}
}

// routed plays a scene in which a read has gone over a routing client's link to the second server.
func routed(play func(s scene, c *call, read request)) func(*testing.T, *language) {
	return func(t *testing.T, l *language) {
		if l.name == "csharp" {
			t.Skip("it has no routing")
		}
		fakes := newFakes(t, nil, "a", "a")
		s := scene{l.start(t).connect(fakes[0].target(l), "routing=1"), fakes[0], fakes[1], fakes[0].helloInUse()}
		s.hello.push(&pb.Response{ShardMap: &pb.ShardMap{Shards: 1, Routes: []*pb.Route{{Server: s.second.self, Shards: []uint32{0}}}}})
		s.first.answerAll(func(request) *pb.Response { return found("relayed", 1) })
		for i, began := 0, time.Now(); time.Since(began) < waitLimit; i++ {
			c := s.send("get", fmt.Sprint("name=", i))
			select {
			case read := <-s.second.requests:
				play(s, c, read)
				return
			case <-c.lines:
				time.Sleep(20 * time.Millisecond)
			}
		}
		t.Fatal("the client used no link")
	}
}

func silentLinkIsLeft(s scene, c *call, _ request) {
	s.second.silent.Store(true)
	c.want("ok", value("relayed"))
}

func linkOutlastsASilentClient(s scene, c *call, read request) {
	s.first.silent.Store(true)
	s.second.silent.Store(true)
	s.connection.want("changed", "connected=false")
	read.reply(found("direct", 1))
	c.want("ok", value("direct"))
}
