package native

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	minWindow, firstWindow, maxWindow = 16 << 10, 64 << 10, 8 << 20
	// A client is asked for an acknowledgement about acksPerWindow times in a window.
	acksPerWindow = 4
	// maxGrowth is how many times the bytes that a link has carried in time it is trusted with.
	maxGrowth = 4
	// queueTime is how long events may queue on their way, unless a round trip is longer.
	queueTime = timing.RoundTrip * 3 / 4
)

// window limits the bytes of events that a client has yet to acknowledge, to what its link carries without
// much of a queue. The rest wait here, where newer ones replace them. TCP can't do this: it fills every buffer on the way.
type window struct {
	size        int
	sent, acked int
	asks        []ask // that are unanswered, oldest first
	askedAt     int   // bytes sent by the latest
	quickest    time.Duration
}

type ask struct {
	at             time.Time
	sent, inFlight int
}

func (w *window) open() bool { return w.sent-w.acked < w.size }

// step is how many bytes to send at a time.
func (w *window) step() int { return w.size / acksPerWindow }

// add counts bytes that have been written, and reports whether to ask for an acknowledgement now.
// The first call always asks, which times the empty link if it has no bytes.
func (w *window) add(bytes int, now func() time.Time) bool {
	if w.sent += bytes; w.sent-w.askedAt < w.step() {
		return false
	}
	if w.size == 0 {
		w.size = firstWindow
	}
	w.askedAt, w.asks = w.sent, append(w.asks, ask{now(), w.sent, w.sent - w.acked})
	return true
}

func (w *window) acknowledge(now time.Time) {
	if len(w.asks) == 0 {
		return
	}
	a := w.asks[0]
	w.acked, w.asks = a.sent, slices.Delete(w.asks, 0, 1)
	took := max(now.Sub(a.at), time.Microsecond)
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	allowed := w.quickest + max(w.quickest, queueTime)
	fits := float64(a.inFlight) * min(maxGrowth, float64(allowed)/float64(took))
	if took <= allowed { // so a larger window may do too, but the link isn't trusted for ever with more than it has carried
		fits = max(fits, float64(w.size)*15/16)
	}
	w.size = min(max(int(fits), minWindow), maxWindow)
}
