package dev

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/url"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

var errNoSuchServer = errors.New("there is no such server")

// child is a server as its parent process knows it.
type child struct {
	ID      string `json:"id"`
	Region  string `json:"region"`
	Running bool   `json:"running"`
	Frozen  bool   `json:"frozen"`
	Leaving bool   `json:"leaving"` // it has been replaced
}

// controls serves the dashboard's buttons, which exist in no server.
func (f *fleet) controls() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /dev/servers", f.list)
	mux.Handle("POST /dev/regions/{region}/add", f.action(func(r *http.Request) error { return f.add(r.PathValue("region")) }))
	// It is no action, since the buttons mustn't wait for it while the cluster has no majority.
	mux.HandleFunc("POST /dev/plaza", f.enterPlaza)
	mux.HandleFunc("GET /dev/via/{id}/v1/ws", f.passOn)
	for verb, do := range map[string]func(*cluster.Server) error{
		"kill":    func(s *cluster.Server) error { s.Kill(); return nil },
		"freeze":  func(s *cluster.Server) error { s.Pause(); return nil },
		"thaw":    func(s *cluster.Server) error { s.Resume(); return nil },
		"restart": f.start,
		"replace": f.replace,
	} {
		mux.Handle("POST /dev/servers/{id}/"+verb, f.action(func(r *http.Request) error {
			if s := f.byID(r.PathValue("id")); s != nil {
				return do(s)
			}
			return errNoSuchServer
		}))
	}
	return ownPagesOnly(mux)
}

// passOn leads a page's WebSocket to one server.
func (f *fleet) passOn(w http.ResponseWriter, r *http.Request) {
	s := f.byID(r.PathValue("id"))
	if s == nil || !s.Running() { // another may have its port by now
		http.Error(w, errNoSuchServer.Error(), http.StatusNotFound)
		return
	}
	r = r.Clone(r.Context())
	r.URL.Path = "/v1/ws"
	f.proxy(w, r, s)
}

// ownPagesOnly keeps other sites that the developer has open away from the
// controls, including one that points its own DNS name at this machine.
func ownPagesOnly(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			http.Error(w, "the controls answer only as localhost or 127.0.0.1", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (f *fleet) action(do func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.changing.Lock()
		defer f.changing.Unlock()
		err := f.life.Err()
		if err == nil {
			err = do(r)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
}

func (f *fleet) list(w http.ResponseWriter, _ *http.Request) {
	children := []child{}
	for _, s := range f.cluster.Servers() {
		if n := f.note(s); n.id != "" {
			children = append(children, child{n.id, s.Region, s.Running(), s.Paused(), n.leaving})
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"regions": f.regions, "servers": children}) // a failure means that the page has gone
}
