package outside

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
)

var (
	first     = flag.Uint64("first", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run; seed 0 has every kind of fault, and the others dwell on a few")
	duration  = flag.Duration("for", 15*time.Second, "how long each run's faults or load go on")
	waitLimit = flag.Duration("patience", 90*time.Second, "how long anything that is promised to happen may take")
	cargo     = flag.Int("cargo", 400, "how many objects of 1 to 64 KB the load keeps")
	binary    = flag.String("binary", "", "the theseus to test (default: build it)")
	long      = flag.Bool("long", false, "also check rotation, limits and recovery")
	scripted  = flag.Bool("typescript", false, "make a quarter of a local load TypeScript clients; needs Node")
	csharp    = flag.Bool("csharp", false, "likewise for C# clients; needs Mono")
	builtSDK  = flag.String("sdk", "", "for -typescript: a built copy of sdk/typescript (default: build it in place)")
	shippedGC = flag.Bool("shipped-gc", false, "keep tombstones as long as in production, where the tests drop them at once")
	older     = flag.String("from", "", "for TestUpgrade: an older theseus")
	beside    = flag.Bool("beside", false, "for TestUpgrade: the older one can run beside the one under test")

	addr      = flag.String("addr", "", "for TestRemote: a running cluster's stable name")
	respAddrs = flag.String("resp", "", "for TestRemote: Redis frontends, separated by commas")
	ca        = flag.String("ca", "", "for TestRemote: the cluster's ca.pem")
	tokenFile = flag.String("token-file", "", "for TestRemote: an administrator's token")
	skewed    = flag.Bool("wrong-clocks", false, "for TestRemote: let objects expire early or late")
	gentle    = flag.Bool("no-failures", false, "for TestRemote: the faults are within promise 5, so no call of the Go client may fail")
)

type silence struct{}

func (silence) Printf(context.Context, string, ...any) {}

// builds is a folder for the programs that the tests build.
var builds string

func TestMain(m *testing.M) {
	flag.Parse()
	redis.SetLogger(silence{})
	var err error
	if builds, err = os.MkdirTemp("", "theseus-outside-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(builds)
	if *binary == "" {
		*binary = filepath.Join(builds, "theseus")
		if err := build(".", "go", "build", "-o", *binary, "../../cmd/theseus"); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// evidence returns a folder that is kept if the test fails.
func evidence(t *testing.T) string {
	dir, err := os.MkdirTemp("", "theseus-outside-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record, and any logs and disks, are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

func (l *load) finishInto(dir string) {
	if l.finish(); l.t.Failed() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err := l.save(filepath.Join(dir, "record")); err != nil {
			l.t.Error(err)
		}
	}
}

// eachSeed draws a cluster's shape. A seed fixes that and the draws of faults, but not how they interleave.
func eachSeed(t *testing.T, run func(*testing.T, *rand.Rand, shape)) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			sh := shape{seed: seed, replicas: 3, shards: 2 << r.IntN(3), secure: seed%2 == 0,
				rtt: []string{"a-b=1,b-c=1,a-c=1", "a-b=4,b-c=8,a-c=12", "a-b=40,b-c=80,a-c=120"}[r.IntN(3)]}
			if seed%3 == 0 && seed != 0 {
				sh.replicas = 5
			}
			sh.servers = sh.replicas + r.IntN(4)
			run(t, r, sh)
		})
	}
}

func needLong(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		l := startLoad(t, c.site)
		l.startAtomics()
		l.watchPlaces()
		storm := newChaos(c, l)
		mix := faults // the default run leaves nothing out
		if sh.seed != 0 {
			mix = weighted(r)
		}
		segments := c.watchSegments()
		storm.run(r, mix, *duration)
		storm.counts["segments seen"] = segments()
		storm.finish(l)
	})
}

func TestRemote(t *testing.T) {
	if *addr == "" {
		t.Skip("needs -addr")
	}
	var addresses atomic.Pointer[[]string]
	s := &site{target: *addr, ca: *ca, tokenFile: *tokenFile, http: func() []string { return *addresses.Load() },
		resp: func() []string { return strings.Fields(strings.ReplaceAll(*respAddrs, ",", " ")) }}
	if err := s.login(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), *waitLimit)
	defer cancel()
	scout, err := s.dial(ctx)
	if err != nil {
		t.Fatal(err)
	}
	defer scout.Close()
	status, err := scout.Status(ctx)
	if err != nil || status.Cluster == "" {
		t.Fatalf("no cluster there: %v", err)
	}
	for _, row := range status.Servers {
		if row.Region != "" && !slices.Contains(s.regions, row.Region) {
			s.regions = append(s.regions, row.Region)
		}
	}
	addresses.Store(httpAddresses(status))

	s.wrongClocks = *skewed
	if *gentle {
		s.timeout = generous
	}
	dir := evidence(t)
	l := startLoad(t, s)
	l.startAtomics()
	l.watchPlaces()
	players := l.players(nil)
	duels, owners := l.startDuels(players), l.startOwners(players)
	l.writeEverySize()
	for l.now() < *duration && rest(t.Context(), time.Second) {
		if status, err := scout.Status(t.Context()); err == nil && len(*httpAddresses(status)) > 0 {
			addresses.Store(httpAddresses(status))
		}
	}
	if *gentle {
		l.halt()
		l.checkNoneFailed(0, func(o op) bool { return o.deadline != 0 })
	}
	l.finishInto(dir)
	if !s.wrongClocks {
		duels.check()
	}
	owners.check()
}

func httpAddresses(status client.Status) *[]string {
	var addresses []string
	for _, row := range status.Servers {
		if row.HTTP != "" {
			addresses = append(addresses, row.HTTP)
		}
	}
	return &addresses
}
