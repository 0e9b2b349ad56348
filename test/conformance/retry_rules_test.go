package conformance

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func unavailable() *pb.Response { return &pb.Response{Code: pb.Code_CODE_UNAVAILABLE} }

func applied(version byte) *pb.Response { return &pb.Response{Version: []byte{version}} }

func attemptIsComplete(s scene) {
	began := s.first.now()
	s.send("put", ball, value("here"))
	put := s.first.next(pb.Op_OP_PUT)
	if r := put.Retry; string(r.Connection) != s.first.self.Id || r.Born+10e6 < began || r.Born > s.first.now() || r.Until < r.Born+500e3 {
		s.t.Errorf("between %d and %d on the cluster clock came %v", began, s.first.now(), r)
	}
	if limit := waitLimit.Milliseconds()/2 - 200; put.Sum != api.Checksum([]byte("here")) || put.TimeoutMs == 0 || int64(put.TimeoutMs) > limit {
		s.t.Errorf("the put was %v; want its checksum, and a timeout of at most %d", put.Request, limit)
	}
}

// The client may be early by its round trip, which a busy machine lengthens. So one of several retries must be on time.
func retryWaitsOutTheRange(s scene) {
	s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	for range 3 {
		put.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN})
		if put = s.first.next(pb.Op_OP_PUT); s.first.now()+200e3 > put.Retry.From {
			return
		}
	}
	s.t.Error("every retry came long before the range in doubt was over")
}

// firstRange makes a put of so many bytes, and returns the length of its tag range.
func (s scene) firstRange(size int) time.Duration {
	c := s.send("put", ball, value(strings.Repeat("x", size)))
	put := s.first.next(pb.Op_OP_PUT)
	put.reply(applied(1))
	c.want("ok")
	return time.Duration(put.Retry.Until-put.Retry.Born) * time.Microsecond
}

// A busy machine slows some answers, and the range with them. So it need only become short.
func firstRangeIsShort(s scene) {
	for range 200 {
		if s.firstRange(1) < 400*time.Millisecond {
			return
		}
	}
	s.t.Error("the first range stayed long")
}

func largeValueHasALongRange(s scene) {
	firstRangeIsShort(s)
	if got := s.firstRange(64<<10 + 1); got < 500*time.Millisecond {
		s.t.Errorf("a large value had %v", got)
	}
}

func rangesAreLongAfterALapse(s scene) {
	firstRangeIsShort(s)
	began, c := time.Now(), s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	put.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Earliest: put.Retry.Until + 1})
	s.first.next(pb.Op_OP_PUT).reply(applied(1))
	c.want("ok")
	if got := s.firstRange(1); got < 500*time.Millisecond && time.Since(began) < 3*time.Second {
		s.t.Errorf("after a range had run out, the next write had %v", got)
	}
}

func retryBeginsWhereHandedBack(s scene) {
	c := s.send("put", ball, value("1"))
	put := s.first.next(pb.Op_OP_PUT)
	until := put.Retry.Born + 1000
	put.reply(&pb.Response{Code: pb.Code_CODE_UNKNOWN, Until: until, Earliest: until + 1})
	again := s.first.next(pb.Op_OP_PUT)
	if was, is := put.Retry, again.Retry; !bytes.Equal(is.Id, was.Id) || is.Born != was.Born || is.From != until || is.Until <= until {
		s.t.Errorf("after %v was handed back at %d came %v", was, until, is)
	}
	again.reply(applied(1))
	c.want("ok")
}

func refusedWriteStartsAfresh(s scene) {
	s.send("put", ball, value("1"))
	refused, earliest := s.first.next(pb.Op_OP_PUT), s.first.now()+60e6
	refused.reply(&pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Earliest: earliest})
	if again := s.first.next(pb.Op_OP_PUT).Retry; bytes.Equal(again.Id, refused.Retry.Id) || again.From != 0 || again.Until <= earliest {
		s.t.Errorf("after %v was refused until %d came %v", refused.Retry, earliest, again)
	}
}

