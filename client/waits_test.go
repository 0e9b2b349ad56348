package client

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Each call is stopped at the record's mutex, just short of noting its answer, and a barrier goes up meanwhile.
// An Unordered client takes that mutex nowhere earlier.
func TestAnAnswerMeetsABarrierUntilItIsNoted(t *testing.T) {
	const name = "{p}/ball"
	s := frontendtest.NewCluster(t).Add("a")
	c, err := Dial(t.Context(), s.Address, Unordered())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for verb, call := range map[string]func() error{
		"Get":     func() error { _, err := c.Get(t.Context(), name); return err },
		"GetMany": func() error { _, err := c.GetMany(t.Context(), name); return err },
		"Commit":  func() error { _, err := c.Commit(t.Context(), Put(name, nil)); return err },
	} {
		if _, err := c.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
		r, returned := &c.record, make(chan struct{})
		place, b := r.open(aPlace, "{p}/"), newBarrier([]placeEntry{{name: name, version: Version{0}}})
		r.mu.Lock()
		go func() {
			defer close(returned)
			if err := call(); err != nil {
				t.Error(verb, err)
			}
		}()
		stacks := make([]byte, 4<<20)
		awaitTrue(t, verb+" to reach the record", func() bool { return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*record).note")) })
		place.barrier, b.limit = b, time.NewTimer(time.Hour)
		r.holding.Add(1)
		r.mu.Unlock()
		awaitTrue(t, verb+" to wait or return", func() bool { return wait.Closed(returned) || place.hasPins((*pin).isLeaving) })
		if wait.Closed(returned) {
			t.Errorf("%s went past the barrier, where an earlier call may be asleep", verb)
		}
		place.close()
		<-returned
	}
}

func TestABarrierIsLiftedOnlyWhereThereMightBeACycle(t *testing.T) {
	type step struct {
		version byte
		joined  moment
	}
	for _, c := range []struct {
		steps  []step
		lifted bool
	}{
		{[]step{{1, 10}, {3, 20}}, false},
		{[]step{{3, 20}, {1, 10}}, false},
		{[]step{{3, 10}, {2, 20}, {3, 30}}, false},
		{[]step{{3, 10}, {1, 20}}, true},
		{[]step{{1, 20}, {3, 10}}, true},
		{[]step{{1, 20}, {3, 30}, {3, 10}}, true},
	} {
		var r record
		names := []string{"{p}/a", "{p}/b", "{p}/c"}
		var entries []placeEntry
		for _, name := range names {
			entries = append(entries, placeEntry{name: name, version: Version{2}})
		}
		place, b := r.open(aPlace, "{p}/"), newBarrier(entries)
		place.raise(b, time.Hour)
		for i, s := range c.steps {
			states := map[string]state{names[i]: versionOnly(Version{s.version}, false)}
			if r.pinAnswers(states, s.joined); s.version > 2 {
				r.noteAnswers(states, s.joined, s.joined)
			}
		}
		if wait.Closed(b.lifted) != c.lifted {
			t.Errorf("with answers %v, a barrier of version 2 was lifted: %t", c.steps, !c.lifted)
		}
		place.close()
	}
}
