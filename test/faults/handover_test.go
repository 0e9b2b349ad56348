package faults

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestEveryOriginalServerIsReplaced(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: copies, Replicas: copies, Shards: sized(64, 0), RTT: sized(nearRegions, cluster.ThreeRegions)})
			l := startLoad(t, c.Target(), everyday())
			for _, old := range c.Servers() {
				l.flow()
				c.add(old.Region)
				c.retire(old)
			}
			c.settle()
			l.finish()
		})
	}
}

// A death is one server dying at one step of a handover.
type death struct {
	who  string
	step reconfig.Step
}

const (
	newcomer = "newcomer" // drives the handover until it is decided
	leaver   = "leaver"
	stayer   = "stayer"
)

var deaths = []death{
	{newcomer, reconfig.Warming}, {newcomer, reconfig.Consented}, {newcomer, reconfig.Prepared}, {newcomer, reconfig.Decided},
	{newcomer, reconfig.Sealed}, {newcomer, reconfig.Filled}, {newcomer, reconfig.Installed},
	{leaver, reconfig.Sealed}, {leaver, reconfig.Installed}, {leaver, reconfig.Dropped}, {stayer, reconfig.Sealed},
}

// The two members that stay are a majority, so a newcomer is filled in time only if it outruns one of them,
// and on a busy machine it seldom does. After fairTries, their word is lost until it has died.
const fairTries = 2

// The long form takes 200 reconfigurations, which three clusters share. Each is a test, and so a job in CI.
const longReconfigurations, longClusters = 200, 3

func TestHandoversSurviveADeathAtEveryStep(t *testing.T) { dieAtEveryStep(t, 0) }

func TestHandoversSurviveOnASecondCluster(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	dieAtEveryStep(t, 1)
}

func TestHandoversSurviveOnAThirdCluster(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	dieAtEveryStep(t, 2)
}

// The cluster has one shard, so each replacement reconfigures the hot object.
// Each part begins with another death. In the long form, each has every death with and without its disk.
func dieAtEveryStep(t *testing.T, part int) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, RTT: sized(nearRegions, cluster.ThreeRegions)})
	l := startLoad(t, c.Target(), sized(
		traffic{clients: 30, size: 512, hotWrites: 200, fresh: 30},
		traffic{clients: 300, size: 4096, hotWrites: 2000, fresh: 20}))
	reconfigurations := func() int { return int(c.inspect(c.Running()[0], l.name(hotObject)).Config) - 1 }

	first := part * 2 * len(deaths) / longClusters
	for round := first; round < first+sized(1, 2)*len(deaths) || reconfigurations() < sized(0, (longReconfigurations+longClusters-1)/longClusters); round++ {
		// With an odd number of deaths, each comes in turn with and without its disk.
		d, forGood, began := deaths[round%len(deaths)], round%2 == 0, time.Now()
		for missed := 0; !c.replaceThrough(d, forGood, d.step == reconfig.Filled && missed >= fairTries); missed++ {
			if missed == 12 {
				t.Fatalf("the %s never reaches step %s", d.who, d.step)
			}
			t.Logf("the %s missed step %s", d.who, d.step)
		}
		l.flow()
		t.Logf("%s died at %s (for good: %v); settled in %v", d.who, d.step, forGood, time.Since(began).Round(time.Millisecond))
	}
	t.Logf("%d reconfigurations", reconfigurations())
	l.finish()
}

// replaceThrough replaces the oldest of three servers, with a death on the way.
// It reports false if the others finished before the victim got to its step.
func (c testCluster) replaceThrough(d death, forGood, stayersUnheard bool) (died bool) {
	c.t.Helper()
	old, other, stayers := c.Servers()[0], c.Servers()[1], c.Servers()[1:]
	victim := map[string]*cluster.Server{newcomer: c.add(old.Region), leaver: old, stayer: other}[d.who]
	must(c.t, victim.DieAt(bounded(c.t), 0, string(d.step)))
	if stayersUnheard {
		c.loseFilled(true, stayers)
	}
	old.Signal(syscall.SIGTERM)
	c.awaitExit(victim, old)
	died = !victim.Running() && victim.Process().ExitCode() == 128+int(syscall.SIGKILL)
	if stayersUnheard {
		c.loseFilled(false, stayers)
	}

	switch {
	case !died && victim != old:
		must(c.t, victim.DieAt(bounded(c.t), 0, ""))
	case !died:
	case victim == old && forGood:
	case victim == old:
		c.boot(old)
		c.retire(old)
	case forGood:
		must(c.t, victim.Remove())
		c.add(victim.Region)
	default:
		c.boot(victim)
	}
	if c.awaitExit(old); (victim != old || !died) && old.Process().ExitCode() != 0 {
		c.t.Fatalf("%s did not drain\n%s", old.Name, old.LogTail())
	}
	must(c.t, old.Remove())
	c.settle()
	return died
}

func (c testCluster) loseFilled(on bool, servers []*cluster.Server) {
	c.t.Helper()
	for _, s := range servers {
		must(c.t, s.LoseFilled(bounded(c.t), on))
	}
}
