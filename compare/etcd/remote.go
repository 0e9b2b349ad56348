package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/benchflag"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// These two verbs spread a run over several machines, whose network supplies the delays.

func memberCommand() *cobra.Command {
	var (
		name, dir string
		members   map[string]string
	)
	cmd := &cobra.Command{
		Use:   "member WORKLOAD.json [-- ETCD-FLAG...]",
		Short: "Run one member in the foreground, tuned for the workload's delays",
		Args:  cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&name, "name", "", "which of --members this is")
	cmd.Flags().StringVar(&dir, "data-dir", "", "this member's disk")
	cmd.Flags().StringToStringVar(&members, "members", nil, "NAME=HOST:PORT,... for every member; clients use PORT, and peers the next")
	return benchflag.WithWorkload(cmd, func(cmd *cobra.Command, w *workload.Workload) error {
		flags, err := remoteIdentity(name, dir, members)
		if err = cmp.Or(fitToEtcd(w), err); err == nil {
			runEtcd(slices.Concat(flags, tuning(w), cmd.Flags().Args()[1:]))
		}
		return err
	})
}

func remoteIdentity(name, dir string, members map[string]string) ([]string, error) {
	if members[name] == "" || dir == "" {
		return nil, errors.New("--data-dir is needed, and a --name that is one of --members")
	}
	var listenClient, listenPeer string
	peers := map[string]string{}
	for other, address := range members {
		host, text, _ := net.SplitHostPort(address) // which leaves no port if it fails
		port, err := strconv.Atoi(text)
		if err != nil {
			return nil, fmt.Errorf("--members: %q is not HOST:PORT", address)
		}
		peers[other] = net.JoinHostPort(host, strconv.Itoa(port+1))
		if other == name {
			if !net.ParseIP(host).IsLoopback() {
				host = "0.0.0.0" // etcd won't listen on a name
			}
			listenClient, listenPeer = net.JoinHostPort(host, text), net.JoinHostPort(host, strconv.Itoa(port+1))
		}
	}
	return identity(name, dir, listenClient, members[name], listenPeer, peers), nil
}

func loadCommand() *cobra.Command {
	var addresses []string
	cmd := &cobra.Command{
		Use:   "load WORKLOAD.json",
		Short: "Play a share of the clients against a running etcd, as theseus bench load does",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().StringSliceVar(&addresses, "addr", nil, "client addresses of this region's members")
	return benchflag.WithLoad(cmd, func(_ *cobra.Command, w *workload.Workload, opts bench.DriveOptions) (*record.Run, error) {
		if err := fitToEtcd(w); err != nil {
			return nil, err
		}
		return drive(interruptible(), w, opts, addresses)
	})
}

// drive has each region's first part also place the leader and meter the members.
func drive(ctx context.Context, w *workload.Workload, opts bench.DriveOptions, addresses []string) (*record.Run, error) {
	if len(addresses) == 0 {
		return nil, errors.New("--addr is needed")
	}
	first := opts.Part.Index == 0
	if first && (opts.Preload || opts.Play) {
		if err := leadIfBest(ctx, w, opts.Part.Region, addresses[0]); err != nil {
			return nil, fmt.Errorf("moving the leader to %s: %w", addresses[0], err)
		}
	}
	var next atomic.Uint64
	opts.System, opts.Progress = systemName, os.Stdout
	opts.Connect = func(ctx context.Context, _ string, dial load.DialFunc) (load.Conn, error) {
		c, err := connect(ctx, addresses[next.Add(1)%uint64(len(addresses))], dial)
		if err != nil {
			return nil, err
		}
		return c, nil
	}
	if !first || !opts.Play {
		return bench.Drive(ctx, w, opts)
	}
	host := record.Host{Servers: make([]record.Series, len(addresses))}
	metering, stop := context.WithCancel(ctx)
	var meters sync.WaitGroup
	for i, address := range addresses {
		host.Servers[i] = record.Series{Name: address}
		meters.Go(func() { host.Servers[i].Samples = meter(metering, w.Timeline(opts.Start), address) })
	}
	run, err := bench.Drive(ctx, w, opts)
	stop()
	meters.Wait()
	if err == nil {
		run.Hosts = append(run.Hosts, host)
	}
	return run, err
}

func leadIfBest(ctx context.Context, w *workload.Workload, region, address string) error {
	var regions []string
	for _, seat := range w.FirstLayout(1).Seats {
		regions = append(regions, seat.Region)
	}
	if bestForLeader(w, regions) != region {
		return nil
	}
	client, err := newClient(address)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return takeLead(ctx, client)
}

// meter samples a member every second, skipping those in which it doesn't answer.
func meter(ctx context.Context, timeline workload.Timeline, address string) (samples []record.Sample) {
	for at := -1.0; timeline.Wait(ctx, at); at++ {
		attempt, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
		if sample, err := sampleAt(attempt, address); err == nil {
			sample.At = timeline.Now()
			samples = append(samples, sample)
		}
		cancel()
	}
	return samples
}
