package conformance

import (
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A slow hello makes a client patient. It then opens a standby 0.7 s into a silence, and gives up after 2.1 s without one.
const patientHello = 600 * time.Millisecond

// withSilentRead plays a scene in which the first server has fallen silent with a read. A client that has itself been
// held up opens no standby. So the scene is played again, with a new client, until it reports that it went as it should.
func withSilentRead(t *testing.T, l *language, play func(s scene, c *call, read request) bool) {
	for range 6 {
		fakes := newFakes(t, nil, "a", "a")
		fakes[0].lateHello.Store(int64(patientHello))
		s := scene{driver: l.start(t).connect(fakes[0].target(l)), first: fakes[0], second: fakes[1]}
		if s.do("server").Get("id") != s.first.self.Id {
			continue
		}
		c, read := s.get()
		if s.first.silent.Store(true); play(s, c, read) {
			return
		}
	}
	t.Error("no client used a standby as it should")
}

func standbyTakesOver(t *testing.T, l *language) {
	withSilentRead(t, l, func(s scene, c *call, _ request) bool {
		hello, again := s.second.hello(), s.second.next(pb.Op_OP_GET)
		again.reply(found("1", 1))
		c.want("ok", value("1"))
		pinged := s.first.ignored.Load()
		return again.conn == hello.conn && pinged != nil && time.Since(*pinged) < 3*patientHello
	})
}

// The standby's hello is never answered. Left to itself, that attempt would last a second.
func standbyIsClosed(t *testing.T, l *language) {
	withSilentRead(t, l, func(s scene, c *call, read request) bool {
		s.second.silent.Store(true)
		eventually(t, "the client says hello to a second server", func() bool { return s.second.ignored.Load() != nil })
		s.first.silent.Store(false)
		s.first.answerAll(func(request) *pb.Response { return found("1", 1) })
		read.reply(found("1", 1))
		c.want("ok", value("1"))
		eventually(t, "the client has closed the standby", func() bool { return s.second.left.Load() != nil })
		return s.second.left.Load().Sub(*s.second.ignored.Load()) < patientHello && s.do("server").Get("id") == s.first.self.Id
	})
}
