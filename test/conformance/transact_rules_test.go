package conformance

import (
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func (s scene) move() *call { return s.send("move", "name={p}1", "to={p}2", "replace=1") }

func twoBags(text string, version byte) []*pb.Entry {
	return []*pb.Entry{entry("{p}1", text, version), entry("{p}2", "", version)}
}

// nextTry answers a snapshot, and returns the commit that follows.
func (s scene) nextTry(version byte) request {
	s.t.Helper()
	s.first.next(pb.Op_OP_SNAPSHOT).reply(&pb.Response{Receipt: &pb.Receipt{Objects: twoBags("read", version)}})
	return s.first.next(pb.Op_OP_COMMIT)
}

func loserAsksForClaim(s scene) {
	c := s.move()
	var claims []*pb.Claim
	for version := range byte(5) {
		try, lost := s.nextTry(1+version), failedAt(0, "", 2+version)
		claims, lost.Receipt.Claimed = append(claims, try.Claim), try.Claim != nil
		try.reply(lost)
	}
	s.nextTry(6).reply(committed(7))
	c.want("ok")
	if first, second := claims[3], claims[4]; claims[2] != nil || first.GetId() == 0 || first.Ms == 0 || second.GetId() != first.Id || second.Losses != 4 {
		s.t.Errorf("the tries asked for %v", claims)
	}
}

func ownTransactionsAreNoRivals(s scene) {
	first := s.move()
	try := s.nextTry(1)
	second := s.move()
	s.nothingElse()
	try.reply(failedAt(0, "", 2))
	s.nextTry(2).reply(committed(3))
	first.want("ok", "version=03")
	s.nextTry(4).reply(committed(5))
	second.want("ok", "version=05")
}

func nestedTransactionsEnd(s scene) {
	c := s.send("nest", "name={p}1")
	for range 2 {
		s.first.next(pb.Op_OP_SNAPSHOT).reply(&pb.Response{Receipt: &pb.Receipt{Objects: twoBags("read", 1)[:1]}})
	}
	s.first.next(pb.Op_OP_COMMIT).reply(committed(2))
	c.want("ok", "version=02")
}

func transactionStartsFromWatch(s scene) {
	w := s.send("watch_place", "name={p}")
	subscription := s.first.next(pb.Op_OP_WATCH_PLACE)
	show := func(version byte, change func(*pb.Entry)) {
		bags := twoBags("watched", version)
		change(bags[0])
		subscription.reply(&pb.Response{Entries: bags, Whole: true})
		w.want("event")
	}
	reads := func(version byte) {
		s.t.Helper()
		c := s.move()
		s.nextTry(version).reply(committed(version + 1))
		c.want("ok")
	}
	reads(1)
	show(3, func(*pb.Entry) {})
	c := s.move()
	try := s.first.next(pb.Op_OP_COMMIT)
	if steps := try.Steps; len(steps) != 4 || string(steps[0].Update.Match) != "\x03" || string(steps[3].Value) != "watched" {
		s.t.Fatalf("the first try is %v", steps)
	}
	try.reply(committed(4))
	c.want("ok")

	reads(5) // as the watch is behind that commit
	show(7, func(e *pb.Entry) { e.Expires = true })
	reads(7)
	show(9, func(*pb.Entry) {})
	c = s.send("move", "name={p}1", "to={p}2") // which has no steps by the watch's state, and must not rely on that
	s.first.next(pb.Op_OP_SNAPSHOT).reply(&pb.Response{Receipt: &pb.Receipt{Objects: twoBags("read", 9)[:1]}})
	s.first.next(pb.Op_OP_COMMIT).reply(committed(11))
	c.want("ok", "version=0b")
}
