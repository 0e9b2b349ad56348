package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

const chatLog = "{c}/chat"

// chat has a writer and a follower in each region. A writer doesn't wait for its appends.
type chat struct {
	t           *testing.T
	stopWriting func()

	mu       sync.Mutex
	outcomes map[string]transferOutcome // by value
	acked    int64
	followed [3][]string
}

func startChat(c testCluster) *chat {
	following, stopFollowing := context.WithCancel(c.t.Context())
	writing, stopWriting := context.WithCancel(following)
	var writers, followers sync.WaitGroup
	h := &chat{t: c.t, outcomes: map[string]transferOutcome{}, stopWriting: func() { stopWriting(); writers.Wait() }}
	for i, region := range []string{"a", "b", "c"} {
		writer, reader := c.bankClient(region), c.bankClient(region)
		writers.Go(func() { h.write(writing, writer, region) })
		followers.Go(func() { h.follow(following, reader, i) })
	}
	c.t.Cleanup(func() { stopFollowing(); writers.Wait(); followers.Wait() })
	return h
}

// write gives every fifth append so little time that it is often given up on its way.
func (h *chat) write(ctx context.Context, db *client.Client, region string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for n := 1; wait.Sleep(ctx, 5*time.Millisecond); n++ {
		limit := 3 * time.Second
		if n%5 == 0 {
			limit = time.Duration(n%40) * time.Millisecond
		}
		calls.Add(1)
		client.Go(h.t.Context(), func(ctx context.Context) {
			defer calls.Done()
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			value := fmt.Sprint(region, " ", n)
			number, err := db.Append(ctx, chatLog, []byte(value))
			h.mu.Lock()
			defer h.mu.Unlock()
			h.outcomes[value], h.acked = transferOutcome{number, err}, max(h.acked, number)
		})
	}
}

func (h *chat) follow(ctx context.Context, db *client.Client, i int) {
	for e, err := range db.Follow(ctx, chatLog, 0) {
		if ctx.Err() != nil {
			return
		}
		h.mu.Lock()
		h.followed[i] = append(h.followed[i], string(e.Value))
		due := int64(len(h.followed[i]))
		h.mu.Unlock()
		if err != nil || e.Number != due {
			h.t.Errorf("in place of entry %d: %d, %v", due, e.Number, err)
			return
		}
	}
}

// awaitFollowers waits until each has so many entries beyond the latest that is acknowledged, whose number it returns.
func (h *chat) awaitFollowers(more int64) int64 {
	h.mu.Lock()
	acked := h.acked
	h.mu.Unlock()
	eventually(h.t, "the followers", func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		for i, has := range h.followed {
			if int64(len(has)) < acked+more {
				return fmt.Errorf("follower %d has %d of %d", i, len(has), acked+more)
			}
		}
		return nil
	})
	return acked
}

// check requires a log of at least that length, which agrees with all that writers and followers were told.
func (h *chat) check(db *client.Client, least int64) {
	h.t.Helper()
	var log []string
	numbers, latest := map[string]int64{}, map[string]int{}
	for more := true; more; {
		page, err := db.ReadLog(bounded(h.t), chatLog, int64(len(log)), 0)
		must(h.t, err)
		for _, e := range page.Entries {
			var region string
			var n int
			if _, err := fmt.Sscan(string(e.Value), &region, &n); err != nil || n <= latest[region] {
				h.t.Fatalf("entry %d is %q, after that writer's append %d", e.Number, e.Value, latest[region])
			}
			log, numbers[string(e.Value)], latest[region] = append(log, string(e.Value)), e.Number, n
		}
		more = int64(len(log)) < page.Last
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for value, told := range h.outcomes {
		if !errors.Is(told.err, client.ErrUnknown) && numbers[value] != told.number && told.number <= max(int64(len(log)), least) {
			h.t.Fatalf("%q is entry %d, and its writer was told %d, %v", value, numbers[value], told.number, told.err)
		}
	}
	for i, has := range h.followed {
		if n := min(len(has), len(log)); !slices.Equal(has[:n], log[:n]) {
			h.t.Errorf("follower %d has seen other entries than the log has", i)
		}
	}
}

func TestNoEntryIsLostRepeatedOrOutOfOrder(t *testing.T) {
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: copies, Replicas: copies, Shards: 2, RTT: sized(nearRegions, cluster.ThreeRegions)})
			c.createBank()
			h, backup := startChat(c), filepath.Join(t.TempDir(), "backup")
			progress := func() { h.awaitFollowers(200) }
			for _, region := range sized([]string{"b"}, []string{"b", "a", "c", "b"}) { // the sequencer is usually in b
				for _, strike := range []func(*cluster.Server){
					func(s *cluster.Server) { s.Kill(); progress(); c.boot(s) },
					func(s *cluster.Server) { s.Pause(); progress(); s.Resume() },
					func(s *cluster.Server) {
						must(t, cluster.Isolate(bounded(t), s))
						progress()
						must(t, cluster.Heal(bounded(t), s))
					},
					func(s *cluster.Server) { c.add(region); c.retire(s) },
					func(*cluster.Server) { c.killAll(); c.boot(c.Servers()...) },
				} {
					progress()
					strike(c.in(region)[0])
					c.settle()
				}
			}
			before := h.awaitFollowers(200)
			c.operate(0, "backup", backup)
			h.stopWriting()
			acked := h.awaitFollowers(0)
			h.check(c.bankClient("a"), acked)

			restored := start(t, cluster.Options{Shards: 2})
			restored.operate(0, "restore", backup)
			h.check(restored.bankClient("a"), before)
			t.Logf("%d entries from %d appends", acked, len(h.outcomes))
		})
	}
}

// A recovery could have lost entries, and their numbers would be given again.
func TestAFollowerIsToldOfARecovery(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: start(t, cluster.Options{Servers: 6, Shards: 2, RTT: nearRegions})}
	d.operate(0, "space", "create", "bank", "--shards", "1", "--transactions", "--home", "a", "--survive", "region")
	db := d.bankClient("b")
	fill(t, db, chatLog, 1, 50, 1)
	before := follow(t, db, chatLog, 0).yields(1, 50, 1)
	d.strike(d.in("a")...)

	at := d.Running()[0]
	d.acceptOnceGone(at)
	_, err := dial(t, at.Address).MoveSpace(bounded(t), "bank", "b")
	must(t, err)
	if e, err, _ := before.next(); !errors.Is(err, client.ErrLogGone) {
		t.Errorf("the follower got entry %d, %v", e.Number, err)
	}
	follow(t, db, chatLog, 0).yields(1, 50, 1)
}
