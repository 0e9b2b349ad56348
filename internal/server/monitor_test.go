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

func TestAServerIsWholeBesideADarkHome(t *testing.T) {
	for what, change := range map[string]func(*api.Status){
		"":                               func(*api.Status) {},
		"another shard is short":         func(st *api.Status) { st.Degraded = []int{0} },
		"another shard is lost":          func(st *api.Status) { st.Lost = []int{0, 1} },
		"a dead server has another seat": func(st *api.Status) { st.Servers[0].Shards++ },
		"the far copy is draining":       func(st *api.Status) { st.Servers[0].State = api.Leaving },
	} {
		s, st := &Server{}, api.Status{Lost: []int{1}, Spaces: []api.SpaceStatus{{HomeDark: true, Lost: 1}},
			Servers: []api.ServerStatus{{State: api.Dead, Shards: 1, HomeDark: 1}}}
		change(&st)
		if s.monitor.note(st, time.Now()); s.WholeNow() != (what == "") {
			t.Errorf("%q: whole is %v", what, s.WholeNow())
		}
	}
}
