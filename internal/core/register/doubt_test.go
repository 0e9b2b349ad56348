package register

import "testing"

// The put's tag is below the doubted one. If a doubter counted, the put would end with one real copy, or none.
func TestNoWriteCountsADoubter(t *testing.T) {
	doubted := Entry{Name: "k", Tag: Tag{Time: 900, Boot: 7}}
	for _, doubter := range []int{1, 2} {
		c := newCast(t, 1, 2, 3)
		put := c.write(1, "v", first)
		offer := c.mail[0]
		c.mail = nil
		c.copies[doubter].KeepTag(doubted.Name, doubted.Tag)
		c.copies[doubter].SetDoubted([]Entry{doubted})
		c.copies[1].Receive(3, &Message{Kind: Accept, Name: "k", Round: offer.Round, Tag: offer.Tag, ConfigRange: always})
		c.copies[2].Receive(1, &Message{Kind: Store, Flags: WantHolds, Name: "k", Tag: offer.Tag, Value: offer.Value, ConfigRange: always})
		if c.among(1, 2); put.Result != nil {
			t.Errorf("with server %d in doubt, the put has ended as %+v", doubter, put.Result)
		}
	}
}
