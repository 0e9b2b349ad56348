package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/echo"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/machine"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// DriveOptions describe one machine's share of the clients.
type DriveOptions struct {
	Options
	System                  string // its name
	Connect                 load.Connect
	Part                    workload.Part
	Preload, Play, ReadBack bool
	Arrive                  bool      // play the clients of connect events
	Start                   time.Time // of the warm-up
	Echo                    string    // empty if every part runs on one machine
}

// Drive plays one part of the clients against a cluster that is already running.
func Drive(ctx context.Context, w *workload.Workload, opts DriveOptions) (*record.Run, error) {
	log := &logger{out: opts.Progress}
	own := *w
	if !opts.Preload && !opts.Play && !opts.ReadBack {
		own.Clients = 0
	}
	if !opts.Play && !w.OnlyRooms() {
		own.Rooms = nil
	}
	clients, err := openClients(ctx, &own, []workload.Part{opts.Part}, opts.Connect, opts.Sample, log)
	if err != nil {
		return nil, err
	}
	defer clients.close()
	if opts.Preload {
		if err := clients.preload(ctx); err != nil {
			return nil, err
		}
	}
	run := &record.Run{Workload: w, Start: opts.Start, System: opts.System}
	timeline := log.follow(w, opts.Start)
	if late := time.Since(opts.Start); (opts.Play || opts.Arrive) && late > 0 {
		return nil, fmt.Errorf("the clients were ready %v after the start: choose a later one", late.Round(time.Millisecond))
	}
	if opts.Play {
		defer machine.MakeRoom(clients.garbage())()
	}
	var prober *echo.Prober
	if opts.Echo != "" {
		if prober, err = echo.Probe(ctx, opts.Echo, clients.histories.Timed.Now); err != nil {
			return nil, err
		}
	}
	var arriving sync.WaitGroup
	if opts.Arrive {
		arriving.Go(func() { clients.arrive(ctx, timeline, run) })
	}
	if opts.Play {
		clients.play(ctx, timeline, run)
	}
	arriving.Wait()
	if opts.ReadBack {
		// By then the other parts' last writes have ended too, unless they are failing.
		timeline.Wait(ctx, w.Duration+1)
		clients.readBack(ctx, run)
	}
	clients.addHistories(run)
	if prober != nil {
		addEcho(run, prober, clients.histories.Timed.At(timeline.Time(0)))
	}
	return run, context.Cause(ctx)
}

func addEcho(run *record.Run, prober *echo.Prober, zero int64) {
	clock, stalls := prober.Stop()
	run.Timed.Clocks, run.Untimed.Clocks = []history.Clock{clock}, []history.Clock{clock}
	for i := range run.Machines {
		m := &run.Machines[i]
		m.Echoed, m.ClockError = true, clock.Error
		for _, stall := range stalls {
			from, to := float64(stall.From-zero)/1e9, float64(stall.To-zero)/1e9
			if to > 0 && from < run.Workload.Duration {
				m.Stalls = append(m.Stalls, record.Stall{Machine: m.Name, At: max(from, 0), For: to - from})
			}
		}
	}
}
