package conformance

import (
	"fmt"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func backlogOverBytes(s scene) {
	const large = 64 << 10
	s.backlogMeetsLimit(large, func(underWay, _ int, _ time.Duration) bool {
		return (underWay+1)*(large+frontend.RequestCost) <= frontend.ConnectionBytes
	})
}

func backlogOverRate(s scene) {
	const perSecond = 100
	s.backlogMeetsLimit(1, func(_, admitted int, since time.Duration) bool {
		return float64(admitted) < perSecond*(1+since.Seconds())
	})
}

// Fewer reads pile up behind a frozen server than a connection may have under way, but they are over another limit of the next server.
func (s scene) backlogMeetsLimit(size int, admits func(underWay, admitted int, since time.Duration) bool) {
	const calls, batch = 600, 20
	ended := make(chan string, calls)
	for first := 0; first < calls; first += batch {
		for i := range batch {
			c := s.send("get", fmt.Sprint("name=", first+i))
			go func() { ended <- c.next().status }()
		}
		for range batch {
			s.first.next(pb.Op_OP_GET)
		}
		success := s.send("delete", "name=another") // so that the client stays until all have been made
		s.first.next(pb.Op_OP_DELETE).reply(applied(1))
		success.want("ok")
	}
	s.first.silent.Store(true)
	var underWay []request
	var admitted, refused, failed int
	began, answer := time.Now(), time.NewTimer(waitLimit)
	for left := calls; left > 0; {
		select {
		case r := <-s.second.requests:
			if admits(len(underWay), admitted, time.Since(began)) {
				if underWay, admitted = append(underWay, r), admitted+1; len(underWay) == 1 {
					answer.Reset(300 * time.Millisecond)
				}
			} else {
				refused++
				r.reply(unavailable())
			}
		case status := <-ended:
			if left--; status != "ok" {
				failed++
			}
		case <-answer.C:
			for _, r := range underWay {
				r.reply(found(strings.Repeat("x", size), 1))
			}
			underWay = nil
		}
	}
	if s.t.Logf("%d refusals", refused); failed > 0 {
		s.t.Errorf("%d calls of %d failed", failed, calls)
	}
}
