package security

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

var full = flag.Bool("full", false, "run the floods and the full servers at full size")

func sized[T any](quick, long T) T {
	if *full {
		return long
	}
	return quick
}

// attack is what a caller with no token does with one connection, before it waits to be cut off.
type attack struct {
	name string
	port func(site) string
	do   func(site, net.Conn)
}

func nativePort(s site) string { return s.Address }
func redisPort(s site) string  { return s.RESP }
func httpPort(s site) string   { return s.HTTP }

var attacks = func() []attack {
	raw := func(text string) func(site, net.Conn) {
		b := []byte(text)
		return func(_ site, conn net.Conn) { conn.Write(b) }
	}
	secured := func(text string) func(site, net.Conn) {
		b := []byte(text)
		return func(s site, conn net.Conn) { tls.Client(conn, s.tls).Write(b) }
	}
	headers := func(count, size int) (text string) {
		for i := range count {
			text += fmt.Sprintf("%x:%s\r\n", i, strings.Repeat("v", size))
		}
		return text
	}
	const noBody = "GET /readyz HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n"
	// A TLS handshake message of 60 KB that never ends. The pause gets it past the queue.
	record := append([]byte("\x16\x03\x01\x40\x00\x01\x00\xf0\x00"), make([]byte, 16<<10-4)...)
	endless := func(_ site, conn net.Conn) {
		conn.Write(record[:100])
		time.Sleep(500 * time.Millisecond)
		conn.Write(record[100:])
		conn.Write(record)
		conn.Write(record[:7000])
	}
	return []attack{
		{"silence", nativePort, raw("")},
		{"silence to Redis", redisPort, raw("")},
		{"silence to HTTP", httpPort, raw("")},
		{"one byte", nativePort, raw("\x16")},
		{"an endless ClientHello", nativePort, endless},
		{"half a hello", nativePort, secured("C\x00\x00\x3f\x00" + strings.Repeat("x", 16000))},
		{"many headers and no body", httpPort, secured(noBody + headers(7000, 1) + "\r\n")},
		{"long headers and no body", httpPort, secured(noBody + headers(90, 160) + "\r\n")},
		{"many requests", httpPort, secured(strings.Repeat("GET /v1/openapi.yaml HTTP/1.1\r\nHost: x\r\n\r\n", 300))},
		{"a silent WebSocket", httpPort, secured("GET /v1/ws HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")},
		{"many words", redisPort, secured(strings.Repeat("a ", 8000) + "\r\n")},
		{"many commands", redisPort, secured(strings.Repeat("a\n", 8000))},
	}
}()

// flood keeps count connections attacking, each made again as soon as it is cut off.
func (s site) flood(count int, attacks []attack) (made *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var all sync.WaitGroup
	made = new(atomic.Int64)
	for i := range count {
		a := attacks[i%len(attacks)]
		all.Go(func() {
			for ctx.Err() == nil {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", a.port(s))
				if err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				made.Add(1)
				conn.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
				forget := context.AfterFunc(ctx, func() { conn.Close() })
				a.do(s, conn)
				io.Copy(io.Discard, struct{ io.Reader }{conn})
				forget()
				conn.Close()
			}
		})
	}
	stop = func() { cancel(); all.Wait() }
	s.t.Cleanup(stop)
	return made, stop
}

