package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

var floodFor = flag.Duration("flood", 0, "how long TestShortLivedObjectsDoNotPileUp runs; with -full, two minutes")

// One place takes 2,000 objects a second, each with a new name and a second to live. It has a watcher
// in each region, and is read whole and listed now and then. Another client reads other shards meanwhile.
func TestShortLivedObjectsDoNotPileUp(t *testing.T) {
	const rate, period = 2000, 20 * time.Second
	length := max(*floodFor, sized(0, 2*time.Minute))
	if length == 0 {
		t.Skip("needs -full or -flood")
	}
	c := start(t, cluster.Options{RTT: cluster.ThreeRegions, Shards: 64, Cores: 2, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	first := c.in("a")[0]
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()

	var mu sync.Mutex
	took, shed := map[string][]time.Duration{}, 0
	note := func(what string, d time.Duration, err error) {
		mu.Lock()
		defer mu.Unlock()
		if took[what] = append(took[what], d); err != nil && ctx.Err() == nil {
			t.Errorf("%s: %v", what, err)
			stop()
		}
	}
	repeat := func(what string, gap time.Duration, call func(*client.Client) error) {
		db := dial(t, first.Address)
		all.Go(func() {
			for next := time.Now(); ctx.Err() == nil; next = next.Add(gap) {
				time.Sleep(time.Until(next))
				all.Go(func() {
					began := time.Now()
					err := call(db)
					if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown) {
						mu.Lock()
						defer mu.Unlock()
						shed++ // the server has fallen behind
						return
					}
					note(what, time.Since(began), err)
				})
			}
		})
	}
	repeat("put", time.Second/rate, func(db *client.Client) error {
		_, err := db.Put(ctx, fmt.Sprintf("{room}/%08x/%d", rand.Uint32(), time.Now().UnixMilli()), []byte("x"), client.TTL(time.Second))
		return err
	})
	repeat("other shards", 5*time.Millisecond, func(db *client.Client) error {
		_, err := db.GetMany(ctx, fmt.Sprint("other/", rand.IntN(1000)))
		return err
	})
	repeat("get place", period/2, func(db *client.Client) error {
		_, err := db.GetPlace(ctx, "{room}/")
		return err
	})
	repeat("list", period/2, func(db *client.Client) (err error) {
		for _, err = range db.List(ctx, "{room}/") {
		}
		return err
	})
	for _, s := range c.Running() {
		db := dial(t, s.Address)
		all.Go(func() {
			for changes, err := range db.WatchPlace(ctx, "{room}/") {
				if err != nil {
					note("watch", 0, err)
				}
				for _, change := range changes {
					var born int64
					if _, err := fmt.Sscan(change.Name[len("{room}/01234567/"):], &born); err == nil && change.Absent {
						note("heard gone", time.Since(time.UnixMilli(born))-time.Second, nil)
					}
				}
			}
		})
	}

	var placeReads, listings int // that succeeded after the first period, in which the place fills
	for at := period; at <= length && ctx.Err() == nil; at += period {
		time.Sleep(period)
		m, err := first.Metrics(bounded(t))
		must(t, err)
		line := fmt.Sprintf("%4.0f s: %6.0f tombstones, %4.0f MB, %4.0f s of CPU; count, p50 and p99 in ms:", at.Seconds(),
			m.Sum("theseus_tombstones"), m.Sum("process_resident_memory_bytes")/1e6, m.Sum("process_cpu_seconds_total"))
		mu.Lock()
		for _, what := range []string{"put", "other shards", "heard gone", "get place", "list"} {
			if d := slices.Sorted(slices.Values(took[what])); len(d) > 0 {
				line += fmt.Sprintf(" %s %d %d %d;", what, len(d), d[len(d)/2].Milliseconds(), d[len(d)*99/100].Milliseconds())
			}
		}
		if len(took["put"]) == 0 || len(took["other shards"]) == 0 || len(took["heard gone"]) == 0 {
			t.Errorf("some work has stopped: %s", line)
		}
		if at > period {
			placeReads, listings = placeReads+len(took["get place"]), listings+len(took["list"])
		}
		speed.AtMost(t, fmt.Sprint("failed calls by ", at), shed, 0)
		clear(took)
		mu.Unlock()
		if t.Log(line); m.Sum("theseus_tombstones") > rate*time.Minute.Seconds() {
			t.Fatal("the server has over a minute's tombstones")
		}
	}
	if length >= 2*period && min(placeReads, listings) == 0 {
		t.Errorf("the full place was read %d times, and listed %d times", placeReads, listings)
	}
}
