package load

import (
	"math"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func TestClientsKeepToAPlaceAndWalk(t *testing.T) {
	w, err := workload.Read("driftline-places", workload.Changes{Scale: 0.003, Set: []string{"hot=null", "events=null", "places.count=999"}})
	if err != nil {
		t.Fatal(err)
	}
	const clients = 40
	// The tags of each client's last three operations. A client is in a place once they agree.
	var recent [clients][3]string
	var place [clients]string
	var ops, atHome, walks float64
	for o := range newSchedule(w, workload.Part{Region: "a", Of: 1}, clients).ops() {
		tag, r := quorum.HashTag(w.ObjectName(o.object)), &recent[o.client]
		if o.object >= w.Objects || tag == "" {
			t.Fatalf("object %d is named %q", o.object, w.ObjectName(o.object))
		}
		if *r = [3]string{r[1], r[2], tag}; r[0] == tag && r[1] == tag && place[o.client] != tag {
			place[o.client] = tag
			walks++
		}
		if ops++; place[o.client] == tag {
			atHome++
		}
	}
	wantWalks := clients * (1 + (w.Warmup+w.Duration)/w.Places.MoveEvery)
	if math.Abs(atHome/ops-w.Places.StayShare) > 0.02 || math.Abs(walks/wantWalks-1) > 0.15 {
		t.Errorf("%.3f of the operations stayed in their place; %v walks, want about %v", atHome/ops, walks, wantWalks)
	}
}

func TestVisitorsAndStrayCallsLeaveHome(t *testing.T) {
	w, err := workload.Read("driftline-homes", workload.Changes{Scale: 0.003, Set: []string{"hot=null", "places.count=999", "places.home.visitor_share=0.2"}})
	if err != nil {
		t.Fatal(err)
	}
	homes := w.Homes()
	var ops, abroad float64
	for o := range newSchedule(w, workload.Part{Region: "b", Of: 1}, 400).ops() {
		visits := o.class == record.VisitorRead || o.class == record.VisitorWrite
		if home := homes[o.object%w.PlaceCount()]; visits != (home != "b") {
			t.Fatalf("a call from b to %s is a %v", home, o.class)
		}
		if ops++; visits {
			abroad++
		}
	}
	if want := 0.2*w.Places.StayShare + (1-w.Regions["b"])*(1-w.Places.StayShare); math.Abs(abroad/ops-want) > 0.03 {
		t.Errorf("%.3f of the calls left home, want about %.3f", abroad/ops, want)
	}
}
