package outside

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/theseus-mem/theseus/client"
)

const (
	renew kind = "renew" // a new time to live, or none

	duellists = 2 // clients on one object
	duelCalls = 12
)

// TestUnawaitedCallsKeepTheirOrder has clients that await nothing fight over objects that keep expiring.
// Others take objects from each other, and write values of every size. With -long, disks are damaged too,
// and odd seeds have one clock that is fast.
func TestUnawaitedCallsKeepTheirOrder(t *testing.T) {
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		if !*long && sh.seed != *first {
			t.Skip("needs -long")
		}
		if sh.seed%4 >= 2 { // a busy server then reads and writes its sockets on several cores
			sh.env = []string{"GOMAXPROCS=6"}
		}
		c := startCluster(t, evidence(t), sh)
		l := newLoad(t, c.site)
		scripts := l.startScripts()
		players := l.players(scripts)
		duels, owners := l.startDuels(players), l.startOwners(players)
		l.freezeAtTimes(scripts)
		l.writeEverySize()
		storm := newChaos(c, l)
		if *long {
			if s := c.all()[0]; sh.seed%2 == 1 { // one wrong clock must change no time to live
				s.clockError.Store(int64([]time.Duration{time.Second, time.Minute, 240 * time.Hour}[sh.seed/2%3]))
				storm.crash(s, r)
			}
			damage := fault{"damage", true, (*chaos).damage}
			storm.run(r, append(weighted(r), damage, damage, damage), *duration)
		} else {
			storm.run(r, only("kill", "pause", "isolate", "drain"), *duration/2)
		}
		t.Log(storm.counts)
		c.await("the healed cluster to settle", c.settled)
		l.finishInto(c.dir)
		duels.check()
		owners.check()
	})
}

// A player is a client that can make a call without awaiting the last. The call
// has its place in the order when the method returns, and wait gets its answer.
type player interface {
	begin(m *move, limit time.Duration) (wait func())
	// own fills in t.taken. If that is ok, put writes as the owner until release.
	own(t *tenure, ttl time.Duration) (put func(*op) (wait func()), release func())
}

type goPlayer struct {
	*load
	c *client.Client
}

// players has as many clients in Go as in each other language.
func (l *load) players(scripts []*script) (all []player) {
	for _, s := range scripts {
		all = append(all, s)
	}
	natives := l.natives
	if len(scripts) > 0 {
		natives = natives[:len(l.regions)]
	}
	for _, c := range natives {
		all = append(all, goPlayer{l, c})
	}
	return all
}

// freezeAtTimes stops clients' processes, often for longer than an owner's lock lasts.
func (l *load) freezeAtTimes(scripts []*script) {
	l.clients.Go(func() {
		for len(scripts) > 0 && rest(l.running, rand.N(time.Second)) {
			p := anyOf(scripts).process
			_ = p.Signal(syscall.SIGSTOP) // if it has gone, its calls fail the test
			rest(l.running, rand.N(1500*time.Millisecond))
			_ = p.Signal(syscall.SIGCONT)
		}
	})
}

// move is one call of a duel. A condition on a version is expressed as the id of the write that made it.
type move struct {
	step
	id, ifLast int64
	keepTTL    bool
	client     int
	after      int64 // the id of its client's last earlier call that took effect
}

func (m move) String() string {
	return fmt.Sprintf("client=%d id=%d %v keep=%t if-last=%d", m.client, m.id, m.step, m.keepTTL, m.ifLast)
}

// board is an object's state, and how far each client has got.
type board struct {
	cell
	last int64         // the id of the last write
	due  time.Duration // by when it has expired, or zero
	done [duellists]int64
}

func (b board) apply(m move) (bool, board) {
	if b.due != 0 && m.start > b.due || m.kind == expire && b.mortal == m.id {
		b = board{done: b.done}
	}
	if m.kind == expire {
		return true, b
	}
	if b.done[m.client] < m.after {
		return false, b
	}
	if m.outcome != unknown {
		b.done[m.client] = m.id
	}
	s := m.step
	if m.ifLast != 0 && (m.ifLast != b.last || b.value == absent) {
		s.expect = untold // which no state matches
	}
	if s.kind == renew {
		s.value = b.value
	}
	possible, _ := b.cell.apply(s)
	s.outcome, s.found = rejected, untold
	if failsCondition, _ := b.cell.apply(s); !possible || m.kind == get || failsCondition {
		return possible, b
	}
	if b.last = m.id; m.kind == add {
		s.value = b.value + m.delta
	}
	switch b.value = s.value; {
	case m.ttl != 0 && m.outcome == unknown:
		b.mortal, b.due = m.id, 0
	case m.ttl != 0:
		b.mortal, b.due = m.id, m.end+m.ttl+clockSlack
	case m.kind != add && !m.keepTTL:
		b.mortal, b.due = 0, 0
	}
	return true, b
}

