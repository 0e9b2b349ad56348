package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// contest is a scene in three regions, with two rivals at each member for one counter.
type contest struct {
	scene
	ball    *counter
	winners []int // the region of each
	slowest time.Duration
}

// playContest runs script with 3 and 5 copies, over several maps, and with each member as the first sequencer.
func playContest(t *testing.T, script func(*contest)) {
	maps := [][3]time.Duration{{40, 80, 120}, {120, 40, 80}, {80, 120, 40}, {60, 60, 60}, {4, 100, 100}} // a-b, b-c and c-a
	for _, copies := range []int{3, 5} {
		for _, rtt := range maps {
			for first := range copies {
				t.Run(fmt.Sprintf("%d copies/%d/server %d first", copies, rtt, first+1), func(t *testing.T) {
					m := plain
					m.Replicas, m.Servers, m.Regions = copies, copies, 3
					playWith(t, m, func(s scene) {
						c := newContest(s, rtt)
						// This makes a sequencer, which is still at work when all the rivals create the ball.
						c.send(first, deleteCounter, register.Tag{}, nil)
						c.send(first, deleteIfVersion, register.Tag{}, nil)
						c.runFor(500 * ms)
						script(c)
						t.Logf("the winners were in %v, and the slowest answer took %v", c.winners, c.slowest)
					})
				})
			}
		}
	}
}

func (s scene) placeOnMap(rtt [3]time.Duration) {
	for i, from := range s.machines {
		for j, to := range s.machines {
			if r := from.route(to.id); i%3 == j%3 {
				r.calm = ms / 4
			} else if (i+1)%3 == j%3 {
				r.calm = rtt[i%3] * ms / 2
			} else {
				r.calm = rtt[j%3] * ms / 2
			}
		}
	}
}

func newContest(s scene, rtt [3]time.Duration) *contest {
	s.placeOnMap(rtt)
	s.seed = updateSeeds
	s.createCounters()
	s.weights[putWithTTL]++ // so that the oracle allows for expiry
	return &contest{scene: s, ball: s.counters[0]}
}

// send makes a call at a server. A conditional put that wins is counted.
func (c *contest) send(at int, op counterOp, version register.Tag, then func(node.Reply)) {
	call, p, began := c.newCounterCall(c.ball, op), c.machines[at].proc, c.now
	if u := call.req.Update; u != nil {
		u.ID.Time, u.Version = p.Time(), version
	}
	call.req.Timeout = 5 * time.Second
	p.run(func() {
		p.do(call.req, func(r node.Reply) {
			c.checkCounterReply(call, r)
			c.require(r.Status == register.OK, "a call has failed")
			if op == putIfVersion || op == putIfAbsent {
				if c.slowest = max(c.slowest, c.now-began); r.Verdict == update.Applied {
					c.winners = append(c.winners, at%3)
				}
			}
			if then != nil {
				c.after(0, func() { then(r) })
			}
		})
	})
}

// grab has all the rivals put at the same instant, and waits for their answers.
func (c *contest) grab(op counterOp) {
	open, before := 2*len(c.machines), len(c.winners)
	for i := range open {
		c.send(i/2, op, c.ball.told, func(node.Reply) { open-- })
	}
	for open > 0 {
		c.runFor(ms)
	}
	c.require(len(c.winners) == before+1, "a round has not had one winner")
}

// create is a round whose winner isn't counted, since creates and swaps have separate turns.
func (c *contest) create() {
	c.grab(putIfAbsent)
	c.winners = nil
}

// requireFair requires each region to be among any run of so many winners.
func (c *contest) requireFair(every int) {
	c.require(len(c.winners) >= 2*every, "there were too few winners")
	for i := range len(c.winners) - every {
		for region := range 3 {
			if !slices.Contains(c.winners[i:i+every], region) {
				c.failf("region %d starves: the winners were in %v", region, c.winners)
			}
		}
	}
}

// With the longer pauses, every round has a new sequencer.
func TestNoRegionStarvesWhenRivalsGrabTogether(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 400 * ms, 2 * time.Second} {
		t.Run(fmt.Sprint("every ", pause), func(t *testing.T) {
			playContest(t, func(c *contest) {
				c.create()
				for range 20 {
					c.runFor(pause)
					c.grab(putIfVersion)
				}
				c.requireFair(3 + len(c.machines))
			})
		})
	}
}

func TestNoRegionStarvesForALock(t *testing.T) {
	t.Parallel()
	playContest(t, func(c *contest) {
		for range 20 {
			c.grab(putIfAbsent)
			c.send(0, deleteIfVersion, c.ball.told, nil)
			c.runFor(400 * ms)
		}
		c.requireFair(3 + len(c.machines))
	})
}

// Each rival swaps again as soon as it is answered, with the version in that answer.
func TestNoRegionStarvesWhenRivalsKeepSwapping(t *testing.T) {
	t.Parallel()
	playContest(t, func(c *contest) {
		c.create()
		var swap func(at int, version register.Tag)
		swap = func(at int, version register.Tag) {
			c.send(at, putIfVersion, version, func(r node.Reply) {
				if len(c.winners) < 60 {
					swap(at, r.Version.Tag)
				}
			})
		}
		for at := range c.machines {
			swap(at, c.ball.told)
		}
		c.runFor(25 * time.Second)
		c.requireFair(20) // near rivals win a few more times while a far one's first loss is on its way
	})
}

// The turn of a region whose rivals have gone delays the others once.
func TestATurnThatIsNotTakenEnds(t *testing.T) {
	t.Parallel()
	playContest(t, func(c *contest) {
		c.create()
		c.grab(putIfVersion)
		for range 8 {
			open, began := 2, c.now
			for at := range 2 {
				c.send(at, putIfVersion, c.ball.told, func(node.Reply) { open-- })
			}
			for open > 0 {
				c.runFor(ms)
			}
			c.require(c.now-began < 750*ms, "a swap has waited for more than one turn")
		}
	})
}

// A held put is overdue, so its relay may hedge it through the very member that is due. That member
// has still sent no put of its own, and must lose its turn.
func TestAHedgedPutDoesNotRenewTheTurnThatHoldsIt(t *testing.T) {
	t.Parallel()
	playContest(t, func(c *contest) {
		c.create()
		swap := func(at int, version register.Tag) {
			open := true
			c.send(at, putIfVersion, version, func(node.Reply) { open = false })
			for open {
				c.runFor(ms)
			}
		}
		stale := c.ball.told
		for winner := range c.machines {
			swap(winner, c.ball.told)
			for loser := range c.machines {
				if loser != winner {
					swap(loser, stale)
				}
			}
			for range 4 {
				swap(winner, c.ball.told)
			}
		}
		c.require(c.slowest < time.Second, "a swap has waited for more than one turn")
	})
}
