package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

func TestRedis(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 8, RTT: "a-b=4,b-c=8,a-c=12"})
	connect := func(server, protocol int) *redis.Client {
		rdb := redis.NewClient(&redis.Options{Addr: c.Servers()[server].RESP, Protocol: protocol, MaxRetries: -1, ReadTimeout: time.Minute})
		t.Cleanup(func() { rdb.Close() })
		return rdb
	}
	t.Run("commands", func(t *testing.T) { redisCommands(t, connect(0, 2).Pipeline(), redisScript) })
	t.Run("SCAN", func(t *testing.T) { redisScan(t, connect(1, 3)) })
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("notifications in RESP", protocol), func(t *testing.T) { redisNotifications(t, connect(0, protocol), connect(2, 2)) })
	}
	_, port, _ := net.SplitHostPort(c.Servers()[1].RESP)
	t.Run("node-redis, ioredis, connect-redis and keyv", func(t *testing.T) {
		runScript(t, installRedisLibraries(t), testutil.Program(t, "node"), "libraries.js", port)
	})
	forEachRedisPy(t, func(t *testing.T, python string) { runScript(t, "testdata/redis", python, "libraries.py", port) })
}

func runScript(t *testing.T, dir, interpreter string, args ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	script := exec.CommandContext(ctx, interpreter, args...)
	script.Dir = dir
	if out, err := script.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

// forEachRedisPy tries the system's, and a recent one that .ci/run installs. Only that resends by default.
func forEachRedisPy(t *testing.T, test func(t *testing.T, python string)) {
	for name, pythons := range map[string][]string{
		"python3-redis": {"python3", "/usr/bin/python3"}, // the second sees Debian's packages
		"redis-py 7":    {os.ExpandEnv("$HOME/.cache/theseus/redis-py/bin/python")},
	} {
		t.Run(name, func(t *testing.T) {
			i := slices.IndexFunc(pythons, func(python string) bool { return exec.Command(python, "-c", "from redis import Redis").Run() == nil })
			if i < 0 {
				testutil.Lacks(t, "%s", name)
			}
			test(t, pythons[i])
		})
	}
}

// Each line is a command, and a regular expression for its reply.
const redisScript = `
SET s v XX -> nil
SET s v NX -> OK
SET s w NX -> nil
SETNX s w -> 0
SET s w NX GET -> v
SET s w IFEQ x -> nil
SET s w IFEQ v -> OK
SET s x IFNE w -> nil
GETSET s Hello -> w
APPEND s World -> 10
SETRANGE s 5 w -> 10
GETRANGE s -6 -2 -> oworl
STRLEN s -> 10
SETBIT s 2 1 -> 0
GETBIT s 2 -> 1
MGET s none s -> \[helloworld <nil> helloworld\]
EXISTS s none s -> 2
TYPE s -> string
TYPE none -> none
SET s v NX XX -> ERR syntax error
SET s v EX 10 KEEPTTL -> ERR syntax error
SET s v EX 0 -> ERR invalid expire time in 'set' command
SET s v EX 9223372036854775807 -> ERR invalid expire time in 'set' command
SET s v PX soon -> ERR value is not an integer.*
SETRANGE s 1048576 v -> ERR string exceeds.*
INCR s -> ERR value is not an integer.*
INCRBYFLOAT s 1 -> ERR value is not a valid float
MSET s v -> ERR MSET is not supported.*
EVAL return 0 -> ERR EVAL is not supported.*
DELEX s IFEQ other -> 0
GETDEL s -> helloworld
GETDEL s -> nil
INCR n -> 1
DECRBY n 11 -> -10
INCRBY n -9223372036854775807 -> ERR increment or decrement would overflow
DECRBY n -9223372036854775808 -> ERR decrement would overflow
INCRBYFLOAT f 0.1 -> 0.1
INCRBYFLOAT f 0.2 -> 0.3
DELEX f IFEQ 0.3 -> 1
TTL none -> -2
TTL n -> -1
EXPIRE none 100 -> 0
EXPIRE n 1000 XX -> 0
EXPIRE n 1000 NX -> 1
EXPIRE n 500 GT -> 0
EXPIRE n 500 LT -> 1
INCR n -> -9
APPEND n 0 -> 3
SET n 1 KEEPTTL -> OK
TTL n -> 500|4\d\d
PERSIST n -> 1
PERSIST n -> 0
GETEX n PX 900000 -> 1
PTTL n -> 900000|8\d{5}
SET n 2 -> OK
TTL n -> -1
EXPIREAT n 4000000000 -> 1
EXPIRETIME n -> 40000000\d\d
EXPIRE n -1 -> 1
SETEX n 100 v -> OK
SET n v EXAT 1 -> OK
GET n -> nil
SET a 1 -> OK
SET b 1 -> OK
DEL a none b a -> 2`

// The script is one pipeline, so it also shows that commands on one key take effect in order.
func redisCommands(t *testing.T, p redis.Pipeliner, script string) {
	lines := strings.Split(script, "\n")[1:]
	for _, line := range lines {
		command, _, _ := strings.Cut(line, " -> ")
		p.Do(t.Context(), redisWords(command)...)
	}
	replies, _ := p.Exec(t.Context())
	for i, line := range lines {
		_, want, _ := strings.Cut(line, " -> ")
		if got, ok := matchReply(replies[i].(*redis.Cmd), want); !ok {
			t.Errorf("%s, but got %v", line, got)
		}
	}
}

func redisWords(command string) (words []any) {
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	return words
}

func matchReply(reply *redis.Cmd, want string) (got any, ok bool) {
	got, err := reply.Result()
	if err != nil {
		got = strings.TrimPrefix(err.Error(), "redis: ")
	}
	return got, regexp.MustCompile("^(" + want + ")$").MatchString(fmt.Sprint(got))
}

func redisScan(t *testing.T, rdb *redis.Client) {
	ctx, p := t.Context(), rdb.Pipeline()
	var want []string
	for i := range 350 {
		name := fmt.Sprintf("scan/%03d", i)
		if p.Set(ctx, name, "v", 0); i%10 < 5 {
			want = append(want, name)
		}
	}
	if _, err := p.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	names := rdb.Scan(ctx, 0, "scan/*[0-4]", 10).Iterator()
	if got := slices.Sorted(names.Vals(ctx)); !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, names.Err())
	}
	if err := rdb.Scan(ctx, 12345, "", 0).Err(); !strings.HasPrefix(fmt.Sprint(err), "ERR invalid cursor") {
		t.Errorf("a cursor that nobody gave: %v", err)
	}
}