var boards = porcupine.Model{
	Init: func() any { return board{} },
	Step: func(before, input, _ any) (bool, any) { return before.(board).apply(input.(move)) },
}

// checkMoves requires one order of all the calls, which agrees with real time, with times to
// live, and with the order in which each client made its calls. That is the order of their ids.
func checkMoves(moves []move) porcupine.CheckResult {
	var history []porcupine.Operation
	var last [duellists]int64
	for _, m := range moves {
		if m.outcome == refused || m.outcome == unknown && m.kind == get {
			continue
		}
		if m.after = last[m.client]; m.outcome != unknown {
			last[m.client] = m.id
		}
		history = append(history, porcupine.Operation{Input: m, Call: int64(m.start), Return: int64(m.over())})
		if m.ttl != 0 && m.outcome != rejected {
			end := porcupine.Operation{Input: move{step: step{op: op{kind: expire}}, id: m.id}, Call: int64(max(m.start, m.start+m.ttl-clockSlack)), Return: int64(never)}
			if m.outcome == ok {
				end.Return = int64(m.end + m.ttl + clockSlack)
			}
			history = append(history, end)
		}
	}
	return porcupine.CheckOperationsTimeout(boards, history, 2*time.Second)
}

type duels struct {
	*load
	players []player
	noting  sync.Mutex
	played  [][]move
}

func (l *load) startDuels(players []player) *duels {
	d := &duels{load: l, players: players}
	for range 24 {
		l.clients.Go(func() {
			for l.running.Err() == nil {
				d.duel(fmt.Sprint("duel/", l.prefix, l.numbers.Add(1)))
			}
		})
	}
	return d
}

// duel is each client's calls, and then a read when most times to live are over.
func (d *duels) duel(name string) {
	var moves [duellists*duelCalls + 1]move
	var players sync.WaitGroup
	pause := anyOf([]time.Duration{time.Microsecond, 5 * time.Millisecond, 32 * time.Millisecond, 150 * time.Millisecond})
	for player := range 1 + rand.IntN(duellists) {
		players.Go(func() {
			c, written := anyOf(d.players), make(chan move, duelCalls)
			var known move
			for i := range duelCalls {
				for len(written) > 0 {
					known = <-written
				}
				m := &moves[player*duelCalls+i]
				*m = d.draw(name, player, known)
				wait := c.begin(m, anyLimit())
				players.Go(func() {
					if wait(); m.outcome == ok && m.kind != get && m.version != "" {
						written <- *m
					}
				})
				time.Sleep(rand.N(pause))
			}
		})
	}
	players.Wait()
	rest(d.running, rand.N(time.Second))
	final := &moves[len(moves)-1]
	*final = move{step: step{op: op{name: name, kind: get}}, id: d.numbers.Add(1)}
	anyOf(d.players).begin(final, anyLimit())()
	var made []move
	for _, m := range moves {
		if m.id != 0 {
			made = append(made, m)
		}
	}
	d.noting.Lock()
	defer d.noting.Unlock()
	d.played = append(d.played, made)
}

func (d *duels) draw(name string, player int, known move) move {
	m := move{id: d.numbers.Add(1), client: player}
	m.name, m.kind, m.expect = name, anyOf([]kind{get, get, get, put, put, put, put, del, add, add, renew}), always
	ttls := []time.Duration{0, 0, time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond, time.Hour}
	switch m.kind {
	case put:
		m.value, m.ttl, m.expect = m.id<<36, anyOf(ttls), anyOf([]int64{always, always, always, always, absent, present})
		m.keepTTL = m.ttl == 0 && rand.IntN(4) == 0
	case add:
		m.delta = 1 + rand.Int64N(1<<30)
	case renew:
		m.ttl, m.expect = anyOf(ttls), present
	}
	if m.kind != get && m.kind != add && known.id != 0 && rand.IntN(5) == 0 {
		m.expect, m.ifLast, m.match = present, known.id, known.version
	}
	return m
}

func anyLimit() time.Duration {
	if rand.IntN(40) == 0 {
		return rand.N(100 * time.Millisecond)
	}
	return 5 * time.Second
}

func (s *script) begin(m *move, limit time.Duration) func() {
	m.start, m.found = s.now(), untold
	wait := s.beginStep(&m.step, limit, map[string]any{"keepTtl": m.keepTTL})
	return func() {
		err := wait()
		if m.end = s.now(); err != nil {
			s.t.Errorf("undocumented answer to %v: %v", m, err)
		}
	}
}

func (p goPlayer) begin(m *move, limit time.Duration) func() {
	return started(limit, func(ctx context.Context) { p.play(ctx, m) })
}

// started returns once f has made its call.
func started(limit time.Duration, f func(context.Context)) (wait func()) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	done := make(chan struct{})
	client.Go(ctx, func(ctx context.Context) {
		defer close(done)
		defer cancel()
		f(ctx)
	})
	return func() { <-done }
}

