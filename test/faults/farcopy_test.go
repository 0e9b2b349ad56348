package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

const homedSpace = "plaza"

// startWithHome starts three regions of three servers, and makes a space whose home is a.
func startWithHome(t *testing.T, survive space.Survive) testCluster {
	t.Helper()
	c := start(t, cluster.Options{Servers: 9, Shards: 8, RTT: cluster.ThreeRegions})
	_, err := dial(t, c.Target()).CreateSpace(bounded(t), client.SpaceInfo{Name: homedSpace, Home: "a", Survive: survive, Shards: 8})
	must(t, err)
	c.settle()
	return c
}

// loadAtHome offers traffic to the space from clients of these regions.
func loadAtHome(t *testing.T, c testCluster, regions ...string) *load {
	t.Helper()
	l := &load{record: newRecord(t, 512), target: c.Target()}
	for _, region := range regions {
		l.clients = append(l.clients, dial(t, c.Target(), client.WithRegion(region)).Space(homedSpace))
	}
	l.begin(traffic{hotWrites: 100, mixed: 100, fresh: 200})
	return l
}

// Some of the far copies have just been replaced.
func TestNoAcknowledgedWriteIsLostWithItsHome(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: startWithHome(t, "region")}
	l := loadAtHome(t, d.testCluster, "a", "a", "a", "b", "c")
	var added, mayBeAdded atomic.Int64
	adding := make(chan struct{})
	ctx, stopAdding := context.WithCancel(t.Context())
	go func() {
		defer close(adding)
		each(span(0, 8), func(uint64) error {
			for ctx.Err() == nil {
				mayBeAdded.Add(1)
				if _, err := l.clients[0].Add(ctx, "counter", 1); err == nil {
					added.Add(1)
				}
			}
			return nil
		})
	}()
	l.flow()
	d.retire(d.in("b")[0])
	d.retire(d.in("c")[0])
	l.flow()
	d.strike(d.in("a")...)
	stopAdding()
	<-adding
	l.stop()
	l.check()

	at := d.Running()[0]
	d.acceptOnceGone(at)
	_, err := dial(t, at.Address).MoveSpace(bounded(t), homedSpace, "b")
	must(t, err)
	db := dial(t, at.Address).Space(homedSpace)
	l.readBack(db)
	l.insist(db, history.Put, span(hotObject, 1+busyObjects)...)
	must(t, history.Check(l.history.History(), history.Options{}).Err())
	eventually(t, "an add", func() error {
		total, err := db.Add(bounded(t), "counter", 0)
		if err == nil && (total < added.Load() || total > mayBeAdded.Load()) {
			t.Errorf("the counter is %d, after %d adds were acknowledged out of %d", total, added.Load(), mayBeAdded.Load())
		}
		return err
	})
}

// acceptOnceGone repeats recover, which refuses until gossip has given the lost servers up.
func (d *disaster) acceptOnceGone(at *cluster.Server) {
	t := d.testCluster.t
	eventually(t, "recover to succeed", func() error {
		if out, code := theseus(t, "", "recover", "--addr", at.Address, "--accept-data-loss", strings.Join(d.lost, ",")); code != 0 {
			return errors.New(out)
		}
		return nil
	})
}

// farLag is the most that any server of the home reports.
func (c testCluster) farLag() (seconds float64) {
	for _, s := range c.in("a") {
		seconds = max(seconds, c.metric(s, "theseus_far_copy_lag_seconds"))
	}
	return seconds
}

func (c testCluster) awaitFarLag(what string, reached func(seconds float64) bool) {
	c.t.Helper()
	eventually(c.t, "the far copies' lag to be "+what, func() error {
		if lag := c.farLag(); !reached(lag) {
			return fmt.Errorf("it is %.2f s", lag)
		}
		return nil
	})
}

// The same clients go on calling the default space, in vain. The cut outlasts gossip's patience.
func TestAHomeThatIsCutOffServesItsRegionAndItsFarCopiesCatchUp(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: startWithHome(t, "zone")}
	l := loadAtHome(t, d.testCluster, "a", "a", "a")
	elsewhere := &load{record: newRecord(t, 512)}
	for _, db := range l.clients {
		elsewhere.clients = append(elsewhere.clients, db.Space(""))
	}
	elsewhere.begin(traffic{mixed: 50, fresh: 50})
	l.flow()
	must(t, cluster.Isolate(bounded(t), d.in("a")...))
	d.awaitFarLag("12 s", func(lag float64) bool { return lag > 12 })
	for _, s := range d.in("a") {
		must(t, s.Ready(bounded(t)))
		db := dial(t, s.Address, client.WithRegion("a")).Space(homedSpace)
		_, err := db.Add(bounded(t), "counter", 1)
		must(t, err)
		_, err = db.Put(bounded(t), "presence", nil, client.TTL(time.Minute))
		must(t, err)
	}
	l.stop()
	must(t, cluster.Heal(bounded(t), d.in("a")...))
	elsewhere.stop()
	if s := summarise(l.history.History().Ops); s.unavailable+s.unknown > 0 {
		t.Errorf("calls at home failed: %v", s)
	}

	// If the metric is honest, nothing is lost with the home now.
	d.awaitFarLag("over", func(lag float64) bool { return lag == 0 })
	d.strike(d.in("a")...)
	at := d.Running()[0]
	d.acceptOnceGone(at)
	l.readBack(dial(t, at.Address).Space(homedSpace))
	l.check()
}

func TestAHomeThatIsCutOffRefusesWritesThatMustSurviveIt(t *testing.T) {
	t.Parallel()
	c := startWithHome(t, "region")
	db := dial(t, c.Target(), client.WithRegion("a")).Space(homedSpace)
	_, err := db.Put(bounded(t), "before", []byte("kept"))
	must(t, err)
	must(t, cluster.Isolate(bounded(t), c.in("a")...))
	refused := ""
	eventually(t, "a write to be refused as not applied", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		refused += "x"
		if _, err := db.Put(ctx, refused, nil); !errors.Is(err, client.ErrUnavailable) {
			if err == nil {
				t.Fatal("a write was acknowledged by the home alone")
			}
			return err
		}
		return nil
	})
	_, err = db.Get(bounded(t), "before")
	must(t, err)
	must(t, cluster.Heal(bounded(t), c.in("a")...))
	eventually(t, "a write", func() error {
		_, err := db.Put(bounded(t), "after", nil)
		return err
	})
	if _, err := db.Get(bounded(t), refused); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a read of the refused write gives %v", err)
	}
}
