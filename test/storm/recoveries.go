//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// ruin loses a majority again and again under load, and plays the operator. lineage.go says what may be lost with it.
type ruin struct {
	*chaos
	dice    *rand.Rand
	givenUp []*server // are down, and have their disks
	losses  losses
	next    loss
}

func (r *run) playRecoveries(dice *rand.Rand) {
	c := startCluster(r)
	defer c.stop()
	watching, unwatch := context.WithCancel(context.Background())
	defer unwatch()
	l := &load{cluster: c, watching: watching}
	for i, region := range regions {
		l.natives = append(l.natives, c.dial("ordered", region), c.dial("routed", region, client.WithRouting(), client.WithCache(1<<20)))
		if *drivers != "" {
			l.headsets = append(l.headsets, l.startHeadset(languages[(i+int(r.Seed))%3], region, timeout))
		}
	}
	for r.Transactions && len(l.ledgers) < 9 {
		l.openLedger()
	}
	diaries := l.keepDiaries(map[bool]string{false: "default", true: homeSpace}[r.Survive != ""])
	u := &ruin{chaos: &chaos{cluster: c, load: l}, dice: dice}
	for i := 0; i < r.Recoveries && !r.isBroken("heals") && !r.isBroken("drain"); i++ {
		if r.Survive != "" {
			u.razeHome()
		} else {
			u.loseMajority(i > 0 && dice.IntN(5) == 0)
		}
	}
	u.rest()
	l.stopped.Store(true)
	l.workers.Wait()
	last := c.dial("last", "b")
	parallel(l.ledgers, func(g *ledger) { g.judge(last, u.losses) })
	for i, calls := range diaries {
		r.count("diary", len(calls))
		for _, flaw := range u.losses.checkDiary(calls) {
			r.broken("diary", "diary/%d: %s", i, flaw)
		}
	}
}

func (u *ruin) where(holds func(*server) bool) (some []*server) {
	u.locked(func() { some = slices.DeleteFunc(slices.Clone(u.servers), func(s *server) bool { return !holds(s) }) })
	return some
}

func (u *ruin) in(region string) []*server {
	return u.where(func(s *server) bool { return s.region == region && !s.draining })
}

// refill starts the servers that are missing, and ends the drains that were begun.
func (u *ruin) refill() {
	for _, region := range regions {
		for len(u.in(region)) < u.Servers/len(regions) {
			u.add(region, false)
		}
	}
	parallel(u.where(func(s *server) bool { return s.draining }), u.drain)
}

// rest returns once the cluster has its first size, has settled, and has every earlier write on every copy.
func (u *ruin) rest() {
	u.refill()
	for _, region := range regions {
		for len(u.in(region)) > u.Servers/len(regions) && !u.isBroken("drain") && !u.isBroken("heals") {
			u.drain(pick(u.dice, u.in(region)))
		}
	}
	if u.count("heals", 1); !u.isBroken("heals") && !await(*patience, u.settled) {
		u.broken("heals", "not settled after a recovery: %s", u.explain())
	}
	time.Sleep(between(u.dice, 1000, pick(u.dice, []int{2000, 2000, 14000})))
	u.next = loss{kept: u.now(), onlyUnsure: u.Survive == "region"}
	time.Sleep(2 * time.Second)
}

// shelve kills a server, and takes it off the list until it is fetched.
func (u *ruin) shelve(s *server) {
	u.kill(s)
	u.locked(func() { u.servers = slices.DeleteFunc(u.servers, func(o *server) bool { return o == s }); u.publish() })
}

func (u *ruin) fetch(s *server, rebooted bool) {
	if u.note("%s starts; rebooted: %v", s.name, rebooted); rebooted {
		os.RemoveAll(s.dir + "/run")
	}
	u.locked(func() { u.servers = append(u.servers, s); u.publish() })
	u.release(s)
}

// loseMajority kills as many servers as a shard's majority. In haste, it doesn't wait for the last recovery's copies.
func (u *ruin) loseMajority(haste bool) {
	r := u.dice
	if haste {
		u.refill()
		time.Sleep(between(r, 500, 4000))
		u.next = loss{}
	} else {
		u.rest()
	}
	all := u.all()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	survivor, victims := all[0], all[1:2+u.Copies/2]
	lag := pick(r, []string{"in step", "down", "down", "catching up"})
	if lag != "in step" {
		u.shelve(survivor)
		u.next.parted = u.now()
		u.load.lagging.Store(true)
		time.Sleep(between(r, 500, 3000))
	}
	if lag == "catching up" {
		u.fetch(survivor, false)
		time.Sleep(between(r, 200, 1500))
	}
	parallel(victims, u.shelve)
	u.load.lagging.Store(false)
	u.strike("lost majority", "%s and %s; %s is %s; haste: %v", victims[0].name, victims[1].name, survivor.name, lag, haste)
	if parallel(victims[1:], u.destroy); lag == "down" {
		u.fetch(survivor, r.IntN(3) == 0)
	}
	u.add(victims[1].region, false)
	u.meddle(survivor)

	// A second victim would make a majority with this one, and they would serve their old shards, as the conditions warn.
	returner := victims[0]
	switch {
	case slices.Contains(u.all(), survivor) && !haste && r.IntN(4) == 0:
		u.fetch(returner, true)
		if u.forgetTheDead() {
			return
		}
		u.recover(nil)
	case !u.recover(func() bool {
		returns := r.IntN(2) == 0
		if returns {
			u.fetch(returner, false)
			time.Sleep(between(r, 3000, 6000))
		}
		return returns
	}):
		u.givenUp = append(u.givenUp, returner)
	}
}

