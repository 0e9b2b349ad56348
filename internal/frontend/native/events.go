package native

import (
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Watchers share an event until it is written, when each connection gets a copy. The copies
// count against a budget of their own until they are sent.

// eventOverhead is about what an event or an entry takes beside its name and value.
const eventOverhead = 64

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

// sendEvent writes an object's event, unless the server has no room for it.
func (o *outbox) sendEvent(id uint64, event *api.Result) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over {
		return true
	}
	size := eventOverhead + len(event.Value)
	if !o.takeForEvent(size) {
		return false
	}
	o.writeResult(id, event, 0)
	o.noteEvent(size)
	return true
}

// sendBatch is sendEvent for a place.
func (o *outbox) sendBatch(id uint64, batch *watch.Batch) bool {
	size := eventOverhead
	for i := range batch.Entries {
		size += eventOverhead + len(batch.Entries[i].Name) + len(batch.Entries[i].Value)
	}
	o.mu.Lock()
	taken := o.takeForEvent(size)
	o.mu.Unlock()
	if !taken {
		return false
	}
	fields := batch.Encoded(watch.Protobuf, encodeEntries)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over {
		o.events.Give(size)
		return true
	}
	o.write(&pb.Response{Id: id}, fields, false, 0)
	o.noteEvent(size)
	return true
}

// noteEvent marks the frame that has just been written.
func (o *outbox) noteEvent(size int) {
	o.unsent[len(o.unsent)-1].event = size
	o.unsentEvents += size
}
