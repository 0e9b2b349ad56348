package outside

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// TestAWrongClockFailsNoAdd restarts each server in turn with a clock that is further ahead, so that the
// time comes into doubt under adds that are being retried. Then all restart with the right time. Every
// add that had a majority must succeed, and the totals must be exact.
func TestAWrongClockFailsNoAdd(t *testing.T) {
	needLong(t)
	const objects, addersEach = 4, 16
	c := startCluster(t, evidence(t), shape{replicas: 3, servers: 3, shards: 8, rtt: "a-b=40,b-c=80,a-c=120"})
	var totals [objects]atomic.Int64
	addDuring := func(faults func()) {
		adding, stop := context.WithCancel(t.Context())
		var adders sync.WaitGroup
		defer adders.Wait()
		defer stop()
		for i := range objects * addersEach {
			db, err := c.dial(bounded(t))
			if err != nil {
				t.Fatal(err)
			}
			adders.Go(func() {
				defer db.Close()
				for adding.Err() == nil {
					if _, err := db.Add(bounded(t), fmt.Sprint("score/", i%objects), 1); err != nil {
						t.Errorf("an add failed: %v", err)
						return
					}
					totals[i%objects].Add(1)
				}
			})
		}
		faults()
	}
	addDuring(func() {
		for i, s := range c.all() {
			time.Sleep(3 * time.Second)
			s.clockError.Store(int64(time.Duration(i+1) * 100 * time.Hour))
			s.kill()
			s.start()
			c.await("the cluster to settle", c.settled)
		}
		time.Sleep(3 * time.Second)
	})
	for _, s := range c.all() {
		s.kill()
		s.clockError.Store(0)
	}
	for _, s := range c.all() {
		s.start()
	}
	c.await("the cluster to settle", c.settled)
	addDuring(func() { time.Sleep(time.Second) })

	db, err := c.dial(bounded(t))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for i := range totals {
		var got client.Object
		if got, err = db.Get(bounded(t), fmt.Sprint("score/", i)); err != nil || string(got.Value) != fmt.Sprint(totals[i].Load()) {
			t.Errorf("%d adds made a total of %s (%v)", totals[i].Load(), got.Value, err)
		}
	}
}
