package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// Each pipeline draws from one of these. K is the key. Times to live are whole thousands of seconds.
var mergedCommands = []string{
	"INCR K; DECRBY K 7; GET K; TTL K; STRLEN K",
	"INCR K; INCR K; EXPIRE K 1000; EXPIRE K 3000; TTL K; GET K; EXPIRE K 2000 NX",
	"INCRBY K 9223372036854775000; DECRBY K 9223372036854775000; INCRBY K 900; GET K; INCR K x",
	"SET K 1; SET K two EX 1000; SET K 3 KEEPTTL; GET K; TTL K; INCR K; MGET K",
	"SET K a NX; SETNX K 5; SET K b XX EX 2000; DEL K; EXISTS K; DELEX K IFEQ a; GETDEL K; EXPIRE K 1000",
	"APPEND K 1; GETSET K 4; INCRBYFLOAT K 0.5; SETRANGE K 2 7; SETBIT K 7 1; GETRANGE K 0 1; PERSIST K; GETEX K EX 4000; SET K 6 IFEQ 4 GET; EXPIRE K -1; MSET K 8; SET K 1 NX XX",
}

// A pipeline's commands on one key are merged. The same commands, one at a time on another key, say what they must answer.
func TestMergedRedisCommandsAnswerAsSingleOnesDo(t *testing.T) {
	t.Parallel()
	servers, _ := startMarket(t)
	menus := append(mergedCommands, strings.Join(mergedCommands, "; "), mergedCommands[1]+"; "+mergedCommands[4])
	for database := range 2 {
		rdb := redis.NewClient(&redis.Options{Addr: servers[0].RESP, DB: database, MaxRetries: -1, ReadTimeout: time.Minute})
		t.Cleanup(func() { rdb.Close() })
		for i, menu := range menus {
			t.Run(fmt.Sprint("menu ", i, " in database ", database), func(t *testing.T) {
				t.Parallel()
				dice, choices := rand.New(rand.NewPCG(uint64(i), uint64(database))), strings.Split(menu, "; ")
				for range 12 {
					commands := []string{"GET K", "TTL K"} // which show what the last pipeline has left
					for range 1 + dice.IntN(16) {
						commands = append(commands, choices[dice.IntN(len(choices))])
					}
					compareWithSingleCommands(t, rdb, fmt.Sprint(i), commands[2:])
					compareWithSingleCommands(t, rdb, fmt.Sprint(i), commands[:2])
				}
			})
		}
	}
}

func compareWithSingleCommands(t *testing.T, rdb *redis.Client, key string, commands []string) {
	words := func(command, key string) []any { return redisWords(strings.Replace(command, " K", " "+key, 1)) }
	text := func(reply *redis.Cmd) string {
		if left, _ := reply.Int(); reply.Name() == "ttl" && left > 0 {
			return fmt.Sprint((left + 999) / 1000)
		}
		return fmt.Sprint(reply.Result())
	}
	p := rdb.Pipeline()
	for _, command := range commands {
		p.Do(t.Context(), words(command, "merged"+key)...)
	}
	replies, _ := p.Exec(t.Context())
	for i, command := range commands {
		if got, want := text(replies[i].(*redis.Cmd)), text(rdb.Do(t.Context(), words(command, "single"+key)...)); got != want {
			t.Fatalf("the last of %q answered %q, and by itself %q; the rest were %q", commands[:i+1], got, want, commands[i+1:])
		}
	}
}
