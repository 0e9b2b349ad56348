package web

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	eventStreamType = "text/event-stream"
	// quietFor is how long a stream goes without a comment, which keeps proxies from closing it.
	quietFor = 15 * time.Second
)

// wantsEvents reports whether r asks to watch an object or a place, or to follow a log.
func wantsEvents(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(r.Header.Get("Accept"), eventStreamType) && hasName(r.URL.Path)
}

// appendObject adds an entry in JSON, which has no line breaks.
func appendObject(to []byte, e watch.Entry) []byte {
	encoded, _ := json.Marshal(api.Describe(api.Plain(e.Name), e.Version).WithState(e.Value, e.Deleted)) // strings and bytes can't fail
	return append(to, encoded...)
}

// stream is a response that is written as a watch goes on.
type stream struct {
	frontend *Frontend
	w        http.ResponseWriter
	r        *http.Request
	name     string
	events   bool // it is an event stream, and not one JSON document
	account  *frontend.Account
	news     wait.Signal

	began     bool
	midEvent  bool
	writtenAt time.Time
}

func (d *Frontend) newStream(w http.ResponseWriter, r *http.Request, name string) *stream {
	return &stream{
		frontend: d, w: w, r: r, name: name, events: wantsEvents(r), news: wait.NewSignal(),
		account: d.budget.Open().Bill(passOf(r)), writtenAt: time.Now(),
	}
}

// wait returns nil when there may be news, and otherwise why the stream is over.
func (s *stream) wait() error {
	for {
		select {
		case <-s.news:
			return nil
		case <-s.frontend.stopping:
			return frontend.ErrStopping
		case <-s.r.Context().Done():
			return fmt.Errorf("%w: %v", api.ErrUnavailable, s.r.Context().Err())
		case <-time.After(auth.ReviewEvery):
		}
		err := passOf(s.r).Permit(auth.Read, s.name)
		if err == nil && s.events && s.began && !s.midEvent && time.Since(s.writtenAt) > quietFor {
			err = s.write([]byte(":\n\n"))
		}
		if err != nil {
			return err
		}
	}
}

// stopped is for a stream that has so much to send that it never waits.
func (s *stream) stopped() error {
	if wait.Closed(s.frontend.stopping) {
		return frontend.ErrStopping
	}
	return nil
}

// write sends the parts at once, after the header if that hasn't gone yet.
func (s *stream) write(parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if !s.account.Take(size) {
		return frontend.ErrBusy
	}
	defer s.account.Give(size)
	if !s.began {
		s.begin()
	}
	control := http.NewResponseController(s.w)
	s.writtenAt = time.Now()
	control.SetWriteDeadline(s.writtenAt.Add(frontend.Timeout))
	return s.account.AwaitClient(control.SetWriteDeadline, func() error {
		for _, part := range parts {
			if _, err := s.w.Write(part); err != nil {
				return err
			}
		}
		return control.Flush()
	})
}

func (s *stream) begin() {
	s.began = true
	h := s.w.Header()
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	if !s.events {
		h.Set("Content-Type", "application/json")
		return
	}
	h.Set("Content-Type", eventStreamType)
	h.Set("X-Accel-Buffering", "no")
	s.w.Write([]byte("retry: 500\n\n"))
}

// end says why the stream is over. An EventSource gives up for good on any status but 200,
// so a refusal that is worth another try is sent as an event.
func (s *stream) end(err error) {
	switch {
	case s.midEvent:
		panic(http.ErrAbortHandler) // so that the client can't take a part for the whole
	case !s.began && !(s.events && errors.Is(err, api.ErrUnavailable)):
		s.frontend.fail(s.w, err)
	default:
		_, why := problemOf(err)
		body, _ := json.Marshal(why)
		_ = s.write([]byte("event: end\ndata: "), body, []byte("\n\n")) // a failure means that the client has gone
	}
}

// watchObject sends an unnamed event for each state of an object.
func (d *Frontend) watchObject(w http.ResponseWriter, r *http.Request, name string) {
	s := d.newStream(w, r, name)
	var unsent atomic.Pointer[api.Result] // a slow client skips to the latest
	stop, err := d.hub.Watch(name, 0, passOf(r), func(event *api.Result) {
		unsent.Store(event)
		s.news.Wake()
	})
	if err == nil {
		defer stop()
	}
	for err == nil {
		if event := unsent.Swap(nil); event != nil {
			err = s.sendObject(event)
		} else {
			err = s.wait()
		}
	}
	s.end(err)
}

func (s *stream) sendObject(event *api.Result) error {
	absent := errors.Is(event.Err, api.ErrNotFound)
	if event.Err != nil && !absent {
		return event.Err
	}
	if !absent && api.Checksum(event.Value) != event.Sum {
		return errDamaged
	}
	if err := passOf(s.r).DeliverValue(s.name, frontend.RequestCost+len(event.Value)); err != nil {
		return err
	}
	e := watch.Entry{Name: s.name, Version: event.Version, Value: event.Value, Deleted: absent}
	return s.write(appendObject([]byte("data: "), e), []byte("\n\n"))
}
