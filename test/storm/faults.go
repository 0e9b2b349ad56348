//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A fault returns once it has been undone.
type fault func(c *chaos, r *rand.Rand)

var faults = map[string]fault{
	"kill": (*chaos).crash, "reboot": (*chaos).reboot, "pause": (*chaos).pause, "restart": (*chaos).restart,
	"power": (*chaos).power, "wipe": (*chaos).wipe, "replace": (*chaos).replace, "rollout": (*chaos).rollout,
	"cut": (*chaos).cut, "flap": (*chaos).flap, "slowdisk": (*chaos).slowDisk, "clock": (*chaos).wrongClock, "copies": (*chaos).copies,
	"strand": (*chaos).strand, "sever": (*chaos).sever,
}

// No seed's plan has these: -plan names them.
var aimedFaults = map[string]fault{"lag": (*chaos).lag, "zone": (*chaos).loseZone, "island": (*chaos).island, "move": (*chaos).moveHome,
	"ban": (*chaos).ban, "surge": (*chaos).surge}

// Each of these cuts leaves every shard a majority. Regions a, b and c are 10.77.1, 10.77.2 and 10.77.3.
var lasting = map[string]string{
	"a-c":     "ip saddr . ip daddr { 10.77.1.0/24 . 10.77.3.0/24, 10.77.3.0/24 . 10.77.1.0/24 } drop;",
	"a-b":     "ip saddr . ip daddr { 10.77.1.0/24 . 10.77.2.0/24, 10.77.2.0/24 . 10.77.1.0/24 } drop;",
	"a-c TCP": "ip saddr 10.77.1.0/24 ip daddr 10.77.3.0/24 meta l4proto tcp drop;",
	"a-c UDP": "ip saddr 10.77.1.0/24 ip daddr 10.77.3.0/24 meta l4proto udp drop;",
	"into c":  "ip saddr != 10.77.3.0/24 ip daddr 10.77.3.0/24 tcp flags & (syn|ack) == syn drop;",
}

type chaos struct {
	*cluster
	load                 *load
	tables, backupsBegun atomic.Int32
	losses               chan struct{} // a slot for each disk that may be lost before the copies are complete again
	skewed               chan struct{} // a slot for each clock that may be wrong
}

// storm makes faults until calmAt, and returns when all are undone.
func (c *cluster) storm(r *rand.Rand, l *load) {
	ch := &chaos{cluster: c, load: l, losses: make(chan struct{}, c.Copies/2), skewed: make(chan struct{}, c.Clocks)}
	if slices.Contains(c.Faults, "copies") {
		ch.losses = make(chan struct{}, 1)
	}
	shell("nft 'table bridge lasting { chain c { type filter hook forward priority 0; meta protocol ip numgen random mod 100 < %d drop; %s }; }'", c.Loss, lasting[c.Lasting])
	time.AfterFunc(time.Until(c.calmAt), func() { shell("nft delete table bridge lasting") })
	var running sync.WaitGroup
	slots := make(chan struct{}, c.Overlap)
	for ; time.Now().Before(c.calmAt); time.Sleep(between(r, 100, 1500)) {
		name, own := pick(r, c.Faults), rand.New(rand.NewPCG(r.Uint64(), 0))
		if take(slots) {
			running.Go(func() {
				if name == "backup" {
					ch.backUp()
				} else if f := diskFaults[name]; f != nil {
					f(ch, own)
				} else if f := aimedFaults[name]; f != nil {
					f(ch, own)
				} else {
					faults[name](ch, own)
				}
				if c.Overlap == 1 && c.Lasting == "" {
					await(*patience, c.settled)
					if name == "reboot" || name == "wipe" || name == "replace" {
						time.Sleep(5 * time.Second) // for so long, a server with no vote file counts as missing
					}
				}
				<-slots
			})
		}
	}
	running.Wait()
}

