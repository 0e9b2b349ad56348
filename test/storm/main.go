//go:build linux

// Command storm checks Theseus's promises from outside, with real network cuts. See README.md.
package main

import (
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	binary   = flag.String("binary", "", "the theseus program")
	earlier  = flag.String("from", "", "an earlier release's program, which the first servers run")
	guests   = flag.String("guests", "", "a folder with the TypeScript and C# drivers, which adds those clients, and HTTP writes with keys")
	out      = flag.String("out", "", "the folder for results")
	seed     = flag.Uint64("seed", 1, "chooses the cluster and the faults")
	duration = flag.Duration("for", 45*time.Second, "how long faults go on")
	patience = flag.Duration("patience", 100*time.Second, "how long the cluster may take to heal")
	override = flag.String("plan", "{}", `JSON that overrides part of the seed's plan, such as {"Faults":["cut"],"Copies":5}`)
	wide     = flag.Bool("wide", false, "give servers volumes, and vary the plan by the seed: see widen")
	again    = flag.Bool("again", false, "check the seed's saved record again, and run nothing")
	report   = flag.Bool("report", false, "print a verdict for each promise, from all results")
)

var regions = []string{"a", "b", "c"}

type plan struct {
	Seed                             uint64
	Copies, Servers, Shards, HotRate int
	Large                            bool // most values have up to 64 KB, so that logs are cleaned
	Eager                            bool // tombstones are collected within seconds
	Delays, TLS                      bool
	Notice                           time.Duration
	Faults                           []string // a name that is repeated comes more often
	Slower                           int      // than the full load. A quiet cluster has to notice things by itself.
	Loss                             int      // percent of the packets between servers, for as long as faults go on. TCP turns that into uneven delays.
	Lasting                          string   // a key of lasting: a cut that holds for as long as faults go on
	Shortest, Longest                int      // seconds that a fault may last
	FixedJoin                        bool     // --join lists the servers of the time when a server first started, and is no DNS name
	Overlap                          int      // faults at a time; with 1, no call of our clients may fail
	Clocks                           int      // how many may be wrong at once
	Zones                            int      // in each region, or zero for each server its own
	Survive                          string   // "zone" or "region" puts the load in a space with a home
	Transactions                     bool     // puts the load in a space with transactions, and adds banks to it
	Volumes                          bool     // a reboot or a power cut drops what wasn't synced
}

// mostClocksWrong lets objects expire at any time.
func (p plan) mostClocksWrong() bool { return p.Clocks > 0 && 2*p.Clocks >= p.Servers }

func newPlan(r *rand.Rand) plan {
	p := plan{Seed: *seed, Copies: pick(r, []int{3, 3, 5}), Servers: pick(r, []int{3, 6, 6, 9}), Shards: pick(r, []int{4, 16, 64}),
		HotRate: pick(r, []int{300, 2000}), Delays: r.IntN(4) > 0, TLS: r.IntN(4) == 0, Notice: pick(r, []time.Duration{10e9, 30e9}), Overlap: 2 + r.IntN(3)}
	if p.Longest, p.FixedJoin = 25, r.IntN(3) == 0; p.Copies == 5 {
		p.Servers = max(p.Servers, 6)
	}
	p.Slower, p.Loss = pick(r, []int{1, 1, 1, 30}), pick(r, []int{0, 0, 3, 10})
	if p.Large = r.IntN(4) == 0; p.Large {
		p.HotRate = 200
	}
	some := func(names ...string) (mix []string) {
		for _, name := range names {
			mix = append(mix, slices.Repeat([]string{name}, r.IntN(3))...)
		}
		return mix
	}
	switch *seed % 8 {
	case 0:
		p.Overlap, p.Loss, p.Faults = 1, 0, []string{"kill", "reboot", "pause", "restart", "wipe", "replace", "slowdisk", "cut", "cut"}
	case 1:
		p.Faults = append(some("flap", "replace", "wipe", "pause"), "cut", "cut", "cut")
	case 2:
		p.Faults = append(some("wipe", "kill", "cut", "power", "pause"), "replace", "replace", "rollout")
	case 3:
		p.Clocks, p.Faults = pick(r, []int{1, 2, 2, p.Servers}), append(some("power", "cut", "replace", "kill"), "clock", "clock")
	case 4:
		p.Overlap, p.Loss, p.Lasting, p.Faults = 1, 0, pick(r, slices.Sorted(maps.Keys(lasting))), []string{"replace"}
	case 5:
		p.Overlap, p.Loss, p.Longest, p.Delays = 5, 10, 5, true
		fallthrough
	default:
		p.Clocks, p.Faults = 1, append(some(slices.Sorted(maps.Keys(faults))...), "cut")
	}
	if p.Eager = r.IntN(2) == 0; p.Overlap > 1 {
		p.Faults = append(p.Faults, "backup")
	}
	if *seed%8 == 7 {
		p.Faults = append(p.Faults, slices.Sorted(maps.Keys(diskFaults))...)
	}
	if *wide {
		p.widen(r)
	}
	if err := json.Unmarshal([]byte(*override), &p); err != nil {
		panic(err)
	}
	return p
}

