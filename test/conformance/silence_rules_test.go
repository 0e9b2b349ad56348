package conformance

import (
	"fmt"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// silentServerIsLeftBy has a client with a watch keep making a request, and giving it up sooner than its watchdog would.
func silentServerIsLeftBy(verb, name string) func(scene) {
	return func(s scene) {
		w := s.send("watch", ball)
		s.first.next(pb.Op_OP_WATCH).reply(found("1", 1))
		w.want("event")
		s.first.silent.Store(true)
		for i, began := 0, time.Now(); len(s.second.hellos) == 0; i++ {
			if time.Since(began) > waitLimit/2 {
				s.t.Fatal("the client is still at its silent server")
			}
			c := s.send(verb, fmt.Sprint(name, i))
			time.Sleep(20 * time.Millisecond)
			s.do("cancel", "id="+c.id)
		}
	}
}
