package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// formLine has reads wait, on a connection whose room for one request is taken.
func formLine(d *driver) {
	for i := range 60 {
		d.send("get", fmt.Sprint("name=", i))
	}
	d.do("server")
}

// wantAheadOfLine answers reads until an update comes, which must be long before the line's end.
func wantAheadOfLine(server *fake, held request) {
	for reads := 0; held.Op != pb.Op_OP_UPDATE; reads++ {
		if reads > 40 {
			server.t.Fatal("the update waited behind the reads")
		}
		time.Sleep(100 * time.Millisecond)
		held.reply(found("1", 1))
		held = server.next(anyOp)
	}
}

func renewalGoesAheadOfABurst(t *testing.T, l *language) {
	server, d := limitedScene(t, l, 1, 1e6)
	d.send("get", ball)
	held := server.next(pb.Op_OP_GET)
	formLine(d)
	d.send("expire", "name=ball/owner", "ttl=5000", "if_version=01")
	wantAheadOfLine(server, held)
}

func writeInDoubtGoesAheadOfABurst(t *testing.T, l *language) {
	server, d := limitedScene(t, l, 1, 1e6)
	d.send("add", ball, "delta=1")
	add := server.next(pb.Op_OP_UPDATE)
	formLine(d)
	add.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN, Until: add.Retry.Born + 1})
	wantAheadOfLine(server, server.next(anyOp))
}

// The server has room for the answers to a few reads. It refuses far more than the retry budget would cover.
func readsRefusedForTheirSizeAreRetried(t *testing.T, l *language) {
	const reads, fit, size = 60, 2, 1 << 20
	server := newFakes(t, nil, "a")[0]
	d := l.start(t).connect(server.target(l))
	var calls []*call
	var underWay []request
	for i := range reads {
		calls = append(calls, d.send("get", fmt.Sprint("name=", i)))
		underWay = append(underWay, server.next(pb.Op_OP_GET))
	}
	for i, r := range underWay {
		if i < fit {
			r.reply(found(strings.Repeat("x", size), 1))
		} else {
			r.reply(unavailable())
		}
	}
	server.answerAll(func(request) *pb.Response { return found("1", 1) })
	for _, c := range calls {
		c.want("ok")
	}
}
