package conformance

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// chained plays a rule with servers that allow three writes of an object under way.
func chained(rule func(scene)) func(*testing.T, *language) {
	return func(t *testing.T, l *language) {
		fakes := newFakes(t, nil, "a", "a")
		for _, f := range fakes {
			f.maxChain.Store(3)
			f.withdraws.Store(true)
		}
		rule(scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].helloInUse()})
	}
}

// chain makes a call with each last argument. Each must be sent at once, and name the one before.
func (s scene) chain(op pb.Op, verb, target string, lastArgs ...string) (calls []*call, sent []request) {
	s.t.Helper()
	before := new(pb.Retry)
	for _, arg := range lastArgs {
		calls = append(calls, s.send(verb, target, arg))
		r := s.first.next(op)
		if is := r.Retry; !is.Chained || !bytes.Equal(is.After, before.Id) || is.AfterBorn != before.Born || is.Born < before.Born || is.Until < before.Until {
			s.t.Fatalf("after %v came %v", before, is)
		}
		sent, before = append(sent, r), r.Retry
	}
	return calls, sent
}

func (s scene) threePuts() ([]*call, []request) {
	s.t.Helper()
	return s.chain(pb.Op_OP_PUT, "put", ball, value("1"), value("2"), value("3"))
}

func (s scene) threeAdds() ([]*call, []request) {
	s.t.Helper()
	return s.chain(pb.Op_OP_UPDATE, "add", ball, "delta=1", "delta=2", "delta=4")
}

// nextPut requires a put of this value, as a new write that follows none.
func (s scene) nextPut(text string) request {
	s.t.Helper()
	r := s.first.next(pb.Op_OP_PUT)
	if string(r.Value) != text || r.Retry.From != 0 || len(r.Retry.After) > 0 {
		s.t.Fatalf("got %.200v, want a put of %.20q in its turn", r.Request, text)
	}
	return r
}

func (s scene) wantRetry(of, again request, followed bool) {
	s.t.Helper()
	if was, is := of.Retry, again.Retry; !bytes.Equal(is.Id, was.Id) || is.From != was.Until || !is.Chained || !bytes.Equal(is.After, was.After) || is.Followed != followed {
		s.t.Fatalf("got %v, want a retry of %v", again.Request, of.Request)
	}
}

func inDoubt() *pb.Response { return &pb.Response{Code: pb.Code_CODE_UNKNOWN} }
func void() *pb.Response    { return &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Void: true} }

func putsOverlap(s scene) {
	calls, sent := s.threePuts()
	s.send("put", ball, value("4"))
	last := s.send("put", ball, value("5"))
	sent[2].reply(applied(3))
	sent[1].reply(applied(2))
	if s.nothingElse(); len(calls[1].lines)+len(calls[2].lines) > 0 {
		s.t.Error("a put has ended before the one that it follows")
	}
	sent[0].reply(applied(1))
	for i, version := range []string{"01", "02", "03"} {
		calls[i].want("ok", "version="+version)
	}
	merged := s.first.next(pb.Op_OP_PUT)
	if merged.reply(applied(5)); string(merged.Value) != "5" {
		s.t.Errorf("of the puts that had waited, %q was sent", merged.Value)
	}
	last.want("ok", "version=05")
}

func othersWaitForAChain(s scene) {
	held, large := s.hold(), strings.Repeat("x", 32<<10)
	s.send("put", ball, value(large))
	s.nothingElse()
	held.reply(applied(1))
	held = s.nextPut(large)
	s.send("put", ball, value("small")) // for which the link has room, but not the chain
	s.nothingElse()
	held.reply(applied(2))
	held = s.nextPut("small")
	s.send("add", ball, "delta=1")
	s.nothingElse()
	held.reply(applied(2))
	held = s.nextAdd(1)
	get, read := s.get()
	s.send("add", ball, "delta=2")
	s.nothingElse()
	held.reply(found("1", 3))
	read.reply(found("1", 3))
	get.want("ok", value("1"))
	s.nextAdd(2)
}

// Nothing has been answered, so the link may be thin. A follower's room is free again once it has the turn.
func followersAreBoundedTogether(s scene) {
	large := value(strings.Repeat("x", 1000))
	var calls []*call
	var sent []request
	for i := range 3 {
		calls, sent = s.chain(pb.Op_OP_PUT, "put", fmt.Sprint("name=", i), large, large)
	}
	held := s.hold()
	s.send("put", ball, large)
	s.nothingElse()
	s.send("put", ball, value("newest"))
	s.nothingElse()
	held.reply(applied(1))
	s.nextPut("newest")
	sent[0].reply(applied(1))
	calls[0].want("ok")
	s.chain(pb.Op_OP_PUT, "put", "name=later", large, large)
}