// refuseAll answers every request until all the calls have ended, and counts the requests and the calls' statuses.
func (s scene) refuseAll(verb string, calls int, answer func(r request, attempt int) *pb.Response) (requests int, statuses map[string]int) {
	ended, attempts, statuses := make(chan string, calls), map[string]int{}, map[string]int{}
	for i := range calls {
		c := s.send(verb, fmt.Sprint("name=", i), value("1"))
		go func() { ended <- c.next().status }()
	}
	for calls > 0 {
		select {
		case r := <-s.first.requests:
			requests, attempts[string(r.Name)] = requests+1, attempts[string(r.Name)]+1
			r.reply(answer(r, attempts[string(r.Name)]))
		case status := <-ended:
			calls, statuses[status] = calls-1, statuses[status]+1
		}
	}
	return requests, statuses
}

func retriesHaveABudget(s scene) {
	began := time.Now()
	requests, statuses := s.refuseAll("get", 40, func(request, int) *pb.Response { return unavailable() })
	if most := 40 + 11 + int(time.Since(began).Seconds()); requests < 45 || requests > most || statuses["unavailable"] != 40 {
		s.t.Errorf("40 refused calls made %d requests, want 45 to %d, and ended as %v", requests, most, statuses)
	}
}

// outsideTheBudget has each of more writes than the budget covers get some answers, and then succeed.
func outsideTheBudget(answers ...*pb.Response) func(scene) {
	return func(s scene) {
		_, statuses := s.refuseAll("put", 40, func(_ request, attempt int) *pb.Response {
			if attempt > len(answers) {
				return applied(1)
			}
			return &pb.Response{Code: answers[attempt-1].Code, Earliest: answers[attempt-1].Earliest}
		})
		if statuses["ok"] != 40 {
			s.t.Errorf("the writes ended as %v", statuses)
		}
	}
}

func doubtEndsWithTheWindow(s scene) {
	began := time.Now()
	_, statuses := s.refuseAll("put", 1, func(request, int) *pb.Response {
		if time.Since(began) > 15*time.Second {
			return applied(1)
		}
		return &pb.Response{Code: pb.Code_CODE_UNKNOWN}
	})
	if statuses["unknown"] != 1 || time.Since(began) < 10*time.Second {
		s.t.Errorf("after %v the write ended as %v; servers remember it for 10 s", time.Since(began), statuses)
	}
}

func damagedUpdates(s scene) {
	c := s.send("add", ball, "delta=1")
	add, total := s.first.next(pb.Op_OP_UPDATE), found("7", 1)
	total.Sum++
	add.reply(total)
	again := s.first.next(pb.Op_OP_UPDATE)
	if !bytes.Equal(again.Retry.Id, add.Retry.Id) {
		s.t.Error("an add whose total was damaged was sent again as a new one")
	}
	again.reply(found("7", 1))
	c.want("ok", "total=7")

	c = s.send("put", ball, value("1"), "if=absent")
	damaged := conflict("bad", 1)
	damaged.Sum++
	s.first.next(pb.Op_OP_UPDATE).reply(damaged)
	if again = s.first.next(pb.Op_OP_UPDATE); again.Retry.From != 0 {
		s.t.Error("a write whose condition had failed was taken to be in doubt")
	}
	again.reply(conflict("good", 1))
	c.want("condition_failed", value("good"))
}

func conflict(text string, version byte) *pb.Response {
	res := found(text, version)
	res.Code, res.Found = pb.Code_CODE_CONDITION_FAILED, true
	return res
}

// withoutRetries has the first server stop giving its clock.
func (s scene) withoutRetries() {
	s.first.old.Store(true)
	c, read := s.get()
	read.reply(found("1", 1))
	c.want("ok")
}

func quietConnectionIsPinged(s scene) {
	s.withoutRetries()
	s.first.silent.Store(true)
	time.Sleep(2500 * time.Millisecond)
	c := s.send("put", ball, value("2"))
	s.second.next(pb.Op_OP_PUT).reply(applied(2))
	c.want("ok")
}

func silentServerIsAwaited(s scene) {
	s.withoutRetries()
	c := s.send("put", ball, value("2"))
	put := s.first.next(pb.Op_OP_PUT)
	s.first.silent.Store(true)
	s.wantServer(s.second)
	put.reply(applied(2))
	c.want("ok", "version=02")
}
