package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// redisKeys are numbered objects in one place. The last one's writes may carry a time to live.
const redisKeys = 4

func redisKey(object uint64) string { return fmt.Sprint("{redis}/", object) }

// redisGame sends pipelines of random commands, and records each as what the checker knows it to be.
type redisGame struct {
	t        *testing.T
	history  *history.Recorder
	servers  atomic.Pointer[[]string]
	answered atomic.Int64 // pipelines without an error
	send     redisRound

	mu      sync.Mutex
	appends map[string]*redis.IntCmd // by what they appended to the log
}

// redisRound sends a pipeline, and reports whether every command was answered.
type redisRound func(g *redisGame, rdb *redis.Client, player uint32, seen *[redisKeys]uint64) (answered bool)

func (g *redisGame) connect() *redis.Client {
	servers := *g.servers.Load()
	return redis.NewClient(&redis.Options{
		Addr: servers[rand.N(len(servers))], MaxRetries: -1, DialerRetries: 1, DialTimeout: time.Second, ReadTimeout: 3 * time.Second,
	})
}

func (g *redisGame) play(ctx context.Context, player uint32) {
	var seen [redisKeys]uint64
	for ctx.Err() == nil {
		rdb := g.connect()
		for rdb.Ping(ctx).Err() == nil && g.send(g, rdb, player, &seen) {
			g.answered.Add(1)
			time.Sleep(rand.N(100 * time.Millisecond))
		}
		rdb.Close()
		time.Sleep(10 * time.Millisecond)
	}
}

func (g *redisGame) round(rdb *redis.Client, player uint32, seen *[redisKeys]uint64) (answered bool) {
	ctx, p := context.Background(), rdb.Pipeline()
	ops, replies := make([]history.Op, 6), make([]*redis.Cmd, 6)
	for i := range ops {
		object := rand.Uint64N(redisKeys)
		var args []any
		ops[i], args = randomCommand(object, seen[object])
		replies[i] = p.Do(ctx, args...)
	}
	word := fmt.Sprintf("%016x,", rand.Uint64())
	appended := p.Append(ctx, "log", word)
	start := g.history.Now()
	p.Exec(ctx)
	answered = g.record(ops, replies, player, start, seen)

	g.mu.Lock()
	g.appends[word] = appended
	g.mu.Unlock()
	return g.outcome(appended.Err()) == history.OK && answered
}

// record is for a pipeline that has just ended.
func (g *redisGame) record(ops []history.Op, replies []*redis.Cmd, player uint32, start int64, seen *[redisKeys]uint64) bool {
	end, answered := g.history.Now(), true
	for i, op := range ops {
		op.Client, op.Start, op.End = player, start, end
		if op.Outcome = g.outcome(replies[i].Err()); op.Outcome == history.OK {
			op = interpret(op, replies[i])
			seen[op.Object] = op.Value
		} else {
			answered = false
		}
		g.history.Record(op)
	}
	return answered
}

// randomCommand returns a command, and the operation that it may have been if it gets no answer.
func randomCommand(object, seen uint64) (history.Op, []any) {
	key, value, delta := redisKey(object), 1+rand.Uint64N(1<<61), 1+rand.Uint64N(1<<44)
	op, set := history.Op{Object: object, Kind: history.Put, Value: value}, []any{"SET", key, value}
	if object == redisKeys-1 && rand.N(2) == 0 {
		op.TTL = time.Duration(1+rand.N(300)) * time.Millisecond
		set = append(set, "PX", op.TTL.Milliseconds())
	}
	switch n := rand.N(11); {
	case n == 0:
		return op, set
	case n == 1:
		return op, append(set, "GET")
	case n == 2:
		op.Kind = history.Create
		return op, append(set, "NX", "GET")
	case n <= 4 && seen != 0:
		op.Kind, op.Base = history.Swap, seen
		return op, append(set, "IFEQ", seen, "GET")
	case n == 5:
		return history.Op{Object: object, Kind: history.Add, Base: delta}, []any{"INCRBY", key, delta}
	case n == 6: // exact for integers, and a read and a conditional write where INCRBY is one update
		return history.Op{Object: object, Kind: history.Add, Base: delta}, []any{"INCRBYFLOAT", key, delta}
	case n == 7:
		return history.Op{Object: object, Kind: history.Delete}, []any{[]string{"GETDEL", "DEL"}[rand.N(2)], key}
	}
	return history.Op{Object: object, Kind: history.Get}, []any{"GET", key}
}

// interpret narrows op to all that its reply says. A command that returns the old
// value is recorded as conditional on that value, so that the checker holds it to that.
func interpret(op history.Op, reply *redis.Cmd) history.Op {
	if reply.Val() == "OK" || reply.Name() == "del" && reply.Val() == int64(1) {
		return op
	}
	absent := reply.Val() == nil || reply.Name() == "del"
	found, err := strconv.ParseUint(fmt.Sprint(reply.Val()), 10, 64)
	if err != nil {
		found = history.Corrupt
	}
	switch {
	case absent && (op.Kind == history.Put || op.Kind == history.Create):
		op.Kind = history.Create
	case absent:
		op = history.Op{Start: op.Start, End: op.End, Object: op.Object, Client: op.Client, Kind: history.Get, Outcome: history.NotFound}
	case op.Kind == history.Put:
		op.Kind, op.Base = history.Swap, found
	case op.Kind == history.Delete:
		op.Kind, op.Base = history.Remove, found
	case op.Kind == history.Get || op.Kind == history.Add:
		op.Value = found
	case op.Kind == history.Create || found != op.Base:
		op.Outcome, op.Value = history.Conflict, found
	}
	return op
}

