package connlimit

import (
	"testing"
	"time"
)

func TestRecentCallersGoInOrderAndThenTheBacklogNewestFirst(t *testing.T) {
	var q queue
	start, conns := time.Now(), make([]Conn, 5)
	for i, after := range []time.Duration{0, 0, recent, recent, recent} {
		q.push(&conns[i], start.Add(after))
	}
	for _, want := range []int{2, 3, 4, 1, 0} {
		if c := q.next(start.Add(recent + recent/2)); c != &conns[want] {
			t.Fatalf("it was not the turn of caller %d", want)
		}
		q.remove(&conns[want])
	}
	if q.next(start) != nil {
		t.Error("an empty queue has a next caller")
	}
}

// handshakesIn plays a class whose queue is never empty, of which one caller in so many has a token.
func handshakesIn(period time.Duration, oneIn int) (started int) {
	start := time.Now()
	c := fullCredit(start)[heavySource]
	for now := start; now.Sub(start) < period; now = now.Add(time.Second / fastHandshakes) {
		if c.wait(now) == 0 {
			c.spend()
			if started++; started%oneIn == 0 {
				c.earn(creditPerSuccess)
			}
		}
	}
	return started
}

func TestHandshakesThatFailGetAFixedRateAndACrowdWithTokensIsNotSlowed(t *testing.T) {
	if n := handshakesIn(10*time.Second, 1<<30); n < 10*creditPerSecond || n > 10*creditPerSecond+slots/4 {
		t.Errorf("%d handshakes failed in 10 s", n)
	}
	if n := handshakesIn(10*time.Second, creditPerSuccess); n != 10*fastHandshakes {
		t.Errorf("a crowd of which a fifth has tokens got %d handshakes in 10 s", n)
	}
}
