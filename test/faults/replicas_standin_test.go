package faults

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Six servers keep five copies. One dies, and so does one of its stand-ins before it has copied anything.
// The four that are left are a majority of every shard. The operator goes to three copies, and drains one.
func TestADeadStandInStopsNoFallToThreeCopies(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 6, Replicas: 5, Shards: 32, RTT: nearRegions})
	first, second, observer, leaver := c.in("a")[0], c.in("a")[1], c.in("b")[0], c.in("c")[0]
	firstID := first.ID()
	db := c.pinned(observer)
	for i := range 100 {
		_, err := db.Put(bounded(t), fmt.Sprint("k", i), []byte("v"))
		must(t, err)
	}
	shardsOf := func(id string) int {
		st, err := db.Status(bounded(t))
		must(t, err)
		for _, row := range st.Servers {
			if row.ID == id {
				return row.Shards
			}
		}
		return 0
	}
	must(t, first.Remove())
	eventually(t, "stand-ins to take the first server's seats", func() error {
		if shardsOf(firstID) > 0 {
			return errors.New("it has seats still")
		}
		return nil
	})
	must(t, second.Remove())
	time.Sleep(10 * time.Second) // until gossip has given both up

	must(t, db.SetReplicas(bounded(t), 3))
	time.Sleep(10 * time.Second)
	leaver.ExpectExit()
	must(t, c.pinned(leaver).Drain(bounded(t), leaver.Address))
	for began := time.Now(); leaver.Running() && time.Since(began) < 45*time.Second; {
		time.Sleep(100 * time.Millisecond)
	}
	st, err := db.Status(bounded(t))
	must(t, err)
	five := map[int]bool{}
	for i := range 100 {
		if in := c.inspect(observer, fmt.Sprint("k", i)); len(in.Current) > 3 {
			five[in.Shard] = true
		}
	}
	if leaver.Running() || len(five) > 0 {
		t.Errorf("55 s after 'replicas 3', %d shards still have five members. 45 s after its drain began, %s is running: %v, with %d shards. "+
			"Status: %d copies wanted, %d shards moving, %d without a majority", len(five), leaver.Name, leaver.Running(), shardsOf(leaver.ID()), st.Replicas, st.Moving, len(st.Lost))
	}
}
