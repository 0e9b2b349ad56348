package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/logs"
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
	case r.Method == http.MethodPut:
		return d.retain(w, r, name)
	case r.Method == http.MethodDelete:
		return d.deleteFromLog(w, r, name)
	}
	refuseMethod(w, "GET, POST, PUT, DELETE")
	return nil
}

// readRetention also makes the checks of a write that may have one.
func readRetention(r *http.Request, leastKept int64) (logs.Retention, error) {
	expiry := api.Request{Op: api.Expire}
	keep, err := numberIn(r, "keep", leastKept)
	err = cmp.Or(checkUnconditional(r, "keep", "ttl"), err, readTTL(r, &expiry))
	return logs.Retention{Keep: keep, TTL: expiry.TTL}, err
}

func (d *Frontend) appendToLog(w http.ResponseWriter, r *http.Request, name string) error {
	retention, err := readRetention(r, 1)
	if err == nil && r.URL.Query().Has("ttl") && retention.TTL == 0 {
		err = fmt.Errorf("%w: to lift a log's limits, use PUT", api.ErrInvalid)
	}
	if err := cmp.Or(err, checkLength(r), passOf(r).Permit(auth.Change, name)); err != nil {
		return err
	}
	return d.withBody(w, r, entryBody, func(value []byte) error {
		res, answered := d.change(w, r, api.Transaction(api.Commit, api.AppendSteps(name, value, retention)))
		if answered {
			return nil
		} else if res.Err == nil {
			writeJSON(w, http.StatusOK, res.Receipt.Totals[0])
		}
		return res.Err
	})
}

func (d *Frontend) retain(w http.ResponseWriter, r *http.Request, name string) error {
	retention, err := readRetention(r, 0)
	if query := r.URL.Query(); err == nil && (r.ContentLength != 0 || !query.Has("keep") && !query.Has("ttl")) {
		err = fmt.Errorf("%w: a PUT sets how much a log keeps, with ?keep=COUNT or ?ttl=SECONDS and no body; to append, use POST", api.ErrInvalid)
	}
	if err != nil {
		return err
	}
	return d.changeLog(w, r, api.Step{Op: api.Retain, Name: name, Keep: retention.Keep, TTL: retention.TTL})
}

// changeLog is for a step whose answer has no body.
func (d *Frontend) changeLog(w http.ResponseWriter, r *http.Request, step api.Step) error {
	res, answered := d.change(w, r, api.Transaction(api.Commit, []api.Step{step}))
	if answered {
		return nil
	} else if res.Err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return res.Err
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
	return d.changeLog(w, r, step)
}

// cursorAt is an entry's number, and what tells its log from any other of that name.
func cursorAt(at api.LogRange) string {
	if at.ID == 0 {
		return strconv.FormatInt(at.After, 10)
	}
	return fmt.Sprintf("%d-%x", at.After, at.ID)
}

// startOf reads where a request begins: after a cursor or a bare number, or at the last so many entries.
func startOf(r *http.Request) (at api.LogRange, err error) {
	query := r.URL.Query()
	if at.SkipGaps, err = strconv.ParseBool(cmp.Or(query.Get("skip_gaps"), fmt.Sprint(query.Has("skip_gaps")))); err != nil {
		return at, fmt.Errorf("%w: skip_gaps is true or false", api.ErrInvalid)
	}
	text := cmp.Or(r.Header.Get(lastEventHeader), query.Get("after"))
	switch {
	case query.Has("after") && query.Has("last"):
		return at, fmt.Errorf("%w: give either after or last", api.ErrInvalid)
	case text == "" && query.Has("last"):
		at.FromEnd = true
		at.After, err = numberIn(r, "last", 0)
		return at, err
	case text == "" && !query.Has("after"):
		at.After = api.Oldest
		return at, nil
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
	if err := cmp.Or(checkUnversioned(r, "after", "last", "skip_gaps", "limit"), err, errLimit); err != nil {
		return err
	}
	from.Limit = int(min(limit, api.MaxLogPage))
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
		api.RetentionJSON
	}{entries, page.Last, cursorAt(page.End()), api.DescribeRetention(page.Keep, page.TTL)})
}

func describeEntries(page *api.LogPage) ([]api.EntryJSON, error) {
	entries := make([]api.EntryJSON, len(page.Entries))
	for i, e := range page.Entries {
		if api.Checksum(e.Value) != e.Sum {
			return nil, errDamaged
		}
		entries[i] = api.DescribeEntry(e.Number, e.Value, e.Writer, time.UnixMicro(int64(e.Time)))
	}
	return entries, nil
}

// follow sends an unnamed event for each entry, with its cursor as the id.
func (d *Frontend) follow(w http.ResponseWriter, r *http.Request, name string) error {
	from, err := startOf(r)
	if err := cmp.Or(checkUnversioned(r, "after", "last", "skip_gaps"), err); err != nil {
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
	if len(entries) == 0 { // so that one who began at either end goes on from here. Firefox and others drop the id of an event with no data
		events = fmt.Appendf(events, "event: cursor\nid: %s\ndata: {\"cursor\":%[1]q}\n\n", cursorAt(page.End()))
	}
	for _, e := range entries {
		encoded, _ := json.Marshal(e) // strings and bytes can't fail
		events = fmt.Appendf(events, "id: %s\ndata: %s\n\n", cursorAt(api.LogRange{After: e.Number, ID: page.ID}), encoded)
	}
	return s.write(events)
}
