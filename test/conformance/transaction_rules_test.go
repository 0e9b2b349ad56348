package conformance

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// transactionRules is the part of TestRules that is about transactions and logs.
func transactionRules(t *testing.T, l *language) {
	for name, rule := range map[string]func(scene){
		"a commit in doubt is retried under its id":    commitIsRetried,
		"a failed step ends a commit that is in doubt": verdictEndsTheDoubt,
		"a commit waits for the turn of all its names": commitTakesEveryTurn,
		"a commit is merged with nothing":              commitIsNotMerged,
		"commits in any order of names don't deadlock": crossedCommits,
		"a commit that has ended is not sent":          endedCommitIsNotSent,
		"a commit finishes an unknown put first":       commitFinishesUnknown,
		"a read behind a snapshot doesn't go back":     readFollowsSnapshot,
		"an event waits for a snapshot":                eventWaitsForSnapshot,
		"a transaction's answer orders events":         transactionOrdersEvents,
		"a transaction waits for a GetMany":            transactionWaitsForGetMany,
		"a damaged snapshot is not believed":           damagedSnapshot,

		"waiting appends are sent together":             appendsAreBatched,
		"a batch of appends keeps to the limits":        batchKeepsToTheLimits,
		"a batch in doubt is retried as it was":         batchIsRetried,
		"an append that has ended is not sent":          endedAppendIsNotSent,
		"appends without their numbers are unknown":     appendWithoutNumber,
		"a log says nothing of the object of its name":  logIsNoObject,
		"a follower goes on after its last entry":       followerResumes,
		"a follower of the last entries resumes":        lastEntriesFollowerResumes,
		"a follower takes no gap, repeat or damage":     followerChecksPages,
		"a follower has what came before the log's end": followerEnds,
		"a busy follower holds bounded memory":          busyFollower,
		"a server that holds a log's page is left":      stalledPage("read_log", pb.Op_OP_READ_LOG),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakes := newFakes(t, nil, "a", "a")
			rule(scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].helloInUse()})
		})
	}
	for name, rule := range map[string]func(scene){
		"a commit is in no chain":                      commitIsNotMerged,
		"an unknown commit is withdrawn, once":         unknownCommitIsWithdrawn,
		"appends overlap, and void ones are sent anew": appendsOverlap,
		"every unknown append is withdrawn":            everyUnknownAppendIsWithdrawn,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); chained(rule)(t, l) })
	}
}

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
			c := s.send("commit", steps("check if_version=03 "+ball, "delete if=absent "+bat)...)
			s.first.next(pb.Op_OP_COMMIT).reply(failedAt(1, "1", 1))
			c.want("condition_failed")
		},
		func() {
			c := s.send("add", ball, "delta=1", "max=3")
			s.first.next(pb.Op_OP_UPDATE).reply(conflict("3", 3))
			c.want("condition_failed")
		},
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
