package faults

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/history"
)

// Long pipelines on one key are merged. Their history must be atomic, and each connection's totals must rise.
func TestMergedRedisCommandsKeepTheirOrderThroughDeaths(t *testing.T) {
	t.Parallel()
	playRedis(t, (*redisGame).longRound)
}

// longRound only adds to the first key and reads it, and gives the second any command.
func (g *redisGame) longRound(rdb *redis.Client, player uint32, seen *[redisKeys]uint64) (answered bool) {
	ctx, p := context.Background(), rdb.Pipeline()
	ops, replies := make([]history.Op, 40), make([]*redis.Cmd, 40)
	for i := range ops {
		delta := 1 + rand.Uint64N(1<<40)
		args := []any{"INCRBY", redisKey(0), delta}
		switch ops[i] = (history.Op{Kind: history.Add, Base: delta}); i % 5 {
		case 0:
			ops[i], args = randomCommand(1, seen[1])
		case 3:
			ops[i], args = history.Op{Kind: history.Get}, []any{"GET", redisKey(0)}
		}
		replies[i] = p.Do(ctx, args...)
	}
	start := g.history.Now()
	p.Exec(ctx)
	before := seen[0]
	answered = g.record(ops, replies, player, start, seen)
	for i, op := range ops {
		if total, err := replies[i].Uint64(); op.Object == 0 && err == nil {
			if total < before+op.Base {
				g.t.Errorf("%v came after the total %d", replies[i], before)
			}
			before = total
		}
	}
	return answered
}
