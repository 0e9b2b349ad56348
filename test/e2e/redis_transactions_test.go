package e2e

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// startMarket starts a cluster whose space number 1 has transactions.
func startMarket(t *testing.T) ([]*cluster.Server, shell) {
	servers := clustertest.Start(t, cluster.Options{Shards: 2}).Servers()
	sh := newShell(t, servers[0].Address)
	sh.play(t, "$ theseus space create market --transactions --shards 2 >/dev/null")
	return servers, sh
}

func TestRedisTransactions(t *testing.T) {
	t.Parallel()
	servers, _ := startMarket(t)
	connect := func(server, protocol int) *redis.Client {
		rdb := redis.NewClient(&redis.Options{Addr: servers[server].RESP, DB: 1, Protocol: protocol, MaxRetries: -1, ReadTimeout: time.Minute})
		t.Cleanup(func() { rdb.Close() })
		return rdb
	}
	t.Run("every command in one MULTI", func(t *testing.T) {
		script := regexp.MustCompile(`\n(MSET|EVAL|SETRANGE s 1048576).*`).ReplaceAllString(redisScript, "")
		for key := regexp.MustCompile(` (s|n|f|a|b|none)( .*->)`); key.MatchString(script); {
			script = key.ReplaceAllString(script, " {all}$1$2")
		}
		redisCommands(t, connect(0, 2).TxPipeline(), script)
	})
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("two connections in RESP", protocol), func(t *testing.T) {
			redisDialogue(t, fmt.Sprint("{", protocol, "}"), connect(0, protocol).Conn(), connect(1, protocol).Conn())
		})
	}
	t.Run("limits", func(t *testing.T) { redisTransactionLimits(t, connect(2, 3)) })
	t.Run("rivals", func(t *testing.T) { redisRivals(t, connect(0, 2), connect(1, 3), connect(2, 3)) })
	_, port, _ := net.SplitHostPort(servers[1].RESP)
	t.Run("node-redis and ioredis", func(t *testing.T) {
		runScript(t, installRedisLibraries(t), testutil.Program(t, "node"), "transactions.js", port)
	})
	forEachRedisPy(t, func(t *testing.T, python string) { runScript(t, "testdata/redis", python, "transactions.py", port) })
}

// Each part is a command and a regular expression for its reply, which is OK or QUEUED if it has none.
// A rival sends those that begin with "!", and repeats those that begin with "?" until they match. A colon stands for a tag.
const redisDialogueScript = `
EXEC -> ERR EXEC without MULTI; DISCARD -> ERR DISCARD without MULTI; UNWATCH; MULTI; EXEC -> \[\]
MSET :a 1 :b 2; MSETNX :c 3 :b 4 -> 0; MSETNX :c 3 :c 4 -> 1; MGET :a :b :c other :none -> \[1 2 4 <nil> <nil>\]
MSET :a 5 other 5 -> ERR .* not in one place.*; MSET :a 5 :b -> ERR wrong number.*; EXISTS :a :c :none :a other -> 3; DEL :none :c other :c -> 1
MULTI; SET :a 5; MULTI -> ERR MULTI calls can not be nested; WATCH :a -> ERR WATCH inside.*; PING; SELECT 1; GET :a; EXEC -> \[OK PONG OK 5\]
MULTI; SET :a 6; DISCARD; MULTI; SET :a 6; GET -> ERR wrong number.*; SET :b 6; EXEC -> EXECABORT.*
MULTI; SET :a 6; LPUSH :l x -> ERR unknown command.*; EXEC -> EXECABORT.*
MULTI; SET :a 6; SET other 6 -> ERR .* not in one place.*; EXEC -> EXECABORT.*
WATCH :a other; MULTI; EXEC -> ERR .* not in one place.*; MGET :a :b -> \[5 2\]
SET :t text; MULTI; INCR :a; INCR :t; INCR :b; EXEC -> \[6 ERR value is not an integer or out of range 3\]
MULTI; SET :r 0 EX 900 NX; INCR :r; TTL :r; GET :r; EXEC -> \[OK 1 900 1\]
MULTI; SET :r 0 EX 100 NX; INCR :r; TTL :r; GET :r; EXPIRE :r 500; TTL :r; EXEC -> \[<nil> 2 (900|8\d\d) 2 1 500\]
MULTI; APPEND :r 0; GET :t; EXPIRE :t 700; EXEC -> \[2 text 1\]; TTL :r -> 500|4\d\d; TTL :t -> 700|6\d\d; GET :r -> 20
WATCH :a :none; !SET :b 7; !DEL :none -> 0; MULTI; INCR :a; EXEC -> \[7\]
WATCH :a; !SET :a 7; WATCH :a; MULTI; INCR :b; EXEC -> nil; MULTI; GET :b; EXEC -> \[7\]
WATCH :a; SET :a 7; MULTI; EXEC -> nil
WATCH :a; !SET :a 8; UNWATCH; MULTI; GET :a; EXEC -> \[8\]
WATCH :a; !SET :a 9; MULTI; DISCARD; MULTI; GET :a; EXEC -> \[9\]
WATCH :ghost; !SET :ghost 1; !DEL :ghost -> 1; MULTI; INCR :a; EXEC -> nil
WATCH :ghost; !MULTI; !SET :ghost 1; !DEL :ghost; !EXEC -> \[OK 1\]; MULTI; INCR :a; EXEC -> nil
WATCH :ghost; !SET :ghost 1 PX 1; ?GET :ghost -> nil; MULTI; INCR :a; EXEC -> nil
WATCH :ghost; MULTI; INCR :a; EXEC -> \[10\]
SELECT 0; WATCH :a -> ERR WATCH is not supported.*--transactions; MULTI -> ERR MULTI is not.*; SET :a 1 -> ERR MULTI is not.*; EXEC -> ERR MULTI is not.*; GET :a -> nil`