func redisNotifications(t *testing.T, listener, writer *redis.Client) {
	const keyspace = "__keyspace@0__:"
	ctx, sub := t.Context(), listener.Subscribe(t.Context())
	defer sub.Close()
	after := func(err error, want string) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		got, err := sub.ReceiveTimeout(ctx, time.Minute)
		if err != nil {
			got = err
		}
		if !strings.Contains(fmt.Sprint(got), want) {
			t.Fatalf("got %v, want %s", got, want)
		}
	}
	writer.Set(ctx, "{room}/old", "v", 0)
	after(sub.Subscribe(ctx, "news"), "the only channels are")
	after(sub.PSubscribe(ctx, keyspace+"*"), "start with a place")
	after(sub.Subscribe(ctx, keyspace+"door"), "subscribe: "+keyspace+"door")
	after(sub.PSubscribe(ctx, keyspace+"{room}/o*d"), "psubscribe: ")
	after(sub.Ping(ctx), "Pong")
	after(writer.Set(ctx, "door", "open", 0).Err(), "door: set")
	after(writer.Del(ctx, "door").Err(), "door: del")
	after(sub.Unsubscribe(ctx), "unsubscribe: "+keyspace+"door")
	writer.Set(ctx, "door", "unheard", 0)
	writer.Set(ctx, "{room}/other", "unheard", 0)
	after(writer.Incr(ctx, "{room}/odd").Err(), "{room}/odd: set")
	after(writer.Del(ctx, "{room}/old").Err(), "{room}/old: del")
}
