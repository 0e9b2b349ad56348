package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/bench/fleet"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/report"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// memory is a System with no servers, and perhaps a flaw.
type memory struct {
	flaw string

	mu              sync.Mutex
	latest, earlier map[string][]byte
	writes          map[string]int
}

func (*memory) Name() string                    { return "memory" }
func (*memory) Server() string                  { return "" }
func (*memory) Close() error                    { return nil }
func (*memory) Bootstrap(context.Context) error { return nil }

func (*memory) Launch(context.Context, workload.Site) (fleet.Server, error) { return absent{}, nil }

func (m *memory) Connect(context.Context, string, load.DialFunc) (load.Conn, error) { return m, nil }

const flawed = "bench/object/0"

// A value serves as its own version.
func (m *memory) Get(_ context.Context, name string) (value, version []byte, err error) {
	value, err = m.get(name)
	return bytes.Clone(value), value, err
}

func (m *memory) Add(_ context.Context, name string, delta int64) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	total, err := strconv.ParseInt(string(m.latest[name]), 10, 64)
	m.writes[name]++
	struck := m.writes[name] == 10
	if total += delta; struck && m.flaw == "adds twice" {
		total += delta
	}
	if !struck || m.flaw != "loses an add" {
		m.latest[name] = strconv.AppendInt(nil, total, 10)
	}
	if m.writes[name]%3 == 0 && m.flaw == "loses acknowledgements" {
		return 0, api.ErrUnknown
	}
	return total, err
}

func (m *memory) Swap(_ context.Context, name string, version, value []byte) ([]byte, error) {
	time.Sleep(5 * time.Millisecond) // so that rivals meet
	m.mu.Lock()
	defer m.mu.Unlock()
	if !bytes.Equal(m.latest[name], version) && m.flaw != "ignores conditions" {
		return m.latest[name], api.ErrConditionFailed
	}
	m.latest[name] = value
	return nil, nil
}

func (m *memory) get(name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value := m.latest[name]
	if name == flawed && m.writes[name] > 3 {
		switch m.flaw {
		case "loses writes":
			return m.earlier[name], nil
		case "forgets an object":
			return nil, api.ErrNotFound
		case "flips a bit":
			value = bytes.Clone(value)
			value[20] ^= 1
		case "mixes up objects":
			return m.latest["bench/object/1"], nil
		}
	}
	return value, nil
}

func (m *memory) Put(_ context.Context, name string, value []byte, _ time.Duration) error {
	value = bytes.Clone(value)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.writes[name]++; m.writes[name] == 1 {
		m.earlier[name] = value
	}
	m.latest[name] = value
	if name == flawed && m.writes[name] > 3 {
		switch m.flaw {
		case "applies refused writes":
			return api.ErrUnavailable
		case "loses acknowledgements":
			return api.ErrUnknown
		}
	}
	return nil
}

type absent struct{ fleet.Server }

func (absent) Name() string { return "" }
func (absent) ID() string   { return "" }
func (absent) Crash() error { return nil }

func (absent) Sample(context.Context) (record.Sample, error) {
	return record.Sample{}, errors.ErrUnsupported
}

func (absent) Observe(context.Context) (record.Observation, error) {
	return record.Observation{}, errors.ErrUnsupported
}

func (absent) Holders(context.Context, string) ([]record.Member, uint64, error) {
	return nil, 0, errors.ErrUnsupported
}

func TestTheVerdictCanFail(t *testing.T) {
	// With no plain reads in the run, only the read-back can find a flaw in plain writes.
	w, err := workload.Read("handover", workload.Changes{Calm: true, Duration: 300 * time.Millisecond, Set: []string{
		"warmup_s=0", "clients=9", "objects=3", "ops_per_s=1000", "read_share=0", "value_bytes.max=1024",
		`hot=[{"objects": 1, "adds_per_s": 300, "writers": 9}, {"objects": 1, "swaps_per_s": 300, "writers": 9, "value_bytes": 64},
			{"objects": 1, "adds_per_s": 100, "swaps_per_s": 100, "writes_per_s": 50, "writers": 9}]`,
	}})
	if err != nil {
		t.Fatal(err)
	}
	for flaw, ok := range map[string]bool{
		"none": true, "loses acknowledgements": true,
		"loses writes": false, "forgets an object": false, "flips a bit": false, "mixes up objects": false, "applies refused writes": false,
		"adds twice": false, "loses an add": false, "ignores conditions": false,
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			system := &memory{flaw: flaw, latest: map[string][]byte{}, earlier: map[string][]byte{}, writes: map[string]int{}}
			run, err := Run(t.Context(), w, system, Options{Progress: io.Discard})
			if err != nil {
				t.Fatal(err)
			}
			path := filepath.Join(t.TempDir(), "run")
			if err := run.Save(path); err != nil {
				t.Fatal(err)
			}
			if run, err = record.Open(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			r := report.New(run)
			if r.Verdict.OK != ok {
				t.Errorf("%v %v", r.Verdict, r.Verdict.Problems)
			}
			if err := errors.Join(r.SaveJSON(path), r.SaveHTML(path)); err != nil {
				t.Error(err)
			}
			if run.Loads = run.Loads[1:]; report.New(run).Verdict.OK {
				t.Error("a run with a part missing passed")
			}
		})
	}
}

func TestAnObjectMayBeMissingOnlyAfterItsTimeToLive(t *testing.T) {
	for ttl, ok := range map[string]bool{"1": true, "60000": false} {
		w, err := workload.Read("handover", workload.Changes{Calm: true, Duration: 300 * time.Millisecond, Set: []string{
			"warmup_s=0", "clients=9", "objects=3", "ops_per_s=1000", "read_share=0", "hot=[]", "ttl_ms=" + ttl,
		}})
		if err != nil {
			t.Fatal(err)
		}
		system := &memory{flaw: "forgets an object", latest: map[string][]byte{}, earlier: map[string][]byte{}, writes: map[string]int{}}
		run, err := Run(t.Context(), w, system, Options{Progress: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		if v := report.New(run).Verdict; v.OK != ok {
			t.Errorf("with a ttl_ms of %s: %v %v", ttl, v, v.Problems)
		}
	}
}
