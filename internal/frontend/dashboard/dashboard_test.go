package dashboard

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestSamplerFindsTheHotObjectAndThePercentiles(t *testing.T) {
	const rate = 5000
	var s Sampler
	now := time.Minute
	for i := range 7 * rate {
		r := Request{Name: fmt.Sprint("cold/", i), Took: 40 * time.Millisecond}
		switch i % 20 {
		case 0, 1:
			r.Name, r.Write, r.Took = "hot", true, 80*time.Millisecond
		case 2:
			r.Took, r.Failed = time.Second, true
		}
		now += time.Second / rate
		s.Note(now, r)
	}
	got := s.Take(now).Traffic(0)
	near := func(got, want float64) bool { return math.Abs(got-want) < 0.4*want }
	if len(got.Hot) != 1 || got.Hot[0].Name != "hot" || !near(got.Hot[0].Writes, rate/10) {
		t.Errorf("hot objects: %+v", got.Hot)
	}
	if got.Reads.MedianMS != 40 || got.Reads.P99MS != 1000 || got.Writes.MedianMS != 80 || !near(got.Reads.Rate, 0.9*rate) || !near(got.Failures, rate/20) {
		t.Errorf("traffic: %+v", got)
	}
	if later := s.Take(now + (sampleSeconds+1)*time.Second).Traffic(0); later.Reads.Rate+later.Writes.Rate != 0 {
		t.Errorf("old requests are still counted: %+v", later)
	}
}

func TestOverviewAddsUp(t *testing.T) {
	moves := []placement.Move{{Shard: 1, In: 3}, {Shard: 2, Out: 1, In: 2, Reason: placement.Drain}, {Shard: 3, Out: 1, In: 2, Reason: placement.Drain}}
	o := NewOverview("", api.Status{}, moves, map[quorum.ServerID]Traffic{1: {Hot: []Hot{{"x", 5, 0, ""}, {"y", 3, 1, ""}}}, 2: {Hot: []Hot{{"y", 3, 0, ""}, {"y", 1, 0, "paris"}}}})
	id := func(n quorum.ServerID) string { return n.String() }
	if want := []Flow{{id(1), id(2), "drain", 2}, {"", id(3), "repair", 1}}; !reflect.DeepEqual(o.Flows, want) {
		t.Errorf("flows: %v", o.Flows)
	}
	if want := []Hot{{"y", 6, 1, ""}, {"x", 5, 0, ""}, {"y", 1, 0, "paris"}}; !reflect.DeepEqual(o.Hot, want) {
		t.Errorf("hot objects: %v", o.Hot)
	}
}

func TestHistoriesAreBoundedAndMergedByRegion(t *testing.T) {
	death := Mark{Server: "dead", Died: true}
	old, young := History{}.Then(Traffic{}, 0, []Mark{{Server: "long gone"}}), History{}
	for range 2 * maxSteps {
		old = old.Then(Traffic{Reads: Latency{P99MS: 50}}, 0, nil)
	}
	old = old.Then(Traffic{Writes: Latency{P99MS: 900}, Failures: 2}, 0, []Mark{death}).Then(Traffic{Failures: 1}, 500, nil)
	young = young.Then(Traffic{Reads: Latency{P99MS: 60}, Failures: 3}, 500, []Mark{death})
	status := api.Status{Servers: []api.ServerStatus{{Member: api.Member{ID: quorum.ServerID(1).String(), Region: "a"}}, {Member: api.Member{ID: quorum.ServerID(2).String(), Region: "a"}}}}
	o := NewOverview("", status, nil, map[quorum.ServerID]Traffic{1: {History: old}, 2: {History: young}})
	if got, want := o.History["a"], []Step{{60, 4, 200}, {900, 2, 0}, {50, 0, 0}}; len(got) != maxSteps || !reflect.DeepEqual(got[:3], want) {
		t.Errorf("%d steps, which begin with %v", len(got), got[:3])
	}
	if death.Ago = StepLength.Seconds(); !reflect.DeepEqual(o.Marks, []Mark{death}) {
		t.Errorf("marks: %v", o.Marks)
	}
}

func TestPageIsServed(t *testing.T) {
	mux := http.NewServeMux()
	ServePage(mux.Handle)
	for path, want := range map[string]int{"/": 200, "/dashboard/main.js": 200, "/dashboard/none.js": 404, "/other": 404} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if w.Code != want {
			t.Errorf("%s: %d", path, w.Code)
		}
	}
}

// The page can't draw a null, and would say that the server isn't answering.
func TestARegionWithNoHistoryYetHasAnEmptyOne(t *testing.T) {
	status := api.Status{Servers: []api.ServerStatus{{Member: api.Member{ID: quorum.ServerID(1).String(), Region: "a"}}}}
	if o := NewOverview("", status, nil, map[quorum.ServerID]Traffic{1: {}}); o.History["a"] == nil {
		t.Errorf("the history is %#v", o.History)
	}
}
