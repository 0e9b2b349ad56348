//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// destroy kills a server, and returns once its disk is gone.
func (c *cluster) destroy(s *server) {
	c.locked(func() { s.doomed = true })
	c.kill(s)
	<-s.gone
}

// dead returns the servers that hold shards and no longer exist, once all that do exist answer. It also reports whether some shard may refuse or wait.
func (c *cluster) dead() (ids []string, stopped bool) {
	var running []string
	for _, s := range c.all() {
		st := c.status(s)
		if st.Cluster == "" {
			return nil, true
		}
		running, stopped = append(running, st.Self.ID), stopped || len(st.Lost)+len(st.Waits) > 0
	}
	for _, s := range c.all() {
		for _, o := range c.status(s).Servers {
			if gone := !slices.Contains(running, o.ID); gone && o.Shards > 0 || o.Forgotten > 0 {
				ids, stopped = append(ids, o.ID), stopped || gone && o.State != "dead"
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), stopped
}

// forgetTheDead follows step 2 of "A rebooted server waits" in docs/runbook.md. It reports false if shards have lost their majority.
func (c *chaos) forgetTheDead() (enough bool) {
	enough = true
	if !await(max(time.Until(c.calmAt), 0)+*patience, func() bool {
		dead, stopped := c.dead()
		if stopped && len(dead) > 0 {
			cmd := c.cli(append([]string{"forget"}, dead...)...)
			out, err := cmd.CombinedOutput()
			if c.note("the operator forgets %v: %v: %s", dead, err, out); err == nil {
				c.count("forget", 1)
			}
			enough = cmd.ProcessState.ExitCode() != 8
			time.Sleep(time.Second)
		}
		return !stopped || !enough
	}) {
		c.broken("forget", "shards still wait: %s", c.explain())
	}
	return enough
}

// forget destroys a server while one or all of the others reboot, and ends their wait under load. No check allows for a loss.
func (c *chaos) forget(r *rand.Rand) {
	all := c.all()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	s, rebooting := all[0], all[1:pick(r, []int{2, len(all)})]
	id := c.status(s).Self.ID
	if id == "" || !take(c.losses) {
		return
	}
	if c.claim(s) {
		c.strike("forget", "%s (%s), while %d reboot", s.name, id, len(rebooting))
		c.kill(rebooting[0])
		time.Sleep(between(r, 0, 800)) // so that it misses writes that the destroyed one acknowledges
		parallel(rebooting[1:], c.kill)
		c.destroy(s)
		for _, o := range rebooting {
			os.RemoveAll(o.dir + "/run")
			c.release(o)
		}
		c.add(s.region, false)
		if !c.forgetTheDead() {
			c.broken("forget", "one destroyed disk has cost shards their majority: %s", c.explain())
		}
		if !await(time.Until(c.calmAt), func() bool { return c.forgotten(id) }) {
			return
		}
	}
	<-c.losses
}
