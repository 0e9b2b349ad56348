package conformance

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func putOfFourKiBFollows(s scene) {
	page := value(strings.Repeat("x", 4<<10))
	s.chain(pb.Op_OP_PUT, "put", ball, page, page)
}

// putTaking answers a put of 5,000 bytes after a delay. It returns the most that this can have taken for the client.
func (s scene) putTaking(name string, delay time.Duration) time.Duration {
	began := time.Now()
	c := s.send("put", name, value(strings.Repeat("x", 5000)))
	put := s.first.next(pb.Op_OP_PUT)
	time.Sleep(delay)
	put.reply(applied(1))
	c.want("ok")
	return time.Since(began)
}

// The client writes too seldom for its answered bytes to make room. A busy machine may slow some answers, so it waits for a quick one.
func quickAnswerMakesRoom(s scene) {
	for i := 0; s.putTaking(fmt.Sprint("name=", i), 0) > 200*time.Millisecond; i++ {
	}
	time.Sleep(time.Second)
	large := value(strings.Repeat("x", 5000))
	s.chain(pb.Op_OP_PUT, "put", ball, large, large)
}

func slowAnswerMakesNoRoom(s scene) {
	s.putTaking("name=slow", 300*time.Millisecond)
	s.hold()
	s.send("put", ball, value(strings.Repeat("x", 6000)))
	s.nothingElse()
}
