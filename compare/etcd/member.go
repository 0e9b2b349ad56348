package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
)

// member is one etcd process with its disk and its relay, as a fleet.Server.
type member struct {
	etcdCluster        *etcdCluster
	number             quorum.ServerID // what the emulated network knows it by
	name, region, zone string
	address            string // for clients
	peer               string // the relay, which other members dial
	peerListen         string // where the relay leads
	network            *netem.Network
	admin              *clientv3.Client
	release            func()

	command                 cluster.Command
	process                 atomic.Pointer[cluster.Process]
	voting, leaving, paused atomic.Bool
}

func (c *etcdCluster) newMember(number int, region string) (_ *member, err error) {
	ports, releasePorts, err := cluster.ReservePorts(0)
	if err != nil {
		return nil, err
	}
	loopback := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
	m := &member{
		etcdCluster: c, number: quorum.ServerID(number), name: fmt.Sprint(region, number), region: region,
		address: loopback(ports.Native), peer: loopback(ports.RESP), peerListen: loopback(ports.HTTP),
	}
	m.network = netem.New(region, c.emulation)
	if m.admin, err = newClient(m.address); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", m.peer)
	if err != nil {
		return nil, err
	}
	ctx, stopRelay := context.WithCancel(context.Background())
	var relay sync.WaitGroup
	relay.Go(func() { m.serveRelay(ctx, listener) })
	m.release = sync.OnceFunc(func() {
		stopRelay()
		relay.Wait()
		m.admin.Close()
		releasePorts()
	})
	return m, nil
}

func (m *member) Name() string    { return m.name }
func (m *member) ID() string      { return m.name }
func (m *member) Address() string { return m.address }

func (m *member) dataDir() string { return filepath.Join(m.etcdCluster.dir, m.name) }

func (m *member) running() bool { return m.process.Load().Running() }

func (m *member) serving() bool {
	return m.voting.Load() && m.running() && !m.leaving.Load() && !m.paused.Load()
}

func (m *member) configure(peers map[string]string, state string) {
	m.command = cluster.Command{Log: m.dataDir() + ".log", Args: slices.Concat(
		[]string{m.etcdCluster.binary, "etcd", "--initial-cluster-state=" + state},
		identity(m.name, m.dataDir(), m.address, m.address, m.peerListen, peers),
		tuning(m.etcdCluster.w),
	)}
}

func (m *member) start() error {
	process, err := m.command.Start()
	m.process.Store(process)
	return err
}

func (m *member) awaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return persist(ctx, func(ctx context.Context) error {
		if err := m.Crash(); err != nil {
			cancel()
			return err
		}
		_, err := m.admin.Get(ctx, "bench/none")
		return err
	})
}

// kill forgets the process, so that its end isn't taken for a crash.
func (m *member) kill() {
	if process := m.process.Swap(nil); process != nil {
		process.Signal(syscall.SIGKILL)
		<-process.Done()
	}
}

func (m *member) destroy() error {
	m.kill()
	m.release()
	return os.RemoveAll(m.dataDir())
}

func (m *member) Terminate(notice time.Duration) cluster.Exit {
	began, drained := time.Now(), false
	if notice > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), notice)
		defer cancel()
		drained = m.etcdCluster.drain(ctx, m) == nil
	}
	m.kill()
	if drained {
		return cluster.Exit{Took: time.Since(began)}
	}
	return cluster.Exit{Took: time.Since(began), Killed: true, Code: 128 + int(syscall.SIGKILL)}
}

var errLostDisk = fmt.Errorf("%w: an etcd member can't come back with an empty or an old disk", errors.ErrUnsupported)

func (m *member) Snapshot() error { return errLostDisk }

func (m *member) Restart(ctx context.Context, disk string) error {
	if disk != "" && disk != workload.DiskKept {
		return errLostDisk
	}
	if err := m.start(); err != nil {
		return err
	}
	return m.awaitServing(ctx)
}

// PowerOff loses no more than a kill does, since a member keeps nothing in its machine's memory.
func (m *member) PowerOff(_ context.Context, orderly bool) error {
	if orderly {
		return errors.ErrUnsupported
	}
	m.kill()
	return nil
}

func (m *member) Pause() {
	m.paused.Store(true)
	m.process.Load().Signal(syscall.SIGSTOP)
}

// Unplug leaves the member frozen until it is removed.
func (m *member) Unplug() error {
	m.Pause()
	return nil
}

func (m *member) Resume() {
	m.process.Load().Signal(syscall.SIGCONT)
	m.paused.Store(false)
}

func (m *member) Slow(_ context.Context, delay time.Duration) error {
	m.network.SetFaults(netem.Faults{Delay: delay})
	return nil
}

func (m *member) SlowDisk(context.Context, time.Duration) error { return errors.ErrUnsupported }

func (m *member) Isolate(_ context.Context, with *workload.Site) error {
	faults := netem.Faults{Isolated: true}
	beside := func(other *member) bool {
		return with != nil && with.Contains(workload.Site{Region: other.region, Zone: other.zone})
	}
	for _, other := range m.etcdCluster.where(beside) {
		faults.Except = append(faults.Except, other.number)
	}
	m.network.SetFaults(faults)
	return nil
}

func (m *member) Heal(context.Context) error {
	m.network.SetFaults(netem.Faults{})
	return nil
}

func (m *member) Crash() error {
	process := m.process.Load()
	if process == nil || process.Running() || m.leaving.Load() {
		return nil
	}
	log, _ := os.ReadFile(m.command.Log) // an unreadable log has nothing to show
	return fmt.Errorf("%s exited with status %d; the end of its log:\n%s", m.name, process.ExitCode(), log[max(0, len(log)-2000):])
}

func (m *member) Sample(ctx context.Context) (record.Sample, error) {
	sample, err := sampleAt(ctx, m.address)
	inRegion, across := m.network.Sent()
	sample.Counters[record.SentInRegion], sample.Counters[record.SentAcross] = float64(inRegion), float64(across)
	return sample, err
}

// Observe tells what the launcher knows, taking all of etcd as one shard.
func (m *member) Observe(context.Context) (record.Observation, error) {
	seen, up := record.Observation{Settled: true}, 0
	for _, other := range m.etcdCluster.where(anyone) {
		seen.Members = append(seen.Members, other.describe())
		seen.Settled = seen.Settled && other.serving()
		if other.voting.Load() && other.running() {
			up++
		}
	}
	if up < m.etcdCluster.w.Replicas {
		seen.Settled, seen.Degraded = false, 1
	}
	return seen, nil
}

func (m *member) describe() record.Member {
	return record.Member{ID: m.name, Region: m.region, Up: m.running(), Leaving: m.leaving.Load(), Shards: 1}
}

func (m *member) Holders(context.Context, string) (holders []record.Member, config uint64, _ error) {
	for _, other := range m.etcdCluster.where((*member).serving) {
		holders = append(holders, other.describe())
	}
	m.etcdCluster.mu.Lock()
	defer m.etcdCluster.mu.Unlock()
	return holders, m.etcdCluster.changes, nil
}
