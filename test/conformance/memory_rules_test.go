package conformance

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// An add and then 33 MiB of puts end as unknown, and for a while none can be settled.
func noUnknownWriteIsForgotten(s scene) {
	var healed, withdrawn, overtaken, overfilled atomic.Bool
	answer := func(r request) *pb.Response {
		switch name := string(r.Name); {
		case strings.HasSuffix(name, "elsewhere"):
		case !healed.Load() && r.Op == pb.Op_OP_DELETE:
			overfilled.Store(true)
		case !healed.Load() && (r.Retry.From != 0 || r.Retry.Withdraw):
			return &pb.Response{Code: pb.Code_CODE_DENIED}
		case !healed.Load():
			return inDoubt()
		case name == "counter" && r.Retry.Withdraw:
			withdrawn.Store(true)
		case name == "counter" && !withdrawn.Load():
			overtaken.Store(true)
		case r.Op == pb.Op_OP_UPDATE:
			return &pb.Response{Code: pb.Code_CODE_CONDITION_FAILED}
		}
		return applied(1)
	}
	s.first.answerAll(answer)
	s.second.answerAll(answer)
	s.send("add", "name=counter", "delta=1").want("unknown")
	began := time.Now()
	s.overfillWithUnknownPuts()
	s.do("delete", "name=elsewhere", "space=paris")
	other := s.send("delete", "name=other")
	time.Sleep(200 * time.Millisecond) // for it to be sent too soon
	healed.Store(true)
	young := time.Since(began) < retryWindow // an older put takes no room
	other.want("ok")
	s.do("put", "name=counter", value("0"))
	if overtaken.Load() {
		s.t.Error("a put was sent while an earlier add could still land")
	}
	if overfilled.Load() && young {
		s.t.Error("a write was sent with no room to remember it")
	}
}

const retryWindow = 10 * time.Second

// overfillWithUnknownPuts makes 33 MiB of puts, from "0/0" on.
func (s scene) overfillWithUnknownPuts(options ...string) {
	large := value(strings.Repeat("x", client.MaxValue))
	for round, count := range []int{8, 8, 8, 8, 1} {
		var puts []*call
		for i := range count {
			puts = append(puts, s.send("put", append([]string{fmt.Sprint("name=", round, "/", i), large}, options...)...))
		}
		for _, put := range puts {
			put.want("unknown")
		}
	}
}

// neverSettled ends a write as unknown at once, and denies whatever would settle it.
func neverSettled(r request) *pb.Response {
	if r.Retry.GetFrom() != 0 || r.Retry.GetWithdraw() {
		return &pb.Response{Code: pb.Code_CODE_DENIED}
	}
	return inDoubt()
}

// To withdraw an old put needs every member, and one is dead at first.
func oldUnknownPutsTakeNoRoom(s scene) {
	var healed, allUp, withdrawn atomic.Bool
	var end atomic.Uint64
	answer := func(r request) *pb.Response {
		switch oldest := string(r.Name) == "0/0"; {
		case !healed.Load():
			if oldest && r.Retry.From == 0 {
				end.Store(r.Retry.Until)
			}
			return neverSettled(r)
		case r.Retry.GetWithdraw() && !allUp.Load():
			return inDoubt()
		case r.Retry.GetWithdraw() && oldest:
			withdrawn.Store(r.Retry.From >= end.Load())
		case oldest && !withdrawn.Load():
			return &pb.Response{Code: pb.Code_CODE_INVALID, Error: "the old put could still land"}
		}
		return found("1", 1)
	}
	s.first.answerAll(answer)
	s.second.answerAll(answer)
	s.overfillWithUnknownPuts()
	time.Sleep(retryWindow + time.Second)
	healed.Store(true)
	s.do("put", "name=other", value("1"))
	s.do("add", "name=counter", "delta=1")
	s.do("put", "name=0/1", value("0"))
	s.do("add", "name=0/1", "delta=1")
	allUp.Store(true)
	s.do("add", "name=0/0", "delta=1")
	allUp.Store(false)
	s.do("add", "name=0/0", "delta=1")
}

// The token has been narrowed since the updates were made.
func deniedUnknownUpdatesTakeNoRoom(s scene) {
	answer := func(r request) *pb.Response {
		if r.Op == pb.Op_OP_UPDATE {
			return neverSettled(r)
		}
		return applied(1)
	}
	s.first.answerAll(answer)
	s.second.answerAll(answer)
	s.overfillWithUnknownPuts("if=absent")
	s.do("put", "name=other", value("1"))
	s.send("put", "name=0/0", value("1")).want("denied")
}

// The answers wait in the link for a second. A busy machine takes from the time left, but for the delay of the quickest answer.
func expiryIgnoresTheWait(s scene) {
	const ttl, wait = 60_000, time.Second
	quickest := waitLimit
	for range 10 {
		began, c := time.Now(), s.send("get", ball)
		s.first.next(pb.Op_OP_GET).reply(found("1", 1))
		quickest = min(quickest, c.want("ok").at.Sub(began))
	}
	wantAged := func(c *call) {
		left, err := strconv.ParseFloat(c.want("ok").Get("ttl"), 64)
		if most := ttl - (wait/2 - quickest).Milliseconds(); err != nil || left > float64(most) || left < ttl/4 {
			s.t.Errorf("%v after an object had %d ms left, it is said to have %v: %v", wait, ttl, left, err)
		}
	}
	c, read := s.get()
	res := found("1", 1)
	res.Id, res.TtlMs = read.Id, ttl
	frame := read.encode(res)
	s.send("put", "name=lock", value("mine"), fmt.Sprint("ttl=", ttl))
	put := s.first.next(pb.Op_OP_UPDATE)
	own := s.send("get", "name=lock")
	s.first.next(pb.Op_OP_GET).reply(found("older", 1))
	for began := time.Now(); time.Since(began) < wait; {
		s.nothingElse() // so that the client stays
	}
	read.conn.Write(frame)
	wantAged(c)
	put.reply(applied(2))
	wantAged(own)
}
