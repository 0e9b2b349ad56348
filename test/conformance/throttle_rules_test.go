package conformance

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// wholeThrottle is a value that by itself takes all that a throttle allows at first.
var wholeThrottle = value(strings.Repeat("x", 256<<10))

func overloaded() *pb.Response { return &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Overloaded: true} }

// answerSlowly has both servers answer after a pause, so that calls which are made together are under way together.
func (s scene) answerSlowly(answer func(request) *pb.Response) {
	for _, f := range []*fake{s.first, s.second} {
		f.handleAll(func(r request) {
			go func() {
				res := answer(r)
				time.Sleep(200 * time.Millisecond)
				r.reply(res)
			}()
		})
	}
}

func largeWritesAreThrottled(s scene) {
	var refuse atomic.Bool
	s.answerSlowly(func(request) *pb.Response {
		if refuse.Swap(false) {
			return overloaded()
		}
		return applied(1)
	})
	eventually(s.t, "a large write fails unsent", func() (throttled bool) { // a client that was kept waiting may have outlasted the throttle
		refuse.Store(true)
		s.do("put", "name=retried", wholeThrottle) // which needs its own bytes back
		var large []*call
		for i := range 3 { // too few to wait long in the Go client's window
			large = append(large, s.send("put", fmt.Sprint("name=", i), wholeThrottle))
		}
		s.do("put", "name=small", value(strings.Repeat("x", 16<<10)))
		for _, c := range large {
			if a := c.next(); a.status == "unavailable" && strings.Contains(a.Get("message"), "was not sent") {
				throttled = true
			} else if a.status != "ok" {
				s.t.Fatalf("a large write ended as %v", a)
			}
		}
		return throttled
	})
}

func writesInDoubtAreNotThrottled(s scene) {
	const writes = 6
	arrived, refused := make(chan bool, 100), make(chan struct{})
	s.answerSlowly(func(r request) *pb.Response {
		switch {
		case string(r.Name) == "refused":
			arrived <- true
			return overloaded()
		case r.Retry.From != 0:
			return applied(1)
		}
		arrived <- true
		<-refused
		time.Sleep(100 * time.Millisecond)
		return &pb.Response{Code: pb.Code_CODE_UNKNOWN}
	})
	var calls []*call
	for i := range writes {
		calls = append(calls, s.send("put", fmt.Sprint("name=", i), wholeThrottle))
	}
	eventually(s.t, "the writes have arrived", func() bool { return len(arrived) >= writes })
	s.send("put", "name=refused", wholeThrottle)
	eventually(s.t, "one more has", func() bool { return len(arrived) > writes })
	close(refused)
	for _, c := range calls {
		c.want("ok")
	}
}

// TestCSharpThrottle is the Go client's TestAThrottleFollowsWhatItsServerCarries.
func TestCSharpThrottle(t *testing.T) {
	t.Parallel()
	steps := []struct {
		when     string
		ms, sent int
		answer   *pb.Response
	}{
		{"at first", 0, 100, nil},
		{"after a lost connection", 0, 100, unavailable()},
		{"after other refusals", 0, 100, &pb.Response{Code: pb.Code_CODE_UNAVAILABLE, Overloaded: true, NotReady: true}},
		{"at a server that sends its clients away", 0, 100, overloaded()},
		{"in an overload", 0, 4, &pb.Response{}},
		{"after some successes", 0, 4, &pb.Response{}},
		{"after as many again", 0, 8, nil},
		{"when those are long past", 1999, 4, nil},
		{"after the overload", 2000, 100, nil},
	}
	var args []string
	for _, step := range steps {
		answer := "-"
		if step.answer != nil {
			answer = fmt.Sprintf("%x", must(proto.Marshal(step.answer))(t))
		}
		args = append(args, fmt.Sprint(step.ms, ",", answer))
	}
	sent := withInternals(t, "Throttling.cs")(args...)
	for i, step := range steps {
		if sent[i] != fmt.Sprint(step.sent) {
			t.Errorf("%s, %s writes were sent at once, want %d", step.when, sent[i], step.sent)
		}
	}
}
