package faults

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// A subscriber's server is paused. Meanwhile keys are set, and then deleted. It must hear of them, or lose its connection.
func TestARedisSubscriberHearsOfWhatCameAndWent(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	for _, pause := range []time.Duration{5 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint("pause=", pause), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Servers: 6, Shards: 8, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
			ctx, paused := t.Context(), c.Servers()[0]
			far, near := redis.NewClient(&redis.Options{Addr: c.Servers()[1].RESP, ReadTimeout: 30 * time.Second}), redis.NewClient(&redis.Options{Addr: paused.RESP, MaxRetries: -1})
			defer far.Close()
			defer near.Close()
			subs := map[string]*redis.PubSub{}
			const places = 4
			for p := range places {
				subs[fmt.Sprint("place ", p)] = near.PSubscribe(ctx, fmt.Sprintf("__keyspace@0__:{room%d}/*", p))
				subs[fmt.Sprint("key ", p)] = near.Subscribe(ctx, fmt.Sprintf("__keyspace@0__:{room%d}/0", p))
			}
			for _, sub := range subs {
				defer sub.Close()
				if _, err := sub.ReceiveTimeout(ctx, 5*time.Second); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(700 * time.Millisecond)
			paused.Pause()
			time.Sleep(3 * time.Second)
			for _, verb := range [][]any{{"SET", "", "v"}, {"DEL", ""}} {
				pipe := far.Pipeline()
				for i := range 2200 * places {
					verb[1] = fmt.Sprintf("{room%d}/%d", i%places, i/places)
					pipe.Do(ctx, append([]any(nil), verb...)...)
				}
				if _, err := pipe.Exec(ctx); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(pause - 3*time.Second)
			if m, err := c.Servers()[1].Metrics(ctx); err == nil {
				t.Log("tombstones collected at one server:", m.Sum("theseus_tombstones_dropped_total"))
			}
			paused.Resume()
			time.Sleep(15 * time.Second)
			for name, sub := range subs {
				m, err := sub.ReceiveTimeout(ctx, 100*time.Millisecond)
				if e, ok := err.(net.Error); ok && e.Timeout() {
					t.Errorf("%s: no notification, and the connection is open", name)
				} else {
					t.Logf("%s: %v %v", name, m, err)
				}
			}
		})
	}
}