// memory returns a line of the server's /proc status, such as VmRSS, in MB.
func (s site) memory(kind string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.Process().Pid()))
	found := regexp.MustCompile(kind + `:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		return 1 << 20 // it has died
	}
	kb, _ := strconv.Atoi(string(found[1]))
	return kb << 10 / 1e6
}

func percentiles(sorted []time.Duration) string {
	at := func(share float64) time.Duration {
		return sorted[int(share*float64(len(sorted)-1))].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("median %v, p99 %v, slowest %v", at(0.5), at(0.99), at(1))
}

// needDescriptors skips a test that this machine's limit on open files has no room for.
func needDescriptors(t *testing.T, count int) {
	var limit unix.Rlimit
	if check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); int(min(limit.Cur, 1<<30)) < count {
		testutil.Lacks(t, "%d open files (ulimit -n allows %d)", count, limit.Cur)
	}
}

// The servers have their default cache, since that decides how much garbage they put up with.
func TestTenThousandCallersWithNoToken(t *testing.T) {
	const callers, allowedMB = 10_000, 200
	needDescriptors(t, callers+1000)
	rounds := map[string][]attack{"all together": attacks}
	for _, a := range sized(nil, attacks) {
		rounds[a.name] = []attack{a}
	}
	for name, attacks := range rounds {
		t.Run(name, func(t *testing.T) {
			s := visit(t, clustertest.Start(t, cluster.Options{Secure: true, Shards: 16, Cores: 2}))
			calm := s.steadyClient()
			time.Sleep(time.Second)
			usual, before, during := calm(), s.memory("VmRSS"), s.steadyClient()

			made, stop := s.flood(callers, attacks)
			for end := time.Now().Add(sized(5*time.Second, 25*time.Second)); time.Now().Before(end) || made.Load() < callers; time.Sleep(20 * time.Millisecond) {
				if grown := s.memory("VmHWM") - before; grown >= allowedMB {
					t.Fatalf("memory has grown by %d MB, after %d connections", grown, made.Load())
				}
				if time.Since(end) > waitLimit {
					t.Fatalf("only %d connections were made", made.Load())
				}
			}
			grown, attacked := s.memory("VmHWM")-before, during()
			s.dial().Close() // a new client gets in too
			stop()
			t.Logf("%d connections; memory grew by %d MB; a put and a get: %s (before: %s)", made.Load(), grown, percentiles(attacked), percentiles(usual))
		})
	}
}

// Headsets and attackers share one address here, so nothing tells them apart before the token.
// The headsets hang up once they are in, as one process can't hold 40,000 connections everywhere.
func TestHeadsetsGetInThroughAFlood(t *testing.T) {
	headsets, together, callers := sized(2000, 40_000), sized(2000, 8000), sized(2000, 10_000)
	needDescriptors(t, together+callers+1000)
	s := visit(t, clustertest.Start(t, options()))
	tokens := make(chan string, headsets)
	for i := range headsets {
		tokens <- s.token(auth.Grant{Subject: fmt.Sprint("headset-", i), Read: under("")})
	}
	close(tokens)
	steady := s.steadyClient()
	made, _ := s.flood(callers, attacks)
	eventually(t, "the flood is under way", func() bool { return made.Load() > int64(callers) })

	began := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stalled := time.AfterFunc(waitLimit, cancel) // each headset that gets in puts this off
	defer stalled.Stop()
	var all sync.WaitGroup
	var in atomic.Int64
	for range together {
		all.Go(func() {
			for token := range tokens {
				for ctx.Err() == nil {
					if db, err := client.Dial(ctx, s.Address, s.cluster.Login(client.WithToken(token), client.Pinned())...); err == nil {
						db.Close()
						in.Add(1)
						stalled.Reset(waitLimit)
						break
					}
				}
			}
		})
	}
	all.Wait()
	if int(in.Load()) != headsets {
		t.Errorf("only %d of %d headsets got in", in.Load(), headsets)
	}
	speed.AtMost(t, fmt.Sprint("time for ", headsets, " headsets to get in"), time.Since(began), sized(waitLimit, 5*waitLimit))
	t.Logf("%d headsets got in to one server in %v; a connected client's put and get: %s", in.Load(), time.Since(began).Round(time.Millisecond), percentiles(steady()))
}

// With 256 descriptors, callers could take them all. The store must still open its files,
// and a server that restarts must still be able to link to this one.
func TestDescriptorsAreKeptForTheStoreAndPeers(t *testing.T) {
	for name, secure := range map[string]bool{"with credentials": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := options()
			opts.Secure = secure
			c := clustertest.Start(t, opts)
			s := site{Server: c.Running()[0], t: t, cluster: c}
			s.admin = s.dial()
			check(t, unix.Prlimit(s.Process().Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 256, Max: 256}, nil))
			for { // clients take all that they may, and callers with no token go for the rest
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				db, err := client.Dial(ctx, s.Address, c.Login(client.Pinned())...)
				if cancel(); err != nil {
					break
				}
				t.Cleanup(func() { db.Close() })
			}
			for _, port := range []string{s.Address, s.RESP, s.HTTP} {
				for range 300 {
					s.connect(port, nil)
				}
			}
			restarted, stopped := c.Running()[1], c.Running()[2]
			restarted.Kill()
			check(t, restarted.Start(bounded(t)))
			eventually(t, "the restarted server is ready", func() bool { return restarted.Ready(t.Context()) == nil })
			stopped.Kill() // so that every write needs the other two
			value := strings.Repeat("v", 256<<10)
			for i := range 100 { // enough for the store to write several files
				eventually(t, "a write succeeds", func() bool {
					_, err := s.admin.Put(t.Context(), fmt.Sprint("k", i), []byte(value))
					if !s.Running() {
						t.Fatalf("the server has stopped:\n%s", s.LogTail())
					}
					return err == nil
				})
			}
			if s.value("k0") != value {
				t.Error("the first value reads back wrong")
			}
		})
	}
}
