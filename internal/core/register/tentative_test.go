package register

import "testing"

// The put's tag is below the tentative one. If a copy with a tentative tag counted, the put would end with one real copy, or none.
func TestNoWriteCountsATentativeTag(t *testing.T) {
	tentative := Entry{Name: "k", Tag: Tag{Time: 900, Boot: 7}}
	for _, holder := range []int{1, 2} {
		c := newCast(t, 1, 2, 3)
		put := c.write(1, "v", first)
		offer := c.mail[0]
		c.mail = nil
		c.copies[holder].KeepTag(tentative.Name, tentative.Tag)
		c.copies[holder].SetTentative([]Entry{tentative})
		c.copies[1].Receive(3, &Message{Kind: Accept, Name: "k", Round: offer.Round, Tag: offer.Tag, ConfigRange: always})
		c.copies[2].Receive(1, &Message{Kind: Store, Flags: WantHolds, Name: "k", Tag: offer.Tag, Value: offer.Value, ConfigRange: always})
		if c.among(1, 2); put.Result != nil {
			t.Errorf("with a tentative tag on server %d, the put has ended as %+v", holder, put.Result)
		}
	}
}
