package web

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// ttlHeader tells how many seconds an object has left.
const ttlHeader = "Theseus-TTL"

// post adds to a counter, or changes an object's expiry.
func (d *Frontend) post(w http.ResponseWriter, r *http.Request, name string) error {
	query := r.URL.Query()
	if r.ContentLength != 0 || !query.Has("add") && !query.Has("ttl") {
		return fmt.Errorf("%w: a POST takes ?add=DELTA or ?ttl=SECONDS, and no body; to write a value, use PUT", api.ErrInvalid)
	}
	if !query.Has("add") && (query.Has("min") || query.Has("max")) {
		return fmt.Errorf("%w: min and max bound the total of an add", api.ErrInvalid)
	} else if !query.Has("add") {
		return d.write(w, r, api.Request{Op: api.Expire, Name: name})
	}
	delta, err := numberIn(r, "add", math.MinInt64)
	least, errLeast := numberIn(r, "min", math.MinInt64)
	most, errMost := numberIn(r, "max", math.MinInt64)
	if err := cmp.Or(err, errLeast, errMost); err != nil {
		return err
	}
	req := api.Request{Op: api.Add, Name: name, Delta: delta}
	if query.Has("min") {
		req.Bounds = req.Bounds.AtLeast(least)
	}
	if query.Has("max") {
		req.Bounds = req.Bounds.AtMost(most)
	}
	return d.write(w, r, req)
}

// readCondition refuses any precondition that it can't keep, since ignoring one would make a plain write.
func readCondition(h http.Header, req *api.Request) error {
	match, noneMatch := h.Values("If-Match"), h.Values("If-None-Match")
	switch {
	case len(match)+len(noneMatch) > 1:
		return fmt.Errorf("%w: a write can have only one condition", api.ErrInvalid)
	case len(noneMatch) == 1 && noneMatch[0] != "*":
		return fmt.Errorf("%w: on a write, If-None-Match must be *", api.ErrInvalid)
	case len(noneMatch) == 1:
		req.If = api.IfAbsent
	case len(match) == 1 && match[0] == "*":
		req.If = api.IfPresent
	case len(match) == 1:
		// A proxy that compresses a response marks its ETag as weak, though it names the same version.
		tag := strings.Trim(strings.TrimPrefix(match[0], "W/"), `"`)
		if tag == "" || strings.Contains(tag, ",") {
			return fmt.Errorf("%w: If-Match must be * or one ETag", api.ErrInvalid)
		}
		version, err := hex.DecodeString(tag)
		if err != nil {
			version = []byte{0} // an ETag from elsewhere matches nothing
		}
		req.If, req.Match = api.IfVersion, version
	}
	return nil
}

// readTTL reads ?ttl=, which is a number of seconds, a duration such as 1m30s, "keep" or "none".
func readTTL(r *http.Request, req *api.Request) (err error) {
	if r.URL.RawQuery == "" {
		return nil
	}
	query := r.URL.Query()
	switch text := query.Get("ttl"); {
	case !query.Has("ttl"), text == "none" && req.Op != api.Add:
	case text == "keep" && req.Op != api.Expire:
		req.KeepTTL = req.Op != api.Add
	default:
		if strings.Trim(text, "0123456789.") == "" {
			text += "s"
		}
		if req.TTL, err = time.ParseDuration(text); err != nil || req.TTL <= 0 {
			return fmt.Errorf("%w: a time to live is a positive number of seconds, or a duration such as 1m30s, not %.40q", api.ErrInvalid, query.Get("ttl"))
		}
	}
	return nil
}

func setTTL(h http.Header, ttl time.Duration) {
	if ttl > 0 {
		h.Set(ttlHeader, strconv.FormatFloat(max(ttl, time.Millisecond).Seconds(), 'f', 3, 64))
	}
}

// conditionFailed answers 412, with the object as the write found it.
func (d *Frontend) conditionFailed(w http.ResponseWriter, r *http.Request, res api.Result) error {
	body := struct {
		problem
		Found bool    `json:"found"`
		Value *string `json:"value_base64,omitempty"`
	}{problem: problem{"condition_failed", "the condition did not hold, so nothing was changed"}, Found: res.Found}
	cost := 3 * len(res.Value) // in base64, and again in the encoder's buffer
	account := d.budget.Open().Bill(passOf(r))
	if !account.Take(cost) {
		return frontend.ErrBusy
	}
	defer account.Give(cost)
	if res.Found {
		body.Value = new(base64.StdEncoding.EncodeToString(res.Value))
		setVersion(w.Header(), res.Version)
		setTTL(w.Header(), res.TTL)
	}
	_ = account.AwaitClient(http.NewResponseController(w).SetWriteDeadline, func() error { // a failure means that the client has gone
		writeJSON(w, http.StatusPreconditionFailed, body)
		return nil
	})
	return nil
}
