package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// homeLayout is a cluster whose regions may differ in size, with a space of one shard whose home is a.
type homeLayout struct {
	mix
	regions string        // a letter for each server
	lead    time.Duration // by which every wall clock is ahead at first
}

func newHomeLayout(regions string, survive space.Survive) homeLayout {
	m := withHeartbeats(len(regions), len(slices.Compact([]byte(regions))))
	m.Spaces = []space.Space{{Name: "plaza", Home: "a", Survive: survive, Shards: 1}}
	if m.Regions > 1 {
		m.Spaces[0].Far = "b"
	}
	return homeLayout{mix: m, regions: regions}
}

// reporter is a test, or an *openbug.Bug while its bug is open.
type reporter interface{ Error(args ...any) }

// homeTrial is one of the two runs of a bug's scene.
type homeTrial struct {
	farScene
	triggered bool
	bug       reporter
}

// compare plays the script without the bug's trigger, as a control, and then with it.
func (l homeLayout) compare(t *testing.T, bug reporter, script func(homeTrial)) {
	t.Helper()
	for _, triggered := range []bool{false, true} {
		w := newWorld(1, nil)
		w.mix, w.firstLead = l.mix, l.lead
		err := w.try(func() {
			w.createObjects()
			for _, region := range l.regions {
				w.addServer(string(region))
			}
			w.gossip()
			w.initUntilStarted()
			w.runFor(5 * time.Second)
			w.counters = append(w.counters, w.newCounter("u0"))
			w.createSpaces()
			w.runFor(20 * time.Second)
			script(homeTrial{farScene{scene{w}, w.objects[len(w.objects)-1], w.counters[len(w.counters)-1]}, triggered, bug})
			w.checkHistory()
		})
		if err != nil {
			t.Fatalf("with the trigger: %t: %v", triggered, err)
		}
	}
}

// expect is the assertion that shows the bug. It must hold in the control.
func (s homeTrial) expect(ok bool, otherwise string) {
	if s.require(ok || s.triggered, otherwise); !ok {
		s.bug.Error(otherwise)
	}
}

// writesWithin reports whether a write to the space succeeds by that deadline.
func (s homeTrial) writesWithin(timeout time.Duration, at *process) bool {
	c := s.call(at, opWrite, s.object, timeout, nil)
	s.stepUntil(func() bool { return c.ended })
	return c.status == register.OK
}
