package conformance

import (
	"fmt"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// On a busy machine a late pong can move a client at any time. So these scenes
// follow it from server to server, and count what it does on one connection.

const darkSpace = "space=dark"

func (r request) isProbe() bool { return r.Op == pb.Op_OP_GET && "name="+string(r.Name) == ball+"?" }

// darkUntil plays servers at which the dark space's calls hang and its watches fail, until a request comes that is wanted.
func (s scene) darkUntil(what string, wanted func(request) bool) request {
	s.t.Helper()
	for limit := time.After(waitLimit); ; {
		var r request
		select {
		case r = <-s.first.requests:
		case r = <-s.second.requests:
		case <-limit:
			s.t.Fatalf("the client did not %s", what)
		}
		switch {
		case wanted(r):
			return r
		case r.Op == pb.Op_OP_WATCH && "name="+string(r.Name) == ball:
			r.reply(found("1", 1))
		case r.Op == pb.Op_OP_WATCH:
			time.AfterFunc(700*time.Millisecond, func() { r.reply(unavailable()) })
		}
	}
}

func (s scene) nextProbe() request {
	s.t.Helper()
	return s.darkUntil("probe the space that was served", request.isProbe)
}

// staysUntilAProbeHangs answers four probes on one connection, which outlast a stall, and not the fifth.
func (s scene) staysUntilAProbeHangs(afterEach func(int)) {
	s.t.Helper()
	probe := s.nextProbe()
	for i, inARow := 0, 0; inARow < 4; i++ {
		if i == 30 {
			s.t.Fatal("the client keeps leaving servers that answer its probes")
		}
		probe.reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
		afterEach(i)
		conn := probe.conn
		if probe, inARow = s.nextProbe(), inARow+1; probe.conn != conn {
			inARow = 0
		}
	}
	s.darkUntil("leave a server that serves no space", func(r request) bool { return r.conn != probe.conn })
}

func (s scene) hangInTheDark() {
	c := s.send("get", ball)
	s.first.next(pb.Op_OP_GET).reply(found("1", 1))
	c.want("ok")
	s.send("get", ball, darkSpace)
}

func callInADarkSpace(s scene) {
	s.hangInTheDark()
	s.staysUntilAProbeHangs(func(i int) { s.send("get", fmt.Sprint("name=", i), darkSpace) }) // the earlier ones may time out
}

func watchInADarkSpace(s scene) {
	w := s.send("watch", ball)
	s.first.next(pb.Op_OP_WATCH).reply(found("1", 1))
	w.want("event")
	s.send("watch", ball, darkSpace)
	s.staysUntilAProbeHangs(func(int) {})
}

func refusedProbe(s scene) {
	s.hangInTheDark()
	probe := s.nextProbe()
	probe.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	if r := s.darkUntil("leave", func(r request) bool { return r.conn != probe.conn || r.isProbe() }); r.conn == probe.conn {
		s.t.Error("the client took a refusal for a sign that its server is well")
	}
}
