package native

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Watchers share an event until it is written, when each connection gets a copy. The copies
// count against a budget of their own until they are sent.

const (
	// eventOverhead is about what an event takes beside its value or its entries.
	eventOverhead = 64
	// minPart is the least that a large event is cut into.
	minPart = 8 << 10
)

// takeForEvent needs the mutex. A crowd that has lost its network holds its room until it is cut off, one
// wave after another. So a client that has spoken since it was first refused may go ahead of the others.
func (o *outbox) takeForEvent(size int) bool {
	if o.events.Take(size) {
		return true
	}
	if time.Since(o.refusedAt) > timing.Recent { // it tries again far sooner
		o.heard.Store(false)
	}
	o.refusedAt = time.Now()
	return o.heard.Load() && o.events.TakeForLive(size)
}

// windowOpen needs the mutex.
func (o *outbox) windowOpen() bool {
	o.pace(0)
	return !o.paced || o.window.open()
}

// pace counts the bytes of an event that has just been written. It needs the mutex.
func (o *outbox) pace(bytes int) {
	if o.paced && o.window.add(bytes, time.Now) {
		o.scratch = pb.Response{WantsAck: true}
		o.write(&o.scratch, nil, false, 0)
	}
}

func (o *outbox) acknowledge() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.window.acknowledge(time.Now()); len(o.due) > 0 {
		o.conn.Wake()
	}
}

// event is a watch's Response, or what has yet to be sent of it. Watchers share the bytes.
type event struct {
	result  *api.Result // of an object, until it is cut
	rest    []byte      // the result's value, or else encoded fields
	inParts bool        // so that other frames needn't wait for all of it
}

// cut removes the first n bytes of the rest, and returns them as the next part.
func (e *event) cut(n int) (part []byte) {
	if part = e.rest[:n]; e.result != nil {
		var res pb.Response
		setResult(&res, 0, e.result)
		head, _ := res.MarshalVT() // these messages have nothing that can fail
		part = append(frame.AppendValueHead(head, len(e.rest)), part...)
	}
	*e = event{rest: e.rest[n:], inParts: true}
	return part
}

// sendEvent writes an event or its next part, unless the server has no room for that.
func (o *outbox) sendEvent(id uint64, e *event, divisible bool) (sent, finished bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over {
		return true, true
	}
	n := len(e.rest)
	if o.paced && divisible {
		n = min(n, max(o.window.step(), minPart), frame.BatchBytes)
	}
	size := eventOverhead + n
	if !o.takeForEvent(size) {
		return false, false
	}
	switch finished = n == len(e.rest); {
	case !finished || e.inParts:
		o.write(&pb.Response{Id: id, Part: e.cut(n), LastPart: finished}, nil, false, 0)
	case e.result != nil:
		o.writeResult(id, e.result, 0)
	default:
		o.scratch = pb.Response{Id: id}
		o.write(&o.scratch, e.rest, false, 0)
	}
	o.unsent[len(o.unsent)-1].event = size
	o.unsentEvents += size
	o.pace(size)
	return true, finished
}
