package faults

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Newcomers are hours fast and hours slow, and take shards. Objects are written and read through each.
func TestOneWrongClockChangesNoExpiry(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 8})
	db := dial(t, c.Target())
	var names []string
	put := func(through *client.Client) {
		for range 30 {
			names = append(names, fmt.Sprint("login/", len(names)))
			_, err := through.Put(bounded(t), names[len(names)-1], nil, client.TTL(time.Hour))
			must(t, err)
		}
	}
	check := func(through *client.Client) {
		for _, name := range names {
			if o, err := through.Get(bounded(t), name); err != nil || o.TTL() > time.Hour+time.Second || o.TTL() < 55*time.Minute {
				t.Fatalf("%s was given an hour, and has %v to live: %v", name, o.TTL(), err)
			}
		}
	}
	put(db)
	for _, wrong := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		s, err := c.AddSpec(bounded(t), cluster.Spec{Region: "a", Flags: []string{"--emulate-clock-error=" + wrong.String()}})
		must(t, err)
		c.settle()
		direct := dial(t, s.Address)
		put(direct)
		check(direct)
		eventually(t, "the wrong clock to be reported", func() error {
			status, err := db.Status(bounded(t))
			row, _ := client.FindServer(status, s.ID())
			metric := c.metric(s, "theseus_clock_error_seconds")
			if math.Abs(float64(row.ClockError)-wrong.Seconds()) > 2 || math.Abs(metric-wrong.Seconds()) > 2 {
				return fmt.Errorf("status has %d s and the metric %.0f s: %v", row.ClockError, metric, err)
			}
			return nil
		})
		c.retire(s)
		check(db)
	}
}

func TestNothingOverdueIsSeenAfterARestart(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 8})
	db := dial(t, c.Target())
	const ttl = 2 * time.Second
	versions := make([]client.Version, 12)
	must(t, errors.Join(each(span(0, len(versions)), func(i uint64) (err error) {
		versions[i], err = db.Put(bounded(t), fmt.Sprint("lock/", i), nil, client.TTL(ttl))
		return err
	})...))
	due, servers := time.Now().Add(ttl), c.Running()
	for _, s := range servers {
		s.Kill()
	}
	time.Sleep(time.Until(due.Add(expirySlack)))
	c.boot(servers...)
	db = dial(t, c.Target())
	must(t, errors.Join(each(span(0, len(versions)), func(i uint64) error {
		name := fmt.Sprint("lock/", i)
		if i%2 == 0 {
			if _, err := db.Get(bounded(t), name); !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("a read of %s after its time: %v", name, err)
			}
		} else if _, err := db.Put(bounded(t), name, nil, client.IfVersion(versions[i])); !errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("a renewal of %s after its time: %v", name, err)
		}
		return nil
	})...))
}

// Nothing reads these objects, so only a store that has kept their times can delete them.
func TestUnreadObjectsExpireAfterEveryServerRestarted(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 3, Shards: 8, RTT: nearRegions})
	db := dial(t, c.Target())
	mortals, servers := putMortals(t, db, "outage/", 5*time.Second, 6*time.Second), c.Running()
	time.Sleep(time.Second)
	for _, s := range servers {
		s.Kill()
	}
	c.boot(servers...)
	// On a busy machine, their time may have come before the last server has started.
	time.Sleep(max(time.Until(mortals[len(mortals)-1].latest), 0) + expiryGrace)
	for _, s := range servers { // a listing or a read would itself have them deleted
		if expired := c.metric(s, "theseus_expired_total"); int(expired) != len(mortals) {
			t.Errorf("%v after their time, a server has deleted %.0f of %d objects", expiryGrace, expired, len(mortals))
		}
	}
	for name, err := range db.List(bounded(t), "outage/") {
		t.Fatalf("%s is listed %v after its time: %v", name, expiryGrace, err)
	}
}
