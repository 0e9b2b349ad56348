package conformance

import (
	"bytes"
	"strings"
	"testing"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A put on condition of absence could land after any later owner's delete.
func deleteEndsOwnership(s scene) {
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	put := s.send("owner_put", "id="+owner.id, value("mine"))
	swap = s.nextUpdate("ball", pb.Action_ACTION_PUT, 1)
	waiting := s.send("owner_put", "id="+owner.id, value("mine too"))
	s.nothingElse()
	swap.reply(&pb.Response{Code: pb.Code_CODE_CONDITION_FAILED})
	s.nextUpdate("ball/owner", pb.Action_ACTION_DELETE, 11).reply(applied(12))
	put.want("condition_failed")
	waiting.want("condition_failed")
	owner.want("ok")
	s.nothingElse()
}

func ownersAbsenceOrdersEvents(s scene) {
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	w := s.send("watch", "name=ball")
	subscription := s.first.next(pb.Op_OP_WATCH)
	subscription.reply(found("1", 1))
	w.want("event", value("1"))
	put := s.send("owner_put", "id="+owner.id, value("mine"))
	s.nextUpdate("ball", pb.Action_ACTION_PUT, 1).reply(&pb.Response{Code: pb.Code_CODE_CONDITION_FAILED, Version: []byte{3}})
	s.first.answerAll(func(r request) *pb.Response {
		if r.Op == pb.Op_OP_WATCH {
			return &pb.Response{Code: pb.Code_CODE_NOT_FOUND, Version: []byte{3}}
		}
		return applied(12)
	})
	put.want("condition_failed")
	subscription.reply(found("2", 2))
	w.want("event", "-value")
}

// The object is created late, after another owner has come and deleted it.
func creatorLooksAtItsLock(s scene) {
	owner := s.send("own", "name=ball", "label=ada", "ttl=600000")
	s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	s.nextUpdate("ball/owner", pb.Action_ACTION_PUT).reply(applied(11))
	s.nextUpdate("ball", pb.Action_ACTION_PUT).reply(applied(5))
	owner.want("event")
	put := s.send("owner_put", "id="+owner.id, value("mine"))
	swap := s.first.next(pb.Op_OP_UPDATE)
	if swap.Update.Condition != pb.Condition_CONDITION_VERSION || bytes.Equal(swap.Update.Match, []byte{5}) {
		s.t.Fatalf("%v would be applied, though the lock may be another's", swap.Request)
	}
	swap.reply(conflict("", 5))
	s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11).reply(conflict("bo", 13))
	put.want("condition_failed")
}

// A later answer might come after a rival had taken the object.
func ownEndsWithItsLock(t *testing.T, l *language) {
	s := scene{driver: l.start(t), first: newFakes(t, nil, "a")[0]}
	s.do("connect", "target="+s.first.target(l), "timeout=600000")
	owner, _ := s.locked("3000")
	s.first.silent.Store(true)
	owner.want("unknown")
}

func releaseEndsInTime(s scene) {
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	s.first.silent.Store(true)
	s.second.silent.Store(true)
	s.send("release", "id="+owner.id).want("unknown")
}

// The put and the removal of the lock each take a whole timeout.
func releaseBehindAPutEndsInTime(t *testing.T, l *language) {
	s := scene{driver: l.start(t), first: newFakes(t, nil, "a")[0]}
	s.do("connect", "target="+s.first.target(l), "timeout=6000")
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	s.first.silent.Store(true)
	s.send("owner_put", "id="+owner.id, value("mine"))
	s.send("release", "id="+owner.id).says("unknown", "its lock may stay")
}

func refusedOwn(s scene) {
	label := "ada\n\"" + strings.Repeat("x", 100)
	own := s.send("own", ball, "label=bo", "ttl=60000")
	s.first.next(pb.Op_OP_GET).reply(found("1", 1))
	held := found(label, 2)
	held.Code, held.Found = pb.Code_CODE_CONDITION_FAILED, true
	s.first.next(pb.Op_OP_UPDATE).reply(held)
	want := `condition failed: "{plaza}/ball" is owned by "ada\n\"` + strings.Repeat("x", 59) + `"`
	own.want("condition_failed", value(label), "message="+want)
}
