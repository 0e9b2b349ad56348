package conformance

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

const (
	chat  = "name={plaza}/chat"
	logID = 1<<63 + 1
)

func (s scene) appends(texts ...string) (calls []*call) {
	for _, text := range texts {
		calls = append(calls, s.send("log_append", chat, value(text)))
	}
	return calls
}

// nextAppends requires a commit of just these entries.
func (s scene) nextAppends(texts ...string) request {
	s.t.Helper()
	r := s.first.next(pb.Op_OP_COMMIT)
	for i, step := range r.Steps {
		if len(r.Steps) != len(texts) || step.Update.Action != pb.Action_ACTION_APPEND || string(step.Value) != texts[i] {
			s.t.Fatalf("got %.300v, want appends of %.20q", r.Request, texts)
		}
	}
	return r
}

// number answers appends with the numbers from first on.
func (r request) number(first int) {
	res := committed(1)
	for i := range r.Steps {
		res.Receipt.Totals = append(res.Receipt.Totals, int64(first+i))
	}
	r.reply(res)
}

func wantNumbers(calls []*call, numbers ...int) {
	for i, c := range calls {
		c.want("ok", fmt.Sprint("number=", numbers[i]))
	}
}

func appendsAreBatched(s scene) {
	calls := s.appends("a", "b", "c")
	trim := s.send("trim", chat, "through=1")
	calls = append(calls, s.appends("d")...)
	first := s.nextAppends("a")
	s.nothingElse()
	first.number(1)
	s.nextAppends("b", "c").number(5)
	s.first.next(pb.Op_OP_COMMIT).reply(committed(3))
	s.nextAppends("d").number(9)
	trim.want("ok")
	wantNumbers(calls, 1, 5, 6, 9)
}

func batchKeepsToTheLimits(s scene) {
	s.appends("first")
	held := s.nextAppends("first")
	small, large := strings.Split(strings.Repeat("s", api.MaxTransactionSteps), ""), strings.Repeat("l", api.MaxTransactionBytes/2)
	s.appends(append(small, large, large, "last")...)
	s.nothingElse()
	held.number(1)
	s.nextAppends(small...).number(2)
	s.nextAppends(large).number(258)
	s.nextAppends(large, "last")
}

// batchOfTwo returns the calls of two appends, and their request.
func (s scene) batchOfTwo() ([]*call, request) {
	calls := s.appends("a", "b", "c")
	held := s.nextAppends("a")
	s.nothingElse()
	held.number(1)
	return calls[1:], s.nextAppends("b", "c")
}

func batchIsRetried(s scene) {
	calls, lost := s.batchOfTwo()
	s.appends("d")
	s.do("cancel", "id="+calls[0].id)
	calls[0].want("unknown")
	lost.conn.Close()
	again := s.second.next(pb.Op_OP_COMMIT)
	if !bytes.Equal(again.Retry.Id, lost.Retry.Id) || !sameSteps(lost, again) {
		s.t.Errorf("after %v came %v", lost.Request, again.Request)
	}
	again.number(2)
	wantNumbers(calls[1:], 3)
}

func endedAppendIsNotSent(s scene) {
	calls, refused := s.batchOfTwo()
	s.do("cancel", "id="+calls[0].id)
	calls[0].want("unknown")
	refused.reply(unavailable())
	s.nextAppends("c").number(2)
	wantNumbers(calls[1:], 2)
}

func appendWithoutNumber(s scene) {
	calls, batch := s.batchOfTwo()
	batch.reply(committed(2, 2))
	for _, c := range calls {
		c.want("unknown")
	}
}

func appendsOverlap(s scene) {
	calls, sent := s.chain(pb.Op_OP_COMMIT, "log_append", chat, value("a"), value("b"), value("c"))
	sent[0].number(1)
	calls[0].want("ok", "number=1")
	for _, r := range sent[1:] {
		r.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Void: true})
	}
	s.nextAppends("b", "c").number(4)
	wantNumbers(calls[1:], 4, 5)
}

func everyUnknownAppendIsWithdrawn(s scene) {
	calls, sent := s.chain(pb.Op_OP_COMMIT, "log_append", chat, value("a"), value("b"))
	unknown := map[string]bool{}
	for i, c := range calls {
		s.do("cancel", "id="+c.id)
		c.want("unknown")
		unknown[string(sent[i].Retry.Id)] = true
	}
	s.nothingElse()
	s.appends("c")
	for range calls {
		r := s.first.next(pb.Op_OP_COMMIT)
		if !r.Retry.Withdraw || !r.Retry.Chained || !unknown[string(r.Retry.Id)] {
			s.t.Fatalf("got %v, want a withdrawal", r.Request)
		}
		delete(unknown, string(r.Retry.Id))
		r.reply(&pb.Response{})
	}
	s.nextAppends("c")
}

