package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// startMarket starts a cluster whose space "market" has transactions, and returns a client of that space.
func startMarket(t *testing.T, opts cluster.Options) (*cluster.Cluster, *client.Client) {
	c := clustertest.Start(t, opts)
	db := must(client.Dial(t.Context(), c.Target()))(t)
	t.Cleanup(func() { db.Close() })
	must(db.CreateSpace(t.Context(), client.SpaceInfo{Name: "market", Shards: 2, Transactions: true}))(t)
	return c, db.Space("market")
}

// spreadOut has delays between its regions, so that calls are under way whenever a server dies.
func spreadOut() cluster.Options {
	opts := options(6)
	opts.RTT = "a-b=10,b-c=20,a-c=30"
	return opts
}

func (l *language) joinMarket(t *testing.T, c *cluster.Cluster, region string) *driver {
	d := l.start(t).connect(l.target("http", c.Servers()...), "region="+region)
	d.space = "market"
	return d
}

func TestTransactionCalls(t *testing.T) {
	t.Parallel()
	c, _ := startMarket(t, options(3))
	each(t, func(t *testing.T, l *language) {
		for name, test := range map[string]func(d *driver, place string){
			"steps": everyStep, "failures": failedSteps, "limits": transactionLimits, "transact": transact, "bounds": boundedAdds,
		} {
			t.Run(name, func(t *testing.T) { test(l.joinMarket(t, c, "b"), fmt.Sprintf("{é%x}/", rand.Uint64())) })
		}
	})
}

func everyStep(d *driver, place string) {
	in := " name=" + place
	old := d.do("put", "name="+place+"sword", value("sharp")).Get("version")
	d.do("put", "name="+place+"pass", value("old"), "ttl=600000")
	done := d.send("commit", steps("check if_version="+old+in+"sword", "delete if=present"+in+"sword", "put if=absent ttl=600000 "+value("sharp")+in+"bag",
		"add delta=-9007199254740993"+in+"gold", "add delta=1"+in+"gold", "put keep_ttl=1 value="+in+"pass")...).want("ok", "totals=-9007199254740993 -9007199254740992")
	for _, name := range []string{"bag", "pass"} {
		if got := d.send("get", "name="+place+name).want("ok", "version="+done.Get("version")); !got.Has("ttl") {
			d.t.Errorf("the %s doesn't expire", name)
		}
	}
	state := []string{"-@" + place + "sword", "@" + place + "bag=" + hexOf("sharp"), "@" + place + "pass="}
	d.send("snapshot", "name="+place+strings.Join([]string{"sword", "bag", "pass", "bag"}, ","+place)).want("ok", state...)
	d.send("get_place", "name="+place).want("ok", state...)
}

func failedSteps(d *driver, place string) {
	sword, gold := "name="+place+"sword", "name="+place+"gold"
	version := d.do("put", sword, value("sharp")).Get("version")
	fail := func(step string) *call { return d.send("commit", steps("add delta=1 "+gold, step)...) }
	fail("check if=absent "+sword).want("condition_failed", "step=1", sword, value("sharp"), "version="+version)
	fail("check if=absent "+sword).says("condition_failed", fmt.Sprintf("step 1, on %q", place+"sword"))
	fail("delete if=present "+sword+"2").want("condition_failed", "step=1", sword+"2", "-value")
	fail("add delta=1 "+sword).want("not_a_number", "step=1", sword)
	fail("add delta=9223372036854775807 "+gold).want("overflow", "step=1", gold)
	fail("check "+sword).says("invalid", "a check needs a condition")
	fail("put value= ttl=0 "+sword).says("invalid", "step 1")
	fail("delete name=").says("invalid", "step 1")
	fail("delete name={elsewhere}/sword").says("invalid", "not in one place")
	fail("delete name={}"+place).says("invalid", "not in one place")
	d.send("snapshot", gold+",untagged").says("invalid", "not in one place")
	d.send("get", gold).want("ok", "-value")

	for space, want := range map[string][2]string{"default": {"invalid", "no transactions"}, "nowhere": {"no_such_space", "nowhere"}} {
		d.space = space
		fail("delete "+sword).says(want[0], want[1])
		d.send("snapshot", gold).says(want[0], want[1])
	}
}

func boundedAdds(d *driver, place string) {
	gold := "name=" + place + "gold"
	d.send("add", gold, "delta=-1", "min=0").want("condition_failed", "-value")
	d.send("add", gold, "delta=0", "min=1", "max=0").want("invalid")
	calls := []*call{d.send("add", gold, "delta=10", "max=10")}
	for _, delta := range []string{"-6", "-6", "-4"} {
		calls = append(calls, d.send("add", gold, "delta="+delta, "min=0"))
	}
	calls[0].want("ok", "total=10")
	calls[1].want("ok", "total=4")
	calls[2].want("condition_failed", value("4"))
	calls[3].want("ok", "total=0")
	d.send("commit", steps("add delta=1 "+gold+"2", "add delta=1 max=0 "+gold)...).want("condition_failed", "step=1", gold, value("0"))
	d.send("get", gold+"2").want("ok", "-value")
}