func redisDialogue(t *testing.T, tag string, own, rival *redis.Conn) {
	play := func(line string) {
		for part := range strings.SplitSeq(line, "; ") {
			command, want, given := strings.Cut(part, " -> ")
			conn := own
			if strings.ContainsAny(command, "!?") {
				conn = rival
			}
			if !given {
				want = "OK|QUEUED"
			}
			words := redisWords(strings.ReplaceAll(strings.TrimLeft(command, "!?"), ":", tag))
			got, ok := matchReply(conn.Do(t.Context(), words...), want)
			for end := time.Now().Add(time.Minute); !ok && command[0] == '?' && time.Now().Before(end); {
				got, ok = matchReply(conn.Do(t.Context(), words...), want)
			}
			if !ok {
				t.Fatalf("%s, but got %v, in\n%s", part, got, line)
			}
		}
	}
	for ttl := 50; ; ttl *= 2 { // until the key lasts for long enough to be watched
		play(fmt.Sprintf("UNWATCH; SET :brief 1 PX %d; WATCH :brief", ttl))
		if own.Exists(t.Context(), tag+"brief").Val() == 1 {
			break
		}
	}
	play("?GET :brief -> nil; MULTI; PING; EXEC -> nil")
	for _, line := range strings.Split(redisDialogueScript, "\n")[1:] {
		play(line)
	}
}

func redisTransactionLimits(t *testing.T, rdb *redis.Client) {
	ctx, large := t.Context(), strings.Repeat("x", 700<<10)
	expect := func(want string, words ...any) {
		t.Helper()
		if got, ok := matchReply(rdb.Do(ctx, words...), want); !ok {
			t.Errorf("%v: got %.200v, not %.200s", words[:2], got, want)
		}
	}
	mset, del := []any{"MSETNX"}, []any{"DEL"}
	for i := range 129 {
		mset, del = append(mset, fmt.Sprint("{l}", i), i), append(del, fmt.Sprint("{l}", i))
	}
	expect("ERR .* at most 128 names.*", mset...)
	expect("1", mset[:len(mset)-2]...)
	expect("128", append([]any{"EXISTS"}, del[1:]...)...) // in two parts
	expect("ERR .* 262144 bytes.*", "MSET", "{l}0", "lost", "{l}1", large)
	if _, err := rdb.TxPipelined(ctx, func(p redis.Pipeliner) error {
		for range 1000 { // more than a transaction has steps
			p.Incr(ctx, "{l}0")
		}
		return nil
	}); err != nil || rdb.Get(ctx, "{l}0").Val() != "1000" {
		t.Errorf("a thousand commands: %v", err)
	}
	expect("OK", "SET", "{l}1", large)
	expect("OK", "SET", "{l}2", large)
	if values, err := rdb.MGet(ctx, "{l}1", "{l}none", "{l}2").Result(); err != nil || values[0] != large || values[1] != nil || values[2] != large {
		t.Errorf("more than a snapshot holds: %v", err)
	}
	expect("1", "DEL", "{l}0")
	expect("127", del[:len(del)-1]...)
}

// redisRivals counts in three ways, of which only the one with WATCH may be turned down.
func redisRivals(t *testing.T, clients ...*redis.Client) {
	const rounds = 10
	ctx := t.Context()
	var all sync.WaitGroup
	for _, rdb := range clients {
		all.Go(func() {
			for range rounds {
				p := rdb.TxPipeline()
				before, _, total := p.StrLen(ctx, "{v}marks"), p.Append(ctx, "{v}marks", "|"), p.Incr(ctx, "{v}count")
				if _, err := p.Exec(ctx); err != nil || before.Val()+1 != total.Val() {
					t.Errorf("%v, and %v: %v", before, total, err)
				}
			}
			for done := 0; done < rounds; {
				err := rdb.Watch(ctx, func(tx *redis.Tx) error {
					n, _ := tx.Get(ctx, "{v}watched").Int()
					_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, "{v}watched", n+1, 0).Err() })
					return err
				}, "{v}watched")
				if err == nil {
					done++
				} else if !errors.Is(err, redis.TxFailedErr) {
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	want := fmt.Sprint(rounds * len(clients))
	if got := clients[0].MGet(ctx, "{v}count", "{v}watched"); got.Err() != nil || got.Val()[0] != want || got.Val()[1] != want {
		t.Errorf("%v, not %s", got, want)
	}
}
