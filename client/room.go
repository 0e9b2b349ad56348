package client

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var errCrowded = fmt.Errorf("%w: this client has made more calls than its server and token allow in the time", ErrUnavailable)

// room keeps a connection's requests within its server's limits. The rest wait, first come first served, but for the client's upkeep.
// See "Pacing" in docs/protocol.md.
type room struct {
	mu        sync.Mutex
	free      int64         // in bytes
	least     int64         // that a request takes of it, which bounds their number
	interval  time.Duration // between requests, at the token's rate
	paidAt    time.Time     // when that rate will have paid for those so far
	crowdedAt time.Time     // when a request last stopped waiting
	received  int           // bytes of values
	largest   int           // of those, in one answer
	closed    bool

	urgent, others list.List   // of *demand
	timer          *time.Timer // admits the next, once the rate allows
}

// demand is what an attempt needs of the room.
type demand struct {
	bytes    int // of its values, or of its answer's
	requests int
	urgent   bool

	taken int64         // once it has entered
	woken chan struct{} // closed then, or if the room closes
}

// demandOf puts the renewal of a lock first, and a write in doubt. Neither can wait for a burst, and no other call gains if they fail.
func demandOf(req *pb.Request, inDoubt bool, answerBytes int) demand {
	renews := req.Update.GetAction() == pb.Action_ACTION_EXPIRE && len(req.Update.Match) > 0
	return demand{bytes: valueBytes(req) + answerBytes, requests: 1 + len(req.Steps), urgent: inDoubt || renews}
}

func newRoom() *room {
	return &room{free: maxUnderWayBytes, least: maxUnderWayBytes / maxUnderWay}
}

// note takes any limits that a response has, and the size of a large one.
func (r *room) note(res *pb.Response) {
	size := len(res.Value)
	for _, e := range res.Receipt.GetObjects() {
		size += len(e.Value)
	}
	hasLimits := res.RequestsPerS != 0 && res.MaxRequests != 0
	if size <= requestOverhead && !hasLimits {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.received, r.largest = r.received+size, max(r.largest, size); hasLimits {
		r.least, r.interval = maxUnderWayBytes/int64(min(res.MaxRequests, maxUnderWay)), time.Second/time.Duration(res.RequestsPerS)
	}
}

// seat is what an attempt has taken of its connection's room, throttle and window.
type seat struct {
	room     int64
	received int // the room's, by then
	values   int // bytes
	inWindow bool
}

// enterRoom returns a seat for leaveRoom. After errRetired, the request should go elsewhere.
func (cn *conn) enterRoom(ctx context.Context, req *pb.Request, inDoubt bool, answerBytes int) (taken seat, err error) {
	if taken, err = cn.room.enter(ctx, demandOf(req, inDoubt, answerBytes)); err != nil {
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
	cn.room.give(taken.room)
}

// enter returns a seat whose room must be given back.
func (r *room) enter(ctx context.Context, d demand) (seat, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.urgent.Len()+r.others.Len() > 0 || !r.charge(&d) {
		d.taken = r.await(ctx, d)
	}
	switch {
	case d.taken > 0:
		return seat{room: d.taken, received: r.received}, nil
	case r.closed:
		return seat{}, errRetired
	}
	return seat{}, crowded(ctx)
}

// await returns what the demand has taken, or zero. It needs the mutex, and lets go of it meanwhile.
func (r *room) await(ctx context.Context, d demand) int64 {
	if r.closed {
		return 0
	}
	line := &r.others
	if d.woken = make(chan struct{}); d.urgent {
		line = &r.urgent
	}
	place := line.PushBack(&d)
	r.admit()
	deadline, _ := ctx.Deadline()
	patience := time.NewTimer(time.Until(deadline) / (roomPatience + 1) * roomPatience)
	defer patience.Stop()
	r.mu.Unlock()
	select {
	case <-d.woken:
	case <-patience.C:
	case <-ctx.Done():
	}
	r.mu.Lock()
	line.Remove(place) // unless it has been woken
	r.crowdedAt = time.Now()
	r.admit()
	return d.taken
}

// charge takes a demand's room and pays for it, if the room and the token's rate allow. It needs the mutex.
func (r *room) charge(d *demand) bool {
	now, size := time.Now(), min(max(r.least, int64(d.bytes+requestOverhead)), maxUnderWayBytes)
	owed := max(r.paidAt.Sub(now), 0)
	if size > r.free || owed > burstTime {
		return false
	}
	d.taken, r.free, r.paidAt = size, r.free-size, now.Add(owed+time.Duration(d.requests)*r.interval)
	return true
}

// admit wakes those at the front that fit, or all if the room has closed. It needs the mutex.
func (r *room) admit() {
	for _, line := range [...]*list.List{&r.urgent, &r.others} {
		for line.Len() > 0 {
			d := line.Front().Value.(*demand)
			if early := time.Until(r.paidAt) - burstTime; !r.closed && !r.charge(d) {
				r.admitAfter(early)
				return
			}
			line.Remove(line.Front())
			close(d.woken)
		}
	}
}

func (r *room) admitAfter(early time.Duration) {
	if early > 0 && r.timer == nil {
		r.timer = time.AfterFunc(early, func() { r.give(0) })
	} else if early > 0 {
		r.timer.Reset(early)
	}
}

func (r *room) give(taken int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free += taken
	r.admit()
}

// close sends those that wait elsewhere.
func (r *room) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	r.admit()
}

// answerBytes is for a read that has been refused. If it came behind large answers, the server had no room for its own, which the
// client couldn't know of. The result is then what to allow for that next time, and otherwise zero.
func (r *room) answerBytes(taken seat) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.received-taken.received < crowdingBytes {
		return 0
	}
	return r.largest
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