// widen gives each run of eight seeds one of four themes.
func (p *plan) widen(r *rand.Rand) {
	p.Volumes = true
	switch p.Seed / 8 % 4 {
	case 0:
		if p.Overlap > 1 {
			p.Faults = append(p.Faults, "power", "reboot")
		}
	case 1:
		p.Transactions, p.TLS = true, true
		p.Faults = append(p.Faults, "ban")
	case 2:
		p.Transactions, p.Slower, p.Overlap, p.Longest, p.Clocks, p.Lasting = p.Seed%2 == 1, 1, 2, 5, 0, ""
		p.Faults = []string{"power", "power", "reboot", "reboot", "slowdisk", "replace", "cut", pick(r, []string{"kill", "powerloss", "oldstay"})}
	case 3:
		p.Transactions, p.Survive = p.Seed%2 == 1, []string{"zone", "region"}[p.Seed/2%2]
		p.Zones, p.Servers, p.Copies, p.Shards, p.HotRate, p.Large = 3, 9, 3, 16, 300, false
		p.Overlap, p.Longest, p.Clocks, p.Lasting = 2, 12, 0, ""
		p.Faults = []string{"zone", "zone", "island", "island", "move", "replace", "power"}
	}
	if p.Transactions {
		p.HotRate, p.Large = 200, false
	}
}

// result is what is kept of every run.
type result struct {
	plan
	Counts map[string]int      // how much each check covered
	Broken map[string][]string // by check
}

