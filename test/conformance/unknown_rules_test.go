package conformance

import (
	"bytes"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/tags"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// leaveUnknown ends a write as unknown at once, by denying its retry.
func (s scene) leaveUnknown(r request) {
	r.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
	s.first.next(r.Op).reply(&pb.Response{Code: pb.Code_CODE_DENIED})
}

// cancelledPut returns an attempt whose caller has given up. Its range ends seconds from now.
func (s scene) cancelledPut() request {
	c := s.send("put", ball, value("unknown"))
	s.first.next(pb.Op_OP_PUT).reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Earliest: s.first.now() + 1e6})
	put := s.first.next(pb.Op_OP_PUT)
	s.do("cancel", "id="+c.id)
	c.want("unknown")
	return put
}

func writeFollowsUnknown(s scene) {
	put := s.cancelledPut()
	c := s.send("delete", ball)
	later := s.first.next(pb.Op_OP_DELETE)
	if r := later.Retry; r.Born < put.Retry.Until || r.Until <= r.Born || r.From != 0 {
		s.t.Errorf("after %v was left unknown came %v", put.Retry, r)
	}
	later.reply(applied(1))
	c.want("ok")
}

func updateFinishesUnknown(s scene) {
	put := s.cancelledPut()
	c := s.send("add", ball, "delta=1")
	again := s.first.next(pb.Op_OP_PUT)
	if !bytes.Equal(again.Retry.Id, put.Retry.Id) || again.Retry.From != put.Retry.Until || string(again.Value) != "unknown" {
		s.t.Errorf("after %v was left unknown came %v", put.Request, again.Request)
	}
	again.reply(applied(1))
	s.nextAdd(1).reply(found("1", 2))
	c.want("ok", "total=1")
	s.send("add", ball, "delta=2")
	s.nextAdd(2)
}

func updateWithdrawsOldUnknown(t *testing.T, l *language) {
	server := newFakes(t, nil, "a")[0]
	server.withdraws.Store(true)
	s := scene{driver: l.start(t).connect(server.target(l)), first: server}
	put := s.cancelledPut()
	time.Sleep(10100 * time.Millisecond)
	c := s.send("add", ball, "delta=1")
	for _, answer := range []*pb.Response{unavailable(), {}} {
		again := s.first.next(pb.Op_OP_PUT)
		if r := again.Retry; !r.Withdraw || !bytes.Equal(r.Id, put.Retry.Id) || r.From != put.Retry.Until || r.Until <= r.From {
			s.t.Errorf("after %v was left unknown came %v", put.Request, again.Request)
		}
		again.reply(answer)
	}
	s.nextAdd(1).reply(found("1", 2))
	c.want("ok", "total=1")
}

func deniedWithdrawal(s scene) {
	add := s.send("add", ball, "delta=1")
	s.nextAdd(1)
	s.do("cancel", "id="+add.id)
	add.want("unknown")
	put := s.send("put", ball, value("refused"))
	s.nextAdd(1).reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	s.nothingElse()
	put.want("denied")
	s.send("put", ball, value("later"))
	s.nextAdd(1).reply(&pb.Response{})
	s.nextPut("later")
}

