package client

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Only this client has the rule, so its numbers are not in rules.go. See "Pacing" in docs/protocol.md.
const (
	// A connection has a window until throttleTime after its server last said that it was overloaded. A call waits for windowWait to get in.
	windowWait = 500 * time.Millisecond
	// Each such refusal takes one call off the window, and each answer adds windowGrowth. So the server has that many refusals for each answer.
	windowGrowth, minWindow = 0.2, 2
)

// window fails a connection's excess of calls in the client, while its server says that it is overloaded.
// A refusal costs the server a good part of a call, so a large excess would leave it no time for the rest.
type window struct {
	mu       sync.Mutex
	underWay int
	size     float64
	until    time.Time
	waiting  []chan struct{} // first come first served
}

// needsWindow leaves out what waits on purpose, and an operator's commands. A write in doubt can no longer fail cleanly.
func needsWindow(req *pb.Request, inDoubt bool) bool {
	return !inDoubt && (isRetryable(req) || req.Op == pb.Op_OP_GET || req.Op == pb.Op_OP_SNAPSHOT)
}

// begin reports whether an attempt may be sent. If so, end must follow.
func (w *window) begin(ctx context.Context) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.letIn(); w.hasRoom() {
		w.underWay++
		return true
	}
	turn, patience := make(chan struct{}), time.NewTimer(windowWait)
	defer patience.Stop()
	w.waiting = append(w.waiting, turn)
	w.mu.Unlock()
	select {
	case <-turn:
	case <-patience.C:
	case <-ctx.Done():
	}
	w.mu.Lock()
	w.letIn()
	at := slices.Index(w.waiting, turn)
	if at >= 0 {
		w.waiting = slices.Delete(w.waiting, at, at+1)
	}
	return at < 0
}

// end takes the attempt's answer, which is nil if it had none.
func (w *window) end(res *pb.Response) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if isOverloaded(res) {
		if !w.inForce() || w.size > float64(w.underWay) {
			w.size = float64(w.underWay)
		}
		w.size, w.until = max(w.size-1, minWindow), time.Now().Add(throttleTime)
	} else if res != nil && !isUnserved(res.Code) {
		w.size += windowGrowth
	}
	w.underWay--
	w.letIn()
}

// isNarrowed tells the watchdog that the server is only busy. With so few calls under way, a spell with no success shows nothing else.
func (w *window) isNarrowed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.inForce()
}

func (w *window) inForce() bool { return !w.until.IsZero() && time.Now().Before(w.until) }
func (w *window) hasRoom() bool { return w.underWay < int(w.size) || !w.inForce() }

func (w *window) letIn() {
	for ; len(w.waiting) > 0 && w.hasRoom(); w.waiting = w.waiting[1:] {
		w.underWay++
		close(w.waiting[0])
	}
}
