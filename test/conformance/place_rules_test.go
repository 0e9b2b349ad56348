package conformance

import (
	"fmt"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// An add is answered only once the next has come. So one spans the start of each subscription, and creates a name that its state lacks.
func newCountersLeaveThePlace(s scene) {
	for _, verb := range []string{"get_place", "watch_place"} {
		prefix := "{" + verb + "}/"
		s.send("add", "name="+prefix+"0", "delta=1")
		add := s.nextAdd(1)
		for string(add.Name) != prefix+"0" { // left over from the round before
			add.reply(found("1", 1))
			add = s.nextAdd(1)
		}
		place := s.send(verb, "name="+prefix)
		var created []*pb.Entry
		for sent, states, shown := 0, 0, false; !shown; {
			select {
			case r := <-s.first.requests:
				if r.Op == pb.Op_OP_UPDATE {
					add.reply(found("1", 1))
					created, add = append(created, entry(string(add.Name), "1", 1)), r
				} else if states++; states > 10 {
					s.t.Fatalf("%s: the state is overtaken for ever", verb)
				} else {
					r.reply(&pb.Response{Entries: created})
				}
			case <-time.After(50 * time.Millisecond):
				if sent++; sent > 1000 {
					s.t.Fatalf("%s: nothing came", verb)
				}
				s.send("add", fmt.Sprint("name=", prefix, sent), "delta=1")
			case a := <-place.lines:
				if shown = true; a.Get("@"+prefix+"0") != hexOf("1") {
					s.t.Errorf("%s: after a total of 1 the place gave %v", verb, a)
				}
			}
		}
		add.reply(found("1", 1))
	}
}

// watchAhead watches the plaza. Its function has that watch show a new name, and then gives a subscription a state that lacks it.
func (s scene) watchAhead() (overtake func(subscription request)) {
	watch := s.send("watch_place", "name={plaza}/")
	ahead := s.first.next(pb.Op_OP_WATCH_PLACE)
	ahead.reply(&pb.Response{})
	watch.want("event")
	var created []*pb.Entry
	return func(subscription request) {
		next := entry(fmt.Sprint("{plaza}/", len(created)), "1", 1)
		ahead.reply(&pb.Response{Entries: []*pb.Entry{next}})
		watch.want("event")
		subscription.reply(&pb.Response{Entries: created})
		created = append(created, next)
	}
}

// A put begins after the first subscription. Its object is seen to be deleted before the second, and only then is the put answered.
func latePutLeavesThePlace(s scene) {
	watch := s.send("watch", ball)
	ofBall := s.first.next(pb.Op_OP_WATCH)
	ofBall.reply(found("1", 1))
	watch.want("event", value("1"))
	place := s.send("get_place", "name={plaza}/")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	c := s.send("put", ball, value("2"))
	put := s.first.next(pb.Op_OP_PUT)
	ofBall.reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND, Version: []byte{3}})
	watch.want("event", "-value")
	renewal := s.send("expire", "name={plaza}/lock", "ttl=60000")
	s.first.next(pb.Op_OP_UPDATE).reply(applied(2))
	renewal.want("ok")
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{plaza}/lock", "1", 1)}})

	subscription = s.first.next(pb.Op_OP_WATCH_PLACE)
	put.reply(applied(2))
	c.want("ok")
	for {
		subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{plaza}/lock", "1", 2)}})
		select {
		case subscription = <-s.first.requests:
		case a := <-place.lines:
			if a.status != "ok" || a.Has("@{plaza}/ball") {
				s.t.Errorf("after the ball was seen to be deleted, the place gave %v", a)
			}
			return
		}
	}
}

