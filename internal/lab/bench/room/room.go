// Package room plays a workload's live rooms. Everybody writes a pose and watches the whole place, and the headsets
// pass a ball around. It measures how long after a write was due each watcher sees it, and checks what they see.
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
	db           *client.Client
	room         workload.Room
	entry, index int // of its room, in the workload's rooms and among all rooms
	number       int // within the room
	place        string
}

// Open connects the players that fall to a part.
func Open(ctx context.Context, w *workload.Workload, part workload.Part, connect load.Connect) (*Players, error) {
	all := &Players{w: w, record: record.Rooms{Part: part, Puts: make([]record.Histogram, int(math.Ceil(w.Duration))), Views: map[record.Audience]*record.View{}}}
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
			for number := range r.Players() {
				if all.w.RegionOf(r, n, number) != part.Region {
					continue
				}
				if turn++; turn%part.Of == part.Index {
					all.players = append(all.players, &player{Players: all, room: r, entry: entry, index: index, number: number})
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
	p.db = native.Native().Space(p.room.Space().Name())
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
		wg.Go(func() { p.watch(ctx) })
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

func (all *Players) countStart(due float64) {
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
