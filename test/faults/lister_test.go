package faults

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// One server of six is cut off from its peers. Its client must move, though it only lists.
func TestAClientThatOnlyListsLeavesACutOffServer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Shards: 8, Servers: 6})
	db, err := client.Dial(bounded(t), c.Target(), client.WithRegion("a"))
	must(t, err)
	defer db.Close()
	_, err = db.Put(bounded(t), "x", nil)
	must(t, err)
	must(t, cluster.Isolate(bounded(t), c.ByID(db.LastServer().ID)))
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
		if _, err := db.ListPage(t.Context(), "", "", 0); err != nil {
			t.Errorf("every shard has a quorum, but a listing failed: %v", err)
		}
	}
}
