package client

import "testing"

// The last names of a listing come while it holds the client's writes back.
func TestAListingHoldsNothingBackWhileItsLoopRuns(t *testing.T) {
	c := &Client{session: &session{}}
	l := c.newListing("p/", "")
	l.mayHurry, l.scanned, l.rest = true, true, []string{"p/new"}
	c.record.noteCall("p/new", state{Object: Object{Version: Version{1}}}, c.record.now())
	l.view.holdOthers(maxPlaceHold)
	given := 0
	l.page(t.Context(), 10, func(string) bool {
		if given++; l.view.hold.over != nil {
			t.Error("a write in the loop would wait for the listing, which waits for the loop")
		}
		return true
	})
	if given != 1 {
		t.Fatalf("%d names were given", given)
	}
}

func TestALongRoundOfReadsHoldsNothingBack(t *testing.T) {
	c := &Client{session: &session{}}
	before := c.record.now()
	l := c.newListing("", "")
	for i := range doubtsAtOnce + 1 {
		c.record.noteCall(string(rune('A'+i)), state{Object: Object{Version: Version{1}}}, before)
	}
	if doubts := l.takeDoubts(1, 1); len(doubts) <= doubtsAtOnce || l.view.hold.over != nil {
		t.Errorf("with %d doubts, the hold is %v", len(doubts), l.view.hold)
	}
}

func TestADoubtIsNotSettledWithTheVersionOfADelete(t *testing.T) {
	c := &Client{session: &session{}}
	before := c.record.now()
	l := c.newListing("", "")
	c.record.noteCall("ball", state{Object: Object{Version: Version{2}}, absent: true}, before)
	c.newListing("", "").view.show("ball", state{partial: true})
	if doubts := l.takeDoubts(0, 0); len(doubts) != 1 || len(doubts[0].known) != 0 {
		t.Errorf("the doubts are %v", doubts)
	}
}

func TestAFailedPageLeavesInDoubtOnlyWhatItsRetryWillNotHave(t *testing.T) {
	l := (&Client{session: &session{}}).newListing("", "")
	before := *l
	l.served, l.scanned = []string{"paged"}, true
	l.undo(before, []string{"paged", "added"})
	if doubts := l.takeDoubts(0, 0); len(doubts) != 1 || doubts[0].name != "added" {
		t.Errorf("the doubts are %v", doubts)
	}
}
