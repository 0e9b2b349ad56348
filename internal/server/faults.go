//go:build !production

package server

import (
	"encoding/json"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// faultHooks holds the faults that a test has asked for. It is used only within a
// turn of the engine. Every fault hook belongs in a file with this one's build
// constraint, so that a production build links none (test/imports checks that).
type faultHooks struct {
	fatal     fatalStep
	syncDelay atomic.Int64 // the store's writer reads it, outside any turn

	losesFilled atomic.Bool // set outside any turn
}

// serveFaults adds the endpoints that inject faults, if the configuration allows them.
func (s *Server) serveFaults(handle func(pattern string, h http.Handler)) {
	if s.cfg.AllowFaults {
		handle("POST /debug/faults", http.HandlerFunc(s.setFaults))
		handle("POST /debug/die-at", http.HandlerFunc(s.setFatalStep))
		handle("POST /debug/slow-disk", http.HandlerFunc(s.setSyncDelay))
		handle("POST /debug/lose-filled", http.HandlerFunc(s.setLosesFilled))
	}
}

// reached kills the process if a test asked for that at this step of a handover.
func (f *faultHooks) reached(shard quorum.Shard, step reconfig.Step) {
	if f.fatal == (fatalStep{shard, step}) {
		die()
	}
}

// loses reports whether a test wants this message lost on its way.
func (f *faultHooks) loses(e node.Envelope) bool {
	_, filled := e.Body.(*reconfig.IsFilled)
	return filled && f.losesFilled.Load()
}

func (s *Server) setLosesFilled(_ http.ResponseWriter, r *http.Request) {
	s.faults.losesFilled.Store(r.URL.Query().Get("on") == "true")
}

// synced holds up the store's writer after a sync, as a slow disk would.
func (f *faultHooks) synced() { time.Sleep(time.Duration(f.syncDelay.Load())) }

func (s *Server) setSyncDelay(w http.ResponseWriter, r *http.Request) {
	if delay, err := time.ParseDuration(r.URL.Query().Get("sync")); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else {
		s.faults.syncDelay.Store(int64(delay))
	}
}

// setFaults lets a test slow this server down or cut it off.
func (s *Server) setFaults(w http.ResponseWriter, r *http.Request) {
	var asked struct {
		DelayMS  float64  `json:"delay_ms"`
		Isolated bool     `json:"isolated"`
		Except   []string `json:"except"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	faults := mesh.Faults{Delay: time.Duration(asked.DelayMS * float64(time.Millisecond)), Isolated: asked.Isolated}
	for _, name := range asked.Except {
		id, err := quorum.ParseServerID(name)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		faults.Except = append(faults.Except, id)
	}
	s.mesh.SetFaults(faults)
}

// fatalStep is a point in a handover at which a test wants this server to die.
type fatalStep struct {
	Shard quorum.Shard  `json:"shard"`
	Step  reconfig.Step `json:"step"`
}

func (s *Server) setFatalStep(w http.ResponseWriter, r *http.Request) {
	var asked fatalStep
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.event(func() { s.faults.fatal = asked })
}

// die ends the process as SIGKILL does: nothing queued is sent or synced.
func die() {
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Kill()
	}
	os.Exit(137)
}