// meddle is what goes on while the operator decides. Servers that were given up start again, and any copy may be drained into an orphan.
func (u *ruin) meddle(survivor *server) {
	r := u.dice
	steps := []func(){
		func() { u.handOn(survivor) },
		func() { u.handOn(pick(r, u.all())) },
		func() { u.signal(pick(r, u.all()), syscall.SIGKILL) },
	}
	if r.IntN(3) > 0 { // or else they pile up
		for _, s := range u.givenUp {
			steps = append(steps, func() { u.bringBack(s) }, func() { u.bringBack(s); u.handOn(s) })
		}
	}
	for _, i := range r.Perm(len(steps)) {
		if r.IntN(2) == 0 {
			steps[i]()
			time.Sleep(between(r, 0, 1000))
		}
	}
}

func (u *ruin) bringBack(s *server) {
	i := slices.Index(u.givenUp, s)
	if i < 0 {
		return
	}
	u.givenUp = slices.Delete(u.givenUp, i, i+1)
	damaged := u.dice.IntN(3) == 0
	if files, _ := filepath.Glob(s.dir + "/data/theseus.db/*.log"); damaged && len(files) > 0 {
		flipBits(u.dice, pick(u.dice, files))
	}
	u.strike("return", "%s; damaged: %v", s.name, damaged)
	u.fetch(s, u.dice.IntN(2) == 0)
}

// handOn drains a server beside lost shards, and destroys it once it has logged that its data is safe. It may never say so, and then stays.
func (u *ruin) handOn(s *server) {
	if !slices.Contains(u.all(), s) || !u.claim(s) {
		return
	}
	if len(u.all()) < 3 {
		u.add(s.region, false)
	}
	name := filepath.Join(u.dir, s.name+".log")
	before, _ := os.ReadFile(name)
	if await(12*time.Second, func() bool {
		u.ask(s, syscall.SIGTERM)
		log, _ := os.ReadFile(name)
		return !slices.Contains(u.all(), s) || strings.Contains(string(log[len(before):]), "survives this one")
	}) {
		u.strike("handoff", "%s", s.name)
		u.destroy(s)
	}
}

// razeHome destroys every server of the home with its disk, and follows "A home is dark" in docs/runbook.md.
func (u *ruin) razeHome() {
	u.rest()
	r, spaces := u.dice, u.status(u.all()[0]).Spaces
	if len(spaces) == 0 {
		return
	}
	home, cut := spaces[0].Home, r.IntN(2) == 0
	if cut { // so that the home has writes that no far copy has
		var rules []rule
		for _, s := range u.in(home) {
			rules = append(rules, rule{s.machine, fmt.Sprintf("ip daddr != { 10.77.%d.0/24, %s } drop", 1+slices.Index(regions, home), checkerIP)})
		}
		defer u.block(rules, "output")()
		time.Sleep(between(r, 200, 3000))
	}
	parallel(u.in(home), u.destroy)
	u.strike("razed home", "%s; cut off first: %v", home, cut)
	u.recover(nil)
	u.refill()
	u.moveHome(r)
}

// recover accepts the loss of the dead servers, and then parts of transactions if it must. In between it calls
// heldBack, and returns what that did. Only the places that the command has named are no longer judged.
func (u *ruin) recover(heldBack func() bool) (did bool) {
	u.next.start = u.now()
	var flags []string
	if !await(*patience, func() bool {
		dead, stopped := u.dead()
		if !stopped || len(dead) == 0 {
			return !stopped
		}
		began := u.now()
		done := u.giveUp(strings.Join(dead, ","), flags...)
		for _, g := range u.load.ledgers {
			if g.isOpen() && strings.Contains(fmt.Sprint(done.Partial), strings.Trim(g.place, "{}")) {
				g.with(func() { g.closedAt = began })
				u.count("places released in part", 1)
				u.load.openLedger()
			}
		}
		if len(done.HeldBack) > 0 && flags == nil {
			did, flags = heldBack != nil && heldBack(), []string{acceptParts}
		}
		time.Sleep(time.Second)
		return false
	}) {
		u.broken("heals", "no recovery has restarted every shard: %s", u.explain())
	}
	u.next.end = u.now()
	u.note("%+v", u.next)
	u.losses = append(u.losses, u.next)
	return did
}