func (p goPlayer) play(ctx context.Context, m *move) {
	c := p.c
	var opts []client.WriteOption
	switch {
	case m.ifLast != 0:
		opts = append(opts, client.IfVersion(client.Version(m.match)))
	case m.expect == absent:
		opts = append(opts, client.IfAbsent())
	case m.expect == present && m.kind == put:
		opts = append(opts, client.IfPresent())
	}
	if m.keepTTL {
		opts = append(opts, client.KeepTTL())
	} else if m.ttl != 0 && m.kind == put {
		opts = append(opts, client.TTL(m.ttl))
	}
	var version client.Version
	var err error
	m.start, m.found, m.driver = p.now(), untold, "native"
	switch {
	case m.kind == get:
		var object client.Object
		if object, err = c.Get(ctx, m.name); err == nil {
			m.value = number(object.Value)
		}
	case m.kind == put:
		version, err = c.Put(ctx, m.name, strconv.AppendInt(nil, m.value, 10), opts...)
	case m.kind == del:
		err = c.Delete(ctx, m.name, opts...)
	case m.kind == add:
		m.value, err = c.Add(ctx, m.name, m.delta)
	case m.ttl == 0:
		version, err = c.Persist(ctx, m.name, opts...)
	default:
		version, err = c.Expire(ctx, m.name, m.ttl, opts...)
	}
	m.end, m.version = p.now(), string(version)
	if lost, failed := errors.AsType[*client.ConditionError](err); !failed {
		m.outcome = p.outcomeOf(err)
	} else if m.outcome, m.found = rejected, absent; lost.Found {
		m.found = number(lost.Current.Value)
	}
}

func (l *load) outcomeOf(err error) outcome {
	switch {
	case err == nil, errors.Is(err, client.ErrNotFound):
		return ok
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrConditionFailed):
		return refused
	case !errors.Is(err, client.ErrUnknown):
		l.t.Errorf("undocumented answer: %v", err)
	}
	return unknown
}

// check lets a few duels go undecided. Many unknown outcomes in one make the search too long.
func (d *duels) check() {
	tally, verdicts := map[outcome]int{}, map[porcupine.CheckResult]int{}
	for _, moves := range d.played {
		verdict := checkMoves(moves)
		var detail strings.Builder
		for _, m := range moves {
			tally[m.outcome]++
			tally[outcome(m.driver)]++
			fmt.Fprintf(&detail, "\n\t%v", m)
		}
		if verdicts[verdict]++; verdict == porcupine.Illegal && verdicts[verdict] <= 3 {
			d.t.Error("out of order, or not atomic:", detail.String())
		}
	}
	if d.t.Log("duels:", verdicts, tally); verdicts[porcupine.Ok] <= 9*verdicts[porcupine.Unknown] {
		d.t.Error("too few duels were decided")
	}
}

func TestTheCheckOfOrderCanFail(t *testing.T) {
	for name, c := range map[string]struct {
		steps []step // by one client, in order
		want  porcupine.CheckResult
	}{
		"in order":                 {[]step{call(1, 5, put, 1), call(2, 5, put, 2), call(3, 5, get, 2)}, porcupine.Ok},
		"puts change places":       {[]step{call(1, 5, put, 1), call(2, 5, put, 2), call(6, 7, get, 1)}, porcupine.Illegal},
		"a read overtakes a put":   {[]step{call(1, 5, put, 1), call(2, 5, get, absent)}, porcupine.Illegal},
		"a put overtakes a read":   {[]step{call(1, 5, get, 1), call(2, 5, put, 1)}, porcupine.Illegal},
		"an unknown put is late":   {[]step{call(1, 5, put, 1).came(unknown), call(2, 5, put, 2), call(6, 7, get, 1)}, porcupine.Ok},
		"an unknown put is early":  {[]step{call(1, 5, get, 1), call(2, 5, put, 1).came(unknown)}, porcupine.Illegal},
		"it expires":               {[]step{call(1, 2, put, 1).lasting(3), call(3, 4, get, 1), call(6, 7, get, absent)}, porcupine.Ok},
		"it expires early":         {[]step{call(1, 2, put, 1).lasting(9), call(3, 4, get, absent)}, porcupine.Illegal},
		"it is seen too late":      {[]step{call(1, 2, put, 1).lasting(1), call(4, 5, get, 1)}, porcupine.Illegal},
		"a renewal is disregarded": {[]step{call(1, 2, put, 1).lasting(4), call(2, 3, renew, 0).provided(present), call(7, 8, get, absent)}, porcupine.Illegal},
	} {
		var moves []move
		for i, s := range c.steps {
			moves = append(moves, move{step: s, id: int64(i + 1)})
		}
		if got := checkMoves(moves); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
