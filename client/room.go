package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var errCrowded = fmt.Errorf("%w: this client has made more calls than its server and token allow in the time", ErrUnavailable)

// room keeps a connection's requests within its server's limits. The rest wait, first come first served. See "Pacing" in docs/protocol.md.
type room struct {
	free *semaphore.Weighted // in bytes

	mu        sync.Mutex
	least     int64         // that a request takes of it, which bounds their number
	interval  time.Duration // between requests, at the token's rate
	paidAt    time.Time     // when that rate will have paid for those so far
	crowdedAt time.Time     // when a request last stopped waiting
}

func newRoom() *room {
	return &room{free: semaphore.NewWeighted(maxUnderWayBytes), least: maxUnderWayBytes / maxUnderWay}
}

// note takes any limits that a response has.
func (r *room) note(res *pb.Response) {
	if res.RequestsPerS == 0 || res.MaxRequests == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.least, r.interval = maxUnderWayBytes/int64(min(res.MaxRequests, maxUnderWay)), time.Second/time.Duration(res.RequestsPerS)
}

// seat is what an attempt has taken of its connection's room, throttle and window.
type seat struct {
	room     int64
	values   int // bytes
	inWindow bool
}

// enterRoom returns a seat for leaveRoom. After errRetired, the request should go elsewhere.
func (cn *conn) enterRoom(ctx context.Context, req *pb.Request, inDoubt bool) (taken seat, err error) {
	if taken.room, err = cn.awaitRoom(ctx, req); err != nil {
		return taken, err
	}
	if cn.throttle.begin(valueBytes(req), inDoubt, time.Now()) {
		if taken.values = valueBytes(req); !needsWindow(req, inDoubt) {
			return taken, nil
		}
		if taken.inWindow = cn.window.begin(ctx); taken.inWindow {
			return taken, nil
		}
	}
	if cn.leaveRoom(taken, nil); cn.isRetired() {
		return seat{}, errRetired
	} else if ctx.Err() != nil {
		return seat{}, gaveUp(ctx, errThrottled)
	}
	return seat{}, errThrottled
}

// leaveRoom takes the attempt's answer, which is nil if it had none.
func (cn *conn) leaveRoom(taken seat, res *pb.Response) {
	if cn.throttle.end(taken.values, res, time.Now()); taken.inWindow {
		cn.window.end(res)
	}
	cn.room.free.Release(taken.room)
}

// awaitRoom returns what the request has taken, which must be released.
func (cn *conn) awaitRoom(ctx context.Context, req *pb.Request) (taken int64, err error) {
	r := cn.room
	r.mu.Lock()
	taken = min(max(r.least, int64(valueBytes(req)+requestOverhead)), maxUnderWayBytes)
	r.mu.Unlock()
	deadline, _ := ctx.Deadline()
	latest := deadline.Add(-time.Until(deadline) / (roomPatience + 1))
	if !r.free.TryAcquire(taken) {
		defer r.noteCrowd()
		patient, cancel := context.WithDeadline(ctx, latest)
		defer cancel()
		if r.free.Acquire(patient, taken) != nil {
			return 0, crowded(ctx)
		}
		if cn.isRetired() {
			r.free.Release(taken)
			return 0, errRetired
		}
	}
	early, inTime := r.charge(1+len(req.Steps), latest)
	if early > 0 {
		defer r.noteCrowd()
	}
	if !inTime || early > 0 && !wait.Sleep(ctx, early) {
		r.free.Release(taken)
		return 0, crowded(ctx)
	}
	return taken, nil
}

func crowded(ctx context.Context) error {
	if ctx.Err() != nil {
		return gaveUp(ctx, errCrowded)
	}
	return errCrowded
}

func (cn *conn) isRetired() bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.retired
}

// charge returns how long so many requests must wait for the token's rate. It charges nothing if they would have to wait beyond latest.
func (r *room) charge(requests int, latest time.Time) (early time.Duration, inTime bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	owed := max(r.paidAt.Sub(now), 0)
	if early = owed - burstTime; early > 0 && now.Add(early).After(latest) {
		return early, false
	}
	r.paidAt = now.Add(owed + time.Duration(requests)*r.interval)
	return early, true
}

func (r *room) noteCrowd() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crowdedAt = time.Now()
}

// crowdedSince reports whether requests have had to wait since then. A refusal may then be for a limit that the hello doesn't tell, and no sign of overload.
func (r *room) crowdedSince(t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.interval > 0 && r.crowdedAt.After(t) // with no rate, the token has no such limit, and nothing would pace the retries
}

func valueBytes(req *pb.Request) int {
	n := len(req.Value)
	for _, step := range req.Steps {
		n += len(step.Value)
	}
	return n
}
