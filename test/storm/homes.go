//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

// With plan.Survive or plan.Transactions, the whole load is in this space. Its first home, if any, is region a. It is number 1 to Redis.
const homeSpace = "home"

func (p plan) space() string {
	if p.Survive == "" && !p.Transactions {
		return "default"
	}
	return homeSpace
}

// emptiestZone is where a region's next server starts. The caller holds c.mu.
func (c *cluster) emptiestZone(region string) string {
	if c.Zones == 0 {
		return ""
	}
	staying := map[string]int{}
	for _, s := range c.servers {
		if s.region == region && !s.draining {
			staying[s.zone]++
		}
	}
	return slices.MinFunc(names("z", c.Zones), func(a, b string) int { return staying[a] - staying[b] })
}

// loseZone is a power cut of one zone: its servers fall silent together, and later start on their disks.
func (c *chaos) loseZone(r *rand.Rand) {
	one := pick(r, c.all())
	lost := slices.DeleteFunc(c.all(), func(s *server) bool { return s.region != one.region || s.zone != one.zone })
	var rules []rule
	for _, s := range lost {
		rules = append(rules, rule{s.machine, "drop"})
	}
	heal := c.block(rules, "output")
	c.unplug(lost...)
	c.during(r, "zone", "%s of %s", one.zone, one.region)
	heal()
	parallel(lost, c.release)
}

// island cuts off the home, or else the region of the far copies.
func (c *chaos) island(r *rand.Rand) {
	spaces := c.status(pick(r, c.all())).Spaces
	if len(spaces) == 0 {
		return
	}
	region := pick(r, []string{spaces[0].Home, spaces[0].Home, spaces[0].Far})
	table, net := c.tables.Add(1), 1+slices.Index(regions, region)
	shell(`nft 'table bridge island%d { chain c { type filter hook forward priority 0;
		ip saddr 10.77.%[2]d.0/24 ip daddr != 10.77.%[2]d.0/24 drop; ip saddr != 10.77.%[2]d.0/24 ip daddr 10.77.%[2]d.0/24 drop; }; }'`, table, net)
	c.during(r, "island", "%s, while the home is %s,", region, spaces[0].Home)
	shell("nft delete table bridge island%d", table)
}

func (c *chaos) moveHome(r *rand.Rand) {
	home := pick(r, regions)
	c.strike("move", "to %s: %v", home, c.cli("space", "move", homeSpace, "--home", home).Run())
	time.Sleep(3 * time.Second)
}

// checkShape requires, of a settled cluster, that calls at home are local, that each shard has a far copy, and that none depends on a zone.
func (c *cluster) checkShape() {
	if c.Survive == "" || c.Servers/len(regions) <= c.Copies/2 {
		return
	}
	c.count("shapes checked", 1)
	if st := c.status(c.all()[0]); len(st.Spaces) != 1 || st.Spaces[0].Away+st.Spaces[0].NoFarCopy > 0 || c.Zones > 1 && len(st.ZoneExposed) > 0 {
		c.broken("heals", "the space is out of shape in a settled cluster: %s", c.explain())
	}
}
