package conformance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestClientsLeaveASickServer slows a server by less than a client would notice by itself, so only the servers' verdict can move them.
func TestClientsLeaveASickServer(t *testing.T) {
	t.Parallel()
	for _, l := range languages {
		l.prepare(t)
	}
	c := clustertest.Start(t, options(9))
	victim := c.Servers()[0]
	onVictim := func(d *driver) bool { return c.ByID(d.do("server").Get("id")) == victim }
	var drivers []*driver
	for _, l := range languages {
		eventually(t, "a client is sent to the server", func() bool {
			d := l.start(t).connect(l.target("http", c.Servers()...), "region="+victim.Region)
			if !onVictim(d) {
				check(t, d.process.Kill())
				return false
			}
			drivers = append(drivers, d)
			return true
		})
	}
	router := must(client.Dial(t.Context(), c.Target(), client.WithRegion(victim.Region), client.WithRouting()))(t)
	defer router.Close()
	eventually(t, "the routing client reaches its whole region", func() bool { return router.Stats().Routes == 3 })

	check(t, cluster.Slow(t.Context(), 300*time.Millisecond, victim))
	total := 0
	eventually(t, "every client has left", func() bool {
		total++
		left := router.Stats().Routes == 2 && router.LastServer().Address != victim.Address
		must(router.Put(t.Context(), fmt.Sprint("routed", total), nil))(t)
		for _, d := range drivers {
			d.send("add", "name="+d.language.name, "delta=1").want("ok", fmt.Sprint("total=", total))
			at := c.ByID(d.do("server").Get("id"))
			left = left && at != nil && at != victim && at.Region == victim.Region
		}
		return left
	})
}

func TestClientsLeaveASlowRegionAndReturn(t *testing.T) {
	t.Parallel()
	for _, l := range languages {
		l.prepare(t)
	}
	c := clustertest.Start(t, options(6))
	home := c.Servers()[0].Region
	slow := slices.DeleteFunc(slices.Clone(c.Servers()), func(s *cluster.Server) bool { return s.Region != home })
	var drivers []*driver
	for _, l := range languages {
		drivers = append(drivers, l.start(t).connect(l.target("http", c.Servers()...), "region="+home))
	}
	total := 0
	await := func(what string, atHome bool) {
		eventually(t, what, func() bool { // they make no call, so only advice can move them
			return !slices.ContainsFunc(drivers, func(d *driver) bool {
				at := c.ByID(d.do("server").Get("id"))
				return at == nil || (at.Region == home) != atHome
			})
		})
		total++
		for _, d := range drivers {
			d.send("add", "name="+d.language.name, "delta=1").want("ok", fmt.Sprint("total=", total))
		}
	}
	await("every client is at home", true)
	check(t, cluster.Slow(t.Context(), 450*time.Millisecond, slow...))
	await("every client has left", false)
	check(t, cluster.Heal(t.Context(), slow...))
	await("every client is back", true)
}
