package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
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
	for _, mark := range []string{"a log is read", "a log's feed is sent entries", "a reader is behind the trim", "a reader's log is deleted", "a reader starts at the last entries", "an add is outside its bounds"} {
		if !reached[mark] {
			t.Errorf("no seed reaches %q", mark)
		}
	}
}

// onLog makes a transfer that goes on with so many steps on the place's log.
func (s scene) onLog(at *process, o *place, step update.Update, count int) {
	s.stepOnLog(at, o, update.Step{Update: step}, count)
}

func (s scene) stepOnLog(at *process, o *place, step update.Step, count int) {
	c := s.newTrade(o, transfer)
	step.Name = logs.HeadName(o.logName())
	for range count {
		c.steps = append(c.steps, step)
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

// A member of the release before logs sees no WithLogs in a request.
func TestAPageEchoesLogsOnlyIfAllWhoListedItDid(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at := s.machines[0].proc
		s.onLog(at, o, update.Update{Action: update.Append}, 1)
		ask := func(req node.Request) (reply node.Reply) {
			req.Name, req.Prefix, req.WithLogs, req.Timeout = o.prefix, o.prefix, true, callLimit
			at.run(func() { at.node.DoInShard(o.shard, req, func(r node.Reply) { reply = r }) })
			s.stepUntil(func() bool { return reply.ID != 0 })
			s.require(reply.Status == register.OK, "a read fails")
			return reply
		}
		page := ask(node.Request{Op: node.SnapshotPage})
		s.require(page.WithLogs, "a page has no echo")
		s.require(ask(node.Request{Op: node.Replay, Cursor: page.Cursor, Known: register.Tag{Time: page.Cursor.Next}}).WithLogs, "a replay has no echo")
		s.loses = func(k *packet) bool {
			if req, ok := k.Body.(*node.Request); ok && req.Op == node.PlaceIndex {
				req.WithLogs = false
			}
			return false
		}
		s.require(!ask(node.Request{Op: node.SnapshotPage}).WithLogs, "a page passes for whole, though its coordinator alone listed the logs")
	})
}

// Otherwise every reader of the oldest entries would have to search through their tombstones.
func TestAHeadMovesPastEntriesAsTheyExpire(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at := s.machines[0].proc
		s.onLog(at, o, update.Update{Action: update.Retain, TTL: time.Second}, 1)
		s.onLog(at, o, update.Update{Action: update.Append}, 250)
		s.onLog(at, o, update.Update{Action: update.Retain, TTL: time.Minute}, 1)
		s.onLog(at, o, update.Update{Action: update.Append}, 3)
		s.runFor(2 * time.Second)
		if h := o.head(o.stateAfter(len(o.commits))); h.Number(h.Swept) != 250 || h.Unswept() {
			s.failf("the head is %+v", h)
		}
	})
}

// readerAt reads a log at one server. Each of its calls has ended when it returns.
func (w *world) readerAt(p *process, shard quorum.Shard, log string) api.LogReader {
	do := func(req api.Request, done func(api.Result)) {
		var res *api.Result
		p.run(func() { p.node.DoInShard(shard, nodeRead(req), func(r node.Reply) { res = new(resultOf(r)) }) })
		w.awaitDone(callLimit, "a read of a log", func() bool { return res != nil })
		done(*res)
	}
	return api.LogReader{Do: do, Name: log, Left: func() time.Duration { return 5 * time.Second }}
}

func TestAPageOfALogEndsAtAGap(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at := s.machines[0].proc
		for _, ttl := range []time.Duration{0, time.Second, 0} {
			s.onLog(at, o, update.Update{Action: update.Retain, TTL: ttl}, 1)
			s.onLog(at, o, update.Update{Action: update.Append}, 3)
		}
		s.runFor(2 * time.Second)
		reader := s.readerAt(at, o.shard, o.logName())
		reader.Read(api.LogRange{}, func(page *api.LogPage, err error) {
			s.require(err == nil && len(page.Entries) == 3, "the first page doesn't end at the gap")
		})
		reader.Read(api.LogRange{After: 3}, func(_ *api.LogPage, err error) {
			trimmed, _ := errors.AsType[*api.TrimmedError](err)
			s.require(trimmed != nil && trimmed.Next == 7, "the reader isn't told where the log goes on")
		})
	})
}

