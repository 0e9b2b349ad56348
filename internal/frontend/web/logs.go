package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
)

const (
	logsPath = "/v1/logs/"
	// lastEventHeader is where an EventSource that connects again has the id of the last event that it took.
	lastEventHeader = "Last-Event-ID"
)

func (d *Frontend) serveLog(w http.ResponseWriter, r *http.Request) error {
	name, err := qualify(r, strings.TrimPrefix(r.URL.Path, logsPath))
	switch {
	case err != nil:
		return err
	case wantsEvents(r):
		return d.follow(w, r, name)
	case r.Method == http.MethodGet:
		return d.readLog(w, r, name)
	case r.Method == http.MethodPost:
		return d.appendToLog(w, r, name)
	case r.Method == http.MethodDelete:
		return d.deleteFromLog(w, r, name)
	}
	refuseMethod(w, "GET, POST, DELETE")
	return nil
}

func (d *Frontend) appendToLog(w http.ResponseWriter, r *http.Request, name string) error {
	var expiry api.Request
	keep, err := numberIn(r, "keep", 1)
	if err := cmp.Or(checkUnconditional(r, "keep", "ttl"), checkLength(r), err, readTTL(r, &expiry), passOf(r).Permit(auth.Write, name)); err != nil {
		return err
	}
	return d.withBody(w, r, entryBody, func(value []byte) error {
		step := api.Step{Op: api.Append, Name: name, Value: value, Sum: api.Checksum(value), TTL: expiry.TTL, KeepTTL: expiry.KeepTTL, Keep: keep}
		res := d.change(r, api.Transaction(api.Commit, []api.Step{step}))
		if res.Err == nil {
			writeJSON(w, http.StatusOK, res.Receipt.Totals[0])
		}
		return res.Err
	})
}

func (d *Frontend) deleteFromLog(w http.ResponseWriter, r *http.Request, name string) error {
	through, err := numberIn(r, "through", 0)
	if err := cmp.Or(checkUnconditional(r, "through"), err); err != nil {
		return err
	} else if r.ContentLength != 0 { // to ignore it could delete a log that was to be trimmed
		return fmt.Errorf("%w: a DELETE has no body; to trim a log, use ?through=NUMBER", api.ErrInvalid)
	}
	step := api.Step{Op: api.DeleteLog, Name: name}
	if r.URL.Query().Has("through") {
		step.Op, step.Through = api.Trim, through
	}
	if err = d.change(r, api.Transaction(api.Commit, []api.Step{step})).Err; err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// cursorAt is an entry's number, and what tells its log from any other of that name.
func cursorAt(at api.LogRange) string {
	if at.ID == 0 {
		return strconv.FormatInt(at.After, 10)
	}
	return fmt.Sprintf("%d-%x", at.After, at.ID)
}

// startOf reads the cursor, or the bare number, after which a request begins.
func startOf(r *http.Request) (at api.LogRange, err error) {
	text, given := r.URL.Query().Get("after"), r.URL.Query().Has("after")
	if last := r.Header.Get(lastEventHeader); last != "" {
		text = last
	} else if !given {
		return api.LogRange{After: api.Oldest}, nil
	}
	number, id, hasID := strings.Cut(text, "-")
	if at.After, err = strconv.ParseInt(number, 10, 64); err == nil && hasID {
		at.ID, err = strconv.ParseUint(id, 16, 64)
	}
	if err != nil {
		return at, fmt.Errorf("%w: after and %s take an entry's number, a page's cursor or an event's id, not %.40q", api.ErrInvalid, lastEventHeader, text)
	}
	return at, nil
}

func (d *Frontend) readLog(w http.ResponseWriter, r *http.Request, name string) error {
	from, err := startOf(r)
	limit, errLimit := numberIn(r, "limit", 1)
	if err := cmp.Or(checkUnversioned(r, "after", "limit"), err, errLimit); err != nil {
		return err
	}
	from.Limit = int(limit)
	res := frontend.Call(passOf(r).Objects(d.backend), api.Request{Op: api.ReadLog, Name: name, Log: &from})
	if res.Err != nil {
		return res.Err
	}
	page := res.Receipt.Log
	entries, err := describeEntries(page)
	if err != nil {
		return err
	}
	return d.writeValues(w, r, http.StatusOK, struct {
		Entries []api.EntryJSON `json:"entries"`
		Last    int64           `json:"last"`
		Cursor  string          `json:"cursor"`
	}{entries, page.Last, cursorAt(page.End())})
}

func describeEntries(page *api.LogPage) ([]api.EntryJSON, error) {
	entries := make([]api.EntryJSON, len(page.Entries))
	for i, e := range page.Entries {
		if api.Checksum(e.Value) != e.Sum {
			return nil, errDamaged
		}
		entries[i] = api.DescribeEntry(e.Number, e.Value)
	}
	return entries, nil
}

// follow sends an unnamed event for each entry, with its cursor as the id.
func (d *Frontend) follow(w http.ResponseWriter, r *http.Request, name string) error {
	from, err := startOf(r)
	if err := cmp.Or(checkUnversioned(r, "after"), err); err != nil {
		return err
	}
	s := d.newStream(w, r, name)
	follower, err := d.hub.Follow(name, from, passOf(r), s.news.Wake)
	if err == nil {
		defer follower.Stop()
	}
	for err == nil {
		var page *api.LogPage
		if page, err = follower.Next(); page != nil {
			err = cmp.Or(s.sendEntries(page), err, s.stopped())
		} else if err == nil {
			err = s.wait()
		}
	}
	s.end(err)
	return nil
}

func (s *stream) sendEntries(page *api.LogPage) error {
	entries, err := describeEntries(page)
	if err != nil {
		return err
	}
	var events []byte
	if len(entries) == 0 { // so that one who began at the oldest entry goes on from here
		events = fmt.Appendf(events, "id: %s\n\n", cursorAt(page.End()))
	}
	for _, e := range entries {
		encoded, _ := json.Marshal(e) // strings and bytes can't fail
		events = fmt.Appendf(events, "id: %s\ndata: %s\n\n", cursorAt(api.LogRange{After: e.Number, ID: page.ID}), encoded)
	}
	return s.write(events)
}
