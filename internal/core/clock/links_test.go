package clock

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestAClockThatWantsAllDialsInDoublingBatches(t *testing.T) {
	const servers = 60
	var views []quorum.View
	for id := quorum.ServerID(1); id <= servers; id += 3 {
		views = append(views, quorum.View{Current: quorum.Config{Number: 1, Members: quorum.Set{id, id + 1, id + 2}}})
	}
	anyone := func(quorum.ServerID) bool { return true }
	dialledFirst := map[quorum.ServerID]int{}
	for self := quorum.ServerID(1); self <= servers; self++ {
		var d Dialer
		var last []quorum.ServerID
		all := Wants{NewVoters(self, views), true}
		for _, want := range []int{8, 16, 32, servers, servers} {
			batch := d.Next(all, anyone)
			if len(batch) != want || !slices.Equal(batch[:len(last)], last) {
				t.Fatalf("server %d dials %v after %v, and not those and more, %d in all", self, batch, last, want)
			}
			last = batch
		}
		d.Next(Wants{}, anyone)
		for _, id := range d.Next(all, anyone) {
			dialledFirst[id]++
		}
	}
	for id, n := range dialledFirst {
		if n != firstBatch {
			t.Errorf("in a new doubt, server %d is in %d first batches", id, n)
		}
	}
}
