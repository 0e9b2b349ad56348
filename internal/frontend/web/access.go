package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
)

type passKey struct{}

// passOf is for handlers behind require.
func passOf(r *http.Request) *auth.Pass {
	pass, _ := r.Context().Value(passKey{}).(*auth.Pass)
	return pass
}

// require lets through only requests whose token has a right. It takes the token from the
// Authorization header: a browser would attach a cookie to other sites' requests, and URLs
// end up in logs. Only a watch may have it in its URL, since an EventSource can't set headers.
func (d *Frontend) require(right auth.Right, next http.Handler) http.Handler {
	if d.gate == nil || right == auth.Anyone {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") {
			token = ""
		}
		if token == "" && wantsEvents(r) {
			token = r.URL.Query().Get("access_token")
		}
		pass, err := d.gate.Enter(token)
		if err == nil {
			defer pass.Close()
			time.Sleep(pass.Pace())
			err = d.admit(w, r, pass)
		} else if token != "" { // checking it was costly, so the next try waits its turn for a handshake
			w.Header().Set("Connection", "close")
		}
		if err == nil {
			err = pass.Permit(right, "")
		}
		if err != nil {
			d.turnAway(w, r, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), passKey{}, pass)))
	})
}

// turnAway refuses a request that was not admitted. A watch is told in the way that makes an EventSource try again.
func (d *Frontend) turnAway(w http.ResponseWriter, r *http.Request, err error) {
	if wantsEvents(r) {
		d.newStream(w, r, "").end(err)
		return
	}
	d.fail(w, allowForEarlierCopy(r, err))
}

// admit lifts the bounds on unauthenticated connections from the one that carried r.
func (d *Frontend) admit(w http.ResponseWriter, r *http.Request, pass *auth.Pass) error {
	keepAlive, err := connOf(r).admit(pass)
	if keepAlive && !d.sendsAway.Load() {
		w.Header().Del("Connection") // which ServeHTTP has set to close
	} else {
		w.Header().Set("Connection", "close")
	}
	return err
}

// checkOrigin refuses foreign pages, and tells the browser what others may do.
// False means that the request has been answered.
func (d *Frontend) checkOrigin(w http.ResponseWriter, r *http.Request) bool {
	origin, h := r.Header.Get("Origin"), w.Header()
	h.Set("Vary", "Origin")
	if !d.origins.Allow(r) {
		d.fail(w, fmt.Errorf("%w: pages from %.100q may not use this server; see --allow-origin", api.ErrDenied, cmp.Or(origin, r.Host)))
		return false
	}
	if origin == "" {
		return true
	}
	h.Set("Access-Control-Allow-Origin", origin)
	h.Set("Access-Control-Expose-Headers", "ETag, Retry-After, "+ttlHeader)
	if r.Method != http.MethodOptions {
		return true
	}
	h.Set("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, DELETE")
	h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, If-None-Match, "+keyHeader+", "+lastEventHeader)
	h.Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
	return false
}
