package workload

import (
	"io/fs"
	"reflect"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/workloads"
)

func read(t *testing.T, name string, changes Changes) *Workload {
	t.Helper()
	w, err := Read(name, changes)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestBuiltInWorkloadsAreValid(t *testing.T) {
	names, _ := fs.Glob(workloads.Files, "*.json")
	targets, _ := fs.Glob(workloads.Files, "targets/*.json")
	for _, name := range append(names, targets...) {
		for _, scale := range []float64{1, 0.001} {
			w := read(t, name, Changes{Scale: scale})
			w.Plan(w.FirstLayout(1))
		}
	}
}

func TestChanges(t *testing.T) {
	w := read(t, "driftline", Changes{Scale: 0.05, Calm: true, Set: []string{"hot.0.writers=7", "value_bytes.distribution=uniform"}})
	if w.Servers != 6 || w.Clients != 2000 || w.Objects != 100_000 || w.Rate != 13_800 || w.Events != nil ||
		w.Hot[0].Writes != 2000 || w.Hot[0].Writers != 7 || w.ValueBytes.Distribution != "uniform" {
		t.Errorf("%+v", w)
	}
	if a, b, c := w.Floor("a"), w.Floor("b"), w.Floor("c"); a != 40 || b != 40 || c != 80 {
		t.Errorf("floors are %v, %v and %v", a, b, c)
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for setting, want := range map[string]string{
		"opps_per_s=1":               "opps_per_s",
		"events.0.notise_s=1":        "notise_s",
		"events.9.at_s=1":            `no "9"`,
		"events.0.do=explode":        "do must be",
		"events.0.count=all":         "needs a region",
		"events.0.count=0":           "count is",
		"events.0.target=region:zed": "target must be",
		"hot=[]":                     "needs a hot object",
		"rtt_ms.a-z=5":               "a-z",
		"events.0.silent=true":       "gives no notice",
		`events=[{"do":"replace","at_s":1,"random":true}]`: "random needs every_s",
		`places={"count":0}`:                                  "places: count",
		"hot.0.adds_per_s=-1":                                 "no rate or time negative",
		`places={"count":9,"home":{}}`:                        "survive must be",
		`events=[{"do":"sleep","for_s":1,"target":"zone:a"}]`: "in no zone",
		"value_bytes.min=3":                                   "value_bytes",
	} {
		if _, err := Read("driftline", Changes{Set: []string{setting}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", setting, err, want)
		}
	}
}

func TestPartsTileTheObjects(t *testing.T) {
	w, next := read(t, "driftline", Changes{}), 0
	for _, region := range w.RegionNames() {
		for i := range 7 {
			from, to := w.Slice(Part{region, i, 7}, w.AllObjects())
			if from != next {
				t.Fatalf("%s %d begins at %d, not %d", region, i, from, next)
			}
			next = to
		}
	}
	if next != w.AllObjects() {
		t.Errorf("the parts end at %d", next)
	}
}

func TestPlanUsesSparesAndRepeats(t *testing.T) {
	w := read(t, "driftline", Changes{})
	layout := w.FirstLayout(23)
	steps := w.Plan(layout)
	if !reflect.DeepEqual(steps, w.Plan(layout)) {
		t.Fatal("two machines would disagree")
	}
	type slot struct {
		region string
		slot   int
	}
	freeAt := map[slot]float64{}
	for _, seat := range layout.Seats {
		freeAt[slot{seat.Region, seat.Slot}] = w.Duration
	}
	for _, step := range steps {
		for i, victim := range step.Victims {
			newcomer := step.Newcomers[i]
			to := slot{newcomer.Region, newcomer.Slot}
			if newcomer.Region != victim.Region || freeAt[to] > step.At {
				t.Fatalf("at %v s, %v is replaced by %v", step.At, victim, newcomer)
			}
			freeAt[to], freeAt[slot{victim.Region, victim.Slot}] = w.Duration, step.At+step.Notice
		}
		layout.Apply(step)
	}
	if len(steps) != 45 || len(layout.Seats) != w.Servers {
		t.Errorf("%d steps left %d seats", len(steps), len(layout.Seats))
	}
}

func TestWithNoSparesANewcomerSharesItsVictimsSlot(t *testing.T) {
	w := read(t, "big-move", Changes{})
	for _, step := range w.Plan(w.FirstLayout(20)) {
		if len(step.Victims) != 20 {
			t.Fatalf("%d victims", len(step.Victims))
		}
		for i, victim := range step.Victims {
			if step.Newcomers[i].Slot != victim.Slot {
				t.Fatalf("%v is replaced by %v", victim, step.Newcomers[i])
			}
		}
	}
}

func TestAZoneIsReplacedWithinItself(t *testing.T) {
	w := read(t, "driftline-homes", Changes{Set: []string{"servers=18", `events=[{"do":"replace","at_s":1,"every_s":60,"target":"zone:b","count":"all"}]`}})
	struck := map[Site]bool{}
	for _, step := range w.Plan(w.FirstLayout(1)) {
		if struck[step.Site] = true; len(step.Victims) != 2 || step.Site.Region != "b" {
			t.Fatalf("%v lost %v", step.Site, step.Victims)
		}
		for i, victim := range step.Victims {
			if victim.Site != step.Site || step.Newcomers[i].Site != step.Site {
				t.Fatalf("in %v, %v is replaced by %v", step.Site, victim, step.Newcomers[i])
			}
		}
	}
	if len(struck) != w.Zones {
		t.Errorf("only %v were struck", struck)
	}
}

func TestRandomGapsAreExponentialAndSeeded(t *testing.T) {
	changes := Changes{Set: []string{`events=[{"do":"replace","at_s":0,"every_s":10,"random":true}]`, "duration_s=100000"}}
	steps := read(t, "driftline", changes).Occurrences()
	if !reflect.DeepEqual(steps, read(t, "driftline", changes).Occurrences()) {
		t.Fatal("two machines would disagree")
	}
	short := 0
	for i := range steps[1:] {
		if steps[i+1].At-steps[i].At < 1 {
			short++
		}
	}
	// 1 - exp(-0.1) of the gaps are under a tenth of the mean.
	if len(steps) < 9700 || len(steps) > 10300 || short < 850 || short > 1050 {
		t.Errorf("%d steps, and %d gaps under a second", len(steps), short)
	}
}

func TestTheFloorComesFromWhereTheCopiesAre(t *testing.T) {
	w := &Workload{Replicas: 3, Regions: map[string]float64{"a": 1, "b": 1, "c": 1, "d": 1}, RTT: map[string]float64{"a-b": 20, "a-c": 70, "a-d": 200, "b-c": 90, "b-d": 180, "c-d": 160}}
	if floor := w.Floor("a"); floor != 70 {
		t.Errorf("with copies anywhere, the floor of a is %v", floor)
	}
	for _, text := range []string{`"a,b,c"`, `["c", "b", "a"]`} {
		if err := w.DataRegions.UnmarshalJSON([]byte(text)); err != nil || w.DataRegions.Regions() != "a,b,c" {
			t.Fatalf("%s is read as %q: %v", text, w.DataRegions, err)
		}
	}
	for _, w.Replicas = range []int{3, 5} {
		if a, c, d := w.Floor("a"), w.Floor("c"), w.Floor("d"); a != 20 || c != 70 || d != 180 {
			t.Errorf("with %d copies in a, b and c, the floors of a, c and d are %v, %v and %v", w.Replicas, a, c, d)
		}
	}
}
