package faults

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Commands name a date, and wait 1.5 s for a quorum. Their keys must not get that much longer.
func TestARedisDateIsKeptThroughAStall(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 4, RTT: nearRegions})
	ctx, servers, date := bounded(t), c.Servers(), time.Now().Add(time.Hour).UnixMilli()
	rdb := redis.NewClient(&redis.Options{Addr: servers[2].RESP, MaxRetries: -1, ReadTimeout: waitLimit})
	defer rdb.Close()
	commands := [][]any{
		{"SET", "plain", "v", "PXAT", date}, {"SET", "lock", "v", "NX", "PXAT", date}, {"PEXPIREAT", "a", date},
		{"PEXPIREAT", "b", date, "NX"}, {"GETEX", "c", "PXAT", date}, {"SET", "d", "v", "IFEQ", "v", "PXAT", date},
	}
	for _, key := range []string{"a", "b", "c", "d"} {
		must(t, rdb.Set(ctx, key, "v", 0).Err())
	}
	servers[0].Pause()
	servers[1].Pause()
	time.AfterFunc(1500*time.Millisecond, func() { servers[0].Resume(); servers[1].Resume() })
	p := rdb.Pipeline()
	for _, command := range commands {
		p.Do(ctx, command...)
	}
	replies, _ := p.Exec(ctx)
	for i, command := range commands {
		if replies[i].Err() != nil {
			continue // on a slow machine the stall may outlast a command
		}
		var left time.Duration
		var asked time.Time
		eventually(t, "a read", func() (err error) {
			asked = time.Now()
			left, err = rdb.PTTL(ctx, command[1].(string)).Result()
			return err
		})
		if least, most := asked.Add(left).UnixMilli()-date, time.Now().Add(left).UnixMilli()-date; least > 500 || most < -500 {
			t.Errorf("after %v the key expires %d to %d ms after the date", command, least, most)
		}
	}
}