// The first three writes have 20 s. The first ends as unknown after 11, when one more has just been made.
func backlogDrains(t *testing.T, l *language) {
	s := scene{driver: l.start(t), first: newFakes(t, nil, "a")[0]}
	s.first.withdraws.Store(true)
	s.do("connect", "target="+s.first.target(l), "timeout=20000")
	write := func(text string) *call { return s.send("put", ball, value(text), "if=absent") }
	unknown, late := write("unknown"), []*call{write("late"), write("late")}
	s.first.next(pb.Op_OP_UPDATE)
	s.nothingElse()
	for began := time.Now(); time.Since(began) < 11*time.Second; time.Sleep(50 * time.Millisecond) {
		s.send("delete", "name=another") // so that the client stays
		s.first.skipTo(func(r request) bool { return r.Op == pb.Op_OP_DELETE }).reply(applied(1))
	}
	fresh := write("fresh")
	s.send("delete", "name=another")
	s.first.skipTo(func(r request) bool { return r.Op == pb.Op_OP_DELETE }).reply(applied(1))
	s.do("cancel", "id="+unknown.id)
	s.first.skipTo(func(r request) bool { return r.Retry.GetWithdraw() }).reply(&pb.Response{})
	next := s.first.next(pb.Op_OP_UPDATE)
	if string(next.Value) != "fresh" {
		t.Fatalf("%v was sent with little of its time left", next.Request)
	}
	next.reply(applied(2))
	fresh.want("ok")
	for _, c := range late {
		c.want("unavailable")
	}
}

// skipTo leaves the requests before the wanted one unanswered.
func (f *fake) skipTo(wanted func(request) bool) request {
	f.t.Helper()
	for timeout := time.After(waitLimit); ; {
		select {
		case r := <-f.requests:
			if wanted(r) {
				return r
			}
		case <-timeout:
			f.t.Fatal("the wanted request never came")
		}
	}
}

func addsHaveBounds(s scene) {
	held := s.hold()
	for _, delta := range []string{"5", "-12", "8"} {
		s.send("add", ball, "delta="+delta)
	}
	s.nothingElse()
	held.reply(applied(1))
	if u := s.nextAdd(1).Update; u.Lowest != -7 || u.Highest != 5 {
		s.t.Errorf("5, -12 and 8 were sent as %v", u)
	}
}

func addWithoutTotal(s scene) {
	held := s.hold()
	first, second := s.send("add", ball, "delta=1"), s.send("add", ball, "delta=2")
	s.nothingElse()
	held.reply(applied(1))
	s.nextAdd(3).reply(applied(2))
	first.want("unknown")
	second.want("unknown")
}

// locked starts an Own, gives it the lock with version 11, and returns its swap.
func (s scene) locked(ttl string) (*call, request) {
	owner := s.send("own", "name=ball", "label=ada", "ttl="+ttl)
	s.first.next(pb.Op_OP_GET).reply(found("", 0))
	s.nextUpdate("ball/owner", pb.Action_ACTION_PUT).reply(applied(11))
	return owner, s.nextUpdate("ball", pb.Action_ACTION_PUT, 0)
}

func unknownSwap(s scene) {
	owner, swap := s.locked("600000")
	s.leaveUnknown(swap)
	owner.want("unknown")
	s.nextUpdate("ball/owner", pb.Action_ACTION_DELETE, 11)
}

func refusedSwap(s scene) {
	for _, unlocks := range []bool{true, false} {
		owner, swap := s.locked("600000")
		swap.reply(&pb.Response{Code: pb.Code_CODE_INVALID, Full: true})
		if unlock := s.nextUpdate("ball/owner", pb.Action_ACTION_DELETE, 11); unlocks {
			unlock.reply(applied(12))
			owner.want("full")
		} else {
			unlock.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
			owner.want("unknown")
		}
	}
}

// A denial may mean that the lock has gone, so a client may renew that before it unlocks.
func deniedSwap(s scene) {
	owner, swap := s.locked("600000")
	swap.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	s.first.answerAll(func(request) *pb.Response { return applied(12) })
	owner.want("denied")
}

// lostRenewal leaves a renewal unknown. The next one finds a lock with the same label.
func lostRenewal(version byte, own bool) func(scene) {
	return func(s scene) {
		const renew = pb.Action_ACTION_EXPIRE
		owner, swap := s.locked("18000")
		swap.reply(applied(1))
		owner.want("event")
		s.leaveUnknown(s.nextUpdate("ball/owner", renew, 11))
		if s.nextUpdate("ball/owner", renew, 11).reply(conflict("ada", version)); !own {
			owner.want("ok")
			s.nothingElse()
			return
		}
		s.nextUpdate("ball/owner", renew, version).reply(applied(20))
		c := s.send("owner_put", "id="+owner.id, value("mine"))
		s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
		c.want("ok")
	}
}

