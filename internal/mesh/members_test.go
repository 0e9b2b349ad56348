package mesh

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestNewsSpreadsAndTheDeadGo(t *testing.T) {
	t.Parallel()
	a := start(t, func(c *Config) { c.State, c.Public.HTTP = placement.Waiting, "host:80" })
	b, c := start(t, join(a)), start(t, join(a))
	converge(t, a, b, c)
	a.Announce(func(self *Member) { self.State = placement.Leaving })
	a.Announce(func(self *Member) { self.Bytes = 1234 })
	want := a.hello().member()
	want.Address, want.HTTP, want.State, want.Bytes = a.address, "host:80", placement.Leaving, 1234
	eventually(t, "c hears the news", func() bool { return slices.Contains(c.Members(), want) })

	linkUp(t, a, b)
	b.Close()
	eventually(t, "b is suspect", func() bool { return a.Peer(b.id).Suspect })
	usurper := start(t, at(b.address), inCluster(0))
	a.Send(b.id, LaneTag, numbered(0), nil)
	converge(t, a, c)
	if len(usurper.got()) > 0 || len(usurper.Members()) > 1 || a.Send(b.id, LaneTag, nil, nil) {
		t.Error("a stranger was taken for the server whose address it has")
	}
}

func TestSeedsMayBeSelfLateOrNames(t *testing.T) {
	t.Parallel()
	listener, packets := listen(t, "127.0.0.1:0")
	late := listener.Addr().String()
	listener.Close()
	packets.Close()
	_, port, _ := net.SplitHostPort(late)
	seeds := func(c *Config) { c.Join = []string{"localhost:" + port} }
	a := start(t, seeds, inCluster(0))
	time.Sleep(300 * time.Millisecond) // long enough to fail
	b := start(t, seeds, at(late))
	c := start(t, func(c *Config) { c.Remembered = []string{b.address} })
	converge(t, a, b, c)
}

func TestForeignClustersStayApart(t *testing.T) {
	t.Parallel()
	a, b := start(t, inCluster(1)), start(t, inCluster(2))
	bridge := start(t, inCluster(0), func(c *Config) { c.Join = []string{a.address, b.address} })
	c := start(t, inCluster(2), join(a))
	eventually(t, "c is told", func() bool { return c.wasRefused(ErrForeign) })
	eventually(t, "the bridge is known", func() bool { return a.sees(bridge) && b.sees(bridge) })
	time.Sleep(500 * time.Millisecond) // long enough for gossip to cross the bridge
	if a.sees(b) || b.sees(a) || a.sees(c) || c.sees(a) {
		t.Error("two clusters merged")
	}
}

func TestPartitionHeals(t *testing.T) {
	t.Parallel()
	seed := start(t)
	a, b, c, d := start(t, join(seed)), start(t, join(seed)), start(t, join(seed)), start(t, join(seed))
	converge(t, seed, a, b, c, d)
	seed.Leave(t.Context())
	seed.Close()
	a.SetFaults(Faults{Isolated: true, Except: []quorum.ServerID{b.id}})
	b.SetFaults(Faults{Isolated: true, Except: []quorum.ServerID{a.id}})
	converge(t, a, b)
	converge(t, c, d)
	a.SetFaults(Faults{})
	b.SetFaults(Faults{})
	converge(t, a, b, c, d)
}

func TestSleeperIsFoundByServersItNeverMet(t *testing.T) {
	t.Parallel()
	first := start(t)
	sleeper := start(t, join(first))
	converge(t, first, sleeper)
	sleeper.SetFaults(Faults{Isolated: true})
	converge(t, first)
	converge(t, sleeper)
	second := start(t, join(first))
	converge(t, first, second)
	first.Leave(t.Context())
	first.Close()
	converge(t, second)
	sleeper.SetFaults(Faults{})
	converge(t, second, sleeper)
}