func (g *redisGame) outcome(err error) history.Outcome {
	var refusal redis.Error
	switch {
	case err == nil || err == redis.Nil:
		return history.OK
	case !errors.As(err, &refusal) || strings.HasPrefix(err.Error(), "UNKNOWN"):
	case strings.HasPrefix(err.Error(), "UNAVAILABLE"):
		return history.Unavailable
	default:
		g.t.Errorf("an error of the wrong kind: %v", err)
	}
	return history.Unknown
}

// checkLog requires each answered APPEND to be where its reply said, and none to be there twice.
func (g *redisGame) checkLog(log string) {
	for word, reply := range g.appends {
		at, outcome := strings.Index(log, word), g.outcome(reply.Err())
		if strings.Count(log, word) > 1 || outcome == history.Unavailable && at >= 0 ||
			outcome == history.OK && (at < 0 || int64(at+len(word)) != reply.Val()) {
			g.t.Errorf("%v, and the log has it %d times, first at %d", reply, strings.Count(log, word), at)
		}
	}
}

// mirror keeps a copy of the keys as the guide says to: it subscribes, reads, and reads again at each message.
func (g *redisGame) mirror(ctx context.Context, values *sync.Map) {
	for ctx.Err() == nil {
		rdb := g.connect()
		sub := rdb.PSubscribe(ctx, "__keyspace@0__:{redis}/*")
		for err := error(nil); err == nil; {
			var message any
			var keys []string
			switch message, err = sub.ReceiveTimeout(ctx, time.Second); m := message.(type) {
			case *redis.Subscription:
				for object := range uint64(redisKeys) {
					keys = append(keys, redisKey(object))
				}
			case *redis.Message:
				keys = append(keys, strings.TrimPrefix(m.Channel, "__keyspace@0__:"))
			default: // a quiet connection is kept while it lives, or reconnecting would hide a lost message
				err = rdb.Ping(ctx).Err()
			}
			for _, key := range keys {
				value, failure := rdb.Get(ctx, key).Result()
				if values.Store(key, value); failure != redis.Nil {
					err = errors.Join(err, failure)
				}
			}
		}
		sub.Close()
		rdb.Close()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestRedisCommandsAreAtomicThroughDeaths(t *testing.T) {
	t.Parallel()
	playRedis(t, (*redisGame).round)
}

func playRedis(t *testing.T, round redisRound) {
	c := start(t, cluster.Options{Servers: 6, Shards: 2, RTT: nearRegions})
	g := &redisGame{t: t, send: round, history: history.NewRecorder(), appends: map[string]*redis.IntCmd{}}
	findServers := func() {
		var servers []string
		for _, s := range c.Running() {
			servers = append(servers, s.RESP)
		}
		g.servers.Store(&servers)
	}
	findServers()
	playing, stopPlaying := context.WithCancel(t.Context())
	watching, stopWatching := context.WithCancel(t.Context())
	var players, watchers sync.WaitGroup
	defer func() { stopPlaying(); stopWatching(); players.Wait(); watchers.Wait() }()
	for player := range uint32(6) {
		players.Go(func() { g.play(playing, player) })
	}
	var mirrors [3]sync.Map
	for i := range mirrors {
		watchers.Go(func() { g.mirror(watching, &mirrors[i]) })
	}
	goOn := func() {
		findServers()
		goal := g.answered.Load() + 20
		eventually(t, "pipelines to be answered", func() error {
			if n := goal - g.answered.Load(); n > 0 {
				return fmt.Errorf("%d to go", n)
			}
			return nil
		})
	}
	for _, region := range sized([]string{"b"}, []string{"b", "a", "c", "b", "a", "c"}) {
		for _, strike := range []func(*cluster.Server){
			func(s *cluster.Server) { // a crash, which its clients notice
				s.Kill()
				goOn()
				c.boot(s)
			},
			func(s *cluster.Server) { // a silent death, and a stand-in
				id := s.ID()
				must(t, s.Unplug())
				c.awaitVotesRestored(c.Running()[0], id)
				c.add(region)
			},
			func(s *cluster.Server) { // a handover
				c.add(region)
				c.retire(s)
			},
		} {
			goOn()
			strike(c.holder(redisKey(0), region))
			goOn()
			c.settle()
		}
	}
	stopPlaying()
	players.Wait()

	rdb := g.connect()
	defer rdb.Close()
	for object := range uint64(redisKeys) {
		key, op := redisKey(object), history.Op{Kind: history.Get, Object: object, Start: g.history.Now()}
		last := rdb.Do(t.Context(), "GET", key)
		if op.End = g.history.Now(); g.outcome(last.Err()) != history.OK {
			t.Fatal(last)
		}
		g.history.Record(interpret(op, last))
		eventually(t, "the subscribers to have the last value", func() error {
			for i := range mirrors {
				if got, _ := mirrors[i].Load(key); got != rdb.Get(t.Context(), key).Val() {
					return fmt.Errorf("one has %q for %s", got, key)
				}
			}
			return nil
		})
	}
	log, err := rdb.Get(t.Context(), "log").Result()
	if len(g.appends) > 0 {
		must(t, err)
	}
	g.checkLog(log)
	h := g.history.History()
	t.Logf("%v; %d appends", summarise(h.Ops), len(g.appends))
	must(t, history.Check(h, history.Options{ExpirySlack: 50 * time.Millisecond}).Err())
}
