package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func TestSeedsWithLogs(t *testing.T) {
	seeds, reached := uint64(200), map[string]bool{}
	if testing.Short() {
		seeds = 40
	}
	for seed := range seeds {
		out := Run(FirstLogSeed+seed, nil)
		if out.Err != nil {
			t.Fatalf("seed %d: %v", FirstLogSeed+seed, out.Err)
		}
		for mark := range out.Marks {
			reached[mark] = true
		}
	}
	for _, mark := range []string{"a log is read", "a log's feed is sent entries", "a reader is behind the trim", "a reader's log is deleted"} {
		if !reached[mark] {
			t.Errorf("no seed reaches %q", mark)
		}
	}
}

// onLog makes a transfer that goes on with so many steps on the place's log.
func (s scene) onLog(at *process, o *place, step update.Update, count int) {
	c := s.newTrade(o, transfer)
	for range count {
		c.steps = append(c.steps, update.Step{Name: logs.HeadName(o.logName()), Update: step})
	}
	c.req.Update = update.NewTransaction(c.steps)
	c.req.Value = c.req.Update.Value
	s.tradeAt(at, c, callLimit)
	if s.stepUntil(func() bool { return c.open == 0 }); !c.succeeded {
		s.failf("%v fails", c)
	}
}

func TestASweepOutlivesItsSequencerInAPlaceThatNobodyUses(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		sequencer := s.machines[0]
		for range 4 {
			s.onLog(sequencer.proc, o, update.Update{Action: update.Append}, 250)
		}
		s.onLog(sequencer.proc, o, update.Update{Action: update.DeleteLog}, 1)
		s.stop(sequencer)
		s.runFor(time.Second)
		s.require(s.unsweptLog() != "", "the sweep ended before its sequencer did")
		s.await(30*time.Second, s.unsweptLog)
		s.require(o.latest(logs.HeadName(o.logName())).Value.Deleted, "the head is left")
	})
}

// A member keeps only so many bytes of commits for those who replay them, and a sweep has far more.
func TestASweepMakesNoWatcherStartOver(t *testing.T) {
	m := plain
	m.Limits.Place.HistoryBytes = 10 << 10
	playBank(t, m, func(s scene, o *place) {
		at := s.machines[0].proc
		ask := func(req node.Request) (reply node.Reply) {
			req.Name, req.Prefix, req.Timeout = o.prefix, o.prefix, callLimit
			at.run(func() { at.node.DoInShard(o.shard, req, func(r node.Reply) { reply = r }) })
			s.stepUntil(func() bool { return reply.ID != 0 })
			return reply
		}
		for range 8 {
			s.onLog(at, o, update.Update{Action: update.Append}, 250)
		}
		s.onLog(at, o, update.Update{Action: update.DeleteLog}, 1)
		cursor := ask(node.Request{Op: node.SnapshotPage}).Cursor
		s.await(5*time.Second, s.unsweptLog)
		s.require(!ask(node.Request{Op: node.Replay, Cursor: cursor}).Reset, "the watcher must start over")
	})
}

// Otherwise every reader of the oldest entries would have to search through their tombstones.
func TestAHeadMovesPastEntriesAsTheyExpire(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		s.onLog(s.machines[0].proc, o, update.Update{Action: update.Append, TTL: time.Second}, 250)
		s.onLog(s.machines[0].proc, o, update.Update{Action: update.Append, TTL: time.Minute}, 3)
		s.runFor(2 * time.Second)
		if h := o.head(o.stateAfter(len(o.commits))); h.Number(h.Swept) != 250 || h.Unswept() {
			s.failf("the head is %+v", h)
		}
	})
}
