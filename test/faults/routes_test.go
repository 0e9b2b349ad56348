package faults

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// With four regions and three copies, the shards of a region's only server go to another region, and stay there.
func TestARoutingClientForgetsAServerWhoseShardsHaveLeftItsRegion(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Shards: 32})
	c.add("d")
	c.settle()
	old := c.in("a")[0]
	db, err := client.Dial(bounded(t), c.Target(), client.WithRegion("a"), client.WithRouting(), client.WithWarnings(func(string) {}))
	must(t, err)
	defer db.Close()
	eventually(t, "the client has a route", func() error {
		if db.Stats().Routes == 0 {
			return errors.New("it has none")
		}
		return nil
	})
	c.retire(old)
	heir := c.add("a")
	eventually(t, "the client has come home", func() error {
		if at := db.Stats().Server; at.Address != heir.Address {
			return fmt.Errorf("it is at %v", at)
		}
		return nil
	})
	attempts, last := db.Stats().Attempts[old.Address], time.Now()
	eventually(t, "the client has made no attempt on it for longer than its longest pause", func() error {
		if n := db.Stats().Attempts[old.Address]; n != attempts {
			attempts, last = n, time.Now()
		}
		if time.Since(last) < 9*time.Second {
			return fmt.Errorf("it has made %d", attempts)
		}
		return nil
	})
}
