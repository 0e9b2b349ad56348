package conformance

import (
	"fmt"
	"syscall"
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

// An answer that waited while the client stood still has an old reading of the clock. A write that was born at that time couldn't be retried.
func oldReadingIsIgnored(s scene) {
	c, read := s.get()
	check(s.t, s.process.Signal(syscall.SIGSTOP))
	must(syscall.Wait4(s.process.Pid, nil, syscall.WUNTRACED, nil))(s.t)
	read.reply(found("1", 1))
	time.Sleep(11 * time.Second)
	resumed := s.first.now()
	check(s.t, s.process.Signal(syscall.SIGCONT))
	for timeout := time.After(waitLimit); ; {
		var r request
		select {
		case <-c.lines:
			s.send("put", ball, value("2"))
			continue
		case r = <-s.first.requests:
		case r = <-s.second.requests:
		case <-timeout:
			s.t.Fatal("no put came")
		}
		if r.reply(found("1", 1)); r.Op == pb.Op_OP_PUT {
			if r.Retry.Born < resumed-8e6 {
				s.t.Errorf("a put was born %d µs before its client woke", resumed-r.Retry.Born)
			}
			return
		}
	}
}
