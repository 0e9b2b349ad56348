package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

const (
	expiryGrace = time.Second            // how late an object may go
	expirySlack = 100 * time.Millisecond // how early, since the servers' clocks differ
)

// mortal is an object that falls due between two times: its time to live
// after its write began, and after its write was acknowledged.
type mortal struct {
	name             string
	earliest, latest time.Time
}

// putMortals writes objects whose times to live are spread from first to last.
func putMortals(t *testing.T, db *client.Client, prefix string, first, last time.Duration) []mortal {
	t.Helper()
	mortals := make([]mortal, 60)
	must(t, errors.Join(each(span(0, len(mortals)), func(i uint64) error {
		ttl := first + (last-first)*time.Duration(i)/time.Duration(len(mortals))
		m := mortal{name: fmt.Sprint(prefix, i), earliest: time.Now().Add(ttl)}
		_, err := db.Put(bounded(t), m.name, []byte("here"), client.TTL(ttl))
		m.latest = time.Now().Add(ttl)
		mortals[i] = m
		return err
	})...))
	return mortals
}

// awaitExpiry checks each object in one of three ways. It watches the object; or reads it just
// before its time; or leaves it alone, so that the first read is the one that must find it gone.
// Nothing can expire while no majority is up, so no object is due before upSince.
func awaitExpiry(t *testing.T, db *client.Client, mortals []mortal, upSince time.Time) {
	t.Helper()
	var all sync.WaitGroup
	lags := make([]time.Duration, len(mortals))
	for i, m := range mortals {
		if m.latest.Before(upSince) {
			m.latest = upSince
		}
		sawAbsence := func() {
			if early := time.Until(m.earliest); early > expirySlack {
				t.Errorf("%s was gone %v early", m.name, early)
			}
		}
		all.Go(func() {
			time.Sleep(time.Until(m.latest.Add(expiryGrace)))
			if _, err := db.Get(bounded(t), m.name); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("%s was not gone %v after its time: %v", m.name, expiryGrace, err)
			}
		})
		all.Go(func() {
			switch i % 3 {
			case 0:
				for event, err := range db.Watch(bounded(t), m.name) {
					if err != nil {
						t.Errorf("the watcher of %s never saw it go: %v", m.name, err)
					} else if event.Absent {
						sawAbsence()
						if lags[i] = time.Since(m.latest); lags[i] > expiryGrace {
							t.Errorf("the watcher of %s saw it go %v after its time", m.name, lags[i])
						}
						break
					}
				}
			case 1:
				time.Sleep(time.Until(m.earliest.Add(-4 * expirySlack)))
				if _, err := db.Get(bounded(t), m.name); errors.Is(err, client.ErrNotFound) {
					sawAbsence()
				}
			}
		})
	}
	all.Wait()
	var worst time.Duration
	for _, lag := range lags {
		worst = max(worst, lag)
	}
	t.Logf("%s...: watchers saw each go at most %v after its time", mortals[0].name, worst.Round(time.Millisecond))
}

func TestObjectsExpireOnTimeThroughFaults(t *testing.T) {
	for _, copies := range sized([]int{3}, []int{3, 5}) {
		c := start(t, cluster.Options{Servers: copies + 1, Replicas: copies, Shards: 8, RTT: sized(nearRegions, cluster.ThreeRegions)})
		db := dial(t, c.Target(), client.WithRegion("c"))
		during := func(prefix string, fault func()) {
			c.settle()
			mortals := putMortals(t, db, prefix, 500*time.Millisecond, 3*time.Second)
			var checks sync.WaitGroup
			checks.Go(func() { awaitExpiry(t, db, mortals, time.Time{}) })
			defer checks.Wait()
			time.Sleep(500 * time.Millisecond)
			fault()
		}
		newcomer := c.add("b")
		during("handover/", func() { c.retire(c.in("b")[0]) })
		during("restart/", func() { newcomer.Kill(); c.boot(newcomer) })
		c.add("b")
		during("death/", func() { must(t, newcomer.Unplug()) })

		c.settle()
		mortals, servers := putMortals(t, db, "outage/", time.Second, 5*time.Second), c.Running()
		for _, s := range servers {
			s.Kill()
		}
		c.boot(servers...)
		eventually(t, "every shard to answer", func() error {
			return errors.Join(each(span(0, 64), func(i uint64) error { return db.Delete(bounded(t), fmt.Sprint("probe/", i)) })...)
		})
		awaitExpiry(t, db, mortals, time.Now())
	}
}

func TestABackupKeepsExpiry(t *testing.T) {
	t.Parallel()
	from, to := dial(t, start(t, cluster.Options{Shards: 4}).Target()), dial(t, start(t, cluster.Options{Shards: 4}).Target())
	ctx, folder, opts := bounded(t), filepath.Join(t.TempDir(), "backup"), backup.Options{Parallel: 64, Timeout: waitLimit}
	_, err := from.Put(ctx, "lasting", []byte("v"))
	must(t, err)
	_, err = from.Put(ctx, "brief", []byte("v"), client.TTL(2*time.Second))
	must(t, err)
	briefEnds := time.Now().Add(2 * time.Second)
	mortals := putMortals(t, from, "restored/", 4*time.Second, 5*time.Second)
	taken, err := backup.Take(ctx, from, folder, "", opts)
	must(t, err)

	time.Sleep(time.Until(briefEnds.Add(500 * time.Millisecond)))
	b, err := backup.Open(ctx, folder, nil)
	must(t, err)
	outcome, err := b.Restore(ctx, to, backup.Refuse, opts)
	must(t, err)
	if outcome.Written+outcome.Expired != taken.Objects {
		t.Errorf("%d objects were backed up, and the restore did %+v", taken.Objects, outcome)
	}
	if _, err := to.Get(ctx, "brief"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an object came back after its time: %v", err)
	}
	awaitExpiry(t, to, mortals, time.Time{})
	if object, err := to.Get(ctx, "lasting"); err != nil || object.TTL() != 0 {
		t.Errorf("an object with no expiry came back as %+v, %v", object, err)
	}
}