func take(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// during notes a fault, and lets it last for a time that is mostly short, and sometimes long enough to be taken for a death.
func (c *chaos) during(r *rand.Rand, name, format string, args ...any) {
	d := between(r, 0, 2500)
	if r.IntN(3) == 0 {
		d = between(r, 2500, 1000*c.Longest)
	}
	d = min(max(d, time.Duration(c.Shortest)*time.Second), time.Until(c.calmAt))
	c.strike(name, format+" for %v", append(args, d.Round(time.Millisecond))...)
	time.Sleep(d)
}

func (c *chaos) strike(name, format string, args ...any) {
	c.count("fault: "+name, 1)
	c.note(name+": "+format, args...)
}

func (c *chaos) crash(r *rand.Rand) {
	s := pick(r, c.all())
	c.kill(s)
	c.during(r, "kill", "%s", s.name)
	c.release(s)
}

// reboot is a death that sends no reset, and that loses the vote file.
func (c *chaos) reboot(r *rand.Rand) {
	s := pick(r, c.all())
	heal := c.block([]rule{{s.machine, "drop"}}, "output")
	c.unplug(s)
	c.during(r, "reboot", "%s", s.name)
	os.RemoveAll(s.dir + "/run")
	heal()
	c.release(s)
}

func (c *chaos) pause(r *rand.Rand) {
	s := pick(r, c.all())
	c.signal(s, syscall.SIGSTOP)
	c.during(r, "pause", "%s", s.name)
	c.signal(s, syscall.SIGCONT)
}

func (c *chaos) restart(r *rand.Rand) {
	s := pick(r, c.all())
	c.strike("restart", "%s", s.name)
	c.ask(s, syscall.SIGUSR1)
	time.Sleep(3 * time.Second)
}

// power kills every server at once, and starts them in any order. Without volumes, the page cache survives that.
func (c *chaos) power(r *rand.Rand) {
	all, reboot := c.all(), r.IntN(2) == 0 || c.Volumes
	c.strike("power", "all servers; vote files lost: %v", reboot)
	if c.Volumes && r.IntN(2) == 0 { // so that more is unsynced
		delay := between(r, 20, 300)
		parallel(all, func(s *server) { c.syncIn(s, delay) })
		time.Sleep(between(r, 300, 900))
	}
	c.unplug(all...)
	gap := pick(r, []int{10, 300, 1500})
	for _, i := range r.Perm(len(all)) {
		if time.Sleep(between(r, 5, gap)); reboot {
			os.RemoveAll(all[i].dir + "/run")
		}
		c.release(all[i])
	}
}

// claim marks a server as leaving, unless it already is.
func (c *cluster) claim(s *server) (ok bool) {
	c.locked(func() { ok, s.draining = !s.draining, true })
	return ok
}

func (c *chaos) wipe(r *rand.Rand) {
	s := pick(r, c.all())
	id := c.status(s).Self.ID
	if id == "" || !take(c.losses) {
		return
	}
	if !c.claim(s) {
		<-c.losses
		return
	}
	c.strike("wipe", "%s (%s)", s.name, id)
	c.locked(func() { s.doomed = true })
	c.kill(s)
	<-s.gone
	time.Sleep(between(r, 0, 4000))
	c.add(s.region, r.IntN(2) == 0)
	go func() {
		if await(time.Until(c.calmAt), func() bool { return c.forgotten(id) }) {
			<-c.losses
		}
	}()
}

func (c *chaos) replace(r *rand.Rand) { c.swap(pick(r, c.all()), between(r, 0, 3000), r.IntN(3) == 0) }

// swap drains a server and wipes it the moment that it exits 0. Its successor starts so late.
func (c *chaos) swap(s *server, late time.Duration, oldAddress bool) {
	if c.claim(s) {
		c.strike("replace", "%s", s.name)
		var joining sync.WaitGroup
		joining.Go(func() { time.Sleep(late); c.add(s.region, oldAddress) })
		c.drain(s)
		joining.Wait()
	}
}

// rollout replaces every server, without waiting for one before the next.
func (c *chaos) rollout(r *rand.Rand) {
	var swaps sync.WaitGroup
	gap := pick(r, []int{100, 1000, 3000})
	for _, s := range c.all() {
		if late, old := between(r, 0, 1000), r.IntN(3) == 0; len(c.all()) < 2*c.Servers {
			swaps.Go(func() { c.swap(s, late, old) })
			time.Sleep(between(r, 0, gap))
		}
	}
	swaps.Wait()
}

type rule struct {
	at   *machine
	text string
}

// block puts nftables rules into machines' namespaces.
func (c *chaos) block(rules []rule, hook string) (heal func()) {
	table := fmt.Sprint("table inet cut", c.tables.Add(1))
	each := func(script func(rule) string) {
		var all sync.WaitGroup
		for _, r := range rules {
			nft := r.at.command("nft", "-f", "-")
			nft.Stdin = strings.NewReader(script(r))
			all.Go(func() { must(nft) })
		}
		all.Wait()
	}
	each(func(r rule) string {
		return fmt.Sprintf("%s { chain c { type filter hook %s priority 0; %s; }; }\n", table, hook, r.text)
	})
	return func() { each(func(rule) string { return "delete " + table + "\n" }) }
}

// What a cut does to the packets that cross it.
var cuts = [][2]string{
	{"all", "drop"}, {"all", "drop"}, {"all", "drop"}, {"UDP", "meta l4proto udp drop"}, {"TCP", "meta l4proto tcp drop"},
	{"new connections", "tcp flags & (syn|ack) == syn drop"}, {"resets", "meta l4proto tcp reject with tcp reset"},
	{"refusals", "meta l4proto { tcp, udp } reject"}, {"large packets", "meta length > 1000 drop"}, {"a fifth", "numgen random mod 5 == 0 drop"},
}

// plan chooses two sets of servers to keep apart. Any others reach both, and so do clients.
func (c *chaos) plan(r *rand.Rand) (rules []rule, kind, text string) {
	all := c.all()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	in := func(region string, want bool) []*server {
		return slices.DeleteFunc(slices.Clone(all), func(s *server) bool { return (s.region == region) != want })
	}
	i, k := r.IntN(3), 1+r.IntN(len(all)-1)
	sides := pick(r, [][2][]*server{
		{all[:1], all[1:]}, {all[:k], all[k:]}, {in(regions[i], true), in(regions[i], false)},
		{in(regions[i], true), in(regions[(i+1)%3], true)}, {all[:1], all[k:]}, // partial
	})
	how, both := pick(r, cuts), r.IntN(3) > 0
	if c.Overlap == 1 {
		sides = [2][]*server{all[:1], all[pick(r, []int{1, k}):]}
	} else if r.IntN(8) == 0 {
		sides, both = [2][]*server{all, all}, false
	}
	if r.IntN(2) == 0 {
		sides[0], sides[1] = sides[1], sides[0]
	}
	var names [2][]string
	for side, from := range sides {
		var ips []string
		for _, s := range from {
			ips, names[side] = append(ips, s.ip), append(names[side], s.name)
		}
		for _, to := range sides[1-side] {
			if len(ips) > 0 && (side == 0 || both) {
				rules = append(rules, rule{to.machine, "ip saddr { " + strings.Join(ips, ", ") + " } " + how[1]})
			}
		}
	}
	return rules, how[0], fmt.Sprint(names[0], map[bool]string{true: " <-> ", false: " -> "}[both], names[1])
}

func (c *chaos) cut(r *rand.Rand) {
	rules, kind, text := c.plan(r)
	heal := c.block(rules, "input")
	c.during(r, "cut "+kind, "%s", text)
	heal()
}

func (c *chaos) flap(r *rand.Rand) {
	rules, kind, text := c.plan(r)
	c.strike("flap", "%s %s", kind, text)
	for n := 3 + r.IntN(6); n > 0 && time.Now().Before(c.calmAt); n-- {
		heal := c.block(rules, "input")
		time.Sleep(between(r, 300, 2000))
		heal()
		time.Sleep(between(r, 100, 1200))
	}
	c.note("flap is over: %s", text)
}

func (c *chaos) slowDisk(r *rand.Rand) {
	s, delay := pick(r, c.all()), between(r, 20, 900)
	c.admin(s, http.MethodPost, "/debug/slow-disk?sync="+delay.String())
	c.during(r, "slowdisk", "%s syncs in %v", s.name, delay)
	c.locked(func() { s.holds++ }) // a process that has been restarted meanwhile answers or is down
	await(*patience, func() (down bool) {
		c.locked(func() { down = s.process == nil })
		return down || c.admin(s, http.MethodPost, "/debug/slow-disk?sync=0s") != nil
	})
	c.release(s)
}

// wrongClock restarts as many servers as the plan allows with one wrong time, and later with the right one.
func (c *chaos) wrongClock(r *rand.Rand) {
	wrong := pick(r, []time.Duration{2 * time.Second, 15 * time.Second, time.Hour, 240 * time.Hour, -15 * time.Second, -time.Hour})
	var chosen []*server
	var names []string
	all, most := c.all(), 1+r.IntN(max(c.Clocks, 1))
	for _, i := range r.Perm(len(all)) {
		if len(chosen) < most && take(c.skewed) {
			chosen, names = append(chosen, all[i]), append(names, all[i].name)
		}
	}
	set := func(d time.Duration) {
		for _, s := range chosen {
			c.locked(func() { s.clock = d })
			c.signal(s, syscall.SIGKILL)
			time.Sleep(between(r, 0, 700))
		}
	}
	if len(chosen) > 0 {
		set(wrong)
		time.Sleep(3 * time.Second)
		c.during(r, "clock", "%v have been out by %v for 3 s, and stay so", names, wrong)
		set(0)
	}
	for range chosen {
		<-c.skewed
	}
}

func (c *chaos) copies(r *rand.Rand) {
	n := pick(r, []string{"3", "5"})
	c.strike("copies", "%s: %v", n, c.cli("replicas", n).Run())
	time.Sleep(3 * time.Second)
}
