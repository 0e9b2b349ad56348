package native

import (
	"testing"
	"time"
)

// The sender always has more, and the link has a buffer that never fills.
func TestAWindowFillsALinkWithLittleQueue(t *testing.T) {
	for _, link := range []struct {
		bytesPerMs int
		roundTrip  time.Duration
	}{{250, time.Millisecond}, {250, 100 * time.Millisecond}, {10_000, 150 * time.Millisecond}} {
		var w window
		var acks []time.Time
		now := time.Now()
		clock, free, end := func() time.Time { return now }, now, now.Add(30*time.Second)
		send := func(bytes int) {
			if free.Before(now) {
				free = now
			}
			if free = free.Add(time.Duration(bytes) * time.Millisecond / time.Duration(link.bytesPerMs)); w.add(bytes, clock) {
				acks = append(acks, free.Add(link.roundTrip))
			}
		}
		var queue time.Duration
		for send(0); now.Before(end); now = now.Add(time.Millisecond) {
			for ; len(acks) > 0 && !acks[0].After(now); acks = acks[1:] {
				w.acknowledge(now)
			}
			for w.open() {
				send(max(w.step(), minPart))
			}
			queue = max(queue, free.Sub(now))
		}
		if w.acked < link.bytesPerMs*25_000 || queue > 400*time.Millisecond {
			t.Errorf("%+v carried %d bytes in 30 s, with a queue of up to %v", link, w.acked, queue)
		}
	}
}
