package native

import (
	"errors"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// sendBatch writes the next batch of a place's watch, or its end. It takes one batch at a
// time, so that a large state doesn't hold up the connection's other replies.
func (s *session) sendBatch(sub *subscription) {
	if sub.ended.Load() {
		return
	}
	var err error
	batch := sub.batch.Swap(nil)
	if batch == nil {
		batch, err = sub.place.Next()
	}
	switch {
	case errors.Is(err, api.ErrUnauthenticated):
		s.out.finish(err)
	case err != nil:
		s.noteEnded(sub)
		s.refuse(sub.id, err)
	case batch == nil:
	case s.out.sendBatch(sub.id, batch):
		s.out.schedule(sub)
	default:
		sub.batch.Store(batch)
		s.putOff(sub)
	}
}

// encodeEntries returns the fields of a Response that are the same for every watcher.
func encodeEntries(batch *watch.Batch) []byte {
	res := pb.Response{More: batch.More, Entries: make([]*pb.Entry, len(batch.Entries))}
	for i, e := range batch.Entries {
		res.Entries[i] = &pb.Entry{Name: []byte(e.Name), Version: e.Version, Sum: e.Sum, Deleted: e.Deleted, Value: e.Value}
	}
	encoded, _ := res.MarshalVT() // these messages have nothing that can fail
	return encoded
}
