package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// writerFunc is an io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// loseFirstCount is a proxy that breaks the connection instead of passing on the reply of 1 to an INCR.
func loseFirstCount(t *testing.T, server string) (port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var lost atomic.Bool
	relay := func(client net.Conn) {
		defer client.Close()
		upstream, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		go func() {
			io.Copy(upstream, client)
			upstream.Close()
		}()
		io.Copy(writerFunc(func(replies []byte) (int, error) {
			if bytes.HasSuffix(replies, []byte(":1\r\n")) && !lost.Swap(true) {
				return 0, io.ErrClosedPipe
			}
			return client.Write(replies)
		}), upstream)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port
}

// With the guide's settings, an INCR whose reply is lost fails and counts once, and the client carries on.
func TestTheGuidesSettingsResendNothing(t *testing.T) {
	t.Parallel()
	server := clustertest.Start(t, cluster.Options{Shards: 8}).Servers()[0].RESP
	guide, err := os.ReadFile("../../docs/guide.md")
	if err != nil {
		t.Fatal(err)
	}
	fromGuide := func(t *testing.T, pattern string) string {
		return strings.ReplaceAll(string(regexp.MustCompile(pattern).Find(guide)), "6380", loseFirstCount(t, server))
	}
	node := func(t *testing.T, libraries, connect string) {
		runScript(t, libraries, testutil.Program(t, "node"), "-e", fmt.Sprintf(`
			const assert = require("node:assert/strict"), key = %q;
			process.exitCode = 1; // unless every call settles
			(async () => {
				%s
				redis.on("error", () => {});
				await redis.connect().catch(() => {}); // ioredis has begun by itself
				await assert.rejects(redis.incr(key));
				assert.equal(await redis.get(key), "1");
				process.exit(0);
			})();`, t.Name(), connect))
	}
	t.Run("Node", func(t *testing.T) {
		libraries := installRedisLibraries(t)
		for _, ioredis := range []string{"ioredis", "ioredis5"} {
			t.Run(ioredis, func(t *testing.T) {
				node(t, libraries, fmt.Sprintf("const Redis = require(%q);", ioredis)+fromGuide(t, `const redis = new Redis.*`))
			})
		}
		t.Run("node-redis", func(t *testing.T) {
			node(t, libraries, fmt.Sprintf(`const redis = require("redis").createClient({ url: "redis://127.0.0.1:%s" });`, loseFirstCount(t, server)))
		})
	})
	forEachRedisPy(t, func(t *testing.T, python string) {
		runScript(t, ".", python, "-c", fromGuide(t, `(?s)import redis\n.*?\nr = [^\n]*`)+fmt.Sprintf(`
try:
    raise AssertionError(r.incr(%q))
except redis.ConnectionError:
    assert r.get(%[1]q) == b"1"`, t.Name()))
	})
	t.Run("go-redis", func(t *testing.T) {
		rdb := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + loseFirstCount(t, server), MaxRetries: -1, ReadTimeout: time.Minute})
		defer rdb.Close()
		if incr, get := rdb.Incr(t.Context(), t.Name()), rdb.Get(t.Context(), t.Name()); incr.Err() == nil || get.Val() != "1" {
			t.Errorf("%v, and then %v", incr, get)
		}
	})
}