func logIsNoObject(s scene) {
	watch := s.send("watch", chat)
	subscription := s.first.next(pb.Op_OP_WATCH)
	for _, c := range []*call{s.send("log_append", chat, value("a")), s.send("commit", steps("append value= "+chat)...), s.send("delete_log", chat)} {
		s.first.next(pb.Op_OP_COMMIT).reply(committed(9, 1))
		c.want("ok")
	}
	subscription.reply(found("an object", 1))
	watch.want("event", value("an object"))
}

func logPage(first int64, texts ...string) *pb.Response {
	page := &pb.LogPage{Id: logID, First: first}
	for _, text := range texts {
		page.Entries = append(page.Entries, &pb.LogEntry{Value: []byte(text), Sum: api.Checksum([]byte(text))})
	}
	return &pb.Response{Log: page}
}

func (f *fake) nextFollow(after int64, id uint64) request {
	f.t.Helper()
	r := f.next(pb.Op_OP_FOLLOW)
	if r.Log == nil || r.Log.After != after || r.Log.Id != id {
		f.t.Fatalf("got %v, want a follower after %d of log %d", r.Request, after, id)
	}
	return r
}

func (c *call) wantEntries(first int, texts ...string) {
	c.t.Helper()
	for i, text := range texts {
		c.want("event", fmt.Sprint("number=", first+i), value(text))
	}
}

func followerResumes(s scene) {
	c := s.send("follow", chat)
	r := s.first.nextFollow(api.Oldest, 0)
	r.reply(logPage(8)) // all before it have been trimmed
	s.nothingElse()
	r.reply(unavailable())
	r = s.first.nextFollow(7, logID)
	r.reply(logPage(8, "a", ""))
	c.wantEntries(8, "a", "")
	r.conn.Close()
	s.second.nextFollow(9, logID).reply(logPage(10, "c"))
	c.wantEntries(10, "c")
}

func lastEntriesFollowerResumes(s scene) {
	c := s.send("follow", chat, "last=50")
	r, page := s.first.nextFollow(50, 0), logPage(8, "a")
	page.Log.Entries[0].Writer, page.Log.Entries[0].Time = []byte("adà"), 1_800_000_000_123_456
	r.reply(page)
	c.want("event", "number=8", "writer=adà", "time=1800000000123")
	r.conn.Close()
	if again := s.second.nextFollow(8, logID); !r.Log.FromEnd || again.Log.FromEnd {
		s.t.Errorf("after %v came %v", r.Log, again.Log)
	}
}

func followerChecksPages(s scene) {
	c := s.send("follow", chat, "after=0")
	r := s.first.nextFollow(0, 0)
	r.reply(logPage(1, "a"))
	damaged := logPage(2, "b")
	damaged.Log.Entries[0].Value = []byte("damaged")
	for _, bad := range []*pb.Response{logPage(3, "c"), logPage(1, "a"), damaged} {
		r.reply(bad)
		r = s.first.nextFollow(1, logID)
	}
	r.reply(logPage(2, "b"))
	c.wantEntries(1, "a", "b")

	c = s.send("read_log", chat)
	s.first.next(pb.Op_OP_READ_LOG).reply(damaged)
	s.first.next(pb.Op_OP_READ_LOG).reply(logPage(2, "b"))
	c.want("ok", "@2="+hexOf("b"))
}

func followerEnds(s scene) {
	c := s.send("follow", chat, "after=0", "throw=1") // a callback that throws loses no entry
	r := s.first.nextFollow(0, 0)
	trimmed := func() *pb.Response { return &pb.Response{Code: pb.Code_CODE_INVALID, TrimmedNext: 7} }
	r.reply(logPage(1, "a", "b"))
	r.reply(trimmed())
	c.wantEntries(1, "a", "b")
	eventually(s.t, "the follower ends or asks again", func() bool { return len(c.lines)+len(s.first.requests) > 0 })
	if len(c.lines) == 0 {
		s.first.nextFollow(2, logID).reply(trimmed())
	}
	c.want("trimmed", "next=7")
}

// busyFollower is sent twice what it may hold. It must ask for the rest again.
func busyFollower(s scene) {
	const pages = 40
	text := strings.Repeat("x", 200<<10)
	c := s.send("follow", chat, "after=0")
	r := s.first.nextFollow(0, 0)
	s.do("pause")
	for i := range int64(pages) {
		if r.reply(logPage(i+1, text)); i == 0 {
			s.nothingElse() // or the batch that its application is busy with could have any number of pages
		}
	}
	s.nothingElse()
	s.do("resume")
	r = s.first.next(pb.Op_OP_FOLLOW)
	held := int(r.Log.After)
	if held > pages*2/3 {
		s.t.Fatalf("it has held %d pages", held)
	}
	for i := range held {
		c.wantEntries(i+1, text)
	}
	r.reply(logPage(r.Log.After+1, "next"))
	c.wantEntries(held+1, "next")
}
