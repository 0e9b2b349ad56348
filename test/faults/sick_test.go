package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// row is what observer's status says of s.
func (c testCluster) row(observer, s *cluster.Server) (api.ServerStatus, error) {
	status, err := observer.Status(bounded(c.t))
	if i := slices.IndexFunc(status.Servers, func(row api.ServerStatus) bool { return row.ID == s.ID() }); err == nil && i >= 0 {
		return status.Servers[i], nil
	}
	return api.ServerStatus{}, errors.Join(err, fmt.Errorf("%s is not listed", s.Name))
}

func (c testCluster) awaitRow(observer, s *cluster.Server, what string, ok func(api.ServerStatus) bool) {
	c.t.Helper()
	eventually(c.t, what, func() error {
		row, err := c.row(observer, s)
		if err == nil && !ok(row) {
			err = fmt.Errorf("its row is %+v", row)
		}
		return err
	})
}

// repeatedly runs f until stop is called.
func repeatedly(t *testing.T, f func()) (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				f()
			}
		}
	})
	stop = sync.OnceFunc(func() { close(done); running.Wait() })
	t.Cleanup(stop)
	return stop
}

func TestASickServerLosesItsClientsAndItsSeats(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	for name, sicken := range map[string]func(*testing.T, *cluster.Server){
		"slow disk":          func(t *testing.T, s *cluster.Server) { must(t, s.SlowDisk(bounded(t), 450*time.Millisecond)) },
		"slow or lossy link": func(t *testing.T, s *cluster.Server) { must(t, cluster.Slow(bounded(t), 450*time.Millisecond, s)) },
		"short of CPU": func(t *testing.T, s *cluster.Server) {
			repeatedly(t, func() {
				s.Pause()
				time.Sleep(300 * time.Millisecond)
				s.Resume()
				time.Sleep(10 * time.Millisecond)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: cluster.ThreeRegions})
			sick, observer := c.in("b")[0], c.in("a")[0]
			l := startLoad(t, c.Target(), traffic{clients: 12, size: 2048, hotWrites: 20, mixed: 100, fresh: 20})
			l.flow()
			began := time.Now()
			sicken(t, sick)
			c.awaitRow(observer, sick, "the server to be emptied", func(row api.ServerStatus) bool { return row.Sick == name && row.Evicted && row.Shards == 0 })
			eventually(t, "all to know", func() error {
				out, code := theseus(t, "", "status", "--addr", observer.Address)
				switch {
				case code != 0 || !strings.Contains(out, sick.ID()+" at "+sick.Address+" is sick: "+name):
					return fmt.Errorf("status exits %d, and prints: %s", code, out)
				case c.metric(observer, "theseus_sick_servers", `reason="`+name+`"`, `server="`+sick.ID()+`"`) != 1:
					return errors.New("no metric names it")
				case sick.Ready(t.Context()) == nil:
					return errors.New("its /readyz is 200")
				case c.metric(sick, "theseus_connections", `door="native"`) > 0:
					return errors.New("it still has clients")
				}
				return nil
			})
			l.flow()
			if s := l.between(began, time.Now()); s.failed() > 0 {
				t.Errorf("calls failed: %v", s)
			}
			l.finish()
		})
	}
}

func TestASickServerGetsItsSeatsBackOnceItIsWell(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: nearRegions})
	sick, observer := c.in("b")[0], c.in("a")[0]
	l := startLoad(t, c.Target(), traffic{clients: 6, size: 512, hotWrites: 10, mixed: 40, fresh: 10})
	must(t, cluster.Slow(bounded(t), 450*time.Millisecond, sick))
	c.awaitRow(observer, sick, "the server to be emptied", func(row api.ServerStatus) bool { return row.Evicted && row.Shards == 0 })
	must(t, cluster.Heal(bounded(t), sick))
	c.awaitRow(observer, sick, "the server to be well", func(row api.ServerStatus) bool { return row.Sick == "" })
	c.awaitRow(observer, sick, "its seats to return", func(row api.ServerStatus) bool { return row.Shards > 0 })
	eventually(t, "it to take clients again", func() error { return sick.Ready(t.Context()) })
	l.finish()
}

func TestAFlappingServerStopsWinningItsSeatsBack(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: cluster.ThreeRegions})
	sick, observer := c.in("b")[0], c.in("a")[0]
	l := startLoad(t, c.Target(), traffic{clients: 12, size: 2048, hotWrites: 20, mixed: 100, fresh: 20})
	l.flow()
	stop := repeatedly(t, func() {
		_ = cluster.Isolate(t.Context(), sick) // without the fault, the wait below fails
		time.Sleep(2 * time.Second)
		_ = cluster.Heal(t.Context(), sick)
		time.Sleep(2 * time.Second)
	})
	c.awaitRow(observer, sick, "the server to be kept out", func(row api.ServerStatus) bool { return row.Sick != "" && row.Evicted && row.Shards == 0 })
	stop()
	l.flow()
	if row, err := c.row(observer, sick); err == nil && row.Shards > 0 {
		t.Errorf("it has its seats again: %+v", row)
	}
	l.finish()
}

func TestASlowRegionLosesNoSeat(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: cluster.ThreeRegions})
	observer := c.in("a")[0]
	l := startLoad(t, c.Target(), traffic{clients: 12, size: 2048, hotWrites: 20, mixed: 100, fresh: 20})
	l.flow()
	must(t, cluster.Slow(bounded(t), 300*time.Millisecond, c.in("b")...))
	// A slow server elsewhere shows when there has been time enough for an eviction.
	control := c.in("c")[0]
	must(t, control.SlowDisk(bounded(t), 450*time.Millisecond))
	c.awaitRow(observer, control, "the control to be emptied", func(row api.ServerStatus) bool { return row.Evicted && row.Shards == 0 })
	for _, s := range c.in("b") {
		c.awaitRow(observer, s, "a slow server to be well, with its seats", func(row api.ServerStatus) bool { return row.Sick == "" && row.Shards > 0 })
		if strings.Contains(s.LogTail(), "gives up its shards") {
			t.Errorf("%s asked to be evicted:\n%s", s.Name, s.LogTail())
		}
	}
	l.finish()
}
