package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

const placesPath = "/v1/places/"

var errDamaged = fmt.Errorf("%w: a value was damaged on its way here", api.ErrUnavailable)

// place answers with the objects under a prefix. For an event stream that answer is the
// event "state", and an event "changes" of the same form follows for each batch.
func (d *Frontend) place(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet {
		w.Header().Set("Allow", "GET")
		writeJSON(w, http.StatusMethodNotAllowed, problem{"invalid", "use GET"})
		return
	}
	prefix, err := qualify(r, strings.TrimPrefix(r.URL.Path, placesPath))
	if err := cmp.Or(checkUnversioned(r), err); err != nil {
		d.fail(w, err)
		return
	}
	if !wantsEvents(r) {
		ctx, cancel := context.WithTimeout(r.Context(), api.DefaultTimeout)
		defer cancel()
		r = r.WithContext(ctx)
	}
	s := d.newStream(w, r, prefix)
	watcher, err := d.hub.WatchPlace(s.name, passOf(r), s.news.Wake)
	if err == nil {
		defer watcher.Stop()
	}
	for err == nil {
		var batch *watch.Batch
		if batch, err = watcher.Next(); err != nil {
			break
		} else if batch == nil {
			err = s.wait()
		} else if err = s.sendBatch(batch); err == nil && !s.events && !batch.More {
			return
		}
	}
	s.end(err)
}

// sendBatch writes an event, or a part of the state's.
func (s *stream) sendBatch(batch *watch.Batch) error {
	objects := batch.Encoded(watch.JSON, encodeObjects)
	if objects == nil {
		return errDamaged
	}
	before, after := `{"objects":[`, "]}\n"
	switch {
	case s.midEvent:
		before = ","
	case s.events && batch.State:
		before = "event: state\ndata: " + before
	case s.events:
		before = "event: changes\ndata: " + before
	}
	if batch.More {
		after = ""
	} else if s.events {
		after += "\n"
	}
	err := s.write([]byte(before), objects, []byte(after))
	if err == nil {
		s.midEvent = batch.More
	}
	return err
}

// encodeObjects returns nil if a value doesn't match its checksum, which JSON doesn't carry.
func encodeObjects(batch *watch.Batch) []byte {
	encoded := []byte{}
	for i, e := range batch.Entries {
		if !e.Deleted && api.Checksum(e.Value) != e.Sum {
			return nil
		}
		if i > 0 {
			encoded = append(encoded, ',')
		}
		encoded = appendObject(encoded, e)
	}
	return encoded
}
