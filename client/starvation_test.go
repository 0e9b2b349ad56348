package client

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestAListingDoubtsNoNameThatAnEarlierOneGave(t *testing.T) {
	var r record
	first := r.open(aListing, "room/")
	first.show("room/early", state{partial: true})
	second := r.open(aListing, "room/")
	first.showRest(map[string]string{"room/early": ""})
	if _, verdict := second.judge("room/early", state{}); verdict != inOrder {
		t.Error("a name that the first listing gave is in doubt")
	}
	if _, verdict := second.judge("room/other", state{}); verdict == inOrder {
		t.Error("a name that the first listing left out is not in doubt")
	}
}

func TestAListingTooLongToRememberCastsNoDoubtOnAnother(t *testing.T) {
	var r record
	first, second := r.open(aListing, "room/"), r.open(aListing, "room/")
	first.showRest(nil)
	if _, verdict := second.judge("room/early", state{}); verdict != inOrder {
		t.Error("the second listing must read its names one by one")
	}
}

func TestTheLastOfSeveralPagesOvertakesNoGet(t *testing.T) {
	c, err := Dial(t.Context(), frontendtest.NewCluster(t).Add("a").Address)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, name := range []string{"room/1", "room/2", "room/3"} {
		if _, err := c.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	first, err := c.ListPage(t.Context(), "room/", "", 2)
	if err != nil || first.Cursor == "" {
		t.Fatalf("the first page is %+v, %v", first, err)
	}
	get := c.record.open(aCall, first.Names[0])
	defer get.close()
	for page := first; page.Cursor != ""; {
		if page, err = c.ListPage(t.Context(), "room/", page.Cursor, 2); err != nil {
			t.Fatal(err)
		}
	}
	if !get.admit(state{}) {
		t.Error("a get of a name on the first page must ask again")
	}
}

func TestAPingThatSpansANapLengthensNoTagRange(t *testing.T) {
	var p pace
	p.echoed(time.Millisecond)
	before := p.tagRange(0, 0, time.Minute)
	if p.echoed(20 * time.Second); p.tagRange(0, 0, time.Minute) != before {
		t.Errorf("the range grew from %v to %v", before, p.tagRange(0, 0, time.Minute))
	}
}

func TestATagRangeLeavesTimeForARetry(t *testing.T) {
	var p pace
	p.answered(2 * time.Second)
	p.echoed(time.Second)
	for left, want := range map[time.Duration]time.Duration{
		time.Minute:     maxRange + time.Second,
		4 * time.Second: 2 * time.Second,
		time.Second:     minRange + time.Second,
	} {
		if got := p.tagRange(1, 0, left); got != want {
			t.Errorf("with %v left the range is %v, and not %v", left, got, want)
		}
	}
}
