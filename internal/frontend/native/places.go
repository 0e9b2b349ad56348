package native

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

var errHeld = fmt.Errorf("%w: held must be a seed and at most %d digests, of %d bytes each", api.ErrInvalid, api.MaxPlaceObjects, frame.DigestBytes)

// placeSubscription is the part of a subscription that only a place has.
type placeSubscription struct {
	place  *watch.PlaceWatch // nil for an object
	large  *watch.Batch      // what is being sent, if others may overtake it
	beside *event            // one that is doing so
	kept   []byte            // Response.kept, until the state has been sent
	stated time.Time         // when its last part was taken
}

// readEndsWithin is how long a client has to unwatch a place whose state was all that it wanted.
const readEndsWithin = 2 * time.Second

// mayBeARead is true of every new watch of a place, since a read is one that ends at its first state.
func (p *placeSubscription) mayBeARead() bool {
	return p.place != nil && (p.stated.IsZero() || time.Since(p.stated) < readEndsWithin)
}

func (s *session) subscribeToPlace(sub *subscription, req *pb.Request) (err error) {
	opts := watch.PlaceOptions{Rate: req.Limit}
	if n := len(req.Held)/frame.DigestBytes - 1; len(req.Held)%frame.DigestBytes != 0 || n > api.MaxPlaceObjects {
		return errHeld
	} else if n > 0 {
		sub.kept = make([]byte, (n+7)/8)
		opts.Held = matcher(bytes.Clone(req.Held), sub.kept)
	}
	if sub.place, err = s.frontend.hub.WatchPlaceWith(sub.name, opts, s.pass, func() { s.out.schedule(sub) }); err == nil {
		sub.stop = sub.place.Stop
	}
	return err
}

// matcher returns a function that reports whether an entry is in Request.held, and if so sets its bit in kept.
func matcher(held, kept []byte) func(*watch.Entry) bool {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(held[i*frame.DigestBytes:]) }
	compare := func(i uint16, digest uint64) int { return cmp.Compare(word(1+int(i)), digest) }
	sorted := sync.OnceValue(func() []uint16 { // a map would take several times the memory that the request has paid for
		order := make([]uint16, len(held)/frame.DigestBytes-1)
		for i := range order {
			order[i] = uint16(i)
		}
		slices.SortFunc(order, func(i, j uint16) int { return compare(i, word(1+int(j))) })
		return order
	})
	return func(e *watch.Entry) bool {
		at, found := slices.BinarySearchFunc(sorted(), frame.Digest(word(0), e.Name, e.Version), compare)
		if found {
			i := sorted()[at]
			kept[i/8] |= 1 << (i % 8)
		}
		return found
	}
}

// sendBatch gives the watch of a place its turn. That is one batch or one part, so that a large
// state doesn't hold up the connection's other frames. A part of a large change goes with a batch of small ones.
func (s *session) sendBatch(sub *subscription) {
	if sub.sending == nil {
		if sub.sending, sub.large = s.takeBatch(sub, nil); sub.sending == nil {
			return
		}
	} else if sub.large != nil && sub.beside == nil {
		sub.beside, _ = s.takeBatch(sub, sub.large)
	}
	if !sub.ended.Load() && (sub.beside == nil || s.goOn(sub, &sub.beside, false)) && s.goOn(sub, &sub.sending, true) {
		s.out.schedule(sub)
	}
}

// takeBatch returns the next batch's event, or nil, and the batch too if it is Large. If the watch has ended, it tells the client.
func (s *session) takeBatch(sub *subscription, beside *watch.Batch) (*event, *watch.Batch) {
	if sub.ended.Load() {
		return nil, nil
	}
	batch, err := sub.place.NextBeside(beside)
	if errors.Is(err, api.ErrUnauthenticated) {
		s.out.finish(err)
	} else if err != nil {
		s.noteEnded(sub)
		s.refuse(sub.id, err)
	}
	if batch == nil {
		return nil, nil
	}
	e := &event{}
	if s.out.paced {
		e.rest = batch.Encoded(watch.Packed, func(b *watch.Batch) []byte { return encodeEntries(b, true) })
	} else {
		e.rest = batch.Encoded(watch.Protobuf, func(b *watch.Batch) []byte { return encodeEntries(b, false) })
	}
	if sub.stated.IsZero() && !batch.More {
		sub.stated = time.Now()
	}
	if sub.kept != nil && !batch.More {
		kept, _ := (&pb.Response{Kept: sub.kept}).MarshalVT()
		e.rest, sub.kept = append(kept, e.rest...), nil
	}
	if !batch.Large {
		return e, nil
	}
	return e, batch
}

// encodeEntries returns the fields of a Response that are the same for every watcher.
func encodeEntries(batch *watch.Batch, pack bool) []byte {
	res := pb.Response{More: batch.More, Whole: batch.Whole}
	var packer frame.Packer
	for _, e := range batch.Entries {
		if !pack {
			e.Number = 0
		} else if e.Known {
			packer.Add(e.Number, e.Version, e.Value, e.Sum)
			continue
		}
		res.Entries = append(res.Entries, &pb.Entry{Name: []byte(e.Name), Number: e.Number, Version: e.Version, Sum: e.Sum, Deleted: e.Deleted, Value: e.Value})
	}
	res.Packed = packer.Bytes
	encoded, _ := res.MarshalVT() // these messages have nothing that can fail
	return encoded
}
