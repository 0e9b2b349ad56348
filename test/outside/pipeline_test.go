package outside

import (
	"context"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
)

// pipeline sends Redis commands on several keys at once, and reads the hot objects by MGET.
// The commands on each key must take effect in order, and the replies must come in order.
func (a *atomics) pipeline() {
	const keys = 8
	d := &redisDriver{site: a.site}
	defer d.Close()
	for rest(a.running, 200*time.Millisecond) {
		d.connect()
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		round, pipe := a.numbers.Add(1), d.conn.Pipeline()
		var want []string
		for _, c := range []struct {
			command string
			args    []any
			reply   string
		}{
			{"SET", []any{10}, "OK"}, {"INCRBY", []any{5}, "15"}, {"GET", nil, "15"}, {"SET", []any{20, "GET"}, "15"},
			{"DECR", nil, "19"}, {"DEL", nil, "1"}, {"EXISTS", nil, "0"},
		} {
			for key := range keys {
				pipe.Do(ctx, append([]any{c.command, fmt.Sprint(a.prefix, "pipeline/", round, "/", key)}, c.args...)...)
				want = append(want, c.reply)
			}
		}
		hot, start := pipe.MGet(ctx, a.hot(0), a.hot(1)), a.now()
		replies, err := pipe.Exec(ctx)
		if cancel(); err != nil && err != redis.Nil { // a command that failed leaves the later ones in doubt
			if _, undocumented := d.failed(err); undocumented != nil {
				a.t.Errorf("undocumented answer in a pipeline: %v", undocumented)
			}
			continue
		}
		for i, reply := range replies[:len(want)] {
			if got := fmt.Sprint(reply.(*redis.Cmd).Val()); got != want[i] {
				a.t.Errorf("in a pipeline, %v should give %s", reply, want[i])
				break
			}
		}
		for i, value := range hot.Val() {
			o := op{name: a.hot(i), kind: get, outcome: ok, start: start, end: a.now(), driver: "redis mget"}
			if text, exists := value.(string); exists {
				o.value = decode(o.name, []byte(text))
			}
			a.add(o)
		}
	}
}
