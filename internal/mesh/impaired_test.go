package mesh

import (
	"testing"
	"time"
)

// A round trip that is late must not be blamed on this server if the way in was late meanwhile.
func TestLatePingsAreRemembered(t *testing.T) {
	const ms = time.Millisecond
	var in inbound
	now := time.Second
	pings := func(count int, delay time.Duration) {
		for range count {
			now += 100 * ms
			in.add(now-delay+time.Hour, now)
		}
	}
	if pings(10, 20*ms); !in.promptFor(600*ms, now) || in.promptFor(0, now+time.Second) {
		t.Error("steady pings are prompt, until they stop")
	}
	if pings(10, 520*ms); in.promptFor(100*ms, now) {
		t.Error("late pings are prompt")
	}
	if pings(3, 20*ms); in.promptFor(600*ms, now) || !in.promptFor(200*ms, now) {
		t.Error("the late pings are forgotten too soon, or never")
	}
}
