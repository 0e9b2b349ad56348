package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/fleet"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/machine"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

const bootstrapTimeout = 3 * time.Minute

// System is what is being measured. Its caller cleans up after it.
type System interface {
	Name() string
	// Launch starts an empty server, which joins the cluster if there is one yet.
	Launch(ctx context.Context, site workload.Site) (fleet.Server, error)
	// Bootstrap makes a cluster of the servers launched so far.
	Bootstrap(ctx context.Context) error
	Connect(ctx context.Context, region string, dial load.DialFunc) (load.Conn, error)
}

// Options apply to every way of running.
type Options struct {
	Sample   int // see load.Histories; zero keeps every object's history
	Progress io.Writer
}

// Run starts the servers, plays the workload and reads everything back.
func Run(ctx context.Context, w *workload.Workload, system System, opts Options) (*record.Run, error) {
	log := &logger{out: opts.Progress}
	servers := &fleet.Fleet{Workload: w, Launch: system.Launch, Log: log.printf}
	servers.Forgetter, _ = system.(fleet.Forgetter)
	servers.Seat(w.FirstLayout(1), nil)
	log.printf("starting %d servers in %d regions", w.Servers, len(w.Regions))
	bootstrap, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	if err := servers.Fill(bootstrap); err != nil {
		return nil, err
	}
	if err := system.Bootstrap(bootstrap); err != nil {
		return nil, err
	}

	if t, ok := system.(Theseus); ok {
		if err := t.access().LocateData(ctx, w); err != nil {
			return nil, err
		}
	}

	var parts []workload.Part
	for _, region := range w.RegionNames() {
		parts = append(parts, workload.Part{Region: region, Of: 1})
	}
	clients, err := openClients(ctx, w, parts, system.Connect, opts.Sample, log)
	if err != nil {
		return nil, err
	}
	defer clients.close()
	if err := clients.preload(ctx); err != nil {
		return nil, err
	}
	defer machine.MakeRoom(clients.garbage())()

	run := &record.Run{Workload: w, Start: time.Now(), System: system.Name(), Hosts: make([]record.Host, 1)}
	timeline := log.follow(w, run.Start)
	var hosting sync.WaitGroup
	hosting.Go(func() { run.Hosts[0] = servers.Run(ctx, timeline) })
	hosting.Go(func() { clients.arrive(ctx, timeline, run) })
	clients.play(ctx, timeline, run)
	hosting.Wait() // so that the read-back comes after the last disk is wiped
	clients.readBack(ctx, run)
	clients.addHistories(run)
	return run, context.Cause(ctx)
}

// logger prints progress, stamped with the run's time once there is one.
type logger struct {
	mu       sync.Mutex
	out      io.Writer
	timeline *workload.Timeline
}

func (l *logger) follow(w *workload.Workload, start time.Time) workload.Timeline {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timeline = new(w.Timeline(start))
	return *l.timeline
}

func (l *logger) printf(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timeline != nil {
		format = fmt.Sprintf("%6.1f s  %s", l.timeline.Now(), format)
	}
	fmt.Fprintf(l.out, format+"\n", args...)
}