// A server with no chains would record the add under another id than the one that the others look for.
func chainedAddAvoidsOldServer(s scene) {
	s.second.maxChain.Store(0)
	c, _ := s.loseAdd()
	select {
	case again := <-s.second.requests:
		s.t.Errorf("the add was sent again: %v", again.Request)
	case a := <-c.lines:
		if a.status != "unknown" {
			s.t.Errorf("the add ended as %v", a)
		}
	}
}

func followedPutsKeepTheirVersions(s scene) {
	calls, sent := s.threePuts()
	sent[0].conn.Close()
	answers := []*pb.Response{applied(1), void(), applied(9)}
	for range sent {
		again := s.second.next(pb.Op_OP_PUT)
		i := again.Value[0] - '1'
		s.wantRetry(sent[i], again, i < 2)
		again.reply(answers[i])
	}
	for i, version := range []string{"01", "0800000000", "09"} {
		calls[i].want("ok", "version="+version)
	}
	s.send("add", ball, "delta=1")
	s.second.next(pb.Op_OP_UPDATE) // and no put is finished first
}

// A server gives a chained update another id. So one that was first sent to a server with no chains would be applied twice.
func retryAfterAnUpgradeIsInNoChain(t *testing.T, l *language) {
	fakes := newFakes(t, nil, "a", "a")
	fakes[1].maxChain.Store(3)
	s := scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].helloInUse()}
	s.send("add", ball, "delta=1")
	first := s.nextAdd(1)
	first.conn.Close()
	if again := s.second.next(pb.Op_OP_UPDATE); again.Retry.Chained || !bytes.Equal(again.Retry.Id, first.Retry.Id) {
		t.Errorf("%v was retried as %v", first.Retry, again.Retry)
	}
}

func refusedPutSucceedsWithItsFollower(s scene) {
	calls, sent := s.threePuts()
	sent[0].reply(applied(1))
	sent[1].reply(unavailable())
	s.nothingElse()
	sent[2].reply(applied(9))
	calls[1].want("ok", "version=0800000000")
	s.nothingElse()
}

func refusedFollowersWait(s scene) {
	calls, sent := s.threePuts()
	sent[2].reply(unavailable())
	sent[0].reply(inDoubt())
	again := s.first.next(pb.Op_OP_PUT)
	s.wantRetry(sent[0], again, true)
	sent[1].reply(unavailable())
	s.nothingElse()
	again.reply(void())
	s.nextPut("1").reply(applied(1))
	s.nextPut("3").reply(applied(3))
	for _, c := range calls {
		c.want("ok")
	}
}

// A retry that is answered as unknown is made again. So the client is sure to have dealt with the refusals before one of them.
func putWithIdleFollowersIsRetriedWhole(s scene) {
	calls, sent := s.threePuts()
	sent[2].reply(unavailable())
	sent[1].reply(unavailable())
	s.nothingElse()
	put := sent[0]
	for i := 0; i == 0 || put.Retry.Followed; i++ {
		if i == 3 {
			s.t.Fatalf("after its followers were refused came %v", put.Retry)
		}
		put.reply(inDoubt())
		put = s.first.next(pb.Op_OP_PUT)
	}
	if !bytes.Equal(put.Retry.Id, sent[0].Retry.Id) || put.Retry.From == 0 {
		s.t.Fatalf("got %v, want a retry of %v", put.Request, sent[0].Request)
	}
	put.reply(applied(1))
	s.nextPut("3").reply(applied(3))
	for _, c := range calls {
		c.want("ok")
	}
}

func followerThatIsGivenUpFailsNoPut(s scene) {
	calls, sent := s.chain(pb.Op_OP_PUT, "put", ball, value("1"), value("2"))
	s.do("cancel", "id="+calls[1].id)
	calls[1].want("unknown")
	sent[0].reply(unavailable())
	s.nothingElse()
	sent[1].reply(unavailable())
	s.nextPut("1").reply(applied(1))
	calls[0].want("ok", "version=01")
	s.nothingElse()
}

func unknownFollowerEndsAPut(s scene) {
	calls, sent := s.chain(pb.Op_OP_PUT, "put", ball, value("1"), value("2"))
	s.do("cancel", "id="+calls[1].id)
	calls[1].want("unknown")
	sent[0].reply(unavailable())
	sent[1].reply(inDoubt())
	retry := s.first.next(pb.Op_OP_PUT)
	s.wantRetry(sent[1], retry, false)
	retry.reply(&pb.Response{Code: pb.Code_CODE_INVALID})
	calls[0].want("unavailable")
	s.send("add", ball, "delta=1")
	again := s.first.next(pb.Op_OP_PUT)
	s.wantRetry(sent[1], again, false)
	again.reply(void())
	if again = s.nextPut("2"); again.Retry.Born < sent[1].Retry.Until {
		s.t.Errorf("after %v was void came %v", sent[1].Retry, again.Retry)
	}
	again.reply(applied(2))
	s.nextAdd(1)
}