type run struct {
	result
	dir           string
	began, calmAt time.Time
	notes         *os.File
	tls           *tls.Config
	token         string
	web           *http.Client
	recovered     atomic.Bool

	recording sync.Mutex
	ops       []*op
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) note(format string, args ...any) {
	fmt.Fprintf(r.notes, "%s %8.3f %s\n", time.Now().Format("15:04:05.000"), r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) with(f func())            { r.recording.Lock(); defer r.recording.Unlock(); f() }
func (r *run) record(ops ...*op)        { r.with(func() { r.ops = append(r.ops, ops...) }) }
func (r *run) count(what string, n int) { r.with(func() { r.Counts[what] += n }) }

func (r *run) broken(check, format string, args ...any) {
	r.with(func() { r.Broken[check] = append(r.Broken[check], fmt.Sprintf(format, args...)) })
}

func (r *run) isBroken(check string) (is bool) {
	r.with(func() { is = len(r.Broken[check]) > 0 })
	return is
}

func (r *run) keys() []string {
	keys := map[string]bool{}
	r.with(func() {
		for _, o := range r.ops {
			keys[o.Key] = true
		}
	})
	return slices.Sorted(maps.Keys(keys))
}

func (r *run) play(dice *rand.Rand) {
	r.calmAt = time.Now().Add(time.Hour)
	c := startCluster(r)
	defer c.stop()
	watching, unwatch := context.WithCancel(context.Background())
	defer unwatch()
	l := startLoad(watching, c)
	r.calmAt = time.Now().Add(*duration)
	operating, dismiss := context.WithCancel(context.Background())
	defer dismiss()
	go c.operate(operating)
	c.storm(dice, l)
	heals := func(after string) bool {
		r.note("waiting to settle after %s", after)
		if r.count("heals", 1); !r.isBroken("drain") && !await(*patience, c.settled) {
			r.broken("heals", "not settled %v after %s: %s", *patience, after, c.explain())
		}
		return !r.isBroken("heals") && !r.isBroken("drain")
	}
	healed := heals("the faults")
	dismiss() // the rest must heal by itself
	l.stopped.Store(true)
	l.workers.Wait()
	r.note("the load has stopped")
	if r.recovered.Load() {
		c.releasePlaces()
	}
	for _, b := range c.backups {
		c.readBackup(b)
	}
	if l.readBack(l.natives[2]); !healed {
		c.checkBanks(l.natives[2])
		return
	}
	c.checkShape()
	l.checkWatches()
	l.checkService()
	c.checkBans()
	if unwatch(); r.isBroken("resumes") {
		status, _ := c.cli("status").CombinedOutput()
		r.note("calls still fail, and the status is:\n%s", status)
	}

	// What was read must also be on the disks that are left after one more drain.
	last := &chaos{cluster: c}
	last.swap(pick(dice, c.all()), 0, false)
	if last.power(dice); heals("a last power cut") {
		l.readBack(c.dial("last", "b"))
		c.checkBans()
	}
	c.checkBanks(l.natives[2])
}

func main() {
	if flag.Parse(); *report {
		printReport()
		return
	}
	dice := rand.New(rand.NewPCG(*seed, 0))
	r := &run{result: result{newPlan(dice), map[string]int{}, map[string][]string{}}, dir: filepath.Join(*out, fmt.Sprint(*seed)), began: time.Now()}
	if *again {
		r.load()
	} else {
		os.RemoveAll(r.dir)
		os.MkdirAll(r.dir, 0o755)
		r.notes, _ = os.Create(r.dir + "/faults.txt")
		r.note("%+v", r.plan)
		r.play(dice)
	}
	r.check()

	text := fmt.Sprintf("%+v: %d ops in %.0f s\n", r.plan, len(r.ops), r.now().Seconds())
	for check, all := range r.Broken {
		text += fmt.Sprintf("  BROKEN %s, %d times: %s\n", check, len(all), strings.Join(all[:min(len(all), 2)], "\n  and "))
		r.Broken[check] = all[:min(len(all), 20)]
	}
	fmt.Print(text)
	summary, _ := json.MarshalIndent(r.result, "", " ")
	if !*again {
		os.WriteFile(r.dir+".json", summary, 0o644)
		if len(r.Broken) > 0 {
			r.save()
			os.RemoveAll(r.dir + "/creds")
		} else {
			os.RemoveAll(r.dir)
		}
	}
	if len(r.Broken) > 0 {
		os.Exit(1)
	}
}

// The record is lines of JSON: the plan, and then the ops.
func (r *run) save() {
	f, _ := os.Create(r.dir + "/record.jsonl.gz")
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	defer z.Close()
	lines := json.NewEncoder(z)
	lines.Encode(r.plan)
	for _, o := range r.ops {
		lines.Encode(o)
	}
}

func (r *run) load() {
	f, _ := os.Open(r.dir + "/record.jsonl.gz")
	z, err := gzip.NewReader(f)
	if err != nil {
		panic(err)
	}
	lines := json.NewDecoder(z)
	lines.Decode(&r.plan)
	for o := new(op); lines.Decode(o) == nil; o = new(op) {
		r.record(o)
	}
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, fromMS, toMS int) time.Duration {
	return time.Duration(fromMS+r.IntN(toMS-fromMS)) * time.Millisecond
}

func await(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func parallel[T any](all []T, f func(T)) {
	var running sync.WaitGroup
	slots := make(chan struct{}, 200)
	for _, each := range all {
		slots <- struct{}{}
		running.Go(func() { f(each); <-slots })
	}
	running.Wait()
}
