package server

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestAServerIsWholeOnceItsPredecessorsCopiesAreMadeAgain(t *testing.T) {
	s, now := &Server{}, time.Now()
	for i, step := range []struct {
		after    time.Duration
		complete bool
		other    api.State
		want     bool
	}{
		{0, true, api.Live, true},                 // it has been killed, and nobody knows yet
		{5 * time.Second, false, api.Dead, false}, // so that doesn't last
		{time.Hour, true, api.Leaving, false},
		{time.Second, true, api.Live, true},
		{wholeFor, false, api.Dead, true}, // a later death takes no server out of service
	} {
		now = now.Add(step.after)
		s.monitor.note(api.Status{CopiesComplete: step.complete, Servers: []api.ServerStatus{{State: step.other, Shards: 1}}}, now)
		if !s.monitor.latest.CopiesComplete && s.WholeNow() {
			t.Errorf("step %d: whole now, with a copy missing", i)
		}
		if s.Whole() != step.want {
			t.Errorf("step %d: whole is %v", i, s.Whole())
		}
	}
}
