package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A quorum may be a small part of the cluster: the default space can list one region, and a machine can run many servers.
// So the time that a quorum proposes must also be borne out by the rest, of which each machine has one clock.

// Site is where a server runs.
type Site struct {
	Region  string
	Machine uint32 // zero if unknown, which counts as a machine of its own
}

// Sites has every server that has a seat or is running, as far as they are known.
type Sites map[quorum.ServerID]Site

// At completes new Voters. Without it, they are one region, and each has a machine of its own.
func (v *Voters) At(sites Sites) *Voters {
	v.sites = sites
	return v
}

// everyone lists the servers that have a say in bearsOut.
func (v *Voters) everyone() quorum.Set {
	all := slices.AppendSeq(slices.Clone(v.everySpace().members), maps.Keys(v.sites))
	slices.Sort(all)
	return slices.Compact(all)
}

// machine is the servers that share a clock.
type machine struct {
	seated, running bool
	lead            int // of those that say yes over those that say no
}

// machines groups the servers, of which says has those that are heard.
func (v *Voters) machines(says map[quorum.ServerID]bool) map[machineID]machine {
	machines := map[machineID]machine{}
	for _, id := range v.everyone() {
		key := machineID{Site: v.sites[id]}
		if key.Machine == 0 || plant.Bug == "each server of a machine is a clock" {
			key.server = id
		}
		yes, heard := says[id]
		m, seated := machines[key], v.everySpace().seats(id)
		if m.seated, m.running = m.seated || seated, m.running || heard || !seated; yes {
			m.lead++
		} else if heard {
			m.lead--
		}
		machines[key] = m
	}
	return machines
}

type machineID struct {
	Site
	server quorum.ServerID
}

// tally counts those that say yes, of all.
type tally struct{ yes, all int }

func (t tally) with(yes bool) tally {
	if yes {
		t.yes++
	}
	return tally{t.yes, t.all + 1}
}

func (t tally) most() bool { return 2*t.yes > t.all }
func (t tally) half() bool { return 2*t.yes >= t.all }

// bearsOut reports whether most of the regions that have shards say yes, each by most of its machines that have any.
// Halves will do if that is most of those machines, or half of them with most of the servers. So two regions can do without the smaller.
// One that isn't heard says no. And half of the machines that run must say yes, with a shard or without.
func (v *Voters) bearsOut(says map[quorum.ServerID]bool) bool {
	if v == nil || plant.Bug == "the default space alone sets the time" {
		return true
	}
	if plant.Bug == "lags add up" || plant.Bug == "a lone clock is a quorum" || plant.Bug == "one heir's wall clock is a quorum" { // those remove the checks that come before this one
		return true
	}
	var servers, seated, running, byMost, byHalf tally
	for _, id := range v.everySpace().members {
		servers = servers.with(says[id])
	}
	regions := map[string]tally{}
	for id, m := range v.machines(says) {
		if m.seated {
			seated, regions[id.Region] = seated.with(m.lead > 0), regions[id.Region].with(m.lead > 0)
		}
		if m.running {
			running = running.with(m.lead > 0)
		}
	}
	for _, machines := range regions {
		byMost, byHalf = byMost.with(machines.most()), byHalf.with(machines.half())
	}
	mostMachines := seated.most() || seated.half() && servers.most()
	return (byMost.most() || byHalf.half() && mostMachines) && (running.half() || plant.Bug == "relays deny no time")
}

// borneOut is bearsOut for the clocks that this one hears. A cluster that has never had the time has dated nothing, and needs only a quorum.
func (c *Clock) borneOut(yes func(peer) bool) bool {
	says := map[quorum.ServerID]bool{}
	for id, p := range c.everyClock() {
		says[id] = yes(p)
	}
	return c.lowerBound <= 0 || c.voters.bearsOut(says)
}

// wallsDeny reports whether some wall clock differs from a time, and too few bear it out.
func (c *Clock) wallsDeny(offset time.Duration) bool {
	return c.hearsDissent(offset) && !c.borneOut(func(p peer) bool { return p.wall.within(offset, Tolerance) })
}

func (c *Clock) hearsDissent(offset time.Duration) bool {
	for _, w := range c.walls() {
		if !w.within(offset, Tolerance) {
			return true
		}
	}
	return false
}
