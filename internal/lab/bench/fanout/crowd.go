package fanout

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// The watchers have a process of their own. They take in hundreds of megabytes a second,
// and writers that shared their scheduler and garbage collector would be timing those.
//
// The two processes talk in gob. The crowd reads its orders, connects, and answers with the time
// from which both measure. When its input is closed, it answers with what it saw.

type crowdOrders struct {
	Plan
	Target string
}

// crowd is the watchers' process, as the writers' process sees it.
type crowd struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *gob.Decoder
	from    time.Time
}

func startCrowd(ctx context.Context, command []string, orders crowdOrders) (*crowd, error) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	in, badIn := cmd.StdinPipe()
	out, badOut := cmd.StdoutPipe()
	if err := errors.Join(badIn, badOut); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c := &crowd{cmd: cmd, orders: in, answers: gob.NewDecoder(out)}
	if err := errors.Join(gob.NewEncoder(in).Encode(orders), c.answers.Decode(&c.from)); err != nil {
		in.Close()
		return nil, fmt.Errorf("the watchers did not start: %w", errors.Join(err, cmd.Wait()))
	}
	return c, nil
}

func (c *crowd) dismiss() (seen Result, err error) {
	c.orders.Close()
	err = c.answers.Decode(&seen)
	return seen, errors.Join(err, c.cmd.Wait())
}

// PlayCrowd is the watchers' half of Run.
func PlayCrowd(ctx context.Context, in io.Reader, out io.Writer) error {
	var orders crowdOrders
	if err := gob.NewDecoder(in).Decode(&orders); err != nil {
		return err
	}
	// Each collection scans three stacks a watcher, and stalls the clients being timed.
	debug.SetGCPercent(1000)
	ctx, closeClients := context.WithCancel(ctx)
	defer closeClients()
	clients, err := dial(ctx, orders.Target, (orders.Watchers+orders.PerConnection-1)/orders.PerConnection)
	if err != nil {
		return err
	}
	from, answers := time.Now().Add(warmUp), gob.NewEncoder(out)
	if err := answers.Encode(from); err != nil {
		return err
	}

	var seen Result
	watching, dismiss := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	var mu sync.Mutex
	for i := range orders.Watchers {
		k := i % len(clients)
		watchers.Go(func() {
			arrived, replaced := orders.watch(watching, clients[k], from)
			mu.Lock()
			defer mu.Unlock()
			region := &seen.Regions[k%len(regions)]
			region.Arrived.Merge(arrived)
			region.Replaced.Merge(replaced)
			region.Rates = append(region.Rates, float64(arrived.Total())/orders.Duration.Seconds())
		})
	}
	_, _ = io.Copy(io.Discard, in) // however it ends, the run is over
	dismiss()
	watchers.Wait()
	seen.Moves = moves(clients)
	return answers.Encode(seen)
}

// watch is one watcher. It returns the ages of the values that came within Duration after from.
func (p Plan) watch(ctx context.Context, c *client.Client, from time.Time) (arrived, replaced record.Histogram) {
	shown := map[string]time.Time{} // when the write of each object's last value started
	note := func(name string, value []byte, now time.Time) {
		if len(value) < stampSize {
			return
		}
		written := time.Unix(0, int64(binary.BigEndian.Uint64(value)))
		if now.After(from) && now.Sub(from) < p.Duration {
			arrived.Add(now.Sub(written))
			if last, ok := shown[name]; ok {
				replaced.Add(now.Sub(last))
			}
		}
		shown[name] = written
	}
	if p.Objects == 0 {
		for event := range c.Watch(ctx, object) {
			note(object, event.Value, time.Now())
		}
		return arrived, replaced
	}
	for changes := range c.WatchPlace(ctx, place) {
		now := time.Now()
		for _, change := range changes {
			note(change.Name, change.Value, now)
		}
	}
	return arrived, replaced
}
