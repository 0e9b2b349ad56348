package everycall

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed")
	scenes    = flag.Uint64("scenes", 6, "how many seeds to play")
)

// Names under a scene's prefix.
const counter, rivals, logCounter, entries = "counter", "rival's", "appended", "log/"

const (
	callsInScene = 380
	patience     = time.Minute // only a call that hangs takes this long
	sequenced    = "sequenced"
	subject      = "ada"
)

var spaces = []string{"", "plain", sequenced}

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestEveryMethodIsDrawn(t *testing.T) {
	others := []string{
		"Close", "Connected", "LastServer", "Space", "Stats",
		// An operator's, which are in no order with the rest.
		"Clock", "ConfirmTime", "CreateSpace", "Drain", "Forget", "Init", "Inspect", "LatestVersion", "ListPageWithDeleted", "Lookup", "MoveSpace", "PutBack",
		"ForgetAndRevoke", "ForgetRevocations", "RestoreRevocations", "Revoke", "SaveRevocations",
		"RaiseVersions", "Recover", "RecoverSpaces", "Restart", "SetRegions", "SetReplicas", "Spaces", "Status", "StatusAt", "Unreadable",
	}
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		if _, drawn := kinds[method.Name]; !drawn && !slices.Contains(others, method.Name) {
			t.Errorf("%s is never drawn: add it to kinds, or to others if it shows no object", method.Name)
		}
	}
}

func TestEveryCallKeepsItsClientsOrder(t *testing.T) { playScenes(t, false) }

// The client may only own the objects that it owns, and only add to its counter.
func TestEveryCallKeepsItsOrderWithRightsByVerb(t *testing.T) { playScenes(t, true) }

