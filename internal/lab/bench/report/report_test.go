package report

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func TestStallOf(t *testing.T) {
	const ms = 1e6
	for name, c := range map[string]struct {
		attempts []attempt
		from, to int64
	}{
		"idle time is no stall":        {[]attempt{{0, 40 * ms, true}, {5000 * ms, 5050 * ms, true}}, 5000 * ms, 5050 * ms},
		"others' successes cut it":     {[]attempt{{0, 100 * ms, true}, {10 * ms, 60 * ms, true}}, 0, 60 * ms},
		"quick failures join up":       {[]attempt{{0, ms, false}, {900 * ms, 901 * ms, false}, {1800 * ms, 1840 * ms, true}}, 0, 1840 * ms},
		"a lone failure ends with it":  {[]attempt{{0, 500 * ms, false}, {9000 * ms, 9040 * ms, true}}, 0, 500 * ms},
		"the warm-up doesn't count in": {[]attempt{{-900 * ms, 20 * ms, true}}, 0, 20 * ms},
	} {
		if from, to := stallOf(c.attempts); from != c.from || to != c.to {
			t.Errorf("%s: from %d to %d", name, from, to)
		}
	}
}

func TestADeathIsNotSettledBeforeItIsNoticed(t *testing.T) {
	up := []record.Member{{ID: "x", Up: true}}
	seen := []record.Observation{{At: 11, Settled: true, Members: up}, {At: 13, Degraded: 5}, {At: 15}, {At: 18, Settled: true}}
	var e Event
	e.addActions(workload.Step{Event: workload.Event{Do: workload.Replace}}, []record.Action{{ID: "x", At: 10, Until: 10, Killed: true}}, seen)
	if *e.Restored != 5 || *e.Settled != 8 {
		t.Errorf("restored after %v, settled after %v", *e.Restored, *e.Settled)
	}
}

func TestCountersSurviveARestartAndSkipTheWarmUp(t *testing.T) {
	var series record.Series
	for i, cpu := range []float64{100, 102, 104, 1, 3, 50} {
		series.Samples = append(series.Samples, record.Sample{At: float64(i - 1), Counters: record.Counters{record.CPU: cpu}})
	}
	var spent float64
	for _, in := range intervals(series, 3) {
		spent += in.Counters[record.CPU] * in.measured
	}
	if spent != 5 {
		t.Errorf("%v seconds of CPU", spent)
	}
}

func TestTheWorstWindowIsComparedWithTheCalmBeforeTheFirstEvent(t *testing.T) {
	seconds := make([]record.Histogram, 30)
	for at := range seconds {
		took := 50 * time.Millisecond
		if at >= 20 && at < 25 {
			took *= 4
		}
		seconds[at].Add(took)
	}
	r := Report{Workload: &workload.Workload{Duration: 30, Events: []workload.Event{{Do: workload.Replace, At: 20}}}}
	if l := r.summarise("a", all, 40, seconds); math.Abs(float64(l.WorstWindow/l.Calm)-4) > 0.05 {
		t.Errorf("the worst window is %v ms, and calm is %v", l.WorstWindow, l.Calm)
	}
}

// played is the report of a minute in which each second has one operation, which fails if it takes no time.
func played(w workload.Workload, took func(at int) time.Duration, host record.Host) *Report {
	w.Duration, w.Regions, w.Replicas = 60, map[string]float64{"a": 1}, 3
	load := record.Load{Part: workload.Part{Region: "a", Of: 1}, Seconds: make([]record.Second, 60)}
	for at := range load.Seconds {
		if h := &load.Seconds[at].Latency[record.Read]; took(at) == 0 {
			h.Failed++
		} else {
			h.Add(took(at))
		}
	}
	return New(&record.Run{Workload: &w, Loads: []record.Load{load}, Hosts: []record.Host{host}})
}

func TestWarnings(t *testing.T) {
	level := func(int) time.Duration { return 50 * time.Millisecond }
	leak := record.Series{}
	for at := range 60 {
		leak.Samples = append(leak.Samples, record.Sample{At: float64(at), Memory: 1e8 + 2e6*float64(at)})
	}
	for want, c := range map[string]struct {
		took func(at int) time.Duration
		host record.Host
	}{
		"[]":                   {took: func(at int) time.Duration { return level(at) << (max(0, 8-max(at-30, 30-at))) }}, // a spike
		"1 of 60 calls failed": {took: func(at int) time.Duration { return min(level(at), time.Duration(at)*time.Second) }},
		"latency (p99) rose":   {took: func(at int) time.Duration { return level(at) + time.Duration(at)*time.Millisecond }},
		"memory (highest":      {level, record.Host{Servers: []record.Series{leak}}},
		"1 of 1 drains missed": {level, record.Host{Actions: []record.Action{{Killed: true}}}},
	} {
		r := played(workload.Workload{Events: []workload.Event{{Do: workload.Replace, At: 10, Notice: 5}}}, c.took, c.host)
		if got := fmt.Sprint(r.Warnings); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestRecoveryFromABurst(t *testing.T) {
	e := played(workload.Workload{Bursts: []workload.Burst{{At: 10, For: 10, Factor: 2}}}, func(at int) time.Duration {
		switch {
		case at >= 15 && at < 22:
			return 0
		case at >= 10 && at < 27:
			return time.Second
		}
		return 50 * time.Millisecond
	}, record.Host{}).Events[0]
	if e.ServedShare != 0.5 || *e.AllServed != 2 || *e.Calm != 7 {
		t.Error(e.outcome())
	}
}

func TestALastingFaultIsJudgedFromThirtySecondsAfterItsOnset(t *testing.T) {
	fault := workload.Event{Do: workload.Slow, At: 10, For: 40}
	r := played(workload.Workload{Events: []workload.Event{fault, fault}}, func(at int) time.Duration {
		switch at {
		case 39, 50:
			return time.Second
		case 45:
			return 150 * time.Millisecond
		}
		return 50 * time.Millisecond
	}, record.Host{})
	var facts table
	if r.steadyFacts(&facts); len(facts.Rows) != 1 || facts.Rows[0][0] != "40 to 50 s, a" || math.Abs(float64(r.Steady[0].P99/r.Steady[0].Calm)-3) > 0.05 {
		t.Errorf("%+v is shown as %q", r.Steady, facts.Rows)
	}
}