// The log moves on by so many entries before each of a reader's requests, and keeps five.
func TestABusyLogIsReadAtOneMoment(t *testing.T) {
	const keep = 5
	for _, moves := range []int{1, keep, 3 * keep} {
		for _, from := range []api.LogRange{{After: api.Oldest}, {After: keep, FromEnd: true}, {SkipGaps: true}, {After: 2, FromEnd: true}, {After: 1, FromEnd: true, Limit: 1}} {
			playBank(t, plain, func(s scene, o *place) {
				at := s.machines[0].proc
				s.stepOnLog(at, o, update.Step{Update: update.Update{Action: update.Retain}, Keep: keep}, 1)
				s.onLog(at, o, update.Update{Action: update.Append}, keep)
				reader := s.readerAt(at, o.shard, o.logName())
				do := reader.Do
				reader.Do = func(req api.Request, done func(api.Result)) {
					s.onLog(at, o, update.Update{Action: update.Append}, moves)
					do(req, done)
				}
				want := int64(keep)
				if from.FromEnd {
					want = from.After
				}
				answered := false
				reader.Read(from, func(page *api.LogPage, err error) {
					if answered = true; err != nil || page.First != page.Last-want+1 || len(page.Entries) != int(want) {
						s.failf("with %d appends between requests, a reader at %+v is told %+v, %v", moves, from, page, err)
					}
				})
				s.require(answered, "the reader has no answer")
			})
		}
	}
}

// The log is deleted and swept between the reading of its head and that of its entries.
func TestAReaderOfNoEntryOutlastsADelete(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at := s.machines[0].proc
		s.onLog(at, o, update.Update{Action: update.Append}, 1)
		reader := s.readerAt(at, o.shard, o.logName())
		do := reader.Do
		reader.Do = func(req api.Request, done func(api.Result)) {
			if req.Op == api.ReadPage {
				s.onLog(at, o, update.Update{Action: update.DeleteLog}, 1)
				s.await(5*time.Second, s.unsweptLog)
			}
			do(req, done)
		}
		answered := false
		reader.Read(api.LogRange{}, func(page *api.LogPage, err error) {
			if answered = true; err != nil || page.Last != 0 {
				s.failf("the reader is told %+v, %v", page, err)
			}
		})
		s.require(answered, "the reader has no answer")
	})
}

func TestACutOffHomeShowsNoFollowerItsNewEntries(t *testing.T) {
	m := farMix(space.Region, 3)
	m.Spaces[0].Transactions = true
	playFar(t, m, func(far farScene) {
		s, log := roomScene{far}, room+"chat"
		home, _ := s.members()
		add := update.NewTransaction([]update.Step{{Name: logs.HeadName(log), Update: update.Update{Action: update.Append}}})
		req := node.Request{Op: node.Update, Name: room, Update: add, Value: add.Value}
		s.require(s.inRoom(home[0], req).Status == register.OK, "an append fails")
		reader := s.readerAt(home[0], 1, log)
		var before api.LogState
		reader.State(func(state api.LogState, _ error) { before = state })
		s.require(before.Number(before.Last) == 1, "the first entry isn't shown")

		s.cutOff("a", time.Hour)
		s.startInRoom(home[0], req)
		s.runFor(time.Second)
		reader.Replay(before, func(_ api.LogState, entries []api.LogEntry, _ error) {
			s.require(len(entries) == 0, "a follower is given an entry that only the home has")
		})
		reader.Read(api.LogRange{After: 1}, func(_ *api.LogPage, err error) {
			s.require(err != nil, "a reader is told of an entry that only the home has, or that there is none")
		})
	})
}
