package clock

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// worldAt has a server for each word of the layout, which is its region and its machine. The default space lists the first regions, and
// another space the second. Any others only relay. Each server links to the first three, and to those that its clock wants.
func worldAt(t *testing.T, seed uint64, layout, listed, others string) *timeWorld {
	words := strings.Fields(layout)
	w := newTimeWorld(seed, len(words))
	w.sites = Sites{}
	for i, word := range words {
		w.sites[w.servers[i].id] = Site{Region: word[:1], Machine: uint32(word[1])}
		w.servers[i].near = quorum.Set{1, 2, 3}
	}
	w.views, w.others = w.spread(listed), w.spread(others)
	w.restartAfter(0)
	w.requireConfirmed(t, 10*time.Second)
	return w
}

func (w *timeWorld) in(regions string) []*timeServer {
	return slices.DeleteFunc(slices.Clone(w.servers), func(s *timeServer) bool { return !strings.Contains(regions, w.sites[s.id].Region) })
}

// spread makes shards of three copies, which take the regions, and the servers of each, in turn.
func (w *timeWorld) spread(regions string) (views []quorum.View) {
	for shard := range 12 * min(len(regions), 1) {
		var members quorum.Set
		for i := range 3 {
			servers := w.in(string(regions[(shard+i)%len(regions)]))
			members.Add(servers[(shard/len(regions)+i)%len(servers)].id)
		}
		views = append(views, quorum.View{Current: quorum.Config{Members: members}})
	}
	return views
}

// These clocks are a quorum of the default space, and a minority of the machines. They start first, or with the rest.
func TestAQuorumThatIsAMinoritySetsNoClock(t *testing.T) {
	for name, c := range map[string]struct {
		layout, listed, others string
		fast                   []int
	}{
		"two regions of six":  {"a1 b1 c1 d1 e1 f1", "abc", "def", []int{0, 1}},
		"the one listed":      {"a1 a2 a3 b1 c1 d1", "a", "bcd", []int{0, 1, 2}},
		"two large machines":  {"a1 a1 a1 a1 a2 a3 b1 b1 b1 b1 b2 b3 c1", "abc", "", []int{0, 1, 2, 3, 6, 7, 8, 9}},
		"half of the regions": {"a1 b1 c1 d1", "abc", "bcd", []int{0, 1}},
		"beside relays":       {"a1 b1 c1 d1 e1 f1", "abc", "", []int{0, 1}},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				w := worldAt(t, seed, c.layout, c.listed, c.others)
				w.stopAll()
				w.now += outage
				for _, i := range c.fast {
					w.servers[i].wrong = time.Hour
					w.boot(w.servers[i])
				}
				w.runFor(time.Duration(seed%2)*10*time.Second, w.rightIfConfirmed(t))
				for _, s := range w.servers {
					if s.Clock == nil {
						w.boot(s)
					}
				}
				if w.runFor(20*time.Second, w.rightIfConfirmed(t)); w.servers[0].Status() != WallsDisagree {
					t.Errorf("the status is %d", w.servers[0].Status())
				}
				succeed(t, w.confirm(w.servers[len(w.servers)-1]))
				w.requireConfirmed(t, 15*time.Second)
			})
		}
	}
}

func TestTheListedRegionMovesNoRunningClock(t *testing.T) {
	for name, strike := range map[string]func(*timeWorld, *timeServer){
		"it restarts fast":    func(w *timeWorld, s *timeServer) { s.wrong = time.Hour; w.boot(s) },
		"its walls step":      func(_ *timeWorld, s *timeServer) { s.wrong = time.Hour },
		"all its clocks leap": func(_ *timeWorld, s *timeServer) { s.leap(time.Hour) },
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				w := worldAt(t, seed, "a1 a2 a3 b1 b2 c1 c2 d1 d2", "a", "bcd")
				if seed%2 == 1 {
					w.apart = quorum.Set{1, 2, 3}
				}
				for _, s := range w.in("a") {
					strike(w, s)
				}
				w.runFor(10*time.Second, w.rightIfConfirmed(t))
				w.apart = nil
				w.requireConfirmed(t, 15*time.Second)
			})
		}
	}
}

// The cost of the rule: these cold starts need no operator.
func TestAColdStartDoesWithoutAMinority(t *testing.T) {
	for name, c := range map[string]struct {
		layout, listed string
		down           []int
	}{
		"the largest region":         {"a1 a2 a3 a4 b1 c1", "abc", []int{0, 1, 2, 3}},
		"the smaller region of two":  {"a1 a2 b1", "aab", []int{2}},
		"the smaller machine of two": {"a1 a1 b1", "aab", []int{2}},
		"a machine in two regions":   {"a1 a2 b1 b2 c1 c2", "abc", []int{0, 2}},
		"a large machine":            {"a1 a2 a3 a3 a3 a3", "a", []int{2, 3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldAt(t, 1, c.layout, c.listed, "")
			if name == "a large machine" { // which has one copy of each shard
				w.views = nil
				for id := range quorum.ServerID(4) {
					w.views = append(w.views, quorum.View{Current: quorum.Config{Members: quorum.Set{1, 2, 3 + id}}})
				}
			}
			w.restartAfter(outage)
			for _, i := range c.down {
				w.stop(w.servers[i])
			}
			w.requireConfirmed(t, 10*time.Second)
		})
	}
}

func TestEveryWallClockStepsNoRunningClock(t *testing.T) {
	for name, step := range map[string]func(*timeWorld){
		"together": func(w *timeWorld) { w.stepWalls(time.Hour) },
		"in turn": func(w *timeWorld) {
			for _, s := range w.servers {
				s.wrong = time.Hour
				w.runFor(5*time.Second, w.rightIfConfirmed(t))
			}
		},
		"as the first restarts": func(w *timeWorld) { w.stepWalls(time.Hour); w.boot(w.servers[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTimeWorld(1, 3)
			w.requireConfirmed(t, 5*time.Second)
			step(w)
			w.requireHold(t, 0)
			w.stepWalls(0)
			if w.runFor(10*time.Second, w.rightIfConfirmed(t)); name == "as the first restarts" {
				w.confirmIfStepped(t)
			}
			w.requireConfirmed(t, time.Second)
			w.restartAfter(outage)
			w.requireConfirmed(t, 10*time.Second)
		})
	}
}

// The default space's shards have moved since the home's links were opened.
func TestAServerOfACutOffHomeRegainsTheTime(t *testing.T) {
	w := worldAt(t, 1, "a1 b1 c1 d1 d2 d3", "abc", "d")
	paused, home := w.servers[3], w.servers[4:]
	w.views[0].Current.Number = 1
	old := NewVoters(paused.id, w.views).epochSum()
	w.views[0].Current.Number = 5
	paused.SetVoters(NewVoters(paused.id, w.views, w.others...).At(w.sites), w.timer(paused))
	w.apart, paused.wakeAt = quorum.Set{4, 5, 6}, w.now+5*time.Second
	w.runFor(4*time.Second, noCheck)
	w.now, paused.wakeAt = w.now+BeatEvery, 0
	paused.Beat(w.timer(paused))
	for _, peer := range home {
		r := peer.Read(w.timer(peer))
		r.Epochs = old
		paused.Observe(peer.id, r, w.timer(paused), 0, 0)
	}
	if !paused.Confirmed {
		t.Errorf("beside two servers that have the time, the status is %d", paused.Status())
	}
}