// Each name is found absent, with no version, and the place then has it. A read tells which came first.
func placeReadsWhatWasAbsent(s scene) {
	watch := s.send("watch_place", "name={plaza}/")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{})
	watch.want("event")
	appears := func(name string, read *pb.Response) {
		get := s.send("get", "name="+name)
		s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
		get.want("ok", "-value")
		subscription.reply(&pb.Response{Entries: []*pb.Entry{entry(name, "1", 1), entry(name+"'s mate", "1", 1)}})
		s.first.next(pb.Op_OP_GET).reply(read)
	}
	appears("{plaza}/new", &pb.Response{Code: pb.Code_CODE_UNCHANGED, Version: []byte{1}})
	watch.want("event", "@{plaza}/new="+hexOf("1"))
	appears("{plaza}/changed", found("2", 2))
	watch.want("event", "@{plaza}/changed="+hexOf("2"))
	appears("{plaza}/deleted", &pb.Response{Code: pb.Code_CODE_NOT_FOUND, Version: []byte{2}})
	watch.want("event", "-@{plaza}/deleted")
	appears("{plaza}/forgotten", &pb.Response{Code: pb.Code_CODE_NOT_FOUND})
	watch.want("event", "-@{plaza}/forgotten")
	subscription = s.first.next(pb.Op_OP_WATCH_PLACE)
	subscription.reply(&pb.Response{})
	watch.want("event")

	// A whole state leaves every new name in doubt, and the reads for that must end.
	read := s.send("get_place", "name={plaza}/")
	s.first.next(pb.Op_OP_WATCH_PLACE).reply(&pb.Response{})
	read.want("ok")
	for i := 0; ; i++ {
		subscription.reply(&pb.Response{Entries: []*pb.Entry{entry(fmt.Sprint("{plaza}/", i), "1", 1)}})
		if i == 64 {
			s.first.next(pb.Op_OP_WATCH_PLACE)
			return
		}
		s.first.next(pb.Op_OP_GET).reply(found("1", 1))
		watch.want("event")
	}
}

// The place's first state is overtaken again and again.
func heldWriteIsReleased(s scene) {
	overtake := s.watchAhead()
	s.send("watch_place", "name={plaza}/")
	overtake(s.first.next(pb.Op_OP_WATCH_PLACE))
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	put := s.send("put", ball, value("1"))
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	for began := time.Now(); time.Since(began) < waitLimit/4; {
		overtake(subscription)
		select {
		case subscription = <-s.first.requests:
			time.Sleep(50 * time.Millisecond)
		case <-time.After(waitLimit / 4):
		case a := <-put.lines:
			put.lines <- a
		}
		if len(put.lines) > 0 {
			put.want("ok")
			return
		}
	}
	s.t.Error("the put's answer is held for as long as the place is overtaken")
}

// Each state is overtaken by a put that has no version, and that waits for nothing because it is cancelled.
func heldWriteOutlastsNoHold(s scene) {
	s.send("watch_place", "name={plaza}/")
	var held *call
	for round, began := 0, time.Now(); held == nil || len(held.lines) == 0; round++ {
		if time.Since(began) > waitLimit/3 {
			s.t.Fatal("the put's answer is held for as long as the place is overtaken")
		}
		subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
		if round == 1 {
			held = s.send("put", ball, value("1"))
			s.first.next(pb.Op_OP_PUT).reply(applied(1))
		}
		hasty := s.send("put", fmt.Sprint("name={plaza}/", round), value("1"))
		s.first.next(pb.Op_OP_PUT).reply(&pb.Response{})
		s.nothingElse()
		s.do("cancel", "id="+hasty.id)
		hasty.want("ok")
		subscription.reply(&pb.Response{})
	}
	held.want("ok")
}

