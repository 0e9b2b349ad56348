package web

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
)

// What this frontend can't honour, it refuses. To drop a part of a request and carry on would
// turn a listing of some names into one of all, or a guarded or partial write into a plain one.

var (
	errNoLength = fmt.Errorf("%w: a value in HTTP/1.0 needs a Content-Length", api.ErrInvalid)
	errEncoded  = fmt.Errorf("%w: a value is stored as it is sent, so send it with no Content-Encoding", api.ErrInvalid)
)

// unsupportedOnWrites are the headers that would change what a write does, each with what to do instead.
var unsupportedOnWrites = []struct{ header, advice string }{
	{"Content-Range", "a write is of a whole value"},
	{"Range", "a write is of a whole value"},
	{"If-Range", "use If-Match"},
	{"If-Unmodified-Since", "use If-Match"},
	{"If-Modified-Since", "use If-Match"},
	{"If", "use If-Match"},
	{ttlHeader, "use ?ttl="},
	{"X-Idempotency-Key", "use " + keyHeader},
	{"X-HTTP-Method-Override", "use the method itself"},
	{"Content-MD5", "it would not be checked"},
	{"Content-Digest", "it would not be checked"},
	{"Repr-Digest", "it would not be checked"},
	{"Digest", "it would not be checked"},
}

// repeatable is the one parameter that may be given many times.
const repeatable = "name"

// checkQuery refuses a query that doesn't parse, or has a parameter twice or one that isn't
// known. After it, r.URL.Query() drops nothing.
func checkQuery(r *http.Request, known ...string) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: %v; percent-encode what follows each =", api.ErrInvalid, err)
	}
	for name, values := range query {
		switch {
		case name == "add" && !slices.Contains(known, name):
			return fmt.Errorf("%w: to add, use POST", api.ErrInvalid)
		case !slices.Contains(known, name):
			return fmt.Errorf("%w: this request has no parameter %.40q; in a name or a prefix, write ? as %%3F and & as %%26", api.ErrInvalid, name)
		case len(values) > 1 && name != repeatable:
			return fmt.Errorf("%w: the parameter %s is given twice", api.ErrInvalid, name)
		}
	}
	return nil
}

// numberIn reads a parameter, which is zero if it is missing.
func numberIn(r *http.Request, parameter string, least int64) (int64, error) {
	query := r.URL.Query()
	switch n, err := strconv.ParseInt(strings.TrimPrefix(query.Get(parameter), " "), 10, 64); { // a query's + reads as a space
	case !query.Has(parameter):
		return 0, nil
	case err != nil:
		return 0, fmt.Errorf("%w: %s takes a decimal 64-bit integer, not %.40q", api.ErrInvalid, parameter, query.Get(parameter))
	case n < least:
		return 0, fmt.Errorf("%w: %s must be %d or more, not %d", api.ErrInvalid, parameter, least, n)
	default:
		return n, nil
	}
}

// checkUnconditional is for a write that isn't of one object.
func checkUnconditional(r *http.Request, known ...string) error {
	if len(r.Header.Values("If-Match"))+len(r.Header.Values("If-None-Match")) > 0 {
		return fmt.Errorf("%w: If-Match and If-None-Match are only for one object; a transaction has its conditions in its steps", api.ErrInvalid)
	}
	return checkWrite(r, known...)
}

// checkLength is for a request whose body is a value.
func checkLength(r *http.Request) error {
	if !r.ProtoAtLeast(1, 1) && r.Header.Get("Content-Length") == "" {
		return errNoLength // net/http would take the body, chunked or not, for empty
	}
	return nil
}

// checkUnversioned is for a read that has no ETag to match.
func checkUnversioned(r *http.Request, known ...string) error {
	if len(r.Header.Values("If-Match")) > 0 {
		return fmt.Errorf("%w: If-Match is only for reading or writing one object", api.ErrInvalid)
	}
	if wantsEvents(r) {
		known = append(known, "access_token")
	}
	return checkQuery(r, known...)
}

// checkObjectRequest comes before anything is read or written.
func checkObjectRequest(r *http.Request) error {
	switch {
	case wantsEvents(r):
		return checkUnversioned(r)
	case r.Method == http.MethodPut:
		return cmp.Or(checkWrite(r, "ttl"), checkLength(r))
	case r.Method == http.MethodPost:
		return checkWrite(r, "ttl", "add", "min", "max")
	case r.Method == http.MethodDelete:
		return checkWrite(r)
	}
	return checkQuery(r)
}

func checkWrite(r *http.Request, known ...string) error {
	for _, u := range unsupportedOnWrites {
		if len(r.Header.Values(u.header)) > 0 {
			return fmt.Errorf("%w: the header %s is not supported: %s", api.ErrInvalid, u.header, u.advice)
		}
	}
	if slices.ContainsFunc(r.Header.Values("Content-Encoding"), func(coding string) bool { return coding != "identity" && coding != "" }) {
		return errEncoded
	}
	return checkQuery(r, append(known, ticketParameter)...)
}