func followerSettlesAnUnknownPut(s scene) {
	calls, sent := s.chain(pb.Op_OP_PUT, "put", ball, value("1"), value("2"))
	sent[1].reply(applied(2))
	s.nothingElse()
	s.do("cancel", "id="+calls[0].id)
	calls[0].next()
	calls[1].want("ok")
	s.send("add", ball, "delta=1")
	s.nextAdd(1) // to finish the first put now would undo the second
}

func everyAddIsRetried(s scene) {
	calls, sent := s.threeAdds()
	sent[0].conn.Close()
	totals := []string{"1", "3", "7"}
	for range sent {
		again := s.second.next(pb.Op_OP_UPDATE)
		i := again.Update.Delta / 2
		s.wantRetry(sent[i], again, false)
		again.reply(found(totals[i], byte(i+1)))
	}
	for i, total := range totals {
		calls[i].want("ok", "total="+total)
	}
}

func voidAddsAreMergedAnew(s scene) {
	calls, sent := s.threeAdds()
	sent[1].reply(void())
	sent[2].reply(void())
	s.nothingElse()
	s.do("cancel", "id="+calls[1].id)
	calls[1].want("unavailable")
	last := s.send("add", ball, "delta=8")
	s.nothingElse()
	sent[0].reply(&pb.Response{Code: pb.Code_CODE_OVERFLOW})
	calls[0].want("overflow")
	s.nextAdd(12).reply(found("12", 2))
	calls[2].want("ok", "total=4")
	last.want("ok", "total=12")
}

func everyUnknownAddIsWithdrawn(s scene) {
	calls, sent := s.threeAdds()
	for _, c := range calls {
		s.do("cancel", "id="+c.id)
		c.want("unknown")
	}
	s.send("put", ball, value("later"))
	left := map[string]bool{}
	for _, r := range sent {
		left[string(r.Retry.Id)] = true
	}
	for range sent {
		r := s.first.next(pb.Op_OP_UPDATE)
		if !r.Retry.Withdraw || !r.Retry.Chained || !left[string(r.Retry.Id)] {
			s.t.Fatalf("got %v, want a withdrawal", r.Request)
		}
		delete(left, string(r.Retry.Id))
		r.reply(&pb.Response{})
	}
	s.nextPut("later")
}

// ownersChain starts three puts, of which the first finds another's version.
func (s scene) ownersChain() (calls []*call, renewal request) {
	owner, swap := s.locked("600000")
	swap.reply(applied(1))
	owner.want("event")
	calls, sent := s.chain(pb.Op_OP_UPDATE, "owner_put", "id="+owner.id, value("1"), value("2"), value("3"))
	for i, match := range [][]byte{{1}, nil, nil} {
		if u := sent[i].Update; u.Condition != pb.Condition_CONDITION_VERSION || !bytes.Equal(u.Match, match) {
			s.t.Fatalf("an owner's put %d was %v", i, u)
		}
	}
	sent[2].reply(void())
	sent[1].reply(void())
	sent[0].reply(conflict("another's", 5))
	return calls, s.nextUpdate("ball/owner", pb.Action_ACTION_EXPIRE, 11)
}

func ownersChainIsFenced(s scene) {
	calls, renewal := s.ownersChain()
	renewal.reply(conflict("bo", 13))
	for _, c := range calls {
		c.want("condition_failed")
	}
	s.nothingElse()
}

func ownersChainGoesOn(s scene) {
	calls, renewal := s.ownersChain()
	s.nothingElse()
	renewal.reply(applied(12))
	for i, text := range []string{"1", "3"} {
		r := s.nextUpdate("ball", pb.Action_ACTION_PUT, byte(5+i))
		if r.reply(applied(byte(6 + i))); string(r.Value) != text {
			s.t.Errorf("the owner wrote %q, want %q", r.Value, text)
		}
	}
	for _, c := range calls {
		c.want("ok")
	}
}

func unknownFollowerEndsEveryEarlierPut(s scene) {
	calls, sent := s.threePuts()
	sent[0].reply(unavailable())
	sent[1].reply(unavailable())
	s.leaveUnknown(sent[2])
	for i, status := range []string{"unavailable", "unavailable", "unknown"} {
		calls[i].want(status)
	}
	s.nothingElse()
}
