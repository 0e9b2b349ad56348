package conformance

import (
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// watchBoth watches the ball and its place. The first function gives both a new state. The second requires what both show next.
func (s scene) watchBoth() (push func(text string, version byte), want func(text string)) {
	object := s.send("watch", ball)
	ofObject := s.first.next(pb.Op_OP_WATCH)
	place := s.send("watch_place", "name={plaza}/")
	ofPlace := s.first.next(pb.Op_OP_WATCH_PLACE)
	give := func(text string, version byte) {
		ofObject.reply(found(text, version))
		ofPlace.reply(&pb.Response{Entries: []*pb.Entry{entry("{plaza}/ball", text, version)}})
	}
	want = func(text string) {
		s.t.Helper()
		object.want("event", value(text))
		place.want("event", "@{plaza}/ball="+hexOf(text))
	}
	give("1", 1)
	want("1")
	return func(text string, version byte) {
		s.t.Helper()
		give(text, version)
		if s.nothingElse(); len(object.lines)+len(place.lines) > 0 {
			s.t.Fatalf("a watch showed %s before an answer that may be older", text)
		}
	}, want
}

func eventWaitsForAdd(s scene) {
	push, want := s.watchBoth()
	c := s.send("add", ball, "delta=1")
	add := s.nextAdd(1)
	push("3", 3)
	add.reply(found("2", 2))
	c.want("ok", "total=2")
	want("3")

	// An event that the total overtakes gives way to it. To ask again would starve a client that keeps adding.
	s.send("add", ball, "delta=1")
	add = s.nextAdd(1)
	push("4", 4)
	add.reply(found("5", 5))
	s.nothingElse()
}

func eventWaitsForGetMany(s scene) {
	if s.language.name == "csharp" {
		s.t.Skip("it has no GetMany")
	}
	watch := s.send("watch", "name=a")
	subscription := s.first.next(pb.Op_OP_WATCH)
	many := s.send("get_many", "name=a,b")
	a, b := s.first.next(pb.Op_OP_GET), s.first.next(pb.Op_OP_GET)
	if string(a.Name) != "a" {
		a, b = b, a
	}
	a.reply(found("1", 1))
	s.nothingElse()
	subscription.reply(found("2", 2))
	if s.nothingElse(); len(watch.lines) > 0 {
		s.t.Error("a watch showed 2 while a GetMany was yet to show 1")
	}
	b.reply(found("1", 1))
	many.want("ok")
	watch.want("event", value("2"))
}

// Each state of a place is overtaken by a renewal, whose answer has no value to show instead.
func busyClientGetsItsPlace(s scene) {
	place := s.send("get_place", "name={plaza}/")
	for version := byte(1); version < 20; version++ {
		var subscription request
		select {
		case subscription = <-s.first.requests:
		case a := <-place.lines:
			if a.status != "ok" {
				s.t.Errorf("the place gave %v", a)
			}
			return
		}
		renewal := s.send("expire", ball, "ttl=60000")
		s.first.next(pb.Op_OP_UPDATE).reply(applied(version + 1))
		select {
		case a := <-renewal.lines:
			renewal.lines <- a
		case <-time.After(200 * time.Millisecond):
		}
		subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{plaza}/ball", "1", version)}})
		renewal.want("ok")
	}
	s.t.Error("the place's state is overtaken for ever")
}

func eventWaitsForMergedRead(s scene) {
	push, want := s.watchBoth()
	held := s.hold()
	s.send("put", ball, value("2"))
	between, read := s.get()
	read.reply(found("1", 1))
	s.send("put", ball, value("3"))
	s.nothingElse()
	held.reply(applied(2))
	put := s.first.next(pb.Op_OP_PUT)
	push("3", 9)
	put.reply(applied(9))
	between.want("ok", value("2"))
	want("3")
}

// The read's own request is never answered. If it were waited for, later answers and events would overtake the read.
func mergedReadIsPrompt(s scene) {
	held := s.hold()
	s.send("put", ball, value("1"))
	between, _ := s.get()
	s.send("put", ball, value("2"))
	s.nothingElse()
	held.reply(applied(2))
	s.first.next(pb.Op_OP_PUT).reply(applied(9))
	if began := time.Now(); between.want("ok", value("1")).at.Sub(began) > waitLimit/4 {
		s.t.Error("the read ended only at its deadline")
	}
}
