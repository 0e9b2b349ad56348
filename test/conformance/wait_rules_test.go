package conformance

import (
	"fmt"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// These scenes are about who waits for whom: see client/waits.go. A barrier's timer ends any cycle after a second, and its batch is then overtaken.

// getBoth starts a GetMany of the score and another name, and returns a function that answers its reads.
func (s scene) getBoth(other string) (many *call, answer func(score, another byte)) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	many = s.send("get_many", "name={p}score,"+other)
	first, second := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	if string(first.Name) == other {
		first, second = second, first
	}
	return many, func(score, another byte) {
		first.reply(found(fmt.Sprint(score), score))
		second.reply(found(fmt.Sprint(another), another))
	}
}

func batchBesideGetManyBehindPut(s scene) {
	w, push := s.watchScore()
	earlier, answerEarlier := s.getBoth("{p}bag")
	put := s.send("put", "name={p}bag", value("4"))
	later, answerLater := s.getBoth("{p}bag")
	push(2)
	answerEarlier(3, 1)
	s.first.next(pb.Op_OP_PUT).reply(applied(4))
	answerLater(3, 4)
	w.want("event", "@{p}score=32")
	earlier.want("ok", "@{p}score=33", "@{p}bag=31")
	put.want("ok")
	later.want("ok", "@{p}score=33", "@{p}bag=34")
}

func batchBesideGetManyBehindSnapshot(s scene) {
	w, push := s.watchScore()
	earlier, answerEarlier := s.getBoth("{p}bag")
	snapshot := s.send("snapshot", "name={p}score")
	later, answerLater := s.getBoth("{p}bag")
	answerLater(1, 1)
	push(2)
	answerEarlier(3, 1)
	w.want("event", "@{p}score=32")
	earlier.want("ok", "@{p}score=33")
	s.first.next(pb.Op_OP_SNAPSHOT).reply(&pb.Response{Receipt: &pb.Receipt{Objects: []*pb.Entry{entry("{p}score", "3", 3)}}})
	snapshot.want("ok", "@{p}score=33")
	s.first.next(pb.Op_OP_GET).reply(found("3", 3))
	later.want("ok", "@{p}score=33")
}

// The later GetMany must come before the batch and after the earlier one, which is newer than the batch.
// Only time tells this from a cycle, so the client has several tries.
func barrierGivesWayToACycle(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	w, push := s.watchScore()
	for version := byte(10); version < 110; version += 10 {
		earlier, answerEarlier := s.getBoth("elsewhere")
		put := s.send("put", "name=elsewhere", value("1"))
		later := s.send("get_many", "name={p}bag,elsewhere")
		bag, elsewhere := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
		if string(bag.Name) == "elsewhere" {
			bag, elsewhere = elsewhere, bag
		}
		began := time.Now()
		push(version, "{p}bag")
		answerEarlier(version+1, version-1)
		s.first.next(pb.Op_OP_PUT).reply(applied(version))
		elsewhere.reply(found("1", version))
		bag.reply(found("old", version-1))
		earlier.want("ok")
		put.want("ok")
		took := later.want("ok", "@{p}bag="+hexOf("old")).at.Sub(began)
		push(version + 1)
		w.want("event", "@{p}score="+hexOf(fmt.Sprint(version+1)))
		if took < time.Second {
			return
		}
	}
	s.t.Error("each time, the calls waited for the barrier's timer")
}

// Each GetMany is on both sides of a batch, and the next has begun by then.
func callsWaitForAStarvedWatch(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	push := func(version byte) {
		subscription.reply(&pb.Response{Whole: true, Entries: []*pb.Entry{entry("{p}score", fmt.Sprint(version), version), entry("{p}bag", "full", version)}})
	}
	push(1)
	w.want("event")
	many, answer := s.getBoth("{p}bag")
	for version := byte(10); version < 110; version += 10 {
		push(version)
		s.barrier()
		next, answerNext := s.getBoth("{p}bag")
		answer(version-1, version+1)
		many.want("ok")
		many, answer = next, answerNext
		s.nothingElse()
		put := s.send("put", "name={p}hat", value("1"))
		select {
		case r := <-s.first.requests:
			r.reply(applied(2)) // which the barrier doesn't hold
			put.want("ok")
			continue
		case <-time.After(200 * time.Millisecond):
		}
		push(version + 2)
		answer(version+2, version+2)
		many.want("ok")
		w.want("event", "@{p}score="+hexOf(fmt.Sprint(version+2)))
		s.first.next(pb.Op_OP_PUT).reply(applied(version + 3))
		put.want("ok")
		return
	}
	s.t.Error("the calls went on overtaking the watch")
}
