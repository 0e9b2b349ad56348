package watch_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

func TestARateHoldsBackOnlyTheObjectsThatExceedIt(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		w, _ := s.hub.WatchPlaceWith("{p}/", watch.PlaceOptions{Rate: 10}, nil, func() {})
		defer w.Stop()
		time.Sleep(time.Second)
		w.Next()
		seen := map[string]int{}
		for i := range 500 {
			if s.set("busy", "x"); i%10 == 3 {
				s.set("calm", "x")
			}
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			for b, _ := w.Next(); b != nil; b, _ = w.Next() {
				for _, e := range b.Entries {
					seen[e.Name]++
				}
			}
			if i%10 == 5 && seen["{p}/calm"] != i/10+1 {
				t.Fatalf("write %d of the calm object is over 30 ms late", i/10)
			}
		}
		if n := seen["{p}/busy"]; n < 50 || n > 54 {
			t.Errorf("%d changes in 5 s, at a rate of 10", n)
		}
	})
}

// wire is a watcher as a connection is: it is slow, it takes its time over large changes, and it knows names by their numbers.
type wire struct {
	watch           *watch.PlaceWatch
	large           *watch.Batch
	names           map[uint32]string
	values, version map[string]string
}

func (w *wire) step(t *testing.T, finishLarge bool) {
	b := w.large
	if b != nil && finishLarge {
		w.large = nil
	} else if b, _ = w.watch.NextBeside(w.large); b == nil {
		return
	} else if b.Large {
		w.large = b
		return
	}
	for _, e := range b.Entries {
		if !e.Known {
			w.names[e.Number] = e.Name
		}
	}
	for _, e := range b.Entries {
		if e.Known && w.names[e.Number] != e.Name || string(e.Version) <= w.version[e.Name] {
			t.Fatalf("%s came as %s, at %x after %x", e.Name, w.names[e.Number], e.Version, w.version[e.Name])
		}
		w.values[e.Name], w.version[e.Name] = string(e.Value), string(e.Version)
	}
}

func TestNumbersAndOrderSurviveJoiningLaggingAndOvertaking(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		dice, truth, wires := rand.New(rand.NewPCG(1, 2)), map[string]string{}, []*wire{}
		for i := range 6000 {
			if name := fmt.Sprint(dice.IntN(8)); i < 5000 {
				if truth[name] = strings.Repeat(fmt.Sprint(i), []int{0, 1, 1, 1, 1, 9000}[dice.IntN(6)]); truth[name] == "" {
					s.remove(name)
				} else {
					s.set(name, truth[name])
				}
			}
			if time.Sleep(3 * time.Millisecond); i%250 == 0 {
				w, _ := s.hub.WatchPlaceWith("{p}/", watch.PlaceOptions{Rate: uint32(20 + len(wires)%2*100)}, nil, func() {})
				s.t.Cleanup(w.Stop)
				wires = append(wires, &wire{w, nil, map[uint32]string{}, map[string]string{}, map[string]string{}})
			}
			for n, w := range wires {
				if dice.IntN(1+n%12) == 0 {
					w.step(s.t, dice.IntN(3) == 0 || i >= 5000)
				}
			}
		}
		for n, w := range wires {
			for name, value := range truth {
				if w.values["{p}/"+name] != value {
					t.Errorf("watcher %d lacks the last state of %s", n, name)
				}
			}
		}
	})
}
