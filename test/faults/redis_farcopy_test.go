package faults

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Each command reads first, and has nothing left to do if it has been applied. While only the home has it, its repeat must not say so.
func TestAWriteWithNothingToChangeWaitsForTheFarCopy(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := startWithHome(t, "region")
	rdb := redis.NewClient(&redis.Options{Addr: c.in("a")[0].RESP, DB: 1, MaxRetries: -1, ReadTimeout: waitLimit, PoolSize: 16})
	defer rdb.Close()
	commands := [][]any{
		{"PERSIST", "a"}, {"GETEX", "b", "PERSIST"}, {"GETDEL", "c"}, {"DELEX", "d", "IFEQ", "v"}, {"SET", "e", "w", "IFNE", "w"},
		{"EXPIREAT", "f", time.Now().Add(2 * time.Hour).Unix(), "GT"}, {"SET", "absent", "w", "NX", "GET"},
	}
	for _, key := range strings.Fields("a b c d e f") {
		eventually(t, "a write", func() error { return rdb.Set(bounded(t), key, "v", time.Hour).Err() })
	}
	for _, command := range [][]any{{"GETDEL", "absent"}, {"DELEX", "a", "IFEQ", "w"}, {"SET", "a", "w", "IFNE", "v"}, {"SET", "a", "w", "NX", "GET"}, {"EXPIRE", "a", 9, "NX"}} {
		if err := rdb.Do(bounded(t), command...).Err(); err != nil && err != redis.Nil || rdb.Get(bounded(t), "a").Val() != "v" {
			t.Fatalf("before the cut, %v failed or changed the key: %v", command, err)
		}
	}
	must(t, cluster.Isolate(bounded(t), c.in("a")...))
	var all sync.WaitGroup
	for _, command := range commands {
		all.Go(func() {
			for try := range 2 {
				reply := rdb.Do(t.Context(), command...)
				if word, _, _ := strings.Cut(fmt.Sprint(reply.Err()), " "); word != "UNKNOWN" && word != "UNAVAILABLE" {
					t.Errorf("try %d was answered during the cut: %v", try, reply)
				}
			}
		})
	}
	all.Wait()
}