// A watch is sent a new name before each state, which lacks it. The state comes once the client has shown the name, or has held it back for a while.
func watchLeavesThePlace(delay time.Duration) func(scene) {
	return func(s scene) {
		watch := s.send("watch_place", "name={plaza}/")
		ahead := s.first.next(pb.Op_OP_WATCH_PLACE)
		ahead.reply(&pb.Response{})
		watch.want("event")
		place := s.send("get_place", "name={plaza}/")
		var created []*pb.Entry
		var got answer
		shown := map[string]bool{}
		note := func(a answer) {
			for name := range a.Values {
				shown[name] = true
			}
		}
		for patience := waitLimit; got.status == ""; patience = 200 * time.Millisecond {
			select {
			case subscription := <-s.first.requests:
				if len(created) == 20 {
					s.t.Fatal("twenty states in a row were dropped")
				}
				next := entry(fmt.Sprint("{plaza}/", len(created)), "1", 1)
				ahead.reply(&pb.Response{Entries: []*pb.Entry{next}})
				time.Sleep(delay)
				select {
				case a := <-watch.lines:
					note(a)
				case <-time.After(patience):
				}
				subscription.reply(&pb.Response{Entries: created})
				created = append(created, next)
			case got = <-place.lines:
			}
		}
		if got.status != "ok" || !got.Has("@{plaza}/0") {
			s.t.Fatalf("after the watch had shown {plaza}/0, the place gave %v", got)
		}
		for timeout := time.After(waitLimit); !shown["@{plaza}/1"]; {
			select {
			case subscription := <-s.first.requests:
				subscription.reply(&pb.Response{Entries: created})
			case a := <-watch.lines:
				note(a)
			case <-timeout:
				s.t.Fatal("the watch never showed the name that it had held back")
			}
		}
	}
}

// The answer to a put is held for a place's state, which lacks the object.
func heldWriteFollowsThePlace(s scene) {
	overtake := s.watchAhead()
	place := s.send("get_place", "name={plaza}/")
	overtake(s.first.next(pb.Op_OP_WATCH_PLACE))
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	put := s.send("put", ball, value("1"))
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	s.nothingElse()
	subscription.reply(&pb.Response{Entries: []*pb.Entry{entry("{plaza}/0", "1", 1)}})
	// In the other clients, threads print these in any order.
	if state, written := place.want("ok"), put.want("ok"); s.language.name == "typescript" && !state.Has("@{plaza}/ball") && written.at.Before(state.at) {
		s.t.Error("the put returned before a state that lacked it")
	}
}

// Two reads begin at once. Later callers must not get a state that was asked for before they came, nor overtake the slower of the two.
func crowdSharesAState(s scene) {
	read := func() *call { return s.send("get_place", "name={p}") }
	state := func(text string, version byte) *pb.Response {
		return &pb.Response{Entries: []*pb.Entry{entry("{p}a", text, version)}}
	}
	first, quick := read(), s.first.next(pb.Op_OP_WATCH_PLACE)
	second, slow := read(), s.first.next(pb.Op_OP_WATCH_PLACE)
	crowd := []*call{read(), read()}
	s.nothingElse()
	quick.reply(state("1", 1))
	first.want("ok", "@{p}a=31")
	crowd = append(crowd, read())
	s.nothingElse()
	slow.reply(state("1", 1))
	second.want("ok", "@{p}a=31")
	shared := s.first.next(pb.Op_OP_WATCH_PLACE)
	shared.reply(state("2", 2))
	for _, c := range crowd {
		c.want("ok", "@{p}a=32")
	}
	s.nothingElse()
}

func narrowReadersShareAWideState(s scene) {
	state := func(names ...string) *pb.Response {
		res := &pb.Response{}
		for _, name := range names {
			res.Entries = append(res.Entries, entry(name, "1", 1))
		}
		return res
	}
	next := func(prefix string) request {
		r := s.first.next(pb.Op_OP_WATCH_PLACE)
		if string(r.Name) != prefix {
			s.t.Fatalf("%s was read in place of %s", r.Name, prefix)
		}
		return r
	}
	for _, denied := range []bool{false, true} {
		wide, asked := s.send("get_place", "name={p}"), next("{p}")
		narrow := s.send("get_place", "name={p}a")
		s.nothingElse()
		asked.reply(state("{p}b"))
		wide.want("ok")
		if asked = next("{p}"); denied {
			asked.reply(&pb.Response{Code: pb.Code_CODE_DENIED})
			next("{p}a").reply(state("{p}a"))
		} else {
			asked.reply(state("{p}a", "{p}b"))
		}
		narrow.want("ok", "@{p}a=31", "-@{p}b")
		s.nothingElse()
	}
}