func transactionLimits(d *driver, place string) {
	adds := func(count, names int) *call {
		var all []string
		for i := range count {
			all = append(all, fmt.Sprint("add delta=1 name=", place, i%names))
		}
		return d.send("commit", steps(all...)...)
	}
	puts := func(count, size int) *call {
		return d.send("commit", steps(slices.Repeat([]string{"put name=" + place + " " + value(strings.Repeat("x", size))}, count)...)...)
	}
	adds(0, 1).says("invalid", "1 to 256 steps")
	adds(api.MaxTransactionSteps+1, 1).says("invalid", "1 to 256 steps")
	adds(api.MaxTransactionSteps, api.MaxTransactionNames+1).says("invalid", "at most 128 names")
	puts(1, api.MaxTransactionBytes-len(place)+1).says("invalid", "262144 bytes")
	puts(6, 200<<10).says("invalid", "262144 bytes") // more than a frame
	if left := d.do("get_place", "name="+place); len(left.Values) > 0 {
		d.t.Errorf("refused commits have left %v", left)
	}
	adds(api.MaxTransactionSteps, api.MaxTransactionNames).want("ok")
	puts(1, api.MaxTransactionBytes-len(place)).want("ok")
}

func transact(d *driver, place string) {
	sword := "name=" + place + "sword"
	d.do("put", sword, value("sharp"))
	d.send("move", append(steps("add delta=1 name="+place+"sales", "check if=present name="+place+"licence"), sword, "to="+place+"bag")...).
		want("condition_failed", "step=1", "name="+place+"licence")
	var buyers []*call
	for i := range 5 {
		buyers = append(buyers, d.send("move", append(steps("add delta=1 name="+place+"sales"), sword, fmt.Sprint("to=", place, i))...))
	}
	sold := 0
	for _, buyer := range buyers {
		if buyer.want("ok").Has("version") {
			sold++
		}
	}
	if left := d.send("get_place", "name="+place).want("ok", "@"+place+"sales="+hexOf("1")); sold != 1 || len(left.Values) != 2 {
		d.t.Errorf("one sword was sold %d times, which left %v", sold, left)
	}
}

// strike kills a client's server, has a member of the place's shard leave, and kills another. The work must go on before and after each.
func strike(t *testing.T, c *cluster.Cluster, market *client.Client, place string, p *player) {
	atWork := func() {
		before := p.made.Load()
		eventually(t, "the client is at work", func() bool { return p.made.Load() > before+50 || t.Failed() })
	}
	for _, region := range []string{"", "c", "b"} {
		atWork()
		victim := p.server(c)
		if region != "" {
			victim = memberIn(c, must(market.Inspect(t.Context(), place))(t).Current, region)
		}
		if region == "c" {
			victim.Terminate(waitLimit)
		} else {
			victim.Kill()
		}
		must(c.Add(t.Context(), victim.Region))(t)
		check(t, c.WaitSettled(t.Context()))
	}
	atWork()
}

// TestTradesOutlastServers has a client make transfers without awaiting them, each of which counts itself. Every one must succeed,
// once and in its order. Two others compete to move one sword, and no snapshot may lack gold or have two swords.
func TestTradesOutlastServers(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		const place = "{fair}/"
		c, market := startMarket(t, spreadOut())
		must(market.Put(t.Context(), place+"bag0", []byte("sword")))(t)
		banker := &player{driver: l.joinMarket(t, c, "c")}
		load, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		defer all.Wait()
		defer stop()
		var want balances
		all.Go(func() {
			for made := 0; load.Err() == nil && !t.Failed(); time.Sleep(time.Millisecond) {
				var calls [8]*call
				for i := range calls {
					pair, gold := rand.Perm(len(want)), 1+rand.N(1000)
					want[pair[0]], want[pair[1]] = want[pair[0]]-gold, want[pair[1]]+gold
					calls[i] = banker.send("commit", steps(fmt.Sprint("add delta=", -gold, " name=", place, pair[0]),
						fmt.Sprint("add delta=", gold, " name=", place, pair[1]), "add delta=1 name="+place+"count")...)
				}
				after := banker.send("snapshot", "name={fair}/0,{fair}/1,{fair}/2,{fair}/3")
				for _, call := range calls {
					made++
					if a := call.next(); a.status != "ok" || !strings.HasSuffix(a.Get("totals"), " "+strconv.Itoa(made)) {
						t.Errorf("transfer %d: %v", made, a)
					}
					banker.made.Add(1)
				}
				var got balances
				if a := after.next(); got.take(a, place) != 0 || got != want {
					t.Errorf("after %d transfers the accounts should be %v: %v", made, want, a)
				}
			}
		})
		for _, region := range []string{"a", "b"} {
			trader := l.joinMarket(t, c, region)
			all.Go(func() {
				for ; load.Err() == nil && !t.Failed(); time.Sleep(10 * time.Millisecond) {
					bags := rand.Perm(3)
					moved := trader.send("move", fmt.Sprint("name=", place, "bag", bags[0]), fmt.Sprint("to=", place, "bag", bags[1])).next()
					a := trader.send("get_place", "name="+place).next()
					if moved.status != "ok" || new(balances).take(a, place) != 0 || strings.Count(a.Encode(), hexOf("sword")) != 1 {
						t.Errorf("a trade ended as %v, and left %v", moved, a)
					}
				}
			})
		}
		strike(t, c, market, place, banker)
	})
}
