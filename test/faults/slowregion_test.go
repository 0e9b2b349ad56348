package faults

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// starve lets each server run for a few percent of the time. In turn, each is also silent for longer than it takes to be voted out.
func starve(t *testing.T, servers []*cluster.Server, silences *atomic.Int32) (stop func()) {
	var stops []func()
	for i, s := range servers {
		turn := 0
		stops = append(stops, repeatedly(t, func() {
			frozen := 200 * time.Millisecond
			if turn++; turn%8 == 3+4*i {
				frozen = 1200 * time.Millisecond
				defer silences.Add(1)
			} else if turn%2 == 0 {
				frozen = 300 * time.Millisecond
			}
			s.Pause()
			time.Sleep(frozen)
			s.Resume()
			time.Sleep(20 * time.Millisecond)
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func TestAStarvedRegionKeepsItsSeatsAndLendsItsClients(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const shards = 16
	c := start(t, cluster.Options{Servers: 6, Shards: shards, RTT: cluster.ThreeRegions})
	observer, starved := c.in("b")[0], c.in("a")
	l := startLoad(t, c.Target(), traffic{clients: 6, size: 512, hotWrites: 10, mixed: 40, fresh: 10})
	locals := []*client.Client{l.clients[0], l.clients[3], dial(t, c.Target(), client.WithRegion("a"), client.WithRouting())}
	awaitClients := func(what string, home bool) {
		eventually(t, what, func() error {
			for _, db := range locals {
				if at := db.Stats().Server; (at.Region == "a") != home {
					return fmt.Errorf("one is at %+v", at)
				}
			}
			return nil
		})
	}
	l.flow()
	seats := map[*cluster.Server]int{}
	for _, s := range starved {
		seats[s] = shards / 2
	}
	stopCounting := repeatedly(t, func() {
		for _, s := range starved {
			if row, err := c.row(observer, s); err == nil {
				seats[s] = min(row.Shards, seats[s])
			}
		}
		time.Sleep(100 * time.Millisecond)
	})
	var silences atomic.Int32
	stop := starve(t, starved, &silences)
	eventually(t, "status to name the region", func() error {
		if out, _ := theseus(t, "", "status", "--addr", observer.Address); !strings.Contains(out, "Region a is much slower") {
			return fmt.Errorf("it prints: %s", out)
		}
		return nil
	})
	awaitClients("the clients to leave", false)
	eventually(t, "its balancer to keep a server", func() error { return starved[0].Ready(t.Context()) })
	left := time.Now()
	eventually(t, "each server to have been silent three times", func() error {
		if n := silences.Load(); n < 6 {
			return fmt.Errorf("%d silences", n)
		}
		return nil
	})
	l.flow()
	stop()
	awaitClients("the clients to return", true)
	stopCounting()
	for s, fewest := range seats {
		if fewest < shards/2 {
			t.Errorf("%s was left with %d of its %d seats", s.Name, fewest, shards/2)
		}
	}
	if s := l.between(left, time.Now()); s.failed() > 0 {
		t.Errorf("calls failed after the clients had left: %v", s)
	}
	l.finish()
}