// lostSequencedRenewal is lostRenewal where each version has a new time. The namesake has renewed its lock too.
func lostSequencedRenewal(own bool) func(scene) {
	return func(s scene) {
		const renew = pb.Action_ACTION_EXPIRE
		taken := tags.Tag{Time: 0x6_1234_fedc_ba98, RMW: 1}
		renewed := taken
		if !own {
			renewed.Time += 1000
		}
		lock := tags.Tag{Time: taken.Time + 6e6, RMW: uint64(renewed.RenewalMark())}.Append(nil)
		owner := s.send("own", "name=ball", "label=ada", "ttl=600000")
		s.first.next(pb.Op_OP_GET).reply(found("a", 1))
		s.nextUpdate("ball/owner", pb.Action_ACTION_PUT).reply(&pb.Response{Version: taken.Append(nil)})
		s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(applied(2))
		owner.want("event")
		put := s.send("owner_put", "id="+owner.id, value("mine"))
		s.nextUpdate("ball", pb.Action_ACTION_PUT, 2).reply(conflict("a plain put", 3))
		s.leaveUnknown(s.nextUpdate("ball/owner", renew, taken.Append(nil)...))
		put.want("unavailable")

		release, failure := s.send("release", "id="+owner.id), conflict("ada", 0)
		failure.Version = lock
		if s.nextUpdate("ball/owner", pb.Action_ACTION_DELETE, taken.Append(nil)...).reply(failure); own {
			s.nextUpdate("ball/owner", pb.Action_ACTION_DELETE, lock...).reply(applied(0xff))
		}
		release.want("ok")
		s.nothingElse()
	}
}

// renewalWaitsForNoGetMany has a put repeat its swap, while a later GetMany waits for it.
func renewalWaitsForNoGetMany(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	put := s.send("owner_put", "id="+owner.id, value("mine"))
	swap = s.nextUpdate("ball", pb.Action_ACTION_PUT, 1)
	many := s.send("get_many", "name=ball,ball/owner")
	for range 2 {
		s.first.next(pb.Op_OP_GET).reply(found("ada", 11))
	}
	swap.reply(conflict("a plain put", 2))
	s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(applied(12))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 2).reply(applied(3))
	put.want("ok")
	many.want("ok")
}

// The locks last far longer than the test would wait.
func ownerHasDeadlines(t *testing.T, l *language) {
	for _, taken := range []bool{false, true} {
		s := scene{driver: l.start(t), first: newFakes(t, nil, "a")[0]}
		s.do("connect", "target="+s.first.target(l), "timeout=5000")
		c, swap := s.locked("600000")
		if taken {
			swap.reply(applied(1))
			c.want("event")
			c = s.send("owner_put", "id="+c.id, value("1"))
			s.nextUpdate("ball", pb.Action_ACTION_PUT, 1)
		}
		s.first.silent.Store(true)
		c.want("unknown")
	}
}

// Twice an add sets out to finish an unknown put, which is void, and whose new attempt is refused.
func voidPutStaysBehind(s scene) {
	c := s.send("put", ball, value("unknown"))
	put := s.nextPut("unknown")
	s.leaveUnknown(put)
	c.want("unknown")
	for range 2 {
		c = s.send("add", ball, "delta=1")
		again := s.first.next(pb.Op_OP_PUT)
		if s.wantRetry(put, again, false); !again.Retry.Withdraw { // or this machine has taken over 10 s
			again.reply(void())
			again = s.nextPut("unknown")
		}
		again.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
		c.next()
	}
	c = s.send("put", ball, value("later"))
	s.nextPut("later").reply(applied(1))
	c.want("ok")
	s.send("add", ball, "delta=1")
	s.nextAdd(1)
}
