package node

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// clockOnly is a Host for the parts that need nothing but the time.
type clockOnly struct {
	Host
	now time.Duration
}

func (h *clockOnly) Now() time.Duration { return h.now }

func newTestEnv() (*env, *clockOnly) {
	h := &clockOnly{now: time.Second}
	return newEnv(Config{ID: 1, Region: "a", Boot: 7}, h), h
}

// runFor runs the timers that fall due in the next d.
func (h *clockOnly) runFor(e *env, d time.Duration) {
	end := h.now + d
	for e.nextTimer() <= end {
		h.now = max(h.now, e.nextTimer())
		e.runTimers()
	}
	h.now = end
}

func TestCallbacksWaitForTheirOwnFsync(t *testing.T) {
	e, _ := newTestEnv()
	var ran []int
	e.AfterSync(func() { ran = append(ran, 0) })
	for i := 1; i <= 3; i++ {
		e.wrote(uint64(i))
		e.AfterSync(func() { ran = append(ran, i) })
	}
	if e.runSynced(2); !slices.Equal(ran, []int{0, 1, 2}) {
		t.Errorf("ran %v once two of three changes were durable", ran)
	}
}

type tickCounter struct{ ticks, stalls int }

func (c *tickCounter) onTick(stalled bool) bool {
	if c.ticks++; stalled {
		c.stalls++
	}
	return false
}

func TestTheTickerIsFastAfterNewsAndNoticesAFreeze(t *testing.T) {
	e, h := newTestEnv()
	work := &tickCounter{}
	tick := &ticker{scheduler: e.scheduler, work: work}
	tick.tick()
	h.runFor(e, time.Minute)
	work.ticks = 0
	if h.runFor(e, 10*time.Second); work.ticks > 10 {
		t.Errorf("%d ticks in ten idle seconds", work.ticks)
	}
	work.ticks = 0
	tick.wake()
	if h.runFor(e, time.Second); work.ticks < 9 || work.stalls > 0 {
		t.Errorf("in the second after news: %+v", *work)
	}
	h.now += 5 * time.Second
	if h.runFor(e, time.Second); work.stalls != 1 {
		t.Errorf("one freeze was noticed %d times", work.stalls)
	}
}

func TestARestartEndsWhenAnotherServerHasItsAddress(t *testing.T) {
	e, _ := newTestEnv()
	m := &membership{env: e, servers: map[quorum.ServerID]*server{}}
	self := Member{ID: 1, Address: "one", State: placement.Live}
	m.update([]Member{self, {ID: 2, Address: "two", State: placement.Restarting}, {ID: 3, Address: "three", State: placement.Restarting}})
	m.update([]Member{self, {ID: 4, Address: "two", State: placement.Waiting}})
	if a, b := m.server(2).State(), m.server(3).State(); a != placement.Absent || b != placement.Restarting {
		t.Errorf("the states are %v and %v", a, b)
	}
}

func TestMembershipTellsARestartFromADeath(t *testing.T) {
	e, _ := newTestEnv()
	m := &membership{env: e, servers: map[quorum.ServerID]*server{}}
	self := Member{ID: 1, State: placement.Live}
	m.update([]Member{self, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Restarting}})
	m.update([]Member{self})
	if a, b := m.server(2).State(), m.server(3).State(); a != placement.Absent || b != placement.Restarting {
		t.Errorf("the states are %v and %v", a, b)
	}
	if cameUp := m.update([]Member{self, {ID: 3, State: placement.Live}}); !slices.Equal(cameUp, []quorum.ServerID{3}) {
		t.Errorf("%v came up", cameUp)
	}
}

func TestARestartEndsWhenASuccessorNamesItsDisk(t *testing.T) {
	e, h := newTestEnv()
	m := &membership{env: e, servers: map[quorum.ServerID]*server{}}
	self, onceATwin := Member{ID: 1, State: placement.Live}, Member{ID: 4, State: placement.Live, Replaces: 3}
	m.update([]Member{self, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}, onceATwin})
	h.now += time.Second
	m.update([]Member{self, {ID: 2, State: placement.Restarting}, {ID: 3, State: placement.Restarting}, onceATwin})
	m.update([]Member{self, onceATwin, {ID: 5, State: placement.Waiting, Replaces: 2}})
	if a, b := m.server(2).State(), m.server(3).State(); a != placement.Absent || b != placement.Restarting {
		t.Errorf("the states are %v and %v", a, b)
	}
}

func TestAnOverdueRestartEndsWhenItsRegionHasANewcomer(t *testing.T) {
	e, h := newTestEnv()
	m := &membership{env: e, servers: map[quorum.ServerID]*server{}}
	self, neighbour := Member{ID: 1, Region: "a", State: placement.Live}, Member{ID: 4, Region: "c", State: placement.Live}
	m.update([]Member{self, {ID: 2, Region: "b", State: placement.Restarting}, {ID: 3, Region: "c", State: placement.Restarting}, neighbour})
	h.now += time.Second
	m.update([]Member{self, neighbour, {ID: 5, Region: "b", State: placement.Live}})
	if m.endsAWait() || m.server(2).State() != placement.Restarting {
		t.Error("a newcomer has cut a brief restart short")
	}
	h.now += 10 * time.Second
	ended := m.endsAWait()
	if a, b := m.server(2).State(), m.server(3).State(); !ended || m.endsAWait() || a != placement.Absent || b != placement.Restarting {
		t.Errorf("the states are %v and %v", a, b)
	}
}
