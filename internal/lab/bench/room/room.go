// Package room plays a workload's live rooms. Everybody writes a pose and watches the whole place, the headsets pass a ball around,
// and all trade and chat. It measures how long after a write was due each watcher sees it, and checks what they see.
package room

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/link"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

const (
	parallelDials  = 256
	connectTimeout = 30 * time.Second
	overtime       = 1 // seconds for which writers go on, so that the last frames are like any others
	patience       = 5 // seconds after the end at which a watcher that is still behind gives up
)

// Native is a load.Conn that has a client of Theseus behind it.
type Native interface{ Native() *client.Client }

// Players is one part of the players of all rooms.
type Players struct {
	w        *workload.Workload
	players  []*player
	timeline workload.Timeline

	mu     sync.Mutex
	record record.Rooms
}

type player struct {
	*Players
	db, market   *client.Client // in the room's two spaces
	chat         *chat
	room         workload.Room
	entry, index int // of its room, in the workload's rooms and among all rooms
	number       int // within the room
	place        string
}

// Open connects the players that fall to a part.
func Open(ctx context.Context, w *workload.Workload, part workload.Part, connect load.Connect) (*Players, error) {
	all := &Players{w: w, record: record.Rooms{Part: part, Puts: make([]record.Histogram, int(math.Ceil(w.Duration))), Views: map[record.Audience]*record.View{}}}
	all.record.Commits, all.record.Logs = map[record.Dealings]*record.Commits{}, map[int]*record.Log{}
	all.deal(part)
	all.record.Players = len(all.players)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDials)
	for _, p := range all.players {
		group.Go(func() error { return p.connect(ctx, part.Region, w.ClientLink, connect) })
	}
	if err := group.Wait(); err != nil {
		all.Close()
		return nil, fmt.Errorf("connecting the players of region %s: %w", part.Region, err)
	}
	return all, nil
}

// deal takes the part's turns among the players of its region.
func (all *Players) deal(part workload.Part) {
	index, turn := 0, 0
	for entry, r := range all.w.Rooms {
		for n := range r.Count {
			c := &chat{log: record.NewLog()}
			all.record.Logs[index] = c.log
			for number := range r.Players() {
				if all.w.RegionOf(r, n, number) != part.Region {
					continue
				}
				if turn++; turn%part.Of == part.Index {
					all.players = append(all.players, &player{Players: all, chat: c, room: r, entry: entry, index: index, number: number})
				}
			}
			index++
		}
	}
}

func (p *player) connect(ctx context.Context, region string, over *workload.Link, connect load.Connect) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := connect(ctx, region, func(ctx context.Context, address string) (net.Conn, error) {
		return link.Dial(ctx, over, address)
	})
	if err != nil {
		return err
	}
	native, ok := conn.(Native)
	if !ok {
		return errors.Join(errors.New("only Theseus can play rooms"), conn.Close())
	}
	p.db, p.market = native.Native().Space(p.room.Space().Name()), native.Native().Space(p.room.Market().Name())
	return nil
}

// Close disconnects the players.
func (all *Players) Close() {
	for _, p := range all.players {
		if p.db != nil {
			p.db.Close()
		}
	}
}

// Run plays the warm-up and the measured time. The run's start goes into the places' names,
// so that it meets nothing of an earlier run on the same cluster.
func (all *Players) Run(ctx context.Context, start time.Time, timeline workload.Timeline) record.Rooms {
	all.timeline = timeline
	var wg sync.WaitGroup
	timeline.Wait(ctx, -all.w.Warmup)
	for _, p := range all.players {
		p.place = fmt.Sprintf("{%x.%d}/", start.Unix(), p.index)
		if p.room.Moves() {
			wg.Go(func() { p.watch(ctx) })
		}
		if p.room.Trades > 0 {
			wg.Go(func() { p.watchBags(ctx) })
			wg.Go(func() { p.trade(ctx) })
		}
		if p.room.Appends > 0 {
			wg.Go(func() { p.follow(ctx) })
			wg.Go(func() { p.talk(ctx) })
		}
		if p.room.PoseHz > 0 {
			wg.Go(func() { p.move(ctx) })
		}
		if p.room.BallHz > 0 && p.number < p.room.Headsets {
			wg.Go(func() { p.playBall(ctx) })
		}
	}
	wg.Wait()
	return all.record
}

func (all *Players) countPut(due float64, bytes int, err error) {
	latency := workload.Seconds(all.timeline.Now() - due)
	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case due < 0 || due >= all.w.Duration:
	case err == nil:
		all.record.Puts[int(due)].Add(latency)
		all.record.Written += int64(bytes)
	default:
		if all.record.Puts[int(due)].Failed++; all.record.Failure == "" {
			all.record.Failure = err.Error()
		}
	}
}

// countCommit is for a trade or an append that has ended. last is how long its last commit took.
func (p *player) countCommit(kind string, due float64, tries int, last time.Duration, err error) {
	if due < 0 || due >= p.w.Duration {
		return
	}
	whole, key := workload.Seconds(p.timeline.Now()-due), record.Dealings{Room: p.entry, Kind: kind}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record.Commits[key] == nil {
		p.record.Commits[key] = new(record.Commits)
	}
	c := p.record.Commits[key]
	if c.Tries += int64(tries); err != nil {
		c.Whole.Failed++
		return
	}
	c.Whole.Add(whole)
	c.Last.Add(last)
}

func (all *Players) countStart(due float64) {
	if due < 0 {
		return
	}
	late := workload.Seconds(all.timeline.Now() - due)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.record.Late.Add(late)
}

func (all *Players) violation(format string, args ...any) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.record.Violations++; all.record.Violation == "" {
		all.record.Violation = fmt.Sprintf(format, args...)
	}
}

func (all *Players) addViews(views map[record.Audience]*record.View) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for audience, view := range views {
		if sum := all.record.Views[audience]; sum != nil {
			sum.Merge(view)
		} else {
			all.record.Views[audience] = view
		}
	}
}
