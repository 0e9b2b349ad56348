package conformance

import (
	"slices"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// nothingElse makes a call on another object, which must not wait, and requires that no other request comes.
// It also shows that the driver has made the calls before it.
func (s scene) nothingElse() {
	s.t.Helper()
	c := s.send("delete", "name=another")
	s.first.next(pb.Op_OP_DELETE).reply(applied(1))
	c.want("ok")
	select {
	case r := <-s.first.requests:
		s.t.Fatalf("%v came out of turn", r.Request)
	case <-time.After(50 * time.Millisecond):
	}
}

// hold starts a put, and returns its request, which keeps the turn until it is answered.
func (s scene) hold() request {
	s.send("put", ball, value("held"))
	return s.first.next(pb.Op_OP_PUT)
}

// get starts a read, which must be sent at once.
func (s scene) get() (*call, request) {
	c := s.send("get", ball)
	return c, s.first.next(pb.Op_OP_GET)
}

func putsAreMerged(s scene) {
	held := s.hold()
	first := s.send("put", ball, value("1"), "ttl=60000")
	between, read := s.get()
	read.reply(found("old", 1))
	deleted, last := s.send("delete", ball), s.send("put", ball, value("2"))
	s.nothingElse()
	held.reply(applied(2))
	put := s.first.next(pb.Op_OP_PUT)
	if put.reply(applied(9)); string(put.Value) != "2" {
		s.t.Errorf("%v was sent for the group", put.Request)
	}
	version := first.want("ok").Get("version")
	if got := between.want("ok", value("1"), "version="+version); version <= "02" || version >= "09" || len(version) == 2 || !got.Has("ttl") {
		s.t.Errorf("between 02 and 09 came %v", got)
	}
	deleted.want("ok")
	last.want("ok", "version=09")
	s.nothingElse()
}

func conditionsAreNotMerged(s scene) {
	held := s.hold()
	s.send("put", ball, value("1"))
	s.send("put", ball, value("2"), "if=absent")
	loser := s.send("put", ball, value("x"), "if=absent") // which needs no request
	s.send("put", ball, value("3"))
	s.send("put", ball, value("4"), "keep_ttl=1")
	s.nothingElse()
	for i, op := range []pb.Op{pb.Op_OP_PUT, pb.Op_OP_UPDATE, pb.Op_OP_PUT, pb.Op_OP_UPDATE} {
		held.reply(applied(byte(1 + i)))
		if held = s.first.next(op); held.Value[0] != byte('1'+i) {
			s.t.Fatalf("write %d was %v", 1+i, held.Request)
		}
	}
	loser.want("condition_failed", value("2"))
}

func expiriesAreNotMerged(s scene) {
	held := s.hold()
	s.send("add", ball, "delta=1")
	s.send("add", ball, "delta=2", "ttl=60000")
	s.send("put", ball, value("3"))
	s.send("expire", ball, "ttl=60000")
	s.nothingElse()
	held.reply(applied(1))
	s.nextAdd(1).reply(found("1", 2))
	s.nextAdd(2).reply(found("3", 3))
	s.first.next(pb.Op_OP_PUT).reply(applied(4))
	s.first.next(pb.Op_OP_UPDATE)
}

func (s scene) nextAdd(delta int64) request {
	s.t.Helper()
	add := s.first.next(pb.Op_OP_UPDATE)
	if add.Update.Delta != delta {
		s.t.Fatalf("got %v, want an add of %d", add.Request, delta)
	}
	return add
}

func addsAreMerged(s scene) {
	held := s.hold()
	first := s.send("add", ball, "delta=5")
	between, read := s.get()
	read.reply(found("old", 1))
	second, third := s.send("add", ball, "delta=-2"), s.send("add", ball, "delta=10")
	s.nothingElse()
	held.reply(applied(2))
	total := found("113", 3)
	total.TtlMs = 60000
	s.nextAdd(13).reply(total)
	first.want("ok", "total=105")
	if got := between.want("ok", value("105")); !got.Has("ttl") {
		s.t.Errorf("the read between two adds lost the counter's expiry: %v", got)
	}
	second.want("ok", "total=103")
	third.want("ok", "total=113")
}

func refusedGroupIsSplit(s scene) {
	held := s.hold()
	large, small := s.send("add", ball, "delta=1000"), s.send("add", ball, "delta=1")
	s.nothingElse()
	held.reply(applied(1))
	s.nextAdd(1001).reply(&pb.Response{Code: pb.Code_CODE_OVERFLOW})
	s.nextAdd(1000).reply(&pb.Response{Code: pb.Code_CODE_OVERFLOW})
	s.nextAdd(1).reply(found("7", 2))
	large.want("overflow")
	small.want("ok", "total=7")
}

func unknownGroup(s scene) {
	held := s.hold()
	first := s.send("add", ball, "delta=1")
	between, read := s.get()
	second := s.send("add", ball, "delta=2")
	s.nothingElse()
	held.reply(applied(1))
	add := s.nextAdd(3)
	read.reply(found("3", 2)) // which shows the later add
	add.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
	s.nextAdd(3).reply(&pb.Response{Code: pb.Code_CODE_DENIED})
	first.want("unknown")
	between.want("unavailable")
	second.want("unknown")
	s.nothingElse()
}

// The last write is cancelled while the request for all is under way. That request must still be retried.
func groupOutlastsItsLastWrite(s scene) {
	held := s.hold()
	patient, hasty := s.send("add", ball, "delta=1"), s.send("add", ball, "delta=2")
	s.nothingElse()
	held.reply(applied(1))
	add := s.nextAdd(3)
	s.send("cancel", "id="+hasty.id).want("ok")
	hasty.want("unknown")
	add.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
	s.nextAdd(3).reply(found("13", 2))
	patient.want("ok", "total=11")
}

func cancelledWriteIsNotSent(s scene) {
	held := s.hold()
	hasty, patient := s.send("add", ball, "delta=2"), s.send("add", ball, "delta=1")
	s.send("cancel", "id="+hasty.id).want("ok")
	hasty.want("unavailable")
	held.reply(applied(1))
	s.nextAdd(1).reply(found("11", 2))
	patient.want("ok", "total=11")
}

func unavailableGroup(s scene) {
	held := s.hold()
	first, last := s.send("add", ball, "delta=1"), s.send("add", ball, "delta=2")
	s.refuseAll("get", 20, func(request, int) *pb.Response { return unavailable() }) // which spends the budget for retries
	held.reply(applied(1))
	add := s.nextAdd(3)
	for ; add.Update.Delta == 3; add = s.first.next(pb.Op_OP_UPDATE) {
		add.reply(unavailable())
	}
	add.reply(found("1", 2))
	first.want("ok", "total=1")
	last.want("unavailable")
}

func readFollowsWrite(s scene) {
	held := s.hold()
	early, first := s.get()
	late, second := s.get()
	first.reply(found("old", 1))
	second.reply(found("newer", 3))
	s.nothingElse()
	held.reply(applied(2))
	early.want("ok", value("held"), "version=02")
	late.want("ok", value("newer"))
}

func readsDoNotGoBack(s scene) {
	early, first := s.get()
	late, second := s.get()
	second.reply(found("old", 1))
	s.nothingElse()
	first.reply(found("new", 2))
	early.want("ok", value("new"))
	late.want("ok", value("new"))
}

func writeWaitsForRead(s scene) {
	_, read := s.get()
	s.send("put", ball, value("1"))
	s.nothingElse()
	read.reply(found("old", 1))
	s.first.next(pb.Op_OP_PUT)
}

// An absence without a version may be older or newer than the write. One more read must serve all who wait.
func unorderedReadIsRepeated(s scene) {
	held := s.hold()
	var gets []*call
	for range 3 {
		c, read := s.get()
		read.reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
		gets = append(gets, c)
	}
	s.nothingElse()
	held.reply(applied(1))
	s.first.next(pb.Op_OP_GET).reply(found("later", 2))
	for _, c := range gets {
		c.want("ok", value("later"))
	}
	s.nothingElse()
}

// nextUpdate requires an update of a name, on condition of a version or else of absence.
func (s scene) nextUpdate(name string, action pb.Action, match ...byte) request {
	s.t.Helper()
	r := s.first.next(pb.Op_OP_UPDATE)
	if u := r.Update; string(r.Name) != name || u.Action != action || !slices.Equal(u.Match, match) || u.Condition == pb.Condition_CONDITION_NONE {
		s.t.Fatalf("got %v, want %v of %s if %x", r.Request, action, name, match)
	}
	return r
}

func ownerIsFenced(s scene) {
	const put, renew = pb.Action_ACTION_PUT, pb.Action_ACTION_EXPIRE
	owner := s.send("own", "name=ball", "label=ada", "ttl=600000")
	s.first.next(pb.Op_OP_GET).reply(found("a", 1))
	s.nextUpdate("ball/owner", put).reply(applied(11))
	s.nextUpdate("ball", put, 1).reply(conflict("the last owner's", 2))
	s.nextUpdate("ball/owner", renew, 11).reply(applied(12))
	s.nextUpdate("ball", put, 2).reply(applied(3))
	owner.want("event", value("the last owner's"))

	c := s.send("owner_put", "id="+owner.id, value("b"))
	s.nextUpdate("ball", put, 3).reply(applied(4))
	c.want("ok")
	c = s.send("owner_put", "id="+owner.id, value("late"))
	s.nextUpdate("ball", put, 4).reply(conflict("the next owner's", 5))
	s.nextUpdate("ball/owner", renew, 12).reply(conflict("bo", 13))
	c.want("condition_failed")
	owner.want("ok")
	s.send("owner_put", "id="+owner.id, value("later")).want("condition_failed")
	s.nothingElse()
}

func unrenewedOwner(s scene) {
	owner, swap := s.locked("1200")
	swap.reply(applied(1))
	owner.want("event", value(""))
	s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11) // and no answer
	began, put := time.Now(), s.send("owner_put", "id="+owner.id, value("late"))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(conflict("another's", 2)) // so the put waits for the lock
	if owner.want("ok"); time.Since(began) > 9*time.Second {
		s.t.Errorf("an owner heard of its loss %v after its lock had expired", time.Since(began))
	}
	put.want("condition_failed") // so the expiry ended the ownership, and not the later guard against sleep
}
