package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/echo"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/report"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const testShards = 16

func everyEvent(t *testing.T, changes workload.Changes) (*workload.Workload, cluster.Options) {
	t.Helper()
	w, err := workload.Read("testdata/every-event.json", changes)
	if err != nil {
		t.Fatal(err)
	}
	return w, cluster.Options{Binary: clustertest.Binary(t), RTT: w.RTTFlag(), Shards: testShards, Cores: 1}
}

func mustPass(t *testing.T, run *record.Run) *report.Report {
	t.Helper()
	r := report.New(run)
	var text bytes.Buffer
	r.Print(&text)
	t.Log(&text)
	if !r.Verdict.OK || r.Succeeded == 0 || r.Cost.CPUPerOp == 0 || r.Cost.Across == 0 || r.Cost.Allocations == 0 || runtime.GOOS == "linux" && r.Cost.Switches == 0 {
		t.Error("the run failed, or measured nothing")
	}
	for _, e := range r.Events {
		if e.Skipped || (e.Do == workload.Sleep || e.Do == workload.Connect) && e.Waking.Clients != 6 {
			t.Errorf("%s at %v s was not carried out", e.Label, e.At)
		}
	}
	return r
}

func TestEveryEventOnOneMachine(t *testing.T) {
	w, opts := everyEvent(t, workload.Changes{})
	run, err := Run(t.Context(), w, Theseus{Cluster: clustertest.New(t, opts)}, Options{Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if r := mustPass(t, run); r.Reconfigurations == 0 || r.Survivors == r.Originals {
		t.Error("nothing was replaced")
	}
}

// machines stands for three slots in each region, one of them spare, and a load machine in each.
type machines struct {
	t       *testing.T
	servers cluster.Options
	seeds   []string
	echo    string
}

func (m *machines) host(w *workload.Workload, slot workload.Part, start time.Time) (*record.Run, error) {
	opts := HostOptions{Servers: m.servers, Slot: slot, Join: m.seeds, Start: start, Progress: io.Discard}
	opts.Servers.Dir = m.dir(slot)
	return Host(m.t.Context(), w, opts)
}

func (m *machines) dir(slot workload.Part) string {
	return filepath.Join(m.servers.Dir, fmt.Sprint(slot.Region, slot.Index))
}

func slots(w *workload.Workload) (all []workload.Part) {
	for _, region := range w.RegionNames() {
		for i := range 3 {
			all = append(all, workload.Part{Region: region, Index: i, Of: 3})
		}
	}
	return all
}

func (m *machines) found(w *workload.Workload) error {
	for _, slot := range slots(w) {
		m.t.Cleanup(func() {
			if err := StopHost(m.dir(slot), false); err != nil {
				m.t.Error(err)
			}
		})
		if _, err := m.host(w, slot, time.Time{}); err != nil {
			return err
		}
		state, err := readState(w, HostOptions{Servers: cluster.Options{Dir: m.dir(slot)}, Slot: slot})
		if err != nil {
			return err
		}
		for _, kept := range state.Servers {
			m.seeds = append(m.seeds, fmt.Sprint("127.0.0.1:", kept.Ports.Native))
		}
	}
	db, err := client.Dial(m.t.Context(), m.seeds[len(m.seeds)-1], client.Pinned())
	if err != nil {
		return err
	}
	defer db.Close()
	for ; ; time.Sleep(100 * time.Millisecond) {
		if status, err := db.Status(m.t.Context()); err != nil {
			return err
		} else if len(status.Servers) == w.Servers {
			break
		}
	}
	if err := db.Init(m.t.Context(), client.InitOptions{Shards: testShards}); err != nil {
		return err
	}
	for _, region := range w.RegionNames() {
		if _, err := m.drive(w, region, DriveOptions{Preload: true}); err != nil {
			return err
		}
	}
	return nil
}

func (m *machines) drive(w *workload.Workload, region string, opts DriveOptions) (*record.Run, error) {
	opts.Connect, opts.Part, opts.Echo, opts.Progress = Access{Target: strings.Join(m.seeds, ",")}.Connect, workload.Part{Region: region, Of: 1}, m.echo, io.Discard
	return Drive(m.t.Context(), w, opts)
}

func (m *machines) run(w *workload.Workload) *report.Report {
	start := time.Now().Add(3 * time.Second)
	var jobs []func() (*record.Run, error)
	for _, slot := range slots(w) {
		jobs = append(jobs, func() (*record.Run, error) { return m.host(w, slot, start) })
	}
	for _, region := range w.RegionNames() {
		jobs = append(jobs, func() (*record.Run, error) {
			return m.drive(w, region, DriveOptions{Play: true, Arrive: true, ReadBack: true, Start: start})
		})
	}
	runs, errs := make([]*record.Run, len(jobs)), make([]error, len(jobs))
	var wg sync.WaitGroup
	for i, job := range jobs {
		wg.Go(func() { runs[i], errs[i] = job() })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		m.t.Fatal(err)
	}
	run, err := record.Merge(runs...)
	if err != nil {
		m.t.Fatal(err)
	}
	return mustPass(m.t, run)
}

func TestTwoRunsOnSeveralMachines(t *testing.T) {
	w, opts := everyEvent(t, workload.Changes{Duration: 3 * time.Second, Set: []string{`events=[
		{"do": "replace", "at_s": 0, "notice_s": 60, "target": "region:a"},
		{"do": "slow", "at_s": 2, "for_s": 0.5, "delay_ms": 50, "target": "region:b"}]`}})
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go echo.Serve(t.Context(), conn)
	opts.Dir = t.TempDir()
	m := &machines{t: t, servers: opts, echo: conn.LocalAddr().String()}
	if err := m.found(w); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if r := m.run(w); r.Originals != 6 || r.Survivors != 5 || len(r.Servers) != 7 || !r.Generators.Echoed {
			t.Errorf("%d of %d servers survived, of %d in all", r.Survivors, r.Originals, len(r.Servers))
		}
	}
}