func playScenes(t *testing.T, secure bool) {
	c := clustertest.Start(t, cluster.Options{Servers: 3, Shards: 4, Cores: 2, Secure: secure})
	rival := dial(t, c.Target(), c.Login()...)
	for _, name := range spaces[1:] {
		if _, err := rival.CreateSpace(within(t, patience), client.SpaceInfo{Name: name, Shards: 2, Transactions: name == sequenced}); err != nil {
			t.Fatal(err)
		}
	}
	var succeeded sync.Map
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*scenes; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := &scene{t: t, seed: seed, prefix: fmt.Sprintf("{%d}/", seed), ordered: seed%3 != 2, rival: rival, succeeded: &succeeded}
				if secure {
					s.login = c.Login(client.WithToken(s.token(c.Credentials())))
				}
				s.play(c.Target())
				if err := s.check(); err != nil {
					t.Error(err)
				}
				t.Logf("%d writes, and %d sightings", len(s.writes), len(s.sightings))
			})
		}
	})
	for method, k := range kinds {
		if _, ok := succeeded.Load(method); !ok && (secure || !k.credentials) {
			t.Errorf("%s never succeeded", method)
		}
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func dial(t *testing.T, target string, opts ...client.Option) *client.Client {
	db, err := client.Dial(within(t, patience), target, opts...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// scene is one client's calls on one place, in each of the spaces.
type scene struct {
	record
	t         *testing.T
	seed      uint64
	prefix    string
	ordered   bool
	rival     *client.Client
	login     []client.Option // none without credentials
	succeeded *sync.Map       // by method
	appended  atomic.Int64    // about the log's total
}

// names are those whose absence from a place or a listing is recorded.
func (s *scene) names() []string {
	return []string{s.prefix + "a", s.prefix + "b", s.prefix + counter, s.prefix + rivals, client.EntryName(s.prefix+entries, s.appended.Load())}
}

func (s *scene) token(dir string) string {
	const ample = 1 << 30
	token, err := credentials.Token(dir, auth.Grant{
		Subject: subject, Expires: time.Now().Add(24 * time.Hour), Spaces: append([]string{"default"}, spaces[1:]...),
		Read: []string{""}, WriteEach: []string{"{*}/a", "{*}/b", "{*}/" + entries}, AddEach: []string{"{*}/" + counter}, Own: []string{"owned/"},
		Limits: auth.Limits{HoldMs: ample, Connections: ample, Requests: ample, RequestsPerSecond: ample, Lists: ample},
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return token
}

func (s *scene) play(target string) {
	dice, net := rand.New(rand.NewPCG(s.seed, 0)), &network{seed: s.seed}
	opts := []client.Option{client.WithDialer(net.dial), client.WithCache(pick(dice, 0, 1<<20)), client.WithWarnings(func(string) {})}
	if dice.IntN(2) == 0 {
		opts = append(opts, client.WithRouting())
	}
	if !s.ordered {
		opts = append(opts, client.Unordered())
	}
	db := dial(s.t, target, append(opts, s.login...)...)
	playing, stop := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	for _, space := range spaces {
		writing.Go(func() { s.writeAsRival(playing, space) })
	}
	s.draw(db, dice)
	stop()
	writing.Wait()
	db.Close()
	net.links.Wait()
	for _, space := range spaces { // what is left, once the late requests have arrived
		c := &call{scene: s, ctx: within(s.t, patience), method: "the last read", space: space, db: s.rival.Space(space), span: span{made: s.now()}, asked: s.now()}
		if err := getPlace(c); err != nil {
			s.t.Error(err)
		}
	}
}

func (s *scene) writeAsRival(playing context.Context, space string) {
	db := s.rival.Space(space)
	for i := 0; playing.Err() == nil; i++ {
		w := write{object: object{space, s.prefix + rivals}, span: span{made: s.now()}, state: absent, byRival: true}
		if i%4 == 3 {
			w.err = db.Delete(s.t.Context(), w.name)
		} else {
			w.state = fmt.Sprint("rival ", i)
			_, w.err = db.Put(s.t.Context(), w.name, []byte(w.state))
		}
		w.ended = s.now()
		s.wrote(w)
		time.Sleep(30 * time.Millisecond)
	}
}

// draw makes the calls, and waits for them. An unordered client's writes are in order only if each is awaited, and none is unknown.
func (s *scene) draw(db *client.Client, dice *rand.Rand) {
	var methods []string
	for _, method := range slices.Sorted(maps.Keys(kinds)) {
		if s.login != nil || !kinds[method].credentials {
			methods = append(methods, slices.Repeat([]string{method}, kinds[method].weight)...)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	adds := map[string]int{}
	for range callsInScene {
		time.Sleep(time.Duration(dice.IntN(10)) * time.Millisecond)
		c := &call{scene: s, dice: rand.New(rand.NewPCG(dice.Uint64(), 0)), method: pick(dice, methods...), space: pick(dice, pick(dice, spaces...), sequenced)}
		k, limit := kinds[c.method], patience
		if c.inTurn = k.inTurn; k.transactions {
			c.space = sequenced
		}
		if n := adds[c.space]; c.method == "Add" && n < 62 {
			c.delta, adds[c.space] = 1<<n, n+1
		}
		if s.ordered && dice.IntN(4) == 0 {
			limit = time.Duration(dice.IntN(60)) * time.Millisecond
		}
		ctx, giveUp := context.WithCancel(within(s.t, patience))
		c.ctx, c.db, c.made, c.asked = ctx, db.Space(c.space), s.now(), s.now()
		defer time.AfterFunc(limit, giveUp).Stop() // a cancellation, since servers would drop a request at its deadline
		switch {
		case k.awaited || k.inTurn && !s.ordered:
			if err := c.make(limit); !s.ordered && errors.Is(err, client.ErrUnknown) {
				return
			}
		case k.inTurn:
			calls.Add(1)
			client.Go(ctx, func(ctx context.Context) {
				defer calls.Done()
				c.ctx = ctx
				_ = c.make(limit)
			})
		default:
			calls.Go(func() { _ = c.make(limit) })
		}
	}
	calls.Wait()
}

// make fails the test if the call hangs, or ends in a way that no fault explains.
func (c *call) make(limit time.Duration) error {
	err := kinds[c.method].run(c)
	expected := []error{client.ErrUnavailable, client.ErrUnknown, client.ErrConditionFailed, client.ErrNotFound, context.Canceled}
	switch {
	case err == nil:
		c.succeeded.Store(c.method, true)
	case limit == patience && c.ctx.Err() != nil, !slices.ContainsFunc(expected, func(kind error) bool { return errors.Is(err, kind) }):
		c.t.Errorf("%s %d in space %q: %v", c.method, c.made, c.space, err)
	}
	return err
}
