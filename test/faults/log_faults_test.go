package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/wait"
)

const chatLog = "{c}/chat"

// chat has a writer, a reader and a follower in each region. A writer doesn't wait for its appends.
type chat struct {
	t           *testing.T
	began       time.Time
	stopWriting func()

	mu       sync.Mutex
	told     history.Log
	acked    int64
	followed [3]int64
}

func startChat(c testCluster) *chat {
	following, stopFollowing := context.WithCancel(c.t.Context())
	writing, stopWriting := context.WithCancel(following)
	var writers, followers sync.WaitGroup
	h := &chat{t: c.t, began: time.Now(), stopWriting: func() { stopWriting(); writers.Wait() }}
	for i, region := range []string{"a", "b", "c"} {
		writer, reader := c.bankClient(region), c.bankClient(region)
		writers.Go(func() { h.write(writing, writer, uint32(i)) })
		writers.Go(func() { h.measure(writing, reader) })
		followers.Go(func() { h.follow(following, reader, i) })
	}
	c.t.Cleanup(func() { stopFollowing(); writers.Wait(); followers.Wait() })
	return h
}

// write gives every fifth append so little time that it is often given up on its way.
func (h *chat) write(ctx context.Context, db *client.Client, writer uint32) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for n := 1; wait.Sleep(ctx, 5*time.Millisecond); n++ {
		limit := 3 * time.Second
		if n%5 == 0 {
			limit = time.Duration(n%40) * time.Millisecond
		}
		calls.Add(1)
		start := h.now()
		client.Go(h.t.Context(), func(ctx context.Context) {
			defer calls.Done()
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			value := fmt.Append(nil, writer, n)
			number, err := db.Append(ctx, chatLog, value)
			told := history.Append{Start: start, End: h.now(), Client: writer, Value: history.ID(value), Number: number}
			if errors.Is(err, client.ErrUnknown) {
				told.Outcome = history.Unknown
			} else if err != nil {
				told.Outcome = history.Unavailable
			}
			h.mu.Lock()
			defer h.mu.Unlock()
			h.told.Appends, h.acked = append(h.told.Appends, told), max(h.acked, number)
		})
	}
}

func (h *chat) follow(ctx context.Context, db *client.Client, i int) {
	for e, err := range db.Follow(ctx, chatLog, 0) {
		if ctx.Err() != nil {
			return
		} else if err != nil {
			h.t.Errorf("follower %d: %v", i, err)
			return
		}
		h.given(e, &h.followed[i])
	}
}

// measure keeps asking how long the log is.
func (h *chat) measure(ctx context.Context, db *client.Client) {
	for wait.Sleep(ctx, 20*time.Millisecond) {
		start := h.now()
		if page, err := db.ReadLog(ctx, chatLog, 0, 1); err == nil {
			h.mu.Lock()
			h.told.Lengths = append(h.told.Lengths, history.Length{Start: start, End: h.now(), Last: page.Last})
			h.mu.Unlock()
		}
	}
}

// given records the entry that a reader got after the number that it has.
func (h *chat) given(e client.Entry, has *int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.Number != *has+1 {
		h.t.Errorf("entry %d came after %d", e.Number, *has)
	}
	*has, h.told.Entries = e.Number, append(h.told.Entries, history.Entry{End: h.now(), Number: e.Number, Value: history.ID(e.Value)})
}

func (h *chat) now() int64 { return int64(time.Since(h.began)) }

// awaitFollowers waits until each has so many entries beyond the latest that is acknowledged, whose number it returns.
func (h *chat) awaitFollowers(more int64) int64 {
	h.mu.Lock()
	acked := h.acked
	h.mu.Unlock()
	eventually(h.t, "the followers", func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		for i, has := range h.followed {
			if has < acked+more {
				return fmt.Errorf("follower %d has %d of %d", i, has, acked+more)
			}
		}
		return nil
	})
	return acked
}

// check requires a log of at least that length, which agrees with all that writers, readers and followers were told.
func (h *chat) check(db *client.Client, least int64) {
	h.t.Helper()
	var has int64
	for more := true; more; {
		page, err := db.ReadLog(bounded(h.t), chatLog, has, 0)
		must(h.t, err)
		for _, e := range page.Entries {
			h.given(e, &has)
		}
		more = has < page.Last && !h.t.Failed()
	}
	if has < least {
		h.t.Errorf("the log has %d entries of %d", has, least)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	must(h.t, history.CheckLog(h.told))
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
			t.Logf("%d entries from %d appends, and %d reads", acked, len(h.told.Appends), len(h.told.Lengths))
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
