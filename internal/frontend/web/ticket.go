package web

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// A write takes effect once, however often it is sent, if every copy has the same ticket. The ticket becomes the id
// of an update, as our own clients' ids do, and the object then answers a repeat from its record or refuses it as too old.
//
// A browser is given its ticket by a redirect. Any caller can have one kept under an Idempotency-Key (keys.go).
// journal/http-write-ids.md has the reasons.

const ticketParameter = "ticket"

var (
	errBadTicket = fmt.Errorf("%w: ?%s= is only for following a redirect; to give a write an id, send %s", api.ErrInvalid, ticketParameter, keyHeader)
	errCutOff    = fmt.Errorf("%w: this server reaches no majority; use another", api.ErrUnavailable)
)

type ticket struct {
	Born  uint64 // by the cluster clock
	Nonce [16]byte
	// Name is a checksum. A client that tidies the path as it follows a redirect would otherwise write another object.
	Name uint32
	// Recovery is the last that its server knew of in the object's shard. Born can't show that, as the clock may go back.
	Recovery uint64
}

func newTicket(b api.Backend, name string) ticket {
	t := ticket{Born: b.Clock(), Name: api.Checksum([]byte(name)), Recovery: b.LastRecovery(name)}
	rand.Read(t.Nonce[:])
	return t
}

func (t ticket) String() string {
	b, _ := binary.Append(nil, binary.BigEndian, t)
	return base64.RawURLEncoding.EncodeToString(b)
}

func parseTicket(text, name string) (t ticket, _ error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) != binary.Size(t) {
		return t, errBadTicket
	}
	if _, err = binary.Decode(b, binary.BigEndian, &t); err != nil || t.Name != api.Checksum([]byte(name)) {
		return t, errBadTicket
	}
	return t, nil
}

// attempt makes req one attempt at the ticket's write. No server can tell that a copy is the first, so each counts as a retry.
func (t ticket) attempt(req api.Request, subject string, now uint64) api.Request {
	id, from := sha256.Sum256(append(t.Nonce[:], subject...)), t.Born+1
	req.AsUpdate, req.Recovery = req.Op != api.Commit, &t.Recovery
	req.Retry = api.Retry{ID: [api.WriteIDSize]byte(id[:]), Born: t.Born, From: from, Until: max(from, now) + uint64(timing.MaxTagRange.Microseconds())}
	return req
}

// change is the way of every write. It reports whether it has answered: with a ticket, or for an earlier copy that was turned down.
func (d *Frontend) change(w http.ResponseWriter, r *http.Request, req api.Request) (res api.Result, answered bool) {
	if needsTicket(r) {
		res.Err = d.redirectWithTicket(w, r, req)
		return res, res.Err == nil
	}
	if res = d.callOnce(r, req); res.Void {
		refusedBefore(w, req)
	}
	return res, res.Void
}

// storedName is that of the object, or the log's head, whose shard takes a write.
func storedName(req api.Request) string {
	if len(req.Steps) > 0 {
		return req.Steps[0].Stored()
	}
	return req.Name
}

// callOnce runs a write, with the id that its request has, if any. The look for a hang-up comes last, after all that may wait.
func (d *Frontend) callOnce(r *http.Request, req api.Request) api.Result {
	pass, objects, query := passOf(r), connOf(r).guard(d.backend), r.URL.Query()
	key, err := readKey(r.Header)
	switch {
	case err != nil:
		return api.Result{Err: err}
	case query.Has(ticketParameter):
		t, err := parseTicket(query.Get(ticketParameter), storedName(req))
		if err != nil || key != "" {
			return api.Result{Err: errBadTicket}
		}
		req = t.attempt(req, pass.Subject(), d.backend.Clock())
	case key != "":
		req.AsUpdate, objects = req.Op != api.Commit, keyed{objects, d.backend, pass, key, r.Pattern == commitRoute}
	}
	return frontend.Call(pass.Objects(objects), req)
}

func hasID(r *http.Request) bool {
	writes := r.Method == http.MethodPut || r.Method == http.MethodPost || r.Method == http.MethodDelete
	return writes && (len(r.Header.Values(keyHeader)) > 0 || r.URL.Query().Has(ticketParameter))
}

// allowForEarlierCopy keeps a passing refusal from saying that a write with an id was not applied. Its caller may not know that it was sent before.
func allowForEarlierCopy(r *http.Request, err error) error {
	if kind := frontend.Kind(err); (kind == api.ErrUnavailable || kind == api.ErrFull) && hasID(r) {
		return fmt.Errorf("%w: this request was not applied, but an earlier copy may have been (%v)", api.ErrUnknown, err)
	}
	return err
}

// needsTicket reports whether a write may be sent again unseen. A browser does that, even
// with a POST, if a connection closes before the answer, and no page can prevent it.
func needsTicket(r *http.Request) bool {
	return (r.Header.Get("Origin") != "" || strings.HasPrefix(r.UserAgent(), "Mozilla/")) && !hasID(r)
}

// redirectWithTicket applies nothing, so its request is safe to repeat. It makes the refusals that it can foresee, while they are still certain.
func (d *Frontend) redirectWithTicket(w http.ResponseWriter, r *http.Request, req api.Request) error {
	if err := req.Validate(); err != nil {
		return err
	}
	if err := passOf(r).Foresee(req); err != nil {
		return err
	}
	if !d.backend.Ready() {
		return api.ErrNotReady
	} else if d.backend.CutOff() {
		return errCutOff
	}
	query := r.URL.Query()
	query.Set(ticketParameter, newTicket(d.backend, storedName(req)).String())
	w.Header().Set("Location", "?"+query.Encode()) // relative, since a proxy may have changed the host or the path
	writeJSON(w, http.StatusTemporaryRedirect, problem{"needs_id", "not applied: a browser's write needs an id; follow this redirect, or send " + keyHeader})
	return nil
}

// refusedBefore answers the repeat of a write that its object turned down, when the version that stood in its way is no longer at hand.
func refusedBefore(w http.ResponseWriter, req api.Request) {
	status, word := http.StatusConflict, "not_applied"
	if req.Conditional() || req.Op == api.Expire || slices.ContainsFunc(req.Steps, func(s api.Step) bool { return s.Request().Conditional() }) {
		status, word = http.StatusPreconditionFailed, "condition_failed"
	}
	writeJSON(w, status, problem{word, "an earlier copy of this write was turned down, so it changed nothing and never will"})
}
