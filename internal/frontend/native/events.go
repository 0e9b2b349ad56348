package native

import (
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Watchers share an event until it is written, when each connection gets a copy. The copies
// count against a budget of their own until they are sent.

// eventOverhead is about what an event or an entry takes beside its name and value.
const eventOverhead = 64

// sendEvent writes an object's event, unless the server has no room for it.
func (o *outbox) sendEvent(id uint64, event *api.Result) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.over {
		return true
	}
	size := eventOverhead + len(event.Value)
	if !o.events.Take(size) {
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
	if !o.events.Take(size) {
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
