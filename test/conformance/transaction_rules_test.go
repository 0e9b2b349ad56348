package conformance

import (
	"bytes"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

const bat = "name={plaza}/bat"

// steps makes the arguments of a commit. Each step is its verb, and then its arguments, with spaces between.
func steps(all ...string) (args []string) {
	for i, step := range all {
		for arg := range strings.SplitSeq("op="+step, " ") {
			args = append(args, fmt.Sprint(i, ".", arg))
		}
	}
	return args
}

// commit starts one whose second name is the ball.
func (s scene) commit() *call {
	return s.send("commit", steps("add delta=-5 "+bat, "put "+value("traded")+" "+ball)...)
}

func (s scene) snapshot() *call { return s.send("snapshot", bat+",{plaza}/ball") }

func committed(version byte, totals ...int64) *pb.Response {
	return &pb.Response{Version: []byte{version}, Receipt: &pb.Receipt{Totals: totals}}
}

func failedAt(step uint32, text string, version byte) *pb.Response {
	res := conflict(text, version)
	res.Receipt = &pb.Receipt{Failed: step}
	return res
}

func snapshotOf(text string, version byte) *pb.Response {
	return &pb.Response{Receipt: &pb.Receipt{Objects: []*pb.Entry{entry("{plaza}/ball", text, version)}}}
}

func commitIsRetried(s scene) {
	c := s.commit()
	lost := s.first.next(pb.Op_OP_COMMIT)
	lost.conn.Close()
	again := s.second.next(pb.Op_OP_COMMIT)
	was, is := lost.Retry, again.Retry
	if len(was.GetId()) != 16 || !bytes.Equal(is.GetId(), was.Id) || is.Born != was.Born || is.From != was.Until || !sameSteps(lost, again) {
		s.t.Errorf("after %v came %v", lost.Request, again.Request)
	}
	again.reply(committed(7, -5))
	c.want("ok", "version=07", "totals=-5")
}

func sameSteps(a, b request) bool {
	return proto.Equal(&pb.Request{Name: a.Name, Steps: a.Steps}, &pb.Request{Name: b.Name, Steps: b.Steps})
}

func verdictEndsTheDoubt(s scene) {
	c := s.commit()
	s.first.next(pb.Op_OP_COMMIT).reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
	s.first.next(pb.Op_OP_COMMIT).reply(failedAt(1, "sold", 3))
	c.want("condition_failed", "step=1", ball, value("sold"), "version=03")

	c = s.commit()
	s.leaveUnknown(s.first.next(pb.Op_OP_COMMIT))
	c.want("unknown", "-step")
}

func commitTakesEveryTurn(s scene) {
	held := s.hold()
	c := s.commit()
	later := s.send("put", bat, value("later"))
	get, read := s.get()
	read.reply(found("held", 1))
	s.nothingElse()
	held.reply(applied(1))
	commit := s.first.next(pb.Op_OP_COMMIT)
	s.nothingElse()
	commit.reply(committed(2, -5))
	c.want("ok")
	for range 2 {
		if r := s.first.next(anyOp); r.Op == pb.Op_OP_GET {
			r.reply(found("traded", 2))
		} else {
			r.reply(applied(3))
		}
	}
	get.want("ok", value("traded"))
	later.want("ok", "version=03")
}

func commitIsNotMerged(s scene) {
	held := s.hold()
	calls := []*call{s.commit(), s.send("put", ball, value("later")), s.commit(), s.commit()}
	for i, op := range []pb.Op{pb.Op_OP_COMMIT, pb.Op_OP_PUT, pb.Op_OP_COMMIT, pb.Op_OP_COMMIT} {
		s.nothingElse()
		held.reply(committed(byte(i+1), -5))
		if held = s.first.next(op); op == pb.Op_OP_COMMIT && (held.Retry.Chained || len(held.Steps) != 2) {
			s.t.Errorf("a commit came as %v", held.Request)
		}
	}
	held.reply(committed(5, -5))
	for i, c := range calls {
		c.want("ok", fmt.Sprintf("version=%02x", i+2))
	}
}

func crossedCommits(s scene) {
	held := s.hold()
	names := []string{ball, bat, "name={plaza}/net"}
	var calls []*call
	for i := range 30 {
		calls = append(calls, s.send("commit", steps(fmt.Sprint("add delta=", i, " ", names[i%3]), "delete "+names[(i+1+i%2)%3])...))
	}
	s.nothingElse()
	held.reply(applied(1))
	for i, c := range calls {
		r := s.first.next(pb.Op_OP_COMMIT)
		r.reply(committed(byte(i+2), r.Steps[0].Update.Delta))
		c.want("ok", fmt.Sprint("totals=", i))
	}
}

// endedCommitIsNotSent gives one up while it has the turn of one name.
func endedCommitIsNotSent(s scene) {
	held := s.hold()
	c := s.commit()
	later := s.send("put", bat, value("later"))
	s.nothingElse()
	s.do("cancel", "id="+c.id)
	c.want("unavailable")
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	later.want("ok")
	held.reply(applied(1))
	s.nothingElse()
	s.hold()
}

func commitFinishesUnknown(s scene) {
	put := s.cancelledPut()
	c := s.commit()
	again := s.first.next(pb.Op_OP_PUT)
	if !bytes.Equal(again.Retry.Id, put.Retry.Id) {
		s.t.Errorf("after %v was left unknown came %v", put.Request, again.Request)
	}
	again.reply(applied(1))
	s.first.next(pb.Op_OP_COMMIT).reply(committed(2, -5))
	c.want("ok")
}

func unknownCommitIsWithdrawn(s scene) {
	c := s.commit()
	lost := s.first.next(pb.Op_OP_COMMIT)
	s.do("cancel", "id="+c.id)
	c.want("unknown")
	s.send("put", ball, value("later"))
	again := s.first.next(pb.Op_OP_COMMIT)
	if r := again.Retry; !r.Withdraw || r.From != 0 || !bytes.Equal(r.Id, lost.Retry.Id) || !sameSteps(lost, again) {
		s.t.Errorf("after %v was left unknown came %v", lost.Request, again.Request)
	}
	s.nothingElse()
	again.reply(&pb.Response{})
	s.first.next(pb.Op_OP_PUT)
	s.send("put", bat, value("later"))
	s.first.next(pb.Op_OP_PUT)
}

func readFollowsSnapshot(s scene) {
	c := s.snapshot()
	snapshot := s.first.next(pb.Op_OP_SNAPSHOT)
	get, read := s.get()
	read.reply(found("old", 1))
	s.nothingElse()
	snapshot.reply(snapshotOf("new", 2))
	c.want("ok", "@{plaza}/ball="+hexOf("new"), "-@{plaza}/bat")
	s.first.next(pb.Op_OP_GET).reply(found("new", 2))
	get.want("ok", value("new"))
}

func eventWaitsForSnapshot(s scene) {
	push, want := s.watchBoth()
	c := s.snapshot()
	snapshot := s.first.next(pb.Op_OP_SNAPSHOT)
	push("3", 3)
	snapshot.reply(snapshotOf("2", 2))
	c.want("ok", "@{plaza}/ball="+hexOf("2"))
	want("3")
}

func transactionOrdersEvents(s scene) {
	for _, overtake := range []func(){
		func() { c := s.commit(); s.first.next(pb.Op_OP_COMMIT).reply(committed(3, -5)); c.want("ok") },
		func() { c := s.snapshot(); s.first.next(pb.Op_OP_SNAPSHOT).reply(snapshotOf("3", 3)); c.want("ok") },
		func() {
			c := s.commit()
			s.first.next(pb.Op_OP_COMMIT).reply(failedAt(1, "3", 3))
			c.want("condition_failed")
		},
	} {
		watch := s.send("watch", ball)
		subscription := s.first.next(pb.Op_OP_WATCH)
		overtake()
		subscription.reply(found("2", 2))
		s.first.next(pb.Op_OP_WATCH).reply(found("4", 4))
		watch.want("event", value("4"))
		s.do("cancel", "id="+watch.id)
		watch.want("ok")
	}
}

// A snapshot whose answer waited instead could be overtaken by a later read of its other name.
func transactionWaitsForGetMany(s scene) {
	many, finish := s.slowGetMany()
	c := s.snapshot()
	s.nothingElse()
	finish()
	many.want("ok", "@{plaza}/ball="+hexOf("1"))
	s.first.next(pb.Op_OP_SNAPSHOT).reply(snapshotOf("2", 2))
	c.want("ok", "@{plaza}/ball="+hexOf("2"))
}

func damagedSnapshot(s scene) {
	c := s.snapshot()
	damaged := snapshotOf("right", 1)
	damaged.Receipt.Objects[0].Value = []byte("wrong")
	s.first.next(pb.Op_OP_SNAPSHOT).reply(damaged)
	s.first.next(pb.Op_OP_SNAPSHOT).reply(snapshotOf("right", 1))
	c.want("ok", "@{plaza}/ball="+hexOf("right"))
}

// serveRange requires a request for a page or a replay of the names under "{p}/", and answers it.
func (s scene) serveRange(op pb.Op, want *pb.Range, answer *pb.Receipt) {
	s.t.Helper()
	want.Prefix = []byte("{p}/")
	r := s.first.next(op)
	if string(r.Name) != "{p}" || !proto.Equal(r.Range, want) {
		s.t.Fatalf("got %v, want the range %v", r.Request, want)
	}
	r.reply(&pb.Response{Receipt: answer})
}

func pagesAreReplayed(s scene) {
	const era, at = 1<<63 + 1, 1<<63 + 10 // which no double holds
	c := s.send("snapshot_place", "name={p}", "prefix={p}/")
	s.serveRange(pb.Op_OP_READ_PAGE, &pb.Range{},
		&pb.Receipt{Era: era, Revision: at, After: []byte("b"), Objects: []*pb.Entry{entry("{p}/a", "old", 1), entry("{p}/b", "old", 1)}})
	s.serveRange(pb.Op_OP_READ_PAGE, &pb.Range{After: []byte("b")}, &pb.Receipt{Era: era, Revision: at + 2, Objects: []*pb.Entry{entry("{p}/c", "newest", 3)}})
	s.serveRange(pb.Op_OP_REPLAY, &pb.Range{Era: era, Revision: at, Until: at + 2},
		&pb.Receipt{Era: era, Revision: at + 1, Objects: []*pb.Entry{entry("{p}/a", "new", 2), entry("{p}/c", "new", 2)}})
	s.serveRange(pb.Op_OP_REPLAY, &pb.Range{Era: era, Revision: at + 1, Until: at + 2},
		&pb.Receipt{Era: era, Revision: at + 2, Objects: []*pb.Entry{{Name: []byte("{p}/b"), Version: []byte{3}, Deleted: true}}})
	c.want("ok", "@{p}/a="+hexOf("new"), "-@{p}/b", "@{p}/c="+hexOf("newest"))
}

func snapshotStartsOver(s scene) {
	fail := func() {
		s.serveRange(pb.Op_OP_READ_PAGE, &pb.Range{}, &pb.Receipt{Era: 1, Revision: 1, After: []byte("a"), Objects: []*pb.Entry{entry("{p}/a", "gone", 1)}})
		s.serveRange(pb.Op_OP_READ_PAGE, &pb.Range{After: []byte("a")}, &pb.Receipt{Era: 1, Revision: 5})
		s.serveRange(pb.Op_OP_REPLAY, &pb.Range{Era: 1, Revision: 1, Until: 5}, &pb.Receipt{StartOver: true})
	}
	c := s.send("snapshot_place", "name={p}", "prefix={p}/")
	fail()
	s.serveRange(pb.Op_OP_READ_PAGE, &pb.Range{}, &pb.Receipt{Era: 1, Revision: 6, Objects: []*pb.Entry{entry("{p}/b", "here", 2)}})
	c.want("ok", "-@{p}/a", "@{p}/b="+hexOf("here"))

	c = s.send("snapshot_place", "name={p}", "prefix={p}/")
	for range 4 {
		fail()
	}
	c.says("unavailable", "changed faster")
}

func stalledPage(verb string, op pb.Op) func(scene) {
	return func(s scene) {
		c := s.send(verb, "name={p}")
		s.first.next(op)
		for range 2 { // so far the page is only slow
			s.first.next(pb.Op_OP_GET).reply(&pb.Response{Code: pb.Code_CODE_NOT_FOUND})
		}
		s.second.next(op).reply(&pb.Response{Receipt: &pb.Receipt{Era: 1}})
		c.want("ok")
	}
}
