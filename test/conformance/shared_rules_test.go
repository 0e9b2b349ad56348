package conformance

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// The rules of this file are for a client that many callers share.

func (s scene) nextValue(text string) request {
	s.t.Helper()
	r := s.first.next(pb.Op_OP_UPDATE)
	if string(r.Value) != text {
		s.t.Fatalf("got %v, want a write of %q", r.Request, text)
	}
	return r
}

func failingConditionsShareAnAnswer(s scene) {
	held := s.hold()
	winner := s.send("put", ball, value("a"), "if_version=02")
	losers := []*call{s.send("put", ball, value("b"), "if_version=02"), s.send("put", ball, value("c"), "if=absent"), s.send("delete", ball, "if_version=01")}
	s.nothingElse()
	held.reply(applied(2))
	swap := s.nextValue("a")
	late := s.send("put", ball, value("d"), "if=absent")
	next := s.send("put", ball, value("e"), "if_version=04")
	s.nothingElse()
	swap.reply(applied(3))
	winner.want("ok")
	for _, c := range losers {
		c.want("condition_failed", value("a"), "version=03")
	}
	s.nextValue("d").reply(conflict("rival", 4)) // the object may have gone since the swap
	late.want("condition_failed", value("rival"))
	s.nextValue("e").reply(applied(5))
	next.want("ok")
}

func replacementsAreMerged(s scene) {
	for _, answer := range []string{"ok", "condition_failed"} {
		held := s.hold()
		puts := []*call{s.send("put", ball, value("a"), "if=present"), s.send("put", ball, value("b"), "if=present"), s.send("put", ball, value("c"), "if=present")}
		s.nothingElse()
		held.reply(applied(2))
		if absent := (&pb.Response{Code: pb.Code_CODE_CONDITION_FAILED, Version: []byte{3}}); answer == "ok" {
			s.nextValue("c").reply(applied(3))
		} else {
			s.nextValue("c").reply(absent)
			s.nextValue("a").reply(absent)
		}
		for _, put := range puts {
			put.want(answer)
		}
	}
}

// threeUpdates starts one whose write of "0a" is under way, and two that wait.
func (s scene) threeUpdates() (first *call, write request, others []*call) {
	first = s.send("append", ball, value("a"))
	s.first.next(pb.Op_OP_GET).reply(found("0", 1))
	write = s.nextValue("0a")
	others = []*call{s.send("append", ball, value("b")), s.send("append", ball, value("c"))}
	s.nothingElse()
	return first, write, others
}

func updatesShareAWrite(s scene) {
	first, write, others := s.threeUpdates()
	write.reply(applied(2))
	first.want("ok")
	s.first.next(pb.Op_OP_GET).reply(found("1", 3))
	s.nextValue("1bc").reply(conflict("2", 4))
	write = s.nextValue("2bc")
	if write.reply(applied(5)); !slices.Equal(write.Update.Match, []byte{4}) {
		s.t.Errorf("got %v, want a swap of version 4", write.Request)
	}
	for _, c := range others {
		c.want("ok")
	}
}

func refusedUpdatesAreSplit(s scene) {
	_, write, others := s.threeUpdates()
	write.reply(applied(2))
	s.first.next(pb.Op_OP_GET).reply(found("1", 3))
	s.nextValue("1bc").reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	s.first.next(pb.Op_OP_GET).reply(found("1", 3))
	s.nextValue("1b").reply(applied(4))
	s.first.next(pb.Op_OP_GET).reply(found("1b", 4))
	s.nextValue("1bc").reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	others[0].want("ok")
	others[1].want("denied")
}

func cancelledUpdateIsReportedTruly(s scene) {
	_, write, others := s.threeUpdates()
	last := s.send("append", ball, value("d"))
	s.do("cancel", "id="+others[0].id)
	others[0].want("unavailable")
	write.reply(applied(2))
	s.first.next(pb.Op_OP_GET).reply(found("1", 3))
	write = s.nextValue("1cd")
	s.do("cancel", "id="+others[1].id)
	others[1].want("unknown")
	write.reply(applied(4))
	last.want("ok")
}

// Every read and write is answered at once, but a rival always comes first.
func updateEndsInTime(t *testing.T, l *language) {
	server := newFakes(t, nil, "a")[0]
	d := l.start(t)
	d.do("connect", "target="+server.target(l), "timeout=5000")
	server.answerAll(func(r request) *pb.Response {
		if r.Op == pb.Op_OP_GET {
			return found("rival", 1)
		}
		return conflict("rival", 1)
	})
	if a := d.send("append", ball, value("a")).next(); a.status != "unavailable" && a.status != "unknown" {
		t.Errorf("got %v", a)
	}
}

// After an outage, the waiting calls are of every age. Their functions take far longer than the gap between two deadlines.
func updatesRecoverFromABacklog(t *testing.T, l *language) {
	const limit, gap = 2 * time.Second, 20 * time.Millisecond
	server := newFakes(t, nil, "a")[0]
	d := l.start(t)
	eventually(t, "the client has connected", func() bool {
		return d.send("connect", "target="+server.target(l), fmt.Sprint("timeout=", limit.Milliseconds())).next().status == "ok"
	})
	began := time.Now()
	server.handleAll(func(r request) {
		if time.Sleep(time.Until(began.Add(limit + limit/4))); r.Op == pb.Op_OP_GET {
			r.reply(found("", 1))
		} else {
			r.reply(applied(2))
		}
	})
	var written atomic.Int32
	for ; written.Load() < 10; time.Sleep(gap) {
		if time.Since(began) > waitLimit {
			t.Fatal("the updates go on failing")
		}
		c := d.send("append", ball, value("a"), "delay=4")
		go func() {
			if c.next().status == "ok" {
				written.Add(1)
			}
		}()
	}
}

func limitedScene(t *testing.T, l *language, underWay, perSecond uint32) (*fake, *driver) {
	server := newFakes(t, nil, "a")[0]
	server.limits.Store(&pb.Response{MaxRequests: underWay, RequestsPerS: perSecond})
	return server, l.start(t).connect(server.target(l))
}

func burstKeepsToTheRequestsUnderWay(t *testing.T, l *language) {
	const limit = 5
	server, d := limitedScene(t, l, limit, 1e6)
	var calls []*call
	for i := range 3 * limit {
		calls = append(calls, d.send("get", fmt.Sprint("name=", i)))
	}
	for range 3 {
		var underWay []request
		for range limit {
			underWay = append(underWay, server.next(pb.Op_OP_GET))
		}
		select {
		case r := <-server.requests:
			t.Fatalf("%v came beyond the limit", r.Request)
		case <-time.After(50 * time.Millisecond):
		}
		for _, r := range underWay {
			r.reply(found("1", 1))
		}
	}
	for _, c := range calls {
		c.want("ok")
	}
}

func burstKeepsToTheRate(t *testing.T, l *language) {
	const rate = 20
	server, d := limitedScene(t, l, 1000, rate)
	server.answerAll(func(request) *pb.Response { return found("1", 1) })
	var calls []*call
	began := time.Now()
	for i := range 2 * rate {
		calls = append(calls, d.send("get", fmt.Sprint("name=", i)))
	}
	for _, c := range calls {
		c.want("ok")
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("two seconds' worth of calls were sent in %v", took)
	}
}
