package client

import (
	"fmt"
	"math"
	"sync"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var errThrottled = fmt.Errorf("%w: the server is overloaded, so the call was not sent; slow down", ErrUnavailable)

// throttle fails a connection's excess of large writes in the client, while its server says that it is overloaded.
// A server must read a write to refuse it, so otherwise the excess could wait in sockets until its deadlines. See "Pacing" in docs/protocol.md.
type throttle struct {
	mu       sync.Mutex
	underWay int     // bytes
	carried  float64 // bytes, fading with carryTime
	at       time.Time
	until    time.Time
}

// begin reports whether an attempt with so many bytes of values may be sent. If so, end must follow.
// A write in doubt always may, since it can no longer fail cleanly.
func (t *throttle) begin(bytes int, inDoubt bool, now time.Time) bool {
	if bytes <= largeBytes {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fade(now); !inDoubt && now.Before(t.until) && t.underWay >= max(minThrottleBytes, int(t.carried)) {
		return false
	}
	t.underWay += bytes
	return true
}

// end takes the attempt's answer, which is nil if it had none.
func (t *throttle) end(bytes int, res *pb.Response, now time.Time) {
	if bytes <= largeBytes {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fade(now)
	if t.underWay -= bytes; isOverloaded(res) {
		t.until = now.Add(throttleTime)
	} else if res != nil && !isUnserved(res.Code) {
		t.carried += float64(bytes)
	}
}

func (t *throttle) fade(now time.Time) {
	if now.After(t.at) {
		t.carried, t.at = t.carried*math.Exp(-float64(now.Sub(t.at))/float64(carryTime)), now
	}
}

// isOverloaded is false for a server that is sending its clients away, as their calls will soon go elsewhere.
func isOverloaded(res *pb.Response) bool { return res.GetOverloaded() && !res.GetNotReady() }
